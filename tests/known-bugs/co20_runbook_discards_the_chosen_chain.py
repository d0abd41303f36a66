# CO20. Three validators are restored and falsely confirmed while the survivor is down. It returns
# when their chain has a later view than its own, but is still shorter, and one of them has
# crashed. The operators choose the survivor's chain, and follow backups.md#a-second-chain.
# --control it returns when their chain is longer too

import shutil
import sys

from validators import CONTROL, Net, finish, sleep, until

net = Net(devnet=["--no-settler"])
net.start()
*others, survivor = net.nodes


def are_well(nodes, seconds=25):
    return until(lambda: all(it.healthy() for it in nodes), seconds)


def audit(node):
    return net.command("audit", "--backup", "data", cwd=node.dir)


def restore(node):
    shutil.rmtree(node.data)
    shutil.copytree(node.dir / "copy", node.data)


for node in others:
    while node.stop() or audit(node)[0]:
        node.start()
        sleep(2)
    shutil.copytree(node.data, node.dir / "copy")
    node.start()
    assert are_well(net.nodes)
assert until(lambda: survivor.status()["committed"] > 70, 40)
payment = net.payment(life=110)
paid = survivor.post(payment)
assert until(lambda: survivor.status()["committed"] > paid["h"] + 40, 40)
last = survivor.status()
survivor.stop()
for node in others:
    node.kill()
assert not audit(survivor)[0]
for node in others:
    restore(node)
    node.start()
sleep(1)
for node in others[1:]:
    net.command("confirm", cwd=node.dir)
assert are_well(others)
for node in others:  # Each restart costs views.
    node.stop()
    node.start()
    assert are_well(others)
assert until(lambda: others[0].status()["view"] > last["view"] + (40 if CONTROL else 2), 40, 0.01)
others[0].kill()
survivor.start()
sleep(5)
net.show()

for node in net.nodes:
    node.stop()
for note in survivor.data.glob("FORKED-rival-*"):
    note.unlink()
failed, words = audit(survivor)
print("the survivor's folder:", words)
if failed and "--keep-folder" not in sys.argv:
    survivor.data.rename(survivor.dir / "moved")
else:
    failed = False
for node in others:
    restore(node)
for node in net.nodes:
    node.start()
sleep(2)
for node in others[1 if failed else 2 :]:
    net.command("confirm", cwd=node.dir)
if not are_well(net.nodes, 20):
    net.show()
    finish(1, "the chosen chain stands still")
again = survivor.post(payment)["h"]
finish(
    int(again != paid["h"]),
    f"the chosen chain's payment of height {paid['h']}, sent again, is at {again}",
)
