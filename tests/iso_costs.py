"""Times a day of ISO 20022 messages on a devnet: `iso_costs.py COUNT [THE DEVNET'S OPTIONS]`."""

import contextlib
import os
import subprocess
import sys
import tempfile
import time
from pathlib import Path

import readers
import tallyrun as t
from desk import ISSUER, Desk, open_desk
from devnet import eventually
from iso import APPLE, Office


def timed(desk: Desk, step: str, words: str) -> None:
    start = time.monotonic()
    process = desk.start(words, stdout=subprocess.PIPE)
    said = process.stdout.read().partition(";")[0].strip()
    _, status, usage = os.wait4(process.pid, 0)
    assert status == 0, words
    wall, memory = time.monotonic() - start, usage.ru_maxrss // 1024
    processor = f"{usage.ru_utime:5.2f} user {usage.ru_stime:5.2f} system"
    print(f"{step:22} {wall:6.2f} s {processor} {memory:4} MB  {said}", flush=True)


def day(desk: Desk, postgres: readers.Postgres, count: int) -> None:
    accounts = desk.empty_accounts(1, 2)
    seller, buyer = Office(desk, 1, accounts[0], postgres.create()), Office(desk, 2, accounts[1])
    desk.run(f"upkeep create-asset {APPLE} --issuer {ISSUER}")
    for number in range(count):
        terms = 1 + number % 97, 1 + number % 1_009
        seller.instruct(f"S-{number}", "DELI", buyer, *terms)
        buyer.instruct(f"B-{number}", "RECE", seller, *terms)
    export, advices = f"export --once {seller.books}", seller.writing("advices")
    timed(desk, "instruct", seller.sending)
    timed(desk, "the same folder again", seller.sending)
    seller.instruct("S-0", "DELI", buyer, 1, 1, file="copy")
    timed(desk, "one more file", seller.sending)
    timed(desk, "export", export)
    timed(desk, "advise: unmatched", advices)
    timed(desk, "match", buyer.sending)
    eventually(lambda: not desk.client.obligations(1, due=False))
    timed(desk, "export", export)
    timed(desk, "advise: failing", advices)
    timed(desk, "advise: nothing new", advices)
    for number in range(1, count, 10):
        seller.cancel(f"S-{number}", "DELI")
    timed(desk, "ask to cancel a tenth", seller.sending)
    desk.run(export)
    timed(desk, "advise: cancellations", advices)
    desk.run(f"upkeep issue {100 * count} {APPLE} --to {seller.account}")
    desk.fund({(buyer.account, t.CASH): 1_009_00 * count})
    eventually(lambda: not desk.client.obligations(1))
    timed(desk, "export", export)
    timed(desk, "confirm", advices)
    timed(desk, "statements", seller.writing("statements"))


if __name__ == "__main__":
    with (
        tempfile.TemporaryDirectory() as folder,
        open_desk(Path(folder), *sys.argv[2:]) as desk,
        contextlib.closing(readers.Postgres()) as postgres,
    ):
        day(desk, postgres, int(sys.argv[1]))
