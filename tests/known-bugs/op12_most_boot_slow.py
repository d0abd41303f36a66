# OP12. After a power cut of 20 minutes, played by moving all clocks, three of four machines boot five
# minutes slow. Their clocks are put right before there is a quorum.
#   --control  only two boot slow
from validators import CONTROL, Net, finish, now, sleep, until

CUT_MS = 1_200_000
net = Net(4, shim=True, relay=True)
net.start()
assert net.first_commit(net.nodes, 10)
for node in net.nodes:
    node.kill()
for node in net.nodes:
    (node.data / "CLOCK").unlink(missing_ok=True)
net.split({0, 1})
for node in net.nodes:
    node.clock(CUT_MS - 300_000 * (node.id < (2 if CONTROL else 3)))
    node.start()
assert until(lambda: all(node.status() for node in net.nodes), 30)
sleep(2)
for node in net.nodes:
    node.clock(CUT_MS)
sleep(2)
net.cut()


def behind():
    return now() + (CUT_MS - int(until(net.nodes[3].status, 20)["time"])) / 1000


assert until(lambda: behind() < 600, 60), "no block commits"
is_right = until(lambda: behind() < 30, 10)
finish(int(not is_right), f"all clocks are right, and block time is {behind():.0f} s behind")
