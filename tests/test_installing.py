"""Follows docs/installing.md and docs/upgrading.md word for word, on a throwaway machine."""

import os
import re
import subprocess
import sys
from pathlib import Path

import kubernetes_validate
import pytest
import yaml

from devnet import BINARIES, ROOT, TALLYRUN

HERE = ROOT / "tests/installing"
VERSION = subprocess.check_output([TALLYRUN, "--version"], text=True).split()[1]
NAMESPACES = ["unshare", "--mount", "--net", "--pid", "--kill-child", "--mount-proc"]

needs_root = pytest.mark.skipif(
    os.geteuid() != 0 or subprocess.run([*NAMESPACES, "true"]).returncode != 0,
    reason="a throwaway machine takes root and namespaces",
)


def commands(section: str, page: str = "installing") -> list[str]:
    text = (ROOT / f"docs/{page}.md").read_text().split(f"\n## {section}\n")[1].split("\n## ")[0]
    return re.findall(r"^```sh\n(.*?)^```$", text, re.MULTILINE | re.DOTALL)


def follow(folder: Path, steps: list[str], log: str, afterwards: str = "") -> None:
    """The last step must be the reload. The validator must settle a payment before it and after."""
    *install, reload = steps
    script = [
        *install,
        "settle",
        reload,
        f"eventually eval '{log} 2>&1 | grep reloaded'",
        "settle",
        f"[ $({log} 2>&1 | grep -c 'starting validator') = 1 ]",
        afterwards,
    ]
    run(folder, script)


def run(folder: Path, script: list[str], **settings: str) -> None:
    (folder / "runbook").write_text("\n".join(script))
    path = [HERE / "bin", Path(sys.executable).parent, os.environ["PATH"]]
    environment = {
        **os.environ,
        **settings,
        "SOURCE": str(ROOT),
        "TALLYRUN_BINARY": str(TALLYRUN.resolve()),
        "CARGO_TARGET_DIR": str(folder / "target"),
        "PATH": ":".join(map(str, path)),
    }
    machine = [*NAMESPACES, "bash", HERE / "machine.sh"]
    subprocess.run(machine, cwd=folder, env=environment, check=True, timeout=300)


@needs_root
def test_with_the_debian_package(tmp_path):
    purge = """
        systemctl stop tallyrun
        dpkg --purge tallyrun
        [ ! -e /usr/bin/tallyrun ]
        ls /etc/tallyrun/validator.key /var/lib/tallyrun/data/FORMAT
    """
    follow(tmp_path, commands("With the Debian package"), "cat /run/tallyrun.log", purge)


@needs_root
def test_in_a_container(tmp_path):
    stop = "podman stop tallyrun; [ $(podman wait tallyrun) = 0 ]"
    follow(tmp_path, commands("In a container"), "podman logs tallyrun", stop)


@needs_root
def test_on_kubernetes_as_far_as_that_goes_without_a_cluster(tmp_path):
    build, *_ = commands("In a container")
    command_line = 'ln -s "$TALLYRUN_BINARY" /usr/local/bin/tallyrun'
    steps = [build, command_line, *commands("On Kubernetes")]
    follow(tmp_path, steps, "podman logs tallyrun-0")


@needs_root
def test_upgrading_going_back_and_raising_the_protocol(tmp_path):
    """The two other validators run the next release already, so this one's declaration decides."""
    *install, _ = commands("With the Debian package")
    [upgrade] = commands("Each operator upgrades", "upgrading")
    [go_back] = commands("Going back", "upgrading")
    [decide] = commands("The governors raise the protocol version", "upgrading")

    def status_says(line: str) -> str:
        return f"eventually eval 'tallyrun status --network /etc/tallyrun | grep -x \"{line}\"'"

    script = [
        *install,
        'OLD=$package NEW=$(TALLYRUN_BINARY=$PEERS_BINARY "$SOURCE/deploy/debian/build")',
        'cd "$lab/ceremony"',
        upgrade,
        status_says("protocol 1; not ready for 2: dogwood"),
        go_back,
        status_says("protocol 1; not ready for 2: alder, dogwood"),
        f"refusal=$({decide.strip()} || true); grep unsupported_protocol <<<$refusal",
        upgrade,
        status_says("protocol 1; not ready for 2: dogwood"),
        decide,
        status_says("protocol 2"),
        "settle",
    ]
    run(tmp_path, script, PEERS_BINARY=str((BINARIES / "tallyrun-next").resolve()))


def test_the_manifests_are_valid_and_name_this_version():
    for file in (ROOT / "deploy/kubernetes").iterdir():
        text = file.read_text()
        assert set(re.findall(r"image: tallyrun:(\S+)", text)) <= {VERSION}
        for resource in yaml.safe_load_all(text):
            kubernetes_validate.validate(
                resource, kubernetes_validate.latest_version(), strict=True
            )
