"""ST5. A new disk needs a snapshot (peers prune), whose download takes longer than an epoch lasts. With --control no epoch ends meanwhile."""

import random
import shutil
import time

from data_folders import CONTROL, Net, entry, lines, main, payments, until, uv, verdict


def run():
    net = Net(
        accounts=3000000,
        snapshot_period_ms=30000,
        snapshot_min_mib=0,
        retention_mib=2,
        min_results_ms=0,
        serve_mib_per_second=1,
    ).start()
    N = net.nodes
    n = N[3]
    p = net.genesis["parameters"]
    for _ in range(25):
        payments(net, N[0])
    assert until(lambda: all(it.status().get("oldest", 0) > 1 for it in N), 90), "nothing pruned"
    n.kill()
    shutil.rmtree(n.data)
    n.start()
    t = time.time()
    while time.time() - t < 60 and not n.healthy():
        if not CONTROL:
            N[0].send(
                net.sign(
                    [
                        entry(
                            11,
                            uv(
                                4,
                                3,
                                p["horizon_ms"],
                                random.randint(500, 999),
                                p["max_block_work"],
                                p["max_lane_work"],
                                p["max_uncertified_work"],
                            ),
                        )
                    ],
                    ["gov"],
                )
            )
        until(n.healthy, 5)
    print(*[line[-110:] for line in lines(n, "fetch")[-8:]], sep="\n")
    verdict(
        int(not n.healthy() or bool(lines(n, "ended meanwhile"))),
        f"after {time.time() - t:.0f} s, {len(lines(n, 'ended meanwhile'))} whole downloads were thrown away: {n.status().get('health')}",
    )


main(run)
