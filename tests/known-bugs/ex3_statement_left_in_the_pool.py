# An exporter behind PgBouncer is stopped with SIGTERM and started again, up to 100 times. It may
# leave no prepared statement
# in the pool, and none may end by itself.    --control: each ends by itself, with --until.
import random
import time
from concurrent.futures import ThreadPoolExecutor

from databases import CONTROL, Pooler, Postgres, ask, height, main, need

POOL = 2


def check(rig):
    rig.network("--no-settler", "--load", 200)
    server = Postgres(rig)
    books = server.create()
    pooler = Pooler(rig, server, POOL)
    left = set()
    for round_ in range(1, 101):
        if CONTROL:
            exporter = rig.export(
                pooler.url, "--until", rig.client.account(0).proof.checkpoint.height + 30
            )
            exporter.wait(60)
        else:
            exporter = rig.export(pooler.url)
            time.sleep(2.5 if left else 1 + random.random())
            exporter.terminate()
        if exporter.wait():
            return f"{sorted(left)} stayed in the pool, and start {round_} ended with status {exporter.returncode}: {exporter.said().splitlines()[-1]}"
        look = "SELECT pg_sleep(0.2); SELECT name || ' = ' || left(statement, 40) FROM pg_prepared_statements"
        with ThreadPoolExecutor(POOL) as threads:
            left |= {
                " ".join(it.split())
                for it in threads.map(ask, [pooler.url] * POOL, [look] * POOL)
                if it
            }
        if left and round_ >= 40:
            break
    need(height(books), "nothing was exported")
    return left and f"{sorted(left)} stayed in the pool"


main(check)
