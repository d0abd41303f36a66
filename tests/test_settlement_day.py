"""Follows docs/start/settlement-day.md word for word.

Each block of text is in what was printed last.
"""

import contextlib
import os
import re
import subprocess

from playwright.sync_api import expect

import readers
from devnet import BINARIES, ROOT, Devnet
from test_member_page import screenshot

GUIDE = (ROOT / "docs/start/settlement-day.md").read_text()
STEPS = re.compile(r"^```(sh|text)\n(.*?)^```$|<http://127.0.0.1:8640(/\S+)>", re.M | re.S)


def test_a_newcomer_gets_through_the_day(tmp_path, page):
    (tmp_path / "target").mkdir()
    (tmp_path / "target/release").symlink_to(BINARIES)
    with (
        Devnet(tmp_path / "devnet", "--house") as network,
        contextlib.closing(readers.Postgres()) as postgres,
    ):
        variables = os.environ | {"DB": postgres.create(), "XDG_STATE_HOME": str(tmp_path)}
        pipes = {"stdin": subprocess.PIPE, "stdout": subprocess.PIPE, "text": True}
        command = ["timeout", "300", "bash", "-eu"]
        with subprocess.Popen(command, cwd=tmp_path, env=variables, **pipes) as shell:
            for kind, block, address in STEPS.findall(GUIDE):
                if kind == "sh":
                    printed = type_into(shell, block)
                elif kind == "text":
                    for line in block.splitlines():
                        assert re.search(rf"(?<!\w){re.escape(line)}(?!\w)", printed), printed
                else:
                    page.goto(network.urls[0] + address)
                    expect(page.locator("#diagnosis strong")).to_have_text("member-0: 2 fails")
                    expect(page.locator("#lately")).to_contain_text("settled in part")
                    screenshot(page, "console-member")
                    page.get_by_label("Search").fill("SALE-2")
                    expect(page.locator("#fails [data-level]")).to_have_text(
                        ["counterparty lacks cash"]
                    )


def type_into(shell: subprocess.Popen, commands: str) -> str:
    print(f"{{\n{commands}}} </dev/null\necho END", file=shell.stdin, flush=True)
    printed = ""
    while (line := shell.stdout.readline()) != "END\n":
        assert line, f"this failed:\n{commands}\n{printed}"
        printed += line
    return printed
