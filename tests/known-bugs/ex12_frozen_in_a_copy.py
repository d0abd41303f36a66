# An exporter freezes (SIGSTOP), as when its machine is paused or loses power, while it is in a
# COPY. Its successor must go on
# once the server has ended its transactions, which the exporter has it do after 5 minutes. This
# takes 6 minutes.
# --control: it freezes inside a transaction, but not in a COPY.
import random
import signal
import time

from databases import CONTROL, Postgres, ask, height, main, need, wait_for


def check(rig):
    rig.network("--no-settler", "--load", 300)
    books = Postgres(rig).create()
    first = rig.export(books)
    need(wait_for(lambda: height(books)), first.said())
    for _ in range(1, 2000):
        first.send_signal(signal.SIGSTOP)
        time.sleep(0.05)
        states = ask(
            books,
            "SELECT state, left(query, 30) FROM pg_stat_activity WHERE application_name = 'tallyrun export' AND backend_xid IS NOT NULL",
        )
        if states and ("active|COPY" in states) != CONTROL:
            break
        first.send_signal(signal.SIGCONT)
        time.sleep(0.02 * random.random())
    print(f"frozen:\n{states}", flush=True)
    began, before, second = time.time(), height(books), rig.export(books)
    if not wait_for(lambda: height(books) > before, 350, 2):
        print(
            ask(
                books,
                "SELECT state, wait_event, now() - xact_start, left(query, 55) FROM pg_stat_activity WHERE application_name = 'tallyrun export' AND state <> 'idle'",
            )
        )
        return f"the successor is still locked out after 350 s: {second.said().splitlines()[-1]}"
    print(f"the successor went on after {time.time() - began:.0f} s")


main(check)
