"""Runs the examples of the README and of the Python guide as they are written."""

import ast
import asyncio
import inspect
import os
import re
import shutil
import signal
import subprocess

import pytest
from playwright.sync_api import expect

from devnet import ROOT, TALLYRUN, Devnet


def examples(document: str) -> list[tuple[str, str]]:
    text = (ROOT / document).read_text()
    return re.findall(r"^```(sh|python)\n(.*?)^```$", text, re.MULTILINE | re.DOTALL)


@pytest.fixture
def clone():
    """Looks like a fresh clone to the examples, but shares this one's build."""
    folder = ROOT / "out/readme"
    shutil.rmtree(folder, ignore_errors=True)
    folder.mkdir(parents=True)
    for name in ["sdk", "target"]:
        (folder / name).symlink_to(ROOT / name)
    yield folder
    shutil.rmtree(folder)


def test_the_readmes_trades_settle_and_reach_the_console_and_postgresql(clone, page):
    (_, two_commands), *rest = examples("README.md")
    start, run_tests = (line.partition("#")[0].strip() for line in two_commands.splitlines())
    assert f"{run_tests} --locked" in map(str.strip, (ROOT / ".ci/run").read_text().splitlines())
    script = 'DB="postgresql://$PGUSER:$PGPASSWORD@$PGHOST:$PGPORT/$PGDATABASE"\n' + "".join(
        code if language == "sh" else f"python <<'EOF'\n{code}EOF\n" for language, code in rest
    )
    # A reader may well run the Python example again.
    script += "".join(f"python <<'EOF'\n{code}EOF\n" for kind, code in rest if kind == "python")
    pipes = {"cwd": clone, "stdout": subprocess.PIPE, "text": True}

    with subprocess.Popen(start, shell=True, process_group=0, **pipes) as devnet:
        try:
            ready = next(line for line in devnet.stdout if "console is at" in line)
            second_terminal = ["pg_virtualenv", "-t", "bash", "-euc", script]
            output = subprocess.run(second_terminal, check=True, **pipes).stdout
            print(output)
            settled = r'settled: trade "T-1@\d{13}" between .*\n  account 101 got 10 S101'
            assert re.search(settled, output)
            ended = r"\[pending\]\)\nCertified\(.*\[settled\]\)\nSettled\(.*=101\)\n15$"
            assert re.search(ended, output, re.MULTILINE)
            assert output.count("Settled(") == 2
            assert re.search(r"S101 +\| +10 \| +10\n(.*\n)?.*S101 +\| +5 \| +15\n", output)

            page.goto(re.search(r"http://[\d.:]+\d", ready).group())
            for trade in ["receive 10 S101 for 523.00 USD", "receive 5 S101 for 261.50 USD"]:
                expect(page.locator("#latest")).to_contain_text(trade)
        finally:
            os.killpg(devnet.pid, signal.SIGINT)


def test_the_python_guide_runs(tmp_path, monkeypatch):
    monkeypatch.chdir(tmp_path)
    source = "".join(
        code for language, code in examples("docs/connect/python.md") if language == "python"
    )
    program = compile(source, "python.md", "exec", flags=ast.PyCF_ALLOW_TOP_LEVEL_AWAIT)
    assert program.co_flags & inspect.CO_COROUTINE
    with Devnet(tmp_path / "devnet"):
        # A reader comes here from the README, whose trade is on the ledger by now.
        trade = ["trade", "10", "S101", "--from", "100", "--to", "101", "--cash", "523.00"]
        subprocess.run([TALLYRUN, *trade], check=True)
        asyncio.run(eval(program, {}))
