# U13. A validator takes an envelope just as it is cut off, and is restarted. It is sent the
# envelope again and again, and the cut heals.
#   --control  no restart
import threading

from validators import CONTROL, Net, finish, now, say, sleep

net = Net(4, relay=True)
net.start()
assert net.first_commit(net.nodes, 10)
home = net.nodes[0]
sleep(2)
envelope = net.payment()
net.split({0})
first = home.post(envelope, "committed", 300)
say(first)
assert first["a"] == "pending"
sleep(2)
if not CONTROL:
    home.stop()
    home.start()
answers, end = [], now() + 20
threading.Timer(4, net.cut).start()
while now() < end and "certified" not in answers:
    it = home.post(envelope, "certified", 200)
    word = it.get("code") or it["a"]
    if word not in answers:
        say({k: v for k, v in it.items() if k in ("a", "code", "message", "retry_after_ms")})
    answers.append(word)
    sleep(0.01)
refusals = set(answers) - {"down", "pending", "receipt", "certified", "unknown"}
finish(
    int(bool(refusals) and "certified" in answers),
    f"the only validator that had it answered {list(dict.fromkeys(answers))}",
)
