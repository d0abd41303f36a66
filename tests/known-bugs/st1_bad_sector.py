"""ST1. The first sector of one old segment of chain/ gives EIO. With --control that sector is overwritten with zeros instead."""

import os
import signal
import struct
import subprocess
import time
from pathlib import Path

from data_folders import CONTROL, Net, grow, kind_of, lines, main, until, verdict


def run():
    net = Net(retention_mib=32, min_results_ms=0, snapshot_period_ms=2000, snapshot_min_mib=1)
    node, steer = net.nodes[3], net.top / "bad-sector"
    subprocess.run(
        [
            "cc",
            "-O2",
            "-shared",
            "-fPIC",
            "-o",
            net.top / "shim.so",
            Path(__file__).with_name("badsector.c"),
        ],
        check=True,
    )
    steer.write_bytes(bytes(16))
    node.env = dict(LD_PRELOAD=str(net.top / "shim.so"), BAD_SECTOR=str(steer))
    net.start()
    grow(net, node, 12)
    time.sleep(5)
    top = node.status()["certified"]
    node.kill(signal.SIGTERM)
    file = node.files("chain/*.log")[6]
    os.link(file, net.top / "keeps-the-inode")
    with open(file if CONTROL else steer, "r+b") as it:
        it.write(bytes(512) if CONTROL else struct.pack("QQ", file.stat().st_ino, 0))
    node.start()
    assert until(node.healthy, 30), node.log()[
        -500:
    ]  # a start begins the daily reading of all history
    time.sleep(20)
    answers = [node.ask(f"/v1/blocks?height={h}&limit=1&index=4000000") for h in range(1, top, 3)]
    failed, missing = [it for it in answers if it[0] != 200], node.metric("missing_heights")
    print(
        f"20 s after the start: {missing:.0f} of {top} heights missing; {len(failed)} of {len(answers)} reads of blocks fail",
        *sorted({kind_of(it) for it in failed}),
    )
    grow(net, node, 96)
    time.sleep(6)
    assert node.alive(), node.log()[-500:]
    mib = [sum(it.stat().st_size for it in each.files("chain/*.log")) >> 20 for each in net.nodes]
    print(
        f"after 96 MiB of chain, with a budget of 32 MiB, chain/ holds {mib} MiB; healthy: {node.healthy()}"
    )
    for words in ("cannot prune", "cannot fill in"):
        print(*lines(node, words)[:1])
    if missing or mib[3] > 64:
        verdict(
            1,
            f"one bad sector left {missing:.0f} heights unmended, and the chain at {mib[3]} MiB on a budget of 32",
        )
    verdict(0, "the damage was mended, and retention went on")


main(run)
