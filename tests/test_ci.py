"""CI's last lines name what has failed, also an expected failure that has passed."""

import os
import re
import runpy
import subprocess
import tomllib

import pytest

from devnet import ROOT
from known_issue import KnownIssue

FAILED_RUN = "echo 'smoke: 4 validators, seed 77'; echo 'VIOLATION P1: a receipt moved'; exit 1"


def lab(tmp_path, script, **environment):
    """Runs `.ci/lab` on a lab that does what the script says."""
    stand_in = tmp_path / "lab"
    stand_in.write_text(f"#!/bin/sh\n{script}\n")
    stand_in.chmod(0o755)
    command = [ROOT / ".ci/lab", tmp_path / "smoke.txt", "run", "smoke.toml"]
    environment = os.environ | environment | {"lab": str(stand_in)}
    return subprocess.run(command, env=environment, capture_output=True, text=True)


def last_lines(tmp_path, log):
    (tmp_path / "ci-stage.log").write_text(log + "noise\n" * 100)
    command = [ROOT / ".ci/summary", tmp_path, "stage"]
    return "\n".join(subprocess.check_output(command, text=True).splitlines()[-20:])


def test_a_failed_scenario_is_named_with_its_reason_and_seed(tmp_path):
    run = lab(tmp_path, FAILED_RUN)
    assert run.returncode == 1
    named = "smoke: VIOLATION P1: a receipt moved. Repeat: tallyrun-lab run smoke.toml --seed 77"
    assert named in last_lines(tmp_path, run.stdout)


@pytest.mark.parametrize(
    ("script", "reason", "named"),
    [
        (FAILED_RUN, "a receipt moved", None),
        (FAILED_RUN, "something else", "a receipt moved"),
        ("echo PASSED", "a receipt moved", "known issue X1 no longer shows"),
    ],
)
def test_a_known_issue_must_fail_and_for_its_own_reason(tmp_path, script, reason, named):
    run = lab(tmp_path, script, KNOWN_ISSUE="X1", REASON=reason)
    assert run.returncode == (1 if named else 0)
    assert not named or named in last_lines(tmp_path, run.stdout)


def test_failures_of_every_runner_and_what_was_skipped_are_named(tmp_path):
    log = """\
---- a::rust stdout ----
note: test did not panic as expected at a.rs:1:1
failures:
error: test failed, to rerun pass `-p crate --test file`
FAILED tests/test_a.py::test_python[x] - [XPASS(strict)] X1
[ERROR]   JavaTest.method:12 expected: <1> but was: <2>
SKIPPED: disk-full: this machine allows no mount namespace
"""
    lines = last_lines(tmp_path, log)
    assert (
        "did not panic as expected at a.rs:1:1. Repeat: cargo test -p crate --test file a::rust"
        in lines
    )
    assert "XPASS(strict)] X1. Repeat: .ci/product -k 'test_python'" in lines
    assert "but was: <2>. Repeat: mvn -f sdk/java verify -Dtest=JavaTest#method" in lines
    assert "SKIPPED disk-full" in lines


def test_one_command_runs_every_scenario_that_has_faults():
    listed = subprocess.check_output([ROOT / ".ci/all-scenarios", "--list"], text=True)
    tables = ("[[fault]]", "[[change]]", "mayhem = true", "[bad_day]", "[liars]")
    scenarios = (ROOT / "scenarios").glob("*.toml")
    faulty = [it for it in scenarios if any(table in it.read_text() for table in tables)]
    left_out = [it.stem for it in faulty if f"scenarios/{it.name}" not in listed]
    # On one machine, that one is `quayline-crash`.
    assert left_out == ["quayline-300"]


@pytest.mark.xfail(strict=True, raises=KnownIssue, reason="F3")
def test_ci_leaves_out_no_check_on_a_machine_that_can_run_it():
    """A `SKIPPED` that is not indented stands under no condition."""
    scripts = "".join(path.read_text() for path in (ROOT / ".ci").iterdir() if path.is_file())
    if always := re.findall(r'^echo "SKIPPED: ([^:]*)', scripts, re.M):
        raise KnownIssue(f"CI never runs {'; '.join(always)}")


def test_a_pattern_that_matches_no_scenario_is_no_success():
    done = subprocess.run([ROOT / ".ci/all-scenarios", "misspelt"], capture_output=True, text=True)
    assert done.returncode == 2 and "no run matches" in done.stderr


@pytest.mark.parametrize(
    ("status", "output", "named"),
    [
        (1, "BUG: a receipt moved\nmore", None),
        (0, "OK", "known issue X1 no longer shows"),
        (1, "BUG: something else", "another reason: BUG: something else"),
        (1, "    print('a receipt moved')\nNameError", "another reason: NameError"),
        (2, "BUG: a receipt moved\nCOULD NOT RUN", "another reason: COULD NOT RUN"),
    ],
)
def test_an_open_bugs_script_must_fail_and_for_its_own_reason(status, output, named):
    runner = runpy.run_path(str(ROOT / "tests/known-bugs/run"))
    fault = runner["fault"](runner["Case"]("X1", "x1.py", "a receipt moved"), status, output)
    assert named in fault if named else fault is None


def test_each_open_bugs_script_is_run_and_is_among_the_known_issues():
    folder = ROOT / "tests/known-bugs"
    listed = tomllib.loads((folder / "expected.toml").read_text())
    scripts = {it.name for it in folder.glob("*.py") if re.match(r"[a-z]+\d+_", it.name)}
    assert {case["script"] for case in listed.values()} == scripts
    known = (ROOT / "docs/start/known-issues.md").read_text()
    assert [id for id in listed if f"[{id.rstrip('b')}]" not in known] == []


def test_the_known_issues_are_the_bugs_whose_pages_say_that_they_are_open():
    pages = (ROOT / "journal/bugs").glob("*.md")
    unfixed = {page.name for page in pages if "\nState: open" in page.read_text()}
    known = (ROOT / "docs/start/known-issues.md").read_text()
    # That page only introduces its parts.
    assert unfixed - {"k17-bad-lines.md"} == set(re.findall(r"journal/bugs/([\w-]+\.md)", known))
