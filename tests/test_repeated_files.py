"""A bulk file that was sent without turns pays nothing under another name, in whole or in part."""

import contextlib
import json
import shutil
import subprocess
from pathlib import Path

import pytest

import tallyrun as t
from desk import open_desk
from folders import raise_the_protocol
from iso import NEXT_WEEK
from test_old_journals import old_release  # noqa: F401


@pytest.fixture(scope="module")
def desk(tmp_path_factory):
    with open_desk(tmp_path_factory.mktemp("network"), "--no-settler", "--protocol", "2") as desk:
        yield desk


class Payroll:
    """Three rows pay 1.00, 2.00 and 3.00 to a new account."""

    def __init__(self, desk, folder):
        self.desk, self.folder = desk, folder
        [self.payee] = desk.empty_accounts(2)

    def write(self, name, amounts=(1, 2, 3), end="\n"):
        rows = (f"transfer,1,{self.payee},USD,{it}.00" for it in amounts)
        (self.folder / name).parent.mkdir(exist_ok=True)
        (self.folder / name).write_text(end.join(["kind,from,to,asset,quantity", *rows, ""]))
        return f"submit {self.folder / name}"

    def paid(self):
        return int(self.desk.json(f"account {self.payee}")["account"]["holdings"][t.CASH]["amount"])

    def change_machines(self):
        shutil.rmtree(self.desk.network.folder / "tallyrun")


@pytest.fixture
def payroll(desk, tmp_path):
    return Payroll(desk, tmp_path)


def test_a_copy_is_paid_only_if_it_is_said_to_be_another(desk, payroll):
    desk.run(original := payroll.write("day.csv"))
    copy = payroll.write("elsewhere/copy.csv", end="\r\n")
    assert "day.csv" in desk.complaint(copy)
    (payroll.folder / "day.csv.journal").unlink()
    assert "--another" in desk.complaint(original)
    assert payroll.paid() == 6_00
    for options in "--another", "--another", "":
        desk.run(f"{copy} {options}")
    desk.run(payroll.write("other.csv", (1, 2, 4)))
    assert payroll.paid() == 6_00 + 6_00 + 7_00


def test_a_renamed_file_is_known_by_the_journal_beside_it(desk, payroll):
    desk.run(payroll.write("day.csv"))
    (payroll.folder / "day.csv").unlink()
    payroll.change_machines()
    renamed = payroll.write("done.csv")
    assert "day.csv" in desk.complaint(renamed)
    (payroll.folder / "day.csv.journal").rename(payroll.folder / "done.csv.journal")
    desk.run(renamed)
    assert payroll.paid() == 6_00


def test_of_copies_that_are_submitted_at_once_one_is_paid(desk, payroll):
    copies = [payroll.write(f"{it}/day.csv") for it in range(6)]
    runs = [desk.start(it, stdout=subprocess.DEVNULL, stderr=subprocess.DEVNULL) for it in copies]
    assert sorted(it.wait() for it in runs) == [0, 1, 1, 1, 1, 1]
    for copy, run in zip(copies, runs, strict=True):
        desk.run(copy, [run.returncode])
    assert payroll.paid() == 6_00


@pytest.mark.parametrize(("first", "second"), [((1, 2), (1, 2, 3)), ((1, 2, 3), (1, 2))])
@pytest.mark.parametrize("is_old", [False, True])
def test_a_cut_file_and_the_whole_one_pay_no_row_twice(request, payroll, first, second, is_old):
    desk = payroll.desk
    with request.getfixturevalue("old_release")() if is_old else contextlib.nullcontext():
        desk.run(payroll.write("first.csv", first))
    assert "first.csv" in desk.complaint(payroll.write("second.csv", second))
    assert payroll.paid() == 100 * sum(first)


def test_a_file_that_is_moved_with_its_journal_before_it_has_signed_is_no_copy(desk, payroll):
    desk.key(1)
    desk.run(f"{payroll.write('new/day.csv')} --reader 1.key --key absent.key", [1])
    moved = (payroll.folder / "new").rename(payroll.folder / "retry")
    desk.run(f"submit {moved}/day.csv --status", [6])
    desk.run(f"submit {moved}/day.csv")
    assert payroll.paid() == 6_00


def test_a_new_file_does_not_read_all_of_the_journals_beside_it(desk, payroll):
    def bytes_read():
        """By this process, and by its children that have ended."""
        return int(Path("/proc/self/io").read_text().split()[1])

    header = "kind,member,account,counterparty,trade,valid_until,asset,quantity,cash,settle_on\n"
    rows = (
        f"deliver,2,{payroll.payee},3,K{it}@{desk.date},{desk.date},S101,1,1,{NEXT_WEEK}\n"
        for it in range(10_000)
    )
    (payroll.folder / "trades.csv").write_text(header + "".join(rows))
    desk.run(f"submit {payroll.folder}/trades.csv", [0, 3])
    journal = payroll.folder / "trades.csv.journal"
    for nth in range(9):
        (payroll.folder / f"{nth}.csv.journal").hardlink_to(journal)
    before = bytes_read()
    desk.run(payroll.write("day.csv"))
    assert bytes_read() - before < 5 * journal.stat().st_size


@pytest.mark.parametrize("is_old", [False, True])
def test_payments_behind_instructions_are_known_by_the_journal_beside_them(
    request, payroll, is_old
):
    desk = payroll.desk
    header = (
        "kind,member,account,counterparty,trade,valid_until,asset,quantity,cash,settle_on,from,to\n"
    )
    terms = f"P{payroll.payee}@{desk.date},{desk.date},S101,1,1,{NEXT_WEEK}"
    rows = f"deliver,2,{payroll.payee},3,{terms},,\ntransfer,,,,,,USD,1.00,,,1,{payroll.payee}\n"
    (payroll.folder / "mixed.csv").write_text(header + rows)
    with request.getfixturevalue("old_release")() if is_old else contextlib.nullcontext():
        desk.run(f"submit {payroll.folder}/mixed.csv")
    payroll.change_machines()
    (payroll.folder / "more.csv").write_text(header + rows + rows.splitlines(keepends=True)[1])
    assert "mixed.csv" in desk.complaint(f"submit {payroll.folder}/more.csv")
    assert payroll.paid() == 1_00


@pytest.mark.parametrize("release", ["0.4.0", "0.4.1"])
def test_a_file_that_an_old_release_has_begun_ends_so_after_the_raise(request, tmp_path, release):
    with open_desk(tmp_path / "network", "--no-settler", "--protocol", "2") as desk:
        payroll = Payroll(desk, tmp_path)
        [payer] = desk.empty_accounts(3)
        rows = f"transfer,{payer},{payroll.payee},id:0,1\n" * 8_000
        file, journal = tmp_path / "day.csv", tmp_path / "day.csv.journal"
        file.write_text(f"kind,from,to,asset,quantity\n{rows}")
        desk.fund({(payer, t.CASH): 3_000})
        with request.getfixturevalue("old_release")(release):
            desk.run(f"submit {file}", [3])
        # The later envelopes have only failed, so the journal can forget one and doubt the other.
        lines = journal.read_text().splitlines(keepends=True)
        second = [nth for nth, line in enumerate(lines) if "signed" in json.loads(line)][1]
        journal.write_text("".join(lines[: second + 1]))
        raise_the_protocol(desk)

        desk.fund({(payer, t.CASH): 10_000})
        counts = desk.json(f"submit {file}", [3])["counts"]
        assert counts == {"settled": 4_000, "insufficient_cash": 4_000}
        desk.run(f"submit {file} --again")
        assert '"joined"' not in journal.read_text()
        assert "without turns" in desk.complaint(f"recover {file}")
        shutil.copy(file, tmp_path / "copy.csv")
        assert "day.csv" in desk.complaint(f"submit {tmp_path}/copy.csv")
        assert payroll.paid() == 8_000


def test_a_file_with_a_reference_that_was_paid_before_the_raise_is_known_after_it(tmp_path):
    with open_desk(tmp_path / "network", "--no-settler", "--protocol", "2") as desk:
        rows = "kind,from,to,asset,quantity,reference\nfile,,,,1,DAY\ntransfer,1,2,USD,1.00,\n"
        for name in "day.csv", "copy.csv":
            (tmp_path / name).write_text(rows)
        desk.run(f"submit {tmp_path}/day.csv")
        raise_the_protocol(desk)
        assert "day.csv" in desk.complaint(f"submit {tmp_path}/copy.csv")
