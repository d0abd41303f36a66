"""A validator that shows old heads and reorders turns makes no sender say or pay anything wrong."""

import asyncio
import contextlib
import csv
import random
import shutil

import tallyrun as t
from desk import open_desk
from lying_relay import Liar, swallowing
from test_clearing_settler import edit_the_addresses

BEYOND_A_WINDOW = 30_000
"""So many rows do not fit into the turns that leave at once."""


def test_an_old_head_does_not_make_a_lost_journal_call_paid_rows_unsent(tmp_path):
    with open_desk(tmp_path, "--no-settler") as desk, contextlib.ExitStack() as stack:
        urls = desk.network.urls
        liar = Liar(urls[0], seed=0, orders_late=False)
        deaf = [liar.serving(), *map(swallowing, urls[1:])]
        deaf = list(map(stack.enter_context, deaf))
        rows = "transfer,101,102,id:0,1,\n" * BEYOND_A_WINDOW
        header = f"kind,from,to,asset,quantity,reference\nfile,,,,{BEYOND_A_WINDOW},DAY\n"
        (tmp_path / "day.csv").write_text(header + rows)

        def submit_without_a_journal(addresses, options, status):
            def list_them(validators):
                for validator, address in zip(validators, addresses, strict=True):
                    validator["api"] = address

            edit_the_addresses(desk, list_them)
            shutil.rmtree(tmp_path / "tallyrun", ignore_errors=True)
            for name in "day.csv.journal", "day.results.csv":
                (tmp_path / name).unlink(missing_ok=True)
            desk.run(f"submit day.csv --validator 0 {desk.key(1)} {options}", status)

        # The liar sees that there is no series yet, and will say so again.
        submit_without_a_journal(deaf, "--timeout 2s", [1, 6])
        submit_without_a_journal(urls, "", [0])
        submit_without_a_journal(deaf, "--timeout 2s", [1, 6])
        with contextlib.suppress(FileNotFoundError), open(tmp_path / "day.results.csv") as results:
            assert {row["result"] for row in csv.DictReader(results)} == {"unknown"}


def test_outboxes_that_send_the_same_keys_at_once_pay_each_once_and_agree(tmp_path):
    keys = range(600)

    def entries(key):
        """Every seventh payment fails, and some come with a new account."""
        payment = t.Transfer(107, payee, t.CASH, 1 if key % 7 else 10**13)
        return [t.OpenAccount(7)] * (key % 50 == 0) + [payment]

    async def send_all(name, urls):
        signers = [t.SecretKey.development(7)]
        async with (
            t.Client(desk.network.genesis, urls) as client,
            t.Outbox(tmp_path / name, client, 7, "day", signers) as outbox,
        ):
            calls = {}
            for key in random.Random(name).sample(keys, len(keys)):
                calls[key] = outbox.send(str(key), entries(key))
                await asyncio.sleep(0.001)
            receipts = [await calls[key] for key in keys]
        return [(told.outcomes, told.created, told.height, told.first_index) for told in receipts]

    async def rivals_and_then_an_empty_one(urls):
        rivals = await asyncio.gather(*(send_all(name, urls) for name in "abc"))
        return [*rivals, await send_all("empty", urls)]

    with open_desk(tmp_path, "--no-settler") as desk:
        [payee] = desk.empty_accounts(8)
        *honest, lying = desk.network.urls
        with Liar(lying, seed=0).serving() as url:
            first, *others = asyncio.run(rivals_and_then_an_empty_one([url, *honest]))
        assert others == [first] * 3
        assert len({created for _, created, *_ in first if created}) == len(keys[::50])
        assert desk.holdings(payee) == {t.CASH: len(keys) - len(keys[::7])}
