#!/usr/bin/env python3
"""Shows where the seconds of a restart of all go. Usage: timeline.py OUT/logs

For each start of the network, it prints when the first validator, the one that completes a quorum, and the last
one reached each step, in ms from the first line that any of them logged.
"""

import re
import sys
from collections import defaultdict
from datetime import datetime
from pathlib import Path

STEP = re.compile(r": (starting|the state is loaded|voting|a validator is now passed over|timed out view=\d+)")
REASON = re.compile(r'reason="(\w+)"')


def main() -> None:
    logs = sorted(Path(sys.argv[1]).glob("validator-*.log"))
    starts: dict[int, dict[str, dict[Path, float]]] = defaultdict(lambda: defaultdict(dict))
    for log in logs:
        start = 0
        for line in log.read_text().splitlines():
            if step := STEP.search(line):
                start += step[1] == "starting"
                name = " ".join([step[1], *REASON.findall(line)])
                starts[start][name].setdefault(log, datetime.fromisoformat(line.split()[0]).timestamp())
    quorum = len(logs) - (len(logs) - 1) // 3
    for start, steps in list(starts.items())[1:]:
        print(f"start {start}")
        began = min(steps["starting"].values())
        rows = [(sorted(round(1000 * (at - began)) for at in times.values()), name) for name, times in steps.items()]
        for times, name in sorted(rows):
            # What only a few have logged holds nobody up.
            if len(times) > len(logs) // 10:
                middle = times[quorum - 1] if len(times) >= quorum else "-"
                print(f" {times[0]} {middle} {times[-1]} {name} ({len(times)})")


if __name__ == "__main__":
    main()
