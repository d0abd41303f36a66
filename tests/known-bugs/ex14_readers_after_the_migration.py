# A reader may select from all of 0.3.0's database. After the migration its `statement_page` must
# still work.
# It needs 0.3.0's command, as target/old-release/tallyrun or $OLD_TALLYRUN.    --control: this
# release made the database.
import os

import tallyrun as t
from databases import CONTROL, TALLYRUN, Postgres, ask, main, need

OLD = os.path.abspath(os.environ.get("OLD_TALLYRUN", "target/old-release/tallyrun"))


def check(rig):
    rig.network("--no-settler", "--protocol", 1)
    books = Postgres(rig).create()
    rig.send([t.Transfer(101, 102, 0, 500)], 1)
    status, said = rig.run(
        "export", "--once", "--postgres", books, binary=TALLYRUN if CONTROL else OLD
    )
    need(status == 0, said)
    ask(books, "CREATE USER reader; GRANT SELECT ON ALL TABLES IN SCHEMA public TO reader")

    def page():
        return ask(
            books.replace("postgres@", "reader@"), "SELECT amount, balance FROM statement_page(101)"
        )

    print("before:", page())
    rig.export_once(books)
    try:
        print("after:", page())
    except RuntimeError as error:
        return str(error).splitlines()[0]


main(check)
