# CO5. Validator 3 is cut off just as it takes some payments. An epoch ends meanwhile, and after the
# healing it catches up by a snapshot.
# When it is healthy again, it is asked to stand by for envelopes that no other validator has.
# --control ends no epoch.
from validators import CONTROL, Net, finish, say, sleep, until

net = Net(
    4,
    relay=True,
    shim=True,
    extra="[history]\nsnapshot_period_ms = 3000\nsnapshot_min_mib = 0\nmax_replay_mib = 1\nretention_mib = 0\nmin_results_ms = 0",
)
net.delay(2, 4)
net.start()
standby, other = net.nodes[3], net.nodes[0]


def rescues(node):
    return [
        (it := node.post(net.payment(), ms=5000, more="&hold=true")).get("code") or it["a"]
        for _ in range(3)
    ]


before = rescues(standby)
assert "hold_ended" not in before, before
net.split({3})
for _ in range(20):
    standby.post(net.payment(), "none")
    sleep(0.06)
if not CONTROL:
    code, said = net.command(
        "govern",
        "set-parameters",
        "--max-skew-ms",
        999,
        "--max-block-work",
        8388608,
        "--max-lane-work",
        16777216,
        "--max-uncertified-work",
        67108864,
    )
    assert not code and until(lambda: other.status()["epoch"], 10), said
passed = other.status()["committed"]
assert until(
    lambda: other.post(net.payment(500)) and other.status()["oldest"] > passed + 100, 40, 0.02
), "the others did not prune"
net.cut()
assert (
    until(lambda: standby.healthy() and standby.status()["certified"] > passed, 30)
    and "fetched a snapshot" in standby.log()
), "it took no snapshot"
sleep(8)
net.show()
after = rescues(standby)
say("holds before:", before, "after:", after, "at validator 0:", rescues(other))
finish(1, "a healthy standby never finds an envelope overdue") if after == [
    "hold_ended"
] * 3 else finish(0, "it rescues")
