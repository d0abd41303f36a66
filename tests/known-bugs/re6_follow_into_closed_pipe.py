"""`tallyrun notices 20 --follow | head -1` must end at the next notice. --control leaves --follow out."""

import subprocess
import time

from recorded_validators import BINARY, CONTROL, main


def test(c):
    c.found()
    date = int(time.time() + 3600) * 1000

    def notice(k):
        assert (
            c.cli(
                "instruct",
                "deliver",
                1,
                "S121",
                "--account",
                120,
                "--counterparty",
                21,
                "--trade",
                f"T{k}@{date}",
            )[0]
            == 0
        )
        assert c.cli("cancel", f"T{k}@{date}", "--member", 20, "--counterparty", 21)[0] == 0

    notice(0)
    c.running["reader"] = it = subprocess.Popen(
        [BINARY, "notices", "20"] + ["--follow"] * (not CONTROL), stdout=subprocess.PIPE
    )
    print(it.stdout.readline())
    it.stdout.close()
    [notice(k) for k in range(1, 6)]
    time.sleep(5)
    return it.poll() is None and "it still runs, five notices after its reader has gone"


main(test)
