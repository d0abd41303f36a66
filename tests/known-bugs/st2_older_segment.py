"""ST2. One bit flips in a segment of chain/ that is not the last, inside the proof of an epoch, while the validator runs.
With --control the bit flips in a batch of the same segment. With --tail it flips in that segment's last record, which has long been superseded."""

import sys
import time

from data_folders import CONTROL, Net, entry, grow, last_segment, lines, main, until, uv, verdict


def run():
    net = Net(retention_mib=64).start()
    node, p = (
        net.nodes[3],
        net.genesis["parameters"],
    )  # the budget only makes segments of 2 MiB: nothing is pruned
    change = entry(
        11,
        uv(
            4,
            3,
            p["horizon_ms"],
            999,
            p["max_block_work"],
            p["max_lane_work"],
            p["max_uncertified_work"],
        ),
    )
    net.nodes[0].send(net.sign([change], ["gov"]))
    assert until(lambda: node.status().get("epoch") == 1, 30), "no new epoch"
    grow(net, node, 1)
    time.sleep(2)
    file = node.files("chain/*.log")[0]
    data = file.read_bytes()
    at = data.index(b"x" * 35 if CONTROL else b"validator-2")
    if "--tail" in sys.argv and not CONTROL:
        at = len(data) - 1
    with open(file, "r+b") as it:
        it.seek(at)
        it.write(bytes([data[at] ^ 1]))
    print(
        f"flipped a bit at byte {at} of {file.name}; the last segment is {node.files('chain/*.log')[-1].name}"
    )
    grow(net, node, 1 if "--tail" in sys.argv else 5)
    crashed = not node.alive()
    if crashed:
        print(f"it stopped by itself in segment {last_segment(node)}:", lines(node, "")[-1])
    node.kill()
    node.start()
    until(lambda: not node.alive() or node.healthy(), 30)
    if not node.alive():
        print("and it does not start:", lines(node, "")[-1])
    if crashed or not node.alive():
        verdict(
            1,
            "damage before the last segment stopped the validator, which then needs an empty folder",
        )
    assert until(
        lambda: node.metric("unchecked_heights") == 0 and node.metric("missing_heights") == 0, 40
    ), "not mended"
    verdict(0, "the validator went on, and mended the damage")


main(run)
