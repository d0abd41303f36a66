#!/usr/bin/env python3
"""Draws the p99 of each second, with a line for each of the lab's reports. It needs matplotlib.

docs/plot-p99.py --out p99.svg --line Healthy a/report.json --line "A third lost" b/report.json
"""

import argparse
import json
import math
from pathlib import Path

import matplotlib
from matplotlib.figure import Figure

AIM_SECONDS = 2


def read_waits(report: Path) -> list[float]:
    """In seconds. A wait is infinite if over 1% got no result, and NaN if nothing was sent."""
    timeline = json.loads(report.read_text())["timeline"]
    waits = []
    for p99_ms, offered in zip(timeline["p99_ms"], timeline["offered"], strict=False):
        if p99_ms is not None:
            waits.append(p99_ms / 1000)
        else:
            waits.append(math.inf if offered else math.nan)
    return waits


def draw(lines: list[tuple[str, list[float]]]) -> Figure:
    figure = Figure(figsize=(8, 3.6), layout="constrained")
    axes = figure.subplots()
    finite = [wait for _, waits in lines for wait in waits if math.isfinite(wait)]
    top = 1.15 * max([AIM_SECONDS, *finite])
    for label, waits in lines:
        (line,) = axes.plot(waits, label=label)
        endless = [second for second, wait in enumerate(waits) if math.isinf(wait)]
        if endless:
            axes.plot(endless, [top] * len(endless), "x", color=line.get_color(), clip_on=False)
    axes.axhline(AIM_SECONDS, color="grey", linestyle="--", label=f"The aim of {AIM_SECONDS} s")
    axes.set(xlabel="Second in which it was sent", ylabel="p99 of the wait, s", ylim=(0, top))
    axes.margins(x=0)
    axes.spines[["top", "right"]].set_visible(False)
    figure.legend(loc="outside upper center", ncols=3, frameon=False)
    return figure


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--out", type=Path, required=True, help="its ending decides the format")
    parser.add_argument(
        "--line", nargs=2, action="append", required=True, metavar=("LABEL", "REPORT")
    )
    arguments = parser.parse_args()
    lines = []
    for label, report in arguments.line:
        try:
            lines.append((label, read_waits(Path(report))))
        except (OSError, ValueError, KeyError, TypeError) as error:
            parser.error(f"cannot read a timeline from {report}: {error!r}")
    # The same reports give the same file.
    with matplotlib.rc_context({"svg.fonttype": "none", "svg.hashsalt": "p99"}):
        draw(lines).savefig(arguments.out, metadata={"Date": None})


if __name__ == "__main__":
    main()
