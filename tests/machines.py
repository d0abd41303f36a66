"""Throwaway machines on a network of their own, each with a root shell that stays open."""

import os
import shutil
import subprocess
import sys
import threading
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

from devnet import BINARIES, ROOT

HERE = ROOT / "tests/installing"
NAMES = ["desk", "alder", "birch", "cedar", "dogwood", "elm", "auditor"]
ADDRESSES = {name: f"10.0.0.{host}" for host, name in enumerate(NAMES, 1)}
NAMESPACES = ["unshare", "--mount", "--net", "--pid", "--kill-child", "--mount-proc"]
PUBLIC = {".json", ".txt", ".csv", ".pem"}
PATIENCE = 180
DONE = "the shell is done"


class Machine:
    def __init__(self, name: str, home: Path) -> None:
        self.name, self.home, self.folder = name, home, home / "harbour"
        self.folder.mkdir(parents=True, exist_ok=True)
        clone = home / "tallyrun"
        for part in ["deploy", "docs"]:
            shutil.copytree(ROOT / part, clone / part, dirs_exist_ok=True)
        for part in ["CHANGELOG.md", "LICENSE"]:
            shutil.copy(ROOT / part, clone)
        hosts = [f"{address} {host}.example" for host, address in ADDRESSES.items()]
        environment = {
            "HOME": home,
            "PATH": f"{HERE / 'bin'}:{Path(sys.executable).parent}:/usr/sbin:/usr/bin:/sbin:/bin",
            "HOSTS": "\n".join(["127.0.0.1 localhost", *hosts]),
            "BUILT": BINARIES.resolve(),
            "DPKG_DEB_COMPRESSOR_TYPE": "none",
            # The pages tell their reader to set these three.
            "SOURCE": clone,
            "NAME": name,
            "HOST": f"{name}.example",
        }
        pipes = {"stdin": subprocess.PIPE, "stdout": subprocess.PIPE, "stderr": subprocess.STDOUT}
        command = [*NAMESPACES, "bash", HERE / "machine.sh"]
        self.shell = subprocess.Popen(command, env=environment, text=True, bufsize=1, **pipes)
        self.run("set -euo pipefail; cd harbour")

    def run(self, script: str) -> str:
        """What it prints. A command that fails ends the shell, and with it the test."""
        self.shell.stdin.write(f"{{\n{script}\n}} </dev/null\necho; echo {DONE}\n")
        watchdog = threading.Timer(PATIENCE, self.shell.kill)
        watchdog.start()
        printed = ""
        for line in self.shell.stdout:
            if line.strip() == DONE:
                watchdog.cancel()
                print(f"{self.name}$ {script}\n{printed[-2000:]}")
                return printed.strip()
            printed += line
        watchdog.cancel()
        raise AssertionError(f"{self.name}$ {script}\n{printed[-4000:]}")

    def fails(self, command: str, status: int = 1) -> str:
        return self.run(f"status=0; {command} || status=$?; [ $status = {status} ]")

    def until(self, command: str, words: str) -> None:
        """Repeats the command until it prints these words."""
        self.run(f"until [[ $({command} 2>&1) = *'{words}'* ]]; do sleep 0.2; done")

    def destroy(self) -> None:
        self.shell.kill()
        self.shell.communicate()


class Machines(dict[str, Machine]):
    def __init__(self, folder: Path) -> None:
        self.folder, self.cables = folder, 0
        bridge = "ip link add switch up type bridge && echo && exec cat"
        pipes = {"stdin": subprocess.PIPE, "stdout": subprocess.PIPE}
        self.switch = subprocess.Popen(["unshare", "--net", "sh", "-c", bridge], **pipes)
        self.switch.stdout.readline()

    def boot(self, name: str) -> Machine:
        """A new machine, in place of any that had this name. Only the home folder is kept."""
        if name in self:
            self[name].destroy()
        machine = self[name] = Machine(name, self.folder / name)
        self.cables += 1
        cable = f"ip link add cable{self.cables} up master switch type veth peer eth0 netns"
        inside = ["nsenter", f"--target={self.switch.pid}", "--net"]
        subprocess.run([*inside, *cable.split(), str(machine.shell.pid)], check=True)
        # A new machine keeps the old one's hardware address, which its neighbours remember.
        machine.run(f"ip link set eth0 address 02:00:00:00:00:0{NAMES.index(name)} up")
        machine.run(f"ip address add {ADDRESSES[name]}/24 dev eth0")
        return machine

    def each(self, names: list[str], script: str) -> list[str]:
        with ThreadPoolExecutor(len(names)) as pool:
            return list(pool.map(lambda name: self[name].run(script), names))

    def pass_files_around(self) -> None:
        """Everybody gets the public files that it lacks."""
        for giver in self.values():
            for file in giver.folder.iterdir():
                for taker in self.values():
                    if file.suffix in PUBLIC and not (taker.folder / file.name).exists():
                        shutil.copy(file, taker.folder)

    def close(self) -> None:
        for machine in self.values():
            machine.destroy()
        self.switch.communicate()


def are_possible() -> bool:
    return os.geteuid() == 0 and subprocess.run([*NAMESPACES, "true"]).returncode == 0
