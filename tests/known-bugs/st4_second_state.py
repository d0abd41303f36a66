"""ST4. A validator with a retention budget gets a new disk, and takes a snapshot from peers that keep all history.
With --control it has no budget. It needs about 5 GB of memory and 3 GB of disk."""

import re
import shutil
import threading
import time
from pathlib import Path

from data_folders import CONTROL, Net, last_segment, lines, main, payments, until, verdict


def mib(node):
    return (
        int(re.search(r"VmRSS:\s*(\d+)", Path(f"/proc/{node.process.pid}/status").read_text())[1])
        >> 10
    )


def run():
    net = Net(accounts=8_000_000, max_replay_mib=128).start()
    node, enough = net.nodes[3], threading.Event()

    def load(home):
        while not enough.is_set():
            payments(net, home)

    for home in net.nodes * 2:
        threading.Thread(target=load, args=[home], daemon=True).start()
    assert until(lambda: last_segment(node) >= 7, 300), "the chain did not grow"
    enough.set()
    time.sleep(3)
    node.kill()
    shutil.rmtree(node.data)
    (node.dir / "log").unlink()
    # A real budget is far more than the old blocks that arrive while the snapshot does. The delays keep that so at this size.
    node.set("history", retention_mib=None if CONTROL else 400)
    node.set("development", delays="continents")
    node.start()
    samples, began = {}, time.time()
    over = threading.Event()

    def watch():
        while not over.is_set():
            second = int(time.time() - began)
            samples[second] = max(samples.get(second, 0), mib(node))
            time.sleep(0.05)

    threading.Thread(target=watch, daemon=True).start()
    assert until(node.healthy, 120), "it did not come back"
    assert lines(node, "fetched a snapshot"), "it took no snapshot"
    assert until(
        lambda: lines(node, "RetentionBudget") or node.metric("missing_heights") == 0, 240
    ), "the filling did not end"
    time.sleep(12)
    over.set()
    time.sleep(0.2)
    trace = list(samples.values())
    print(
        *(
            it[11:]
            for it in node.log().splitlines()
            if re.search(
                "data folder is empty, so this|state is loaded|not being filled|computing lost|cannot compute",
                it,
            )
        ),
        sep="\n",
    )
    print("its memory in each second, in MiB:", *trace)
    memory = f"its memory reached {max(trace)} MiB"
    if any(it.endswith("from=0") for it in lines(node, "computing lost")):
        verdict(1, "it built the genesis beside the state that it had fetched: " + memory)
    verdict(0, "it built no genesis: " + memory)


main(run)
