# OP23. The clocks of all four machines are nine minutes slow, and are put right while the validators
# run. A member whose clock is right pays.
#   --control  they are 20 s slow
from validators import CONTROL, Net, finish, now, until

SLOW_S = 20 if CONTROL else 540
net = Net(4, shim=True)
net.start()
assert net.first_commit(net.nodes, 60), "no payment commits before the correction"
for node in net.nodes:
    node.clock(SLOW_S * 1000)

# The validators wait for nearly nine minutes, so no slow machine changes the outcome.
end = now() + 6


def verdict():
    for node in net.nodes:
        answer = node.post(net.payment(life=SLOW_S + 60))
        if answer["a"] == "certified":
            return 0, "a payment settles after the correction"
        if answer.get("code") != "clock" or now() < end:
            return None
    return 1, f"all clocks are right, and all refuse payments: {answer['message']}"


finish(*until(verdict, 60) or (2, "payments neither settle nor are refused for the clocks"))
