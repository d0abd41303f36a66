"""The ledger knows how far a bulk file has got, so no lost, old or copied journal pays twice."""

import csv
import json
import shutil
import subprocess
from contextlib import closing

import pytest

import tallyrun as t
from desk import in_seconds, open_desk
from devnet import eventually
from readers import Postgres
from tallyrun._hashing import digest
from test_folder_pruned import TIGHT, restart

HEADER = "kind,from,to,asset,quantity,reference"


@pytest.fixture(scope="module")
def desk(tmp_path_factory):
    with open_desk(tmp_path_factory.mktemp("network"), "--no-settler") as desk:
        yield desk


class Payroll:
    """Its rows pay cents from one new account to another."""

    def __init__(self, desk, folder, funds=1_000_00):
        self.desk, self.folder = desk, folder
        self.payer, self.payee = desk.empty_accounts(1, 2)
        self.fund(funds)

    def fund(self, cents):
        self.desk.fund({(self.payer, t.CASH): cents})

    def write(self, name, cents=(1, 2, 3), reference=None):
        rows = [f"transfer,{self.payer},{self.payee},id:0,{amount}," for amount in cents]
        first = [f"file,,,,{len(rows)},{reference}{self.payer}"] if reference else []
        file = self.folder / name
        file.parent.mkdir(parents=True, exist_ok=True)
        file.write_text("\n".join([HEADER, *first, *rows, ""]))
        return file

    def paid(self):
        account = self.desk.json(f"account {self.payee}")["account"]
        return sum(int(holding["amount"]) for holding in account["holdings"])

    def change_machines(self):
        shutil.rmtree(self.desk.network.folder / "tallyrun")


@pytest.fixture
def payroll(desk, tmp_path):
    return Payroll(desk, tmp_path)


def journal(file):
    return file.with_suffix(".csv.journal")


def results(file):
    with open(file.with_suffix(".results.csv")) as rows:
        return [row["result"] for row in csv.DictReader(rows)]


def begin(desk, file):
    """Leaves a journal that has chosen its series, and signed nothing."""
    subject = {"network": desk.network.genesis.network.hex()}
    subject["file"] = digest("bulk-file", file.read_bytes()).hex()
    journal(file).write_text(json.dumps({"begun": subject}) + "\n")
    desk.run(f"submit {file} --status", [6])


def keep_lines_until(file, kind):
    """Leaves the journal as it was when it had its first line of this kind."""
    lines = journal(file).read_text().splitlines(keepends=True)
    last = next(nth for nth, line in enumerate(lines) if kind in json.loads(line))
    journal(file).write_text("".join(lines[: last + 1]))


def test_a_copy_on_another_machine_pays_nothing_and_gets_the_results(desk, payroll):
    desk.run(f"submit {payroll.write('day.csv')}")
    payroll.change_machines()
    copy = payroll.write("elsewhere/day.csv")
    assert "`tallyrun recover`" in desk.complaint(f"submit {copy}")
    recovered = desk.json(f"recover {copy}")
    [signer] = recovered["signers"]
    assert (recovered["turns"], signer["entries"]) == (1, 3)
    assert signer["key"] == t.SecretKey.development(1).public.hex()
    assert desk.json(f"submit {copy}")["earlier"] == 3
    assert (results(copy), payroll.paid()) == (["settled"] * 3, 6)


def test_an_old_journal_stops_until_it_is_whole_and_calls_no_paid_row_unsent(desk, payroll):
    file = payroll.write("day.csv", [1] * 40_000)
    desk.run(f"submit {file}")
    for last_line in "certified", "signed", "joined":
        keep_lines_until(file, last_line)
        for options in "", "--status", "--again", "--another":
            assert "`tallyrun recover`" in desk.run(f"submit {file} {options}", [6])
            assert set(results(file)) <= {"settled", "unknown"}
        desk.run(f"recover {file}")
        assert desk.json(f"submit {file}")["counts"] == {"settled": 40_000}
    assert payroll.paid() == 40_000


def test_a_row_that_was_linked_to_complete_a_half_group_is_still_the_files_own(desk, payroll):
    payer, payee = payroll.payer, payroll.payee
    file = payroll.folder / "half.csv"
    file.write_text(
        "kind,linked,member,account,counterparty,trade,valid_until,from,to,asset,quantity,cash\n"
        f"deliver,true,1,{payer},2,HALF@{desk.date},{desk.date},,,id:101,5,0\n"
        f"transfer,,,,,,,{payer},{payee},id:0,7,\n"
        f"receive,,2,{payee},1,HALF@{desk.date},{desk.date},,,id:101,5,0\n"
    )
    desk.fund({(payer, 101): 5})
    keys = f"{desk.key(1)} {desk.key(2)}"
    begin(desk, file)
    old = journal(file).read_bytes()
    desk.run(f"submit {file} {keys}")
    journal(file).write_bytes(old)
    assert desk.json(f"recover {file}")["turns"] == 1
    assert desk.json(f"submit {file} {keys}")["earlier"] == 3
    assert results(file) == ["pending", "settled", "settled"]
    assert desk.holdings(payee) == {t.CASH: 7, 101: 5}


def test_rows_that_a_copy_has_sent_again_are_not_sent_a_third_time(desk, tmp_path):
    payroll = Payroll(desk, tmp_path, funds=3)
    file = payroll.write("day.csv", [1, 50, 2, 60, 700])
    desk.run(f"submit {file}", [3])
    old = journal(file).read_bytes()
    payroll.fund(110)
    desk.run(f"submit {file} --again", [3])
    journal(file).write_bytes(old)
    payroll.fund(1_000)
    desk.run(f"submit {file} --again", [6])
    assert results(file) == ["settled", "unknown", "settled", "unknown", "unknown"]
    desk.run(f"recover {file}")
    desk.run(f"submit {file}", [3])
    assert results(file) == [*["settled"] * 4, "insufficient_cash"]
    desk.run(f"submit {file} --again")
    assert payroll.paid() == 813


def test_two_copies_of_a_journal_that_run_at_once_pay_each_row_once(desk, payroll):
    first, second = (payroll.write(f"{name}/day.csv", [1] * 30_000) for name in "ab")
    begin(desk, first)
    shutil.copy(journal(first), journal(second))
    quiet = {"stdout": subprocess.DEVNULL}
    runs = [
        desk.start(f"submit {first}", **quiet),
        desk.start(f"submit {second} --validator 2", **quiet),
    ]
    assert {run.wait() for run in runs} <= {0, 6}
    for file in first, second:
        desk.run(f"recover {file}")
        assert desk.json(f"submit {file}")["counts"] == {"settled": 30_000}
    assert payroll.paid() == 30_000


def test_the_whole_file_goes_on_where_its_cut_has_ended(desk, payroll):
    desk.run(f"submit {payroll.write('cut.csv', (1, 2))}")
    whole = payroll.write("whole.csv")
    desk.complaint(f"submit {whole}")
    desk.run(f"recover {whole}")
    desk.run(f"submit {whole}")
    assert payroll.paid() == 6
    cut = payroll.write("again.csv", (1, 2))
    assert "row 3 that this file lacks" in desk.complaint(f"recover {cut}")
    assert not journal(cut).exists()


def test_a_file_that_differs_after_its_first_rows_does_not_get_the_others_journal(desk, payroll):
    desk.run(f"submit {payroll.write('monday.csv', [1] * 40)}")
    tuesday = payroll.write("tuesday.csv", [*[1] * 39, 2])
    assert "row 40 that this file lacks" in desk.complaint(f"recover {tuesday}")
    desk.run(f"submit {tuesday} --another")
    journal(tuesday).unlink()
    assert "number 0, last sent" in desk.complaint(f"recover {tuesday}")
    desk.run(f"recover {tuesday} --number 1 --party 1")
    desk.run(f"submit {tuesday}")
    assert payroll.paid() == 81


def test_a_reference_alone_says_whether_a_file_is_another(desk, payroll):
    for day in "MON", "TUE":
        assert not desk.complaint(f"submit {payroll.write(f'{day}.csv', reference=day)}", 0)
    edited = payroll.write("edited.csv", (4, 2, 3), reference="MON")
    assert "give another reference" in desk.complaint(f"submit {edited} --another")
    assert payroll.paid() == 12


def test_a_paid_file_that_is_given_a_reference_is_still_known(desk, payroll):
    desk.run(f"submit {payroll.write('day.csv')}")
    counted = payroll.write("counted.csv", reference="DAY")
    assert "begins like this one" in desk.complaint(f"submit {counted}")
    desk.run(f"recover {counted}")
    desk.run(f"submit {counted}")
    desk.run(f"submit {payroll.write('next.csv', reference='NEXT')} --another")
    assert payroll.paid() == 12


def test_a_turn_that_repeats_a_paid_row_so_that_it_fails_does_not_undo_its_result(desk, tmp_path):
    payroll = Payroll(desk, tmp_path, funds=5)
    file = payroll.write("day.csv", [5])
    desk.run(f"submit {file}")
    lines = [json.loads(line) for line in journal(file).read_text().splitlines()]
    [signed] = (bytes.fromhex(line["signed"]) for line in lines if "signed" in line)
    first, row = t.Envelope.parse(signed).content.entries
    name = first.transaction.name
    head = desk.client.series(1, name).series.head
    # Not afresh, no heading, and one part of one entry, which is said to be row 0.
    note = bytes([0, 0, 1, 1, 1, 0])
    envelope = desk.client.sign([t.Turn(1, name, head, note), row], [t.SecretKey.development(1)])
    assert desk.client.submit(envelope).outcomes[1] == t.Outcome.INSUFFICIENT_CASH
    payroll.fund(5)
    desk.run(f"recover {file}")
    desk.run(f"submit {file} --again")
    assert payroll.paid() == 5


def test_a_counted_file_that_is_cut_between_rows_pays_nothing(desk, payroll):
    file = payroll.write("day.csv", reference="DAY")
    whole = file.read_text()
    file.write_text("".join(whole.splitlines(keepends=True)[:-1]))
    assert "has 2 rows below its `file` row, which says 3" in desk.complaint(f"submit {file}")
    assert payroll.paid() == 0
    file.write_text(whole)
    desk.run(f"submit {file}")
    assert "warning: " in desk.complaint(f"submit {payroll.write('uncounted.csv', [7])}", 0)


def test_a_file_that_names_another_member_than_its_receivers_pays_nothing(desk, payroll):
    file = payroll.folder / "day.csv"

    def write(*members):
        rows = (f"transfer,{payroll.payer},{payroll.payee},id:0,1,{name}\n" for name in members)
        file.write_text("kind,from,to,asset,quantity,to_member\n" + "".join(rows))
        return f"submit {file}"

    assert "row 3: to_member: account" in desk.complaint(write("member-2", "", 3))
    assert payroll.paid() == 0
    desk.run(write("member-2", "", 2))
    assert payroll.paid() == 3


def test_a_file_goes_on_under_the_key_that_has_replaced_its_first(desk, tmp_path):
    [payer] = desk.empty_accounts(9)
    file = tmp_path / "day.csv"
    file.write_text(f"{HEADER}\ntransfer,{payer},100,id:0,5,\n")
    desk.run(f"submit {file} {desk.key(9)}", [3])
    desk.run("keys new next.key")
    desk.run(f"upkeep rotate-key 9 {desk.run('keys prove next.key --signing 9')} --key 9.key")
    desk.fund({(payer, t.CASH): 10})
    assert "give the key of party 9" in desk.run(f"submit {file} --again {desk.key(8)}", [6])
    desk.run(f"submit {file} --key next.key")
    journal(file).unlink()
    assert "`tallyrun recover`" in desk.complaint(f"submit {file} --key next.key")
    assert desk.holdings(payer) == {t.CASH: 5}


def test_after_pruning_the_head_says_whether_a_turn_has_run(tmp_path):
    with open_desk(tmp_path / "network", "--no-settler") as desk, closing(Postgres()) as postgres:
        ran, never, lost = (Payroll(desk, tmp_path / name) for name in ("ran", "never", "lost"))
        files = [payroll.write("day.csv") for payroll in (ran, never, lost)]
        desk.run(f"submit {files[0]}")
        keep_lines_until(files[0], "signed")
        desk.run(f"submit {files[2]}")
        journal(files[2]).unlink()
        leave_a_turn_that_has_expired(desk, files[1])
        database = postgres.create()
        desk.run(f"export --postgres {database} --member 1 --once")
        signed = json.loads(journal(files[0]).read_text().splitlines()[-1])["signed"]
        prune(desk, t.Envelope.parse(bytes.fromhex(signed)))

        assert "never sent again" in desk.run(f"submit {files[0]} --again", [6])
        assert results(files[0]) == ["unknown"] * 3
        desk.run(f"submit {files[1]} --status", [6])
        assert results(files[1]) == ["unsent"] * 3
        desk.run(f"submit {files[1]}")
        assert "pruned since" in desk.complaint(f"submit {files[2]}")
        assert "--postgres" in desk.complaint(f"recover {files[2]}")
        for file in files[0], files[2]:
            desk.run(f"recover {file} --postgres {database}")
            assert desk.json(f"submit {file}")["counts"] == {"settled": 3}
        assert [payroll.paid() for payroll in (ran, never, lost)] == [6, 6, 6]


def leave_a_turn_that_has_expired(desk, file):
    """As a run does that is killed before its first envelope leaves."""
    begin(desk, file)
    lines = map(json.loads, journal(file).read_text().splitlines())
    [series] = (line["joined"] for line in lines if "joined" in line)
    with open(file) as rows:
        transfers = [
            t.Transfer(int(row["from"]), int(row["to"]), t.CASH, int(row["quantity"]))
            for row in csv.DictReader(rows)
        ]
    turn = t.Turn(1, series["name"], bytes(32), b"")
    entries = [t.Entry("", False, transaction) for transaction in (turn, *transfers)]
    network, key = desk.network.genesis.network, t.SecretKey.development(1)
    envelope = t.Envelope.sign(network, in_seconds(0), 1, entries, [key])
    with open(journal(file), "a") as lines:
        print(json.dumps({"signed": bytes(envelope).hex()}), file=lines)


def prune(desk, envelope):
    """All blocks so far, and the result of this envelope, which may be kept for longer."""
    height, now = desk.client.account(0).height, in_seconds(0)
    eventually(lambda: desk.client.account(0).proof.checkpoint.time > now)
    restart(desk, TIGHT)

    def is_pruned():
        desk.send([t.Transfer(0, 100, t.CASH, 1)] * 8_000, 0)
        path = f"/v1/envelopes/{envelope.id.hex()}?wait=none"
        return not any("certified" in desk.network.text(seat, path) for seat in range(4)) and all(
            int(desk.network.get(seat, "/v1/status")["oldest"]) > height for seat in range(4)
        )

    eventually(is_pruned)
