"""Follows docs/installing.md word for word, on a throwaway copy of this machine."""

import os
import re
import subprocess
import sys
from pathlib import Path

import kubernetes_validate
import pytest
import yaml

from devnet import ROOT, TALLYRUN

HERE = ROOT / "tests/installing"
VERSION = subprocess.check_output([TALLYRUN, "--version"], text=True).split()[1]
NAMESPACES = ["unshare", "--mount", "--net", "--pid", "--kill-child", "--mount-proc"]

needs_root = pytest.mark.skipif(
    os.geteuid() != 0 or subprocess.run([*NAMESPACES, "true"]).returncode != 0,
    reason="a throwaway machine takes root and namespaces",
)


def commands(section: str) -> list[str]:
    text = (ROOT / "docs/installing.md").read_text().split(f"\n## {section}\n")[1].split("\n## ")[0]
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
    (folder / "runbook").write_text("\n".join(script))
    path = [HERE / "bin", Path(sys.executable).parent, os.environ["PATH"]]
    environment = {
        **os.environ,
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


def test_the_manifests_are_valid_and_name_this_version():
    for file in (ROOT / "deploy/kubernetes").iterdir():
        text = file.read_text()
        assert set(re.findall(r"image: tallyrun:(\S+)", text)) <= {VERSION}
        for resource in yaml.safe_load_all(text):
            kubernetes_validate.validate(
                resource, kubernetes_validate.latest_version(), strict=True
            )
