"""OP8. All four data folders are lost and restored by backups.md, which says to leave validator.key.epochs. An epoch has ended since the backups (not with --control)."""

import shutil
import subprocess
import time

from operators import CONTROL, Net, main


def test():
    net = Net().found()
    N = net.nodes
    for n in N:
        n.stop()
        subprocess.run(["tar", "-C", n.home, "-cf", n.home / "b.tar", "data"], check=True)
        n.start()
        net.require_health()
    if not CONTROL:
        net.govern(
            "set-parameters",
            "--max-skew-ms",
            750,
            "--max-block-work",
            8388608,
            "--max-lane-work",
            16777216,
            "--max-uncertified-work",
            67108864,
        )
    time.sleep(2)
    for n in N:
        n.stop(9)
    for n in N:
        shutil.rmtree(n.data)
        subprocess.run(["tar", "-C", n.home, "-xf", n.home / "b.tar"], check=True)
        n.start()
    time.sleep(2)
    for n in N[2:]:
        n.tool("confirm")
    if not net.wait(seconds=40):
        return "the runbook is done, and the network never goes on:" + net.report()


main(test)
