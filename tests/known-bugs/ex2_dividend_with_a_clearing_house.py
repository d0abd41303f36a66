# A venue books 100,000 trades among 10,000 accounts through a clearing house, as docs/clearing.md
# describes. That is five seconds
# of the network's rate. `entitlements` must then end within $PATIENCE (90) seconds. The statistics
# are fresh.
# --control: as many `book`s in as many nets, but without a house.    $ACCOUNTS sets the size.
import os
import random
import time

import tallyrun as t
from databases import CONTROL, VENUE, Postgres, ask, in_seconds, main, need, wait_for

ACCOUNTS, PATIENCE, HOUSE = (
    int(os.environ.get("ACCOUNTS", 10_000)),
    int(os.environ.get("PATIENCE", 90)),
    0,
)


def check(rig):
    rig.network("--no-settler")
    books, date = Postgres(rig, "shared_buffers=512MB").create(), in_seconds(3600)
    accounts = [
        it
        for member in range(20, 30)
        for it in rig.send([t.OpenAccount(member)] * (ACCOUNTS // 10), member).result.created
    ]
    for _ in range(ACCOUNTS // 100):
        legs = []
        for _ in range(1000):
            seller, buyer = random.sample(range(ACCOUNTS), 2)
            for from_, to in [
                (accounts[seller], accounts[seller - 1] if CONTROL else HOUSE),
                (accounts[buyer - 1] if CONTROL else HOUSE, accounts[buyer]),
            ]:
                legs.append(t.Book(from_, to, 5, 10, t.CASH, 523_00, date))
        need(set(rig.send(legs, VENUE).outcomes) == {"matched"}, "not booked")
    record_time = rig.client.account(101).proof.checkpoint.time
    time.sleep(0.5)
    began = time.time()
    rig.export_once(books)
    print(
        f"the export took {time.time() - began:.1f} s, and has",
        ask(books, "SELECT count(*) FROM obligations"),
        "nets",
    )
    ask(books, "VACUUM ANALYZE")
    began = time.time()
    command = rig.command(
        "entitlements",
        "S5",
        "--at",
        record_time,
        "--rate",
        "0.245",
        "--from",
        1,
        "--out",
        "dividend",
        "--postgres",
        books,
    )
    wait_for(lambda: command.poll() is not None, PATIENCE)
    if command.poll() is None:
        print(
            ask(
                books,
                "SELECT state, now() - query_start, left(query, 40) FROM pg_stat_activity WHERE application_name = 'tallyrun export'",
            )
        )
        return f"`entitlements` has said nothing for {PATIENCE} s"
    need(command.returncode == 0, command.said())
    print(f"`entitlements` took {time.time() - began:.1f} s")


main(check)
