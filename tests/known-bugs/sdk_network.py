"""What the scripts beside this file share: a devnet of their own, and the verdict.

They run from the root of a checkout. TALLYRUN names another binary, and TALLYRUN_PORT the port
from which the devnet looks for free ones.
"""

import contextlib
import json
import os
import shutil
import signal
import subprocess
import sys
import tempfile
import time
import traceback
from pathlib import Path

ROOT = Path.cwd()
TALLYRUN = str(Path(os.environ.get("TALLYRUN", ROOT / "target/release/tallyrun")).absolute())
PYTHON = str(ROOT / "target/venv/bin/python")
JARS = str(ROOT / "sdk/java/target/*")
CONTROL = "--control" in sys.argv


@contextlib.contextmanager
def devnet(*options):
    """Yields a folder in which `devnet` is a running network."""
    folder = Path(tempfile.mkdtemp(prefix="tallyrun-"))
    os.environ["XDG_STATE_HOME"] = str(folder / "state")
    port = ["--port", os.environ["TALLYRUN_PORT"]] if "TALLYRUN_PORT" in os.environ else []
    command = [TALLYRUN, "devnet", "--dir", folder / "devnet", "--accounts", "10000"]
    log = folder / "devnet.log"
    with open(log, "w") as output:
        process = subprocess.Popen(
            [*command, *port, *options], stdout=output, stderr=output, start_new_session=True
        )
    try:
        for _ in range(600):
            if "Ctrl-C stops" in log.read_text() or process.poll() is not None:
                break
            time.sleep(0.1)
        if "Ctrl-C stops" not in log.read_text():
            raise RuntimeError("the devnet did not start: " + log.read_text())
        yield folder
    finally:
        process.send_signal(signal.SIGINT)
        try:
            process.wait(20)
        except subprocess.TimeoutExpired:
            os.killpg(process.pid, signal.SIGKILL)
        shutil.rmtree(folder, ignore_errors=True)


def validators(folder):
    return json.loads((folder / "devnet/network.json").read_text())["validators"]


def conclude(main):
    """`main` returns what is wrong, or nothing."""
    try:
        wrong = main()
    except Exception:
        traceback.print_exc()
        print("COULD NOT RUN")
        sys.exit(2)
    print(f"BUG: {wrong}" if wrong else "OK: the system behaved rightly")
    sys.exit(1 if wrong else 0)
