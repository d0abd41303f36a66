# CO6. For 39 s every sync takes 10 s on all four disks. Just as that ends, the next leader is
# killed.
# We wait until the last slow sync has returned, and time the next commit from there. --control
# keeps the disks quick. --no-kill kills nobody. It shows in about four runs of five.
import struct
import sys

from validators import CONTROL, Net, finish, option, say, sleep, until

net = Net(4, shim=True, relay=True)
net.delay(20, 60)
net.start()
sleep(2)


def open_syncs(node):
    journal, at, begun = (node.dir / "shim.journal").read_bytes(), 0, set()
    while at + 104 <= len(journal):
        kind, _, number, length, _ = struct.unpack_from("5Q", journal, at)
        kind, at = chr(kind), at + 104
        if kind == "B":
            begun.add(number)
        elif kind == "S":
            begun.discard(number)
        elif kind != "W":
            at += length
    return begun


for node in net.nodes:
    node.shim.sync_us = 1000 if CONTROL else 10_000_000
sleep(option("--slow", 39.0))
leaders = net.nodes[0].status()["leaders"]
victim = None if "--no-kill" in sys.argv else net.nodes[leaders[option("--leader", 1)]]
rest = [it for it in net.nodes if it is not victim]
for node in net.nodes:
    node.shim.sync_us = 1000
victim and victim.kill()
slow = {it: open_syncs(it) for it in rest}
say("the disks are quick again; leaders", leaders, "killed", victim and victim.id)
assert until(lambda: not any(open_syncs(it) & slow[it] for it in rest), 12)
say("the last slow sync has returned")
took = net.first_commit(rest, 60)
net.show()
finish(
    0 if took and took < 5 else 1,
    f"the next commit took {took:.1f} s" if took else "nothing committed in a minute",
)
