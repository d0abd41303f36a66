"""OP7. All four disks are lost and restored by backups.md. The newest backup is of a moment at which its validator was still catching up after a restart.
With --control that backup is taken once it has caught up. With --three that validator is instead the one survivor, and the other three are lost at that moment."""

import shutil
import signal
import subprocess
import sys
import time

from data_folders import CONTROL, Net, kind_of, main, payments, transfer, until, verdict


def run():
    net = Net(accounts=2000)
    N = net.nodes
    last = N[3]
    three = "--three" in sys.argv
    for n in N:
        n.set("development", delays="continents-half" if "--near" not in sys.argv else "none")
    net.start()

    def backup(n):
        n.kill(signal.SIGTERM)
        subprocess.run(["tar", "-C", n.dir, "-cf", n.dir / "b.tar", "data"], check=True)

    for n in N[:3]:
        assert until(lambda: payments(net, N[0], 1), 20)
        backup(n)
        net.start()
    kept = until(lambda: payments(net, last, 1), 20)
    last.kill(signal.SIGTERM)
    end = time.time() + 20
    while time.time() < end:
        N[0].send(net.sign([transfer(0, 1, 0, 1, reference="x" * 35)] * 2000, [0]), wait="none")
        time.sleep(0.05)
    view = N[0].status()["view"]
    last.start()
    assert until(
        lambda: (
            last.healthy()
            if CONTROL
            else (it := last.status()).get("view", 0) >= view
            and it["committed"] > kept["height"] + 15
        ),
        40,
        0.01,
    )
    print(
        "the last validator is at height",
        last.status().get("committed"),
        "of",
        N[0].status()["committed"],
    )
    lost = N[:3] if three else N
    if not three:
        backup(last)
        net.start()
        assert until(lambda: payments(net, last, 1), 20)
        print("all four were healthy after the last backup")
    for n in lost:
        n.process.kill()
    for n in lost:
        n.kill()
        shutil.rmtree(n.data)
        subprocess.run(["tar", "-C", n.dir, "-xf", n.dir / "b.tar"], check=True)
        n.start()
    time.sleep(2)
    for n in lost[2:]:
        assert not net.cli("confirm", "--config", n.config).returncode

    def well():
        return sum(bool(n.healthy()) for n in N) >= 3 and payments(net, N[0], 1)

    if until(well, 45):
        verdict(
            0,
            "the network went on, and the last payment that the newest folder has is "
            + kind_of(N[0].fate(kept)),
        )
    for n in N:
        print(n.v, n.status().get("health"))
    for n in N:
        n.kill(signal.SIGTERM)
        net.cli("confirm", "--config", n.config)
    for n in N[:3]:
        n.start()
    print(
        "after a restart of the other three alone, all confirmed:",
        "they go on" if until(well, 15) else "still stuck",
    )
    for n in N:
        n.kill()
        shutil.rmtree(n.data)
    for n in N[:3]:
        subprocess.run(["tar", "-C", n.dir, "-xf", n.dir / "b.tar"], check=True)
    for n in N:
        n.start()
    time.sleep(2)
    [net.cli("confirm", "--config", n.config) for n in N[1:3]]
    print(
        "with the three older backups unpacked anew, and the fourth empty:",
        "they go on, and that payment is " + kind_of(N[0].fate(kept))
        if until(well, 20)
        else "still stuck",
    )
    verdict(1, "all four run and the runbook is done, but the network never goes on")


main(run)
