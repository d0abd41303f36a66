"""ST3. Under a retention budget, two of four validators are restarted one after the other, and each takes a snapshot from its peers.
All four are then healthy, and are asked about an envelope that has just expired. With --control they are away for a second, and replay.
With --defaults the horizon and the periods of snapshots are not shortened, and it takes about nine minutes."""

import signal
import sys
import threading
import time

from data_folders import CONTROL, Net, kind_of, lines, main, ms, payments, transfer, until, verdict


def run():
    scale = 1 if "--defaults" in sys.argv else 6
    horizon = 120_000 // scale
    net = Net(
        horizon_ms=horizon,
        retention_mib=96 // scale,
        snapshot_period_ms=60_000 // scale,
        delta_period_ms=5000 // scale,
        snapshot_min_mib=32 // scale,
    ).start()

    def load():
        while True:
            payments(net, net.nodes[0])
            time.sleep(0.05)

    threading.Thread(target=load, daemon=True).start()
    time.sleep(3)
    for node in net.nodes[2:]:
        left = node.status()["committed"]
        node.kill(signal.SIGTERM)
        began = time.time()
        if CONTROL:
            time.sleep(1)
        else:
            assert until(
                lambda: all(
                    it.status().get("oldest", 0) > left + 400 // scale
                    for it in net.nodes
                    if it is not node
                ),
                400,
            ), "the peers did not prune"
        node.start()
        assert until(node.healthy, 60), "it did not come back"
        print(
            f"validator {node.v} was away for {time.time() - began:.0f} s;",
            *lines(node, "fetched a snapshot")[-1:] or ["it replayed"],
            flush=True,
        )
        # It stands for one whose validator went down before ordering it. The SDKs sign for less than a horizon, too.
        if node.v == 2:
            lost = net.sign([transfer(0, 1, 0, 1)], [0], horizon // 4)
    time.sleep(max(0, lost["expiry"] - ms()) / 1000 + 2)
    signed, first = set(), ms()
    while len(signed) < 3 and ms() < max(lost["expiry"] + horizon, first + 20_000):
        answers = [kind_of(node.fate(lost)) for node in net.nodes]
        if not signed:
            print(
                f"{(ms() - lost['expiry']) / 1000:.0f} s after its expiry (the horizon is {horizon // 1000} s): {answers}, healthy: {[it.healthy() for it in net.nodes]}"
            )
        signed |= {v for v, it in enumerate(answers) if it == "expired"}
        time.sleep(0.5)
    for node in net.nodes[2:]:
        print(node.v, *lines(node, "not being filled")[-1:])
    if len(signed) >= 3:
        verdict(0, "a quorum stated the expiry")
    assert first < lost["expiry"] + horizon, (
        "the validators were back too late to ask within the promise"
    )
    verdict(
        1,
        f"only validators {sorted(signed)} ever stated the expiry, and it takes 3: the envelope's fate stays unknown for good",
    )


main(run)
