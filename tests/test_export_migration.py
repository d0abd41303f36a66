"""A database that an earlier release has really written becomes what this one would write."""

import contextlib
import subprocess

import pytest

import desk as desks
import tallyrun as t
from desk import VENUE, open_desk
from devnet import ROOT
from readers import Postgres, ask
from test_export_contents import side, wait_until_unused
from test_export_troubles import exporting, locked, waiting_for

RELATIONS = """transactions signers instructions pending_instructions failed_instructions
    dated_instructions obligations obligation_trades obligation_events postings balances accounts
    assets parties keys turns governance statement positions statement_page(1)
    lines pledges prices creditors close_outs margin_calls"""


def trade(desk, name: str, has_dates: bool) -> None:
    sale, purchase = side(1, 2, name, desk.date), side(2, 1, name, desk.date)
    waiting, cancelled = (side(1, 2, f"{name}-{it}", desk.date) for it in "WC")
    entries = [t.Transfer(1, 2, t.CASH, 5), sale, purchase, waiting, cancelled]
    if has_dates:
        pairs = (1, 2), (2, 1)
        entries += [
            side(*it, f"{name}@{desk.date}", desk.date).dated(desk.date, net=True) for it in pairs
        ]
        entries.append(t.Book(2, 1, 5, 7, t.CASH, 9, desk.date))
    named = [t.Entry(f"{name}{number}", False, it) for number, it in enumerate(entries)]
    desk.send([*named, cancelled.cancellation], 1, 2, VENUE)


@pytest.mark.parametrize(("release", "protocol"), [("0.3.0", 1), ("0.4.0", 2), ("0.4.1", 2)])
def test_it_migrates_under_kills_equals_a_new_export_and_keeps_its_readers(
    tmp_path, monkeypatch, release, protocol
):
    script = ROOT / "tests/old-network/build-old-release"
    if not (old := subprocess.check_output([script, release], text=True).strip()):
        pytest.skip(f"git does not have release {release}")
    with (
        open_desk(tmp_path, "--no-settler", "--protocol", str(protocol)) as desk,
        contextlib.closing(Postgres("jit=off")) as postgres,
    ):
        books, anew = postgres.create(), postgres.create()
        trade(desk, "BEFORE", protocol > 1)
        with monkeypatch.context() as patch:
            patch.setattr(desks, "TALLYRUN", f"{old}/tallyrun")
            desk.run(f"export --once --postgres {books}")
        ask(books, "CREATE USER reader; GRANT SELECT ON ALL TABLES IN SCHEMA public TO reader")
        page = "SET ROLE reader; SELECT * FROM statement_page(1)"
        before = ask(books, f"{page}; TABLE progress")

        # In the recount, in a step, and among the views.
        stops = [("folded", "SHARE"), ("memory", "SHARE"), ("keys", "ACCESS EXCLUSIVE")]
        if release == "0.4.1":
            stops[:2] = [("shards", "ROW SHARE")]
        for table, mode in stops:
            with locked(books, f"{table} IN {mode} MODE"), exporting(desk, books):
                waiting_for(books, table)
            wait_until_unused(books)
            assert ask(books, f"{page}; TABLE progress") == before

        trade(desk, "AFTER", protocol > 1)
        for database in books, anew:
            desk.run(f"export --once --postgres {database}")
        time = ask(books, "SELECT extract(epoch FROM block_time) FROM progress")
        relations = [*RELATIONS.split(), f"balances_at(to_timestamp({time}))"]
        each = "SELECT '{0}', found::text FROM {0} AS found"
        rows = " UNION ALL ".join(map(each.format, relations)) + " ORDER BY 1, 2"
        assert ask(books, rows).splitlines() == ask(anew, rows).splitlines()
        assert "AFTER" in ask(books, page)
