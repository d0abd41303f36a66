# The database refuses the exporter for five seconds, in three ordinary ways. It must wait, and go
# on.
# --control: the same work, without lock_timeout, with the new password in the file at once, and
# without closing the database.
import time

from databases import CONTROL, Postgres, ask, height, main, need, wait_for


def check(rig):
    rig.network("--no-settler", "--load", 100)
    (rig.folder / "hba").write_text(
        "host all postgres 127.0.0.1/32 trust\nhost all all 127.0.0.1/32 scram-sha-256\n"
    )
    server = Postgres(rig, f"hba_file={rig.folder}/hba")
    admin, books, secrets = server.url("postgres"), server.url(), rig.folder / "pgpass"
    ask(admin, "CREATE USER ann PASSWORD 'one'")
    ask(admin, "CREATE DATABASE books OWNER ann")
    if not CONTROL:
        ask(admin, "ALTER DATABASE books SET lock_timeout = '2s'")
    secrets.write_text("*:*:*:ann:one\n")
    secrets.chmod(0o600)
    cut = "SELECT pg_terminate_backend(pid) FROM pg_stat_activity WHERE usename = 'ann'"

    def new_index():
        ask(books, "BEGIN; CREATE INDEX ON written_transactions (time); SELECT pg_sleep(5); COMMIT")

    def closed_for_maintenance():
        ask(admin, f"ALTER DATABASE books ALLOW_CONNECTIONS {CONTROL}")
        ask(admin, cut)
        time.sleep(5)
        ask(admin, "ALTER DATABASE books ALLOW_CONNECTIONS true")

    def new_password():
        ask(admin, "ALTER USER ann PASSWORD 'two'")
        ask(admin, cut)
        time.sleep(0 if CONTROL else 5)
        secrets.write_text("*:*:*:ann:two\n")

    ended = []
    for work in (new_index, closed_for_maintenance, new_password):
        exporter, before = (
            rig.export(books.replace("postgres@", "ann@"), PGPASSFILE=str(secrets)),
            height(books),
        )
        need(wait_for(lambda: height(books) > before + 20), exporter.said())
        work()
        before = height(books)
        wait_for(lambda: exporter.poll() is not None or height(books) > before + 20)
        print(f"{work.__name__}: status {exporter.poll()}, {exporter.said().splitlines()[-1:]}")
        ended += [work.__name__] * (exporter.poll() is not None)
        exporter.kill()
    return ended and f"the exporter ended for good in {ended}"


main(check)
