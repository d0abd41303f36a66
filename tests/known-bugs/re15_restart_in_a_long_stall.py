# RE15. Two of four are down for longer than T (here 20 s). One of the two that stay up is
# restarted, and is back within a second (not with --control).
from validators import CONTROL, Net, finish, sleep, until

net = Net(extra="max_absence_ms = 20000", devnet=["--no-settler"])
net.start()
a, b, c, d = net.nodes
assert a.post(net.payment())["a"] == "certified"
a.kill(), b.kill()
sleep(23)
if not CONTROL:
    c.stop(), c.start()
sleep(2)
a.start(), b.start()
if until(lambda: all(it.healthy() for it in net.nodes), 20):
    finish(0, "the network went on by itself")
net.show()
finish(1, "one stayed up and one returned within a second, yet the network waits for an operator")
