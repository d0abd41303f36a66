"""Four unchanged validators with default settings on loopback, in a temporary folder. $TALLYRUN_PORT moves the ports."""

import json
import os
import shutil
import signal
import subprocess
import sys
import tempfile
import time
import traceback
import urllib.error
import urllib.request
from pathlib import Path

BINARY, PORT, CONTROL = (
    str(Path(os.environ.get("TALLYRUN", "target/release/tallyrun")).resolve()),
    int(os.environ.get("TALLYRUN_PORT", 26000)),
    "--control" in sys.argv,
)
OPENER = urllib.request.build_opener(urllib.request.ProxyHandler({}))


class Cluster:
    def __init__(s):
        s.dir, s.running = Path(tempfile.mkdtemp()), {}

    def found(s, extra="", n=4):
        layout = s.layout = s.dir / "layout"
        os.environ.update(XDG_STATE_HOME=str(s.dir / "state"), TALLYRUN_NETWORK=str(layout))
        devnet = subprocess.Popen(
            [
                BINARY,
                "devnet",
                "--dir",
                layout,
                "--validators",
                str(n),
                "--accounts",
                "20000",
                "--port",
                str(PORT),
            ],
            stdout=subprocess.DEVNULL,
            stderr=subprocess.DEVNULL,
        )
        while not (layout / "network.json").exists() and devnet.poll() is None:
            time.sleep(0.02)
        time.sleep(0.3)
        devnet.terminate()
        devnet.wait()
        listing = json.loads((layout / "network.json").read_text())
        peers = [f"127.0.0.1:{PORT + 16 + v}" for v in range(n)]
        for v in range(n):
            (home := s.dir / str(v)).mkdir()
            shutil.copy(layout / f"validator-{v}/validator.key", home)
            listing["validators"][v].update(api=s.url(v), peer=peers[v])
            (home / "config.toml").write_text(
                f'genesis = "../layout/genesis.json"\nkey = "validator.key"\ndata = "data"\n[peers]\nlisten = "{peers[v]}"\naddresses = {json.dumps(peers)}\n[api]\nlisten = "127.0.0.1:{PORT + v}"\n{extra}\n'
            )
            subprocess.run([BINARY, "init"], cwd=home, check=True, capture_output=True)
        (layout / "network.json").write_text(json.dumps(listing))
        [s.start(v) for v in range(n)]
        [s.healthy(v) for v in range(n)]

    def url(s, v):
        return f"http://127.0.0.1:{PORT + v}"

    def start(s, v):
        log = os.open(s.dir / f"{v}/log", os.O_WRONLY | os.O_APPEND | os.O_CREAT)
        s.running[v] = subprocess.Popen(
            [BINARY, "node"], cwd=s.dir / str(v), stdout=log, stderr=log
        )

    def kill(s, v):
        it = s.running.pop(v)
        it.kill()
        it.wait()

    def pause(s, v, on=True):
        s.running[v].send_signal(signal.SIGSTOP if on else signal.SIGCONT)

    def get(s, v, path, body=None, seconds=20):
        try:
            reply = OPENER.open(
                urllib.request.Request(
                    f"{s.url(v)}/v1/{path}", body, {"Content-Type": "application/octet-stream"}
                ),
                timeout=seconds,
            )
        except urllib.error.HTTPError as error:
            reply = error
        return reply.status, json.loads(reply.read()), reply.headers

    def healthy(s, v):
        for _ in range(300):
            try:
                if s.get(v, "health")[0] == 200:
                    return
            except OSError:
                pass
            time.sleep(0.1)
        raise RuntimeError(f"validator {v} did not become healthy")

    def cli(s, *words, only_output=False):
        it = subprocess.run([BINARY, *map(str, words)], capture_output=True, text=True)
        return it.returncode, (it.stdout + it.stderr * (not only_output)).strip()


def main(test):
    """`test` gives what is wrong, or nothing."""
    cluster = Cluster()
    signal.signal(signal.SIGTERM, lambda *_: sys.exit(2))
    try:
        wrong = test(cluster)
        verdict, code = (f"BUG: {wrong}", 1) if wrong else ("OK: the system behaved rightly", 0)
    except Exception:
        traceback.print_exc()
        verdict, code = "COULD NOT RUN", 2
    finally:
        [cluster.kill(v) for v in list(cluster.running)]
        shutil.rmtree(cluster.dir)
    print(verdict, flush=True)
    os._exit(code)
