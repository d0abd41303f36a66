# CO4. One of four validators is down for a while, and one epoch ends meanwhile. Then it is started,
# and we count the others' failed views.
# --control ends no epoch.
from validators import CONTROL, Net, finish, now, option, say, sleep, until

net = Net(4, relay=True)
net.delay(2, 4)
net.start()
net.load(10, 20)
away, witness, failed = net.nodes[3], net.nodes[0], []
for round in range(option("--rounds", 1)):
    net.delay(2, 4)
    sleep(2)
    away.stop()
    sleep(option("--away", 20))
    if not CONTROL:
        code, said = net.command(
            "govern",
            "set-parameters",
            "--max-skew-ms",
            999 - round,
            "--max-block-work",
            8388608,
            "--max-lane-work",
            16777216,
            "--max-uncertified-work",
            67108864,
        )
        assert not code and until(lambda: witness.status()["epoch"] > round, 10), said
    for ms in 20, 50, 100, 150:
        net.delay(ms, ms)
        sleep(1)
    sleep(3)
    before, start = witness.status()["timeouts"], now()
    away.start()
    assert until(away.healthy, 60), "it did not catch up"
    took = now() - start
    sleep(3)
    failed.append(witness.status()["timeouts"] - before)
    say(f"caught up in {took:.1f} s; {failed[-1]} views failed meanwhile")
[
    say(line[28:])
    for line in witness.log().splitlines()[-8:]
    if "timed out" in line or "skipp" in line
]
finish(1, f"{sum(failed)} views failed while a validator was starting") if sum(failed) else finish(
    0, "no view failed"
)
