# EX50. 0.4.0 has made an export. Six dashboards (--two: two) each repeat a short transaction (0.2
# s) that reads two views, half of them in the opposite order. The new exporter must migrate the
# database. --control all read them in the same order --single eight readers, each of which
# repeats one query of one view
import os
import sys
import time

from databases import CONTROL, PG, Postgres, ask, main, need, wait_for

OLD = os.path.abspath("target/old-release-0.4.0/tallyrun")


def check(rig):
    rig.network("--no-settler", "--protocol", 2)
    books = Postgres(rig, "fsync=off", "jit=off").create()
    status, said = rig.run("export", "--once", "--postgres", books, binary=OLD)
    need(status == 0, said)
    views = ["balances", "transactions"]
    reports, readers = (
        [views, views if CONTROL else views[::-1]] * (1 if "--two" in sys.argv else 3),
        [],
    )
    if "--single" in sys.argv:
        reports = [
            [it]
            for it in [
                "balances",
                "transactions",
                "obligations",
                "positions",
                "statement",
                "instructions",
                "dated_instructions",
                "postings",
            ]
        ]
    for nth, report in enumerate(reports):
        reads = "".join(f"SELECT count(*), pg_sleep(0.1) FROM {view};\n" for view in report)
        (rig.folder / f"{nth}.sql").write_text(f"BEGIN;\n{reads}COMMIT;\n" * 2000)
        readers.append(rig.spawn([f"{PG}/psql", "-XqAt", "-d", books, "-f", f"{nth}.sql"]))
    need(wait_for(lambda: all(it.said() for it in readers)), "no readers")
    began, exporter = time.monotonic(), rig.export(books, "--once")
    migrated = wait_for(lambda: exporter.poll() is not None, 40)
    print(
        exporter.said(),
        f"\n{time.monotonic() - began:.0f} s; queries:",
        [it.said().count("|") for it in readers],
        "format",
        ask(books, "SELECT format FROM progress"),
    )
    errors = sum(it.said().count("ERROR") for it in readers)
    for reader in readers:
        reader.terminate()
    began = time.monotonic()
    print(
        f"without readers: status {exporter.wait(60)} after {time.monotonic() - began:.0f} s more"
    )
    if not migrated:
        return "the migration did not get its locks in 40 s, though no reader's transaction needs more than 0.2 s"
    if errors:
        return f"{errors} queries failed"


main(check)
