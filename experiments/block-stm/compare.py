#!/usr/bin/env python3
"""Runs an executor on several workloads, a line for each, or plots such lines. See README.md."""

import argparse
import json
import subprocess
import tempfile
from pathlib import Path

HERE = Path(__file__).resolve().parent
ENGINES = {
    "tallyrun": [HERE.parents[1] / "target/release/tallyrun-lab", "exec"],
    "block-stm": [HERE / "target/release/block-stm"],
}
WORKLOADS = ["uniform", "market", "all-hot", "dry", "chain", "sweeps", "mixed"]


def measure(engine, workloads, options):
    for workload in workloads:
        with tempfile.TemporaryDirectory() as out:
            command = [*ENGINES[engine], "--workload", workload, "--out", out, *options]
            subprocess.run(command, check=True, stdout=subprocess.DEVNULL)
            report = json.loads(Path(out, "report.json").read_text())
        serial = f"{1e9 / report['serial_tx_per_second']:.0f}/{report['serial_execution_ns_per_tx']:.0f}"
        runs = (
            f"{run['threads']}:{run['speedup']:.3g}/{run.get('limit_speedup', run['execution_speedup']):.3g}"
            f"/{run['executions_per_tx']:.3g}"
            for run in report["runs"]
        )
        print(engine, workload, report["work_us"], report["block"], serial, *runs, flush=True)


def plot(results, image):
    from matplotlib import pyplot

    figure, axes = pyplot.subplots(2, len(WORKLOADS), figsize=(17, 6.5), sharex=True, sharey="row")
    for line in results.read_text().splitlines():
        engine, workload, work_us, _, _, *runs = line.split()
        threads = [int(run.split(":")[0]) for run in runs]
        speedups, seconds, _ = zip(*(map(float, run.split(":")[1].split("/")) for run in runs))
        panel = axes[int(work_us != "0")][WORKLOADS.index(workload)]
        ours = engine == "tallyrun"
        panel.plot(threads, speedups, "o-", color="C0" if ours else "C1", label="Tallyrun" if ours else "Block-STM")
        if ours:
            label = "the added work alone" if work_us != "0" else "Tallyrun, execution step alone"
            panel.plot(threads, seconds, ":", color="black" if work_us != "0" else "C0", label=label)
    for row, title in zip(axes, ["no added work", "100 µs a transaction"]):
        for panel, workload in zip(row, WORKLOADS):
            panel.set(xscale="log", yscale="log", title=workload)
            panel.set_xticks(threads, map(str, threads))
            panel.yaxis.set_major_formatter("{x:g}x")
            panel.minorticks_off()
            panel.axhline(1, color="grey", linewidth=0.8)
            panel.grid(alpha=0.25)
        row[0].set_ylabel(f"speed-up over serial,\n{title}")
        row[-1].legend(fontsize=9, frameon=False, loc="upper left", bbox_to_anchor=(1, 1))
    axes[0][0].set_yticks([0.05, 0.1, 0.25, 0.5, 1, 2, 4, 8])
    axes[1][0].set_yticks([0.5, 1, 2, 4, 8, 16, 32])
    figure.supxlabel("threads")
    figure.tight_layout()
    figure.savefig(image, dpi=90)


if __name__ == "__main__":
    parser = argparse.ArgumentParser(description=__doc__, allow_abbrev=False)
    parser.add_argument("what", choices=[*ENGINES, "plot"])
    parser.add_argument("--workloads", default=",".join(WORKLOADS))
    arguments, options = parser.parse_known_args()
    if arguments.what == "plot":
        plot(HERE / "results.txt", HERE.parents[1] / "journal/executor-speedup.png")
    else:
        measure(arguments.what, arguments.workloads.split(","), options)
