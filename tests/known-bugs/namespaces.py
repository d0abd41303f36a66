"""What the checks in this folder share. Run a check from the project's root, after `cargo build --release`.

A check exits with 0 if the product behaves, 1 while the fault is there, and 2 if it could not be run.
Each moves itself into network, mount and process namespaces of its own. So it reaches nothing outside,
its ports and /etc/hosts are private, and all that it started ends with it. That takes root and iproute2.
"""

import atexit
import json
import os
import re
import shutil
import signal
import ssl
import subprocess
import sys
import tempfile
import time
import traceback
import urllib.error
import urllib.request
from pathlib import Path

if not os.environ.get("FIELD_INSIDE"):
    own = ["--net", "--mount", "--pid", "--fork", "--mount-proc", "--kill-child"]
    os.execvpe(
        "unshare", ["unshare", *own, sys.executable, *sys.argv], os.environ | {"FIELD_INSIDE": "1"}
    )

ROOT = Path.cwd()
BIN = str(Path(os.environ.get("TALLYRUN_BINARY", "target/release/tallyrun")).resolve())
WORK = Path(tempfile.mkdtemp(prefix="field-"))
FAULTS = []


def _cannot_run(*error):
    traceback.print_exception(*error)
    _clean()
    os._exit(2)


def _clean():
    sys.stdout.flush()
    if os.getpid() == 1:  # Only the processes of this check are in its namespace.
        for pid in filter(str.isdigit, os.listdir("/proc")):
            if pid != "1":
                subprocess.run(["kill", "-9", pid], capture_output=True)
    if os.environ.get("FIELD_KEEP"):
        print("kept", WORK, flush=True)
    else:
        time.sleep(0.3)
        shutil.rmtree(WORK, ignore_errors=True)


sys.excepthook = _cannot_run
atexit.register(_clean)
WORK.chmod(0o755)
os.chdir(WORK)
os.environ["XDG_STATE_HOME"] = str(WORK / "state")
for name in [
    name for name in os.environ if name.lower().endswith("_proxy") or name.startswith("PG")
]:
    del os.environ[name]


def sh(command, **options):
    done = subprocess.run(
        command, shell=isinstance(command, str), capture_output=True, text=True, **options
    )
    if done.returncode:
        raise RuntimeError(f"{command}: {done.stdout}{done.stderr}")
    return done.stdout


def need(program):
    return shutil.which(program) or _cannot_run(
        RuntimeError(f"this check needs {program} on the PATH")
    )


def expect(is_fine, what, seen=""):
    print(
        ("ok     " if is_fine else "FAULT  ")
        + what
        + (f"  [{str(seen).strip()[-400:]}]" if seen != "" else ""),
        flush=True,
    )
    if not is_fine:
        FAULTS.append(what)


def finish():
    sys.exit(1 if FAULTS else 0)


def within(seconds, condition, pause=0.1):
    """The seconds that it took for the condition to hold, or None."""
    began = time.monotonic()
    while time.monotonic() - began < seconds:
        if condition():
            return round(time.monotonic() - began, 2) or 0.01
        time.sleep(pause)


def replace_file(path, text):
    """For this check alone. Calling it again changes the content."""
    own = WORK / Path(path).name
    is_new = not own.exists()
    own.write_text(text)
    if is_new:
        sh(["mount", "--bind", str(own), path])


sh("ip link set lo up; mount -t tmpfs none /run; mkdir /run/netns")
replace_file("/etc/hosts", "127.0.0.1 localhost\n")
replace_file("/etc/resolv.conf", "nameserver 127.0.0.1\n")


def machine(name, addresses, mtu=1500):
    """A host of its own on a switch, where this check is 10.213.0.254 and fd77::fe. Returns the prefix that runs a program there."""
    if subprocess.run("ip link show switch", shell=True, capture_output=True).returncode:
        sh("ip link add switch type bridge; ip link set switch up")
        sh("ip address add 10.213.0.254/24 dev switch; ip address add fd77::fe/64 dev switch nodad")
    sh(
        f"ip netns add {name}; ip link add {name} mtu {mtu} type veth peer name eth0 mtu {mtu} netns {name}"
    )
    sh(
        f"ip link set {name} master switch up; ip -n {name} link set lo up; ip -n {name} link set eth0 up"
    )
    sh(
        f"ip -n {name} link set eth0 gso_max_segs 1"
    )  # Or runs of packets would pass whole, whatever the MTU.
    for address in addresses:
        sh(f"ip -n {name} address add {address} dev eth0" + " nodad" * (":" in address))
    return ["nsenter", f"--net=/run/netns/{name}"]


def get(url, timeout=2):
    """The status and the body, or None and the error."""
    try:
        with urllib.request.urlopen(
            url, timeout=timeout, context=ssl._create_unverified_context()
        ) as answer:
            return answer.status, answer.read().decode()
    except urllib.error.HTTPError as error:
        return error.code, error.read().decode()
    except OSError as error:
        return None, str(error)


def certificate(names, prefix="api", days=30):
    """PREFIX.crt and PREFIX.key, from the authority ca.pem."""
    new = "openssl req -x509 -newkey ec -pkeyopt ec_paramgen_curve:P-256 -noenc"
    if not Path("ca.pem").exists():
        sh(
            f"{new} -days 300 -subj /CN=authority -addext keyUsage=keyCertSign -keyout ca.key -out ca.pem"
        )
    sh(
        f"{new} -days {days} -subj /CN=api -addext subjectAltName={names} -addext basicConstraints=CA:FALSE "
        f"-CA ca.pem -CAkey ca.key -keyout {prefix}.key -out {prefix}.crt"
    )
    os.environ["TALLYRUN_CA"] = str(WORK / "ca.pem")


class Network:
    """Four validators, founded as in docs/ceremony.md. Member 0 owns the even accounts, and member 1 the odd ones."""

    def __init__(
        self, peer="127.0.0.1:2710{}", api="http://127.0.0.1:2700{}", direct=None, accounts=10
    ):
        self.peers, self.urls = ([form.format(i) for i in range(4)] for form in (peer, api))
        self.direct = [direct.format(i) for i in range(4)] if direct else list(self.urls)
        self.processes, self.prefix = {}, {i: [] for i in range(4)}
        lines = ["name,role,key,proof,venues\n"]
        for name, role in [
            ("seller", "member"),
            ("buyer", "member"),
            ("bank", "issuer"),
            ("chair", "governor"),
        ]:
            sh([BIN, "keys", "new", f"{name}.key"])
            lines.append(
                sh(
                    [
                        BIN,
                        *f"genesis enrol --key {name}.key --network-name n --name {name} --role {role}".split(),
                    ]
                )
            )
        Path("parties.csv").write_text("".join(lines))
        Path("assets.csv").write_text("symbol,decimals,issuer\nEUR,2,bank\nACME,0,bank\n")
        with open("balances.csv", "w") as balances:
            balances.write("account,member,asset,amount\n")
            balances.writelines(
                f"{a},{a % 2},0,{10**11}\n{a},{a % 2},1,1000000\n" for a in range(accounts)
            )
        for i in range(4):
            sh([BIN, "keys", "new", f"v{i}.key", "--validator"])
            describe = f"genesis describe --key v{i}.key --network-name n --name v{i} --peer {self.peers[i]} --api {self.urls[i]}"
            Path(f"v{i}.json").write_text(sh([BIN, *describe.split()]))
        sh(
            [
                BIN,
                *[
                    "genesis",
                    "assemble",
                    "--name",
                    "n",
                    "--time",
                    "2026-01-05T08:00:00Z",
                    "--validators",
                    "v0.json",
                    "v1.json",
                    "v2.json",
                    "v3.json",
                ],
                *[
                    "--parties",
                    "parties.csv",
                    "--assets",
                    "assets.csv",
                    "--balances",
                    "balances.csv",
                ],
            ]
        )
        os.environ |= {"TALLYRUN_NETWORK": str(WORK), "TALLYRUN_READER": str(WORK / "seller.key")}
        for i in range(4):
            config = f"config --key v{i}.key --balances balances.csv --data data{i}"
            Path(f"v{i}.toml").write_text(sh([BIN, *config.split()]))

    def configure(self, i, pattern, replacement):
        path = Path(f"v{i}.toml")
        text, count = re.subn(pattern, replacement, path.read_text(), count=1, flags=re.M)
        assert count, f"the config has no {pattern}"
        path.write_text(text)

    def init(self):
        inits = [
            subprocess.Popen(
                [*self.prefix[i], BIN, "init", "--config", f"v{i}.toml"], stdout=subprocess.DEVNULL
            )
            for i in range(4)
        ]
        assert not any(process.wait() for process in inits), "`tallyrun init` failed"

    def start(self, i, **options):
        options.setdefault("stderr", os.open(f"v{i}.log", os.O_WRONLY | os.O_APPEND | os.O_CREAT))
        self.processes[i] = subprocess.Popen(
            [*self.prefix[i], BIN, "node", "--config", f"v{i}.toml"], **options
        )

    def stop(self, i, how=signal.SIGTERM):
        self.processes[i].send_signal(how)
        return self.processes[i].wait(60)

    def run(self, options=None):
        if options is None:
            options = {}
        self.init()
        for i in range(4):
            self.start(i, **options.get(i, {}))
        assert within(40, self.is_healthy), f"the network did not start: {self.log(0)[-1500:]}"
        return self

    def health(self, i):
        return get(self.direct[i] + "/v1/health")

    def is_healthy(self):
        return all(self.health(i)[0] == 200 for i in range(4))

    def status(self, i):
        return json.loads(get(self.direct[i] + "/v1/status")[1])

    def log(self, i):
        return Path(f"v{i}.log").read_text()

    def command(self, words, timeout=120, prefix=None, **options):
        """The exit status, all that it printed, and the seconds."""
        if prefix is None:
            prefix = []
        began = time.monotonic()
        words = words.split() if isinstance(words, str) else words
        try:
            done = subprocess.run(
                [*prefix, BIN, *words], capture_output=True, text=True, timeout=timeout, **options
            )
        except subprocess.TimeoutExpired as late:
            return (
                None,
                f"still running after {timeout} s: " + (late.stderr or b"").decode(),
                timeout,
            )
        return done.returncode, done.stdout + done.stderr, round(time.monotonic() - began, 2)

    def pay(self, more="--timeout 10s", **options):
        return self.command(f"transfer 1 EUR --from 0 --to 1 --key seller.key {more}", **options)

    def cash(self, account):
        read = json.loads(sh([BIN, "account", str(account), "--json"]))
        return next(int(it["amount"]) for it in _find(read, "holdings") if int(it["asset"]) == 0)

    def python(self, program, timeout=60, prefix=None, **options):
        """Runs a program with the checkout's SDK."""
        if prefix is None:
            prefix = []
        head = (
            "import ssl, os, time\nfrom tallyrun import *\nkey = SecretKey.read('seller.key')\n"
            "tls = ssl.create_default_context(cafile='ca.pem') if os.path.exists('ca.pem') else None\n"
        )
        environment = os.environ | options.pop("env", {})
        python = sys.executable
        sh([python, "-c", "import tallyrun"], env=environment)
        done = subprocess.run(
            [*prefix, python, "-c", head + program],
            capture_output=True,
            text=True,
            timeout=timeout,
            env=environment,
            **options,
        )
        return (done.stdout + done.stderr).strip()

    def python_pays(self, seconds=10, **options):
        return self.python(
            "with BlockingClient(Client.open('.', tls=tls, reader=key)) as client:\n"
            "    began = time.time()\n"
            f"    verdict = client.submit(client.sign([Transfer(0, 1, CASH, 1)], [key]), timeout={seconds})\n"
            "    print(type(verdict).__name__, round(time.time() - began, 2))",
            **options,
        )


def _find(value, key):
    """The first field of that name, at any depth."""
    if isinstance(value, dict):
        return (
            value[key]
            if key in value
            else next(filter(None, (_find(it, key) for it in value.values())), None)
        )


class Postgres:
    def __init__(self, name="pg", port=27432, prefix=None, host="127.0.0.1", copy_of=None):
        if prefix is None:
            prefix = []
        self.tools = Path(os.path.realpath(need("pg_ctl"))).parent
        self.folder, self.port, self.host = WORK / name, port, host
        self.user = [*prefix, "setpriv", "--reuid=postgres", "--regid=postgres", "--clear-groups"]
        self.folder.mkdir(0o700)
        shutil.chown(self.folder, "postgres", "postgres")
        if copy_of:
            self.tool(
                "pg_basebackup", "-d", copy_of.url("postgres"), "-R", "-c", "fast", "--no-sync"
            )
        else:
            self.tool("initdb", "-A", "trust", "-E", "UTF8", "--locale=C", "--no-sync")
            with open(self.folder / "pg_hba.conf", "a") as rules:
                rules.write("host all all all trust\nhost replication all all trust\n")
        self.start()

    def start(self):
        self.tool(
            "pg_ctl",
            "start",
            "-w",
            "-l",
            str(self.folder / "log"),
            "-o",
            f"-p {self.port} -k '' -h '*'",
        )

    def tool(self, name, *words):
        return sh([*self.user, str(self.tools / name), "-D", str(self.folder), *words])

    def url(self, database="books", port=None):
        return f"postgresql://postgres@{self.host}:{port or self.port}/{database}"

    def ask(self, query, database="books", port=None):
        return sh(
            ["psql", "-XAtq", self.url(database, port), "-c", query],
            env=os.environ | {"PGCLIENTENCODING": "UTF8"},
        ).strip()
