"""ST6. Validators prune. One is stopped for a while, and then two others lose their disks, so one survivor is the only source of a snapshot.
One bit has flipped in a delta of that survivor (not with --control)."""

import shutil
import signal
import time

from data_folders import CONTROL, Net, lines, main, payments, until, verdict


def run():
    net = Net(
        accounts=2000,
        snapshot_period_ms=10000,
        delta_period_ms=1000,
        snapshot_min_mib=0,
        retention_mib=2,
    ).start()
    N = net.nodes
    a, b = N[0], N[3]
    low = b.status()["committed"] + 30
    b.kill(signal.SIGTERM)
    assert until(
        lambda: (
            payments(net, a, 500)
            and a.status()["oldest"] > low
            and 3 <= len(a.files("snapshots/deltas/*.delta")) <= 6
        ),
        90,
    )
    for n in N[1:3]:
        n.kill()
        shutil.rmtree(n.data)
    time.sleep(1)
    file = a.files("snapshots/deltas/*.delta")[-1]
    if not CONTROL:
        with open(file, "r+b") as it:
            it.seek(40)
            byte = it.read(1)[0]
            it.seek(40)
            it.write(bytes([byte ^ 1]))
    mark = len(a.log())
    for n in N[1:]:
        n.start()

    def well():
        return all(n.healthy() for n in N) and payments(net, a, 1)

    if until(well, 60):
        verdict(0, "the network went on by itself")
    for n in N:
        print(n.v, n.status().get("health"))
    print("the other survivor:", *lines(b, "snapshot")[-3:], sep="\n  ")
    print("the source's log names the delta:", "delta" in a.log()[mark:])
    a.kill(signal.SIGTERM)
    a.start()
    print("after a restart of the source:", "it goes on" if until(well, 40) else "still stuck")
    verdict(1, "f+1 survivors with all that is needed on their disks, and the network stands still")


main(run)
