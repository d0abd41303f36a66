"""ST7. A validator whose execution lags is killed, and a bit flips in a block before its last segment that it has not executed. With --control, in one that it has."""

import time

from data_folders import CONTROL, Net, grow, kind_of, lines, main, transfer, until, verdict
from slow_execution import shim


def run():
    net = Net(accounts=2000, retention_mib=64)
    N = net.nodes
    n = N[3]
    shim(n)
    net.start()  # the budget only makes segments of 2 MiB

    def marked():
        assert (
            kind_of(N[0].send(net.sign([transfer(0, 1, 0, 1, reference="y" * 35)], [0])))
            == "certified"
        )

    if CONTROL:
        marked()
        time.sleep(2)
    n.shim.slow_us = 60_000_000
    time.sleep(1)  # holds up the thread `execute`
    if not CONTROL:
        marked()
    grow(net, n, 2)
    n.kill()
    n.env = {}
    file = n.files("chain/*.log")[0]
    data = file.read_bytes()
    at = data.index(b"y" * 35)
    with open(file, "r+b") as it:
        it.seek(at)
        it.write(b"x")
    n.start()
    ok = until(n.healthy, 90)
    print(
        n.status().get("health"),
        "missing",
        n.metric("missing_heights"),
        "peers hold from",
        N[0].status()["oldest"],
        "to",
        N[0].status()["committed"],
        *lines(n, "ERROR")[:1],
    )
    verdict(int(not ok), "mended" if ok else "it does not fetch a block that all its peers hold")


main(run)
