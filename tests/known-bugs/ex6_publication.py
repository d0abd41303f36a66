# A tool for change data capture, or a logical replica, publishes all tables of the database. The
# export must go on.
# --control: no publication.
from databases import CONTROL, Postgres, ask, main


def check(rig):
    rig.network("--no-settler")
    books = Postgres(rig, "wal_level=logical").create()
    rig.export_once(books)
    if not CONTROL:
        ask(books, "CREATE PUBLICATION warehouse FOR ALL TABLES")
    ends = [rig.run("export", "--once", "--postgres", books) for _ in range(3)]
    print(*ends, sep="\n")
    if any(status for status, _ in ends):
        return f"every start ends with status {ends[0][0]}: {ends[0][1]}"


main(check)
