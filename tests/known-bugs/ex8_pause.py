# PgBouncer's PAUSE, which comes before a restart or a switchover, waits until open transactions
# have ended, and holds
# back all new ones meanwhile. With the exporter in the pool it must return too.
# --control: pgbench runs transactions through the pool, and the exporter goes round it.
import random
import subprocess
import time

from databases import CONTROL, PG, Pooler, Postgres, ask, height, main, need, wait_for


def check(rig):
    rig.network("--no-settler", "--load", 200)
    server = Postgres(rig)
    books = server.create()
    pooler = Pooler(rig, server, 20)
    exporter = rig.export(books if CONTROL else pooler.url)
    need(wait_for(lambda: height(books)), exporter.said())
    (rig.folder / "other.sql").write_text("BEGIN;\nSELECT pg_sleep(0.02);\nCOMMIT;\n")
    rig.spawn(
        [f"{PG}/pgbench", "-n", "-c", 2, "-T", 300, "-f", rig.folder / "other.sql", pooler.url]
    )
    for attempt in range(1, 121):
        pause, began = (
            rig.spawn([f"{PG}/psql", "-X", "-d", pooler.console, "-c", "PAUSE books"]),
            time.time(),
        )
        try:
            pause.wait(20)
        except subprocess.TimeoutExpired:
            print(
                ask(
                    books,
                    "SELECT state, now() - state_change, query FROM pg_stat_activity WHERE application_name = 'tallyrun export'",
                )
            )
            wait_for(lambda: pause.poll() is not None, 130)
            return f"PAUSE number {attempt} took {time.time() - began:.0f} s, in which no program could use the pool"
        ask(pooler.console, "RESUME books")
        time.sleep(0.3 + 0.2 * random.random())


main(check)
