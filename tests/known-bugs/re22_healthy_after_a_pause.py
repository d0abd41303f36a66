"""RE22: after a pause, a validator calls itself healthy for a moment while it is far behind."""

from validators import Net, finish, sleep

net = Net(4, relay=True)
net.delay(50, 100)
net.start()
net.load(10, 40)
node, worst = net.nodes[3], 0
for _ in range(3):
    sleep(2)
    node.pause()
    sleep(15)
    top = net.nodes[0].status()["certified"]
    node.pause(False)
    while not (status := node.status()) or status["committed"] < top:
        if status and status["health"]["healthy"]:
            worst = max(worst, top - status["committed"])
    if worst > 50:
        break
finish(int(worst > 50), f"healthy while {worst} blocks behind")
