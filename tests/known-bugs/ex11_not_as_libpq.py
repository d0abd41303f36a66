# The same URL and variables for psql and for the exporter. The exporter must do as psql does, or
# refuse by name.
# --control: the same wishes, in forms that the driver knows.
import os

import trustme

from databases import CONTROL, Postgres, ask, main


def check(rig):
    rig.network("--no-settler")
    authority, own = trustme.CA(), rig.server_folder("tls") / "server.pem"
    authority.cert_pem.write_to_path(rig.folder / "authority.pem")
    authority.issue_cert("127.0.0.1").private_key_and_cert_chain_pem.write_to_path(own)
    own.chmod(0o600)
    os.chown(own, own.parent.stat().st_uid, -1)
    one = Postgres(
        rig,
        "ssl=on",
        f"ssl_cert_file={own}",
        f"ssl_key_file={own}",
        "ssl_max_protocol_version=TLSv1.2",
    )
    other, wrong = Postgres(rig), []
    host, trust = f"127.0.0.1:{one.port}", {"PGSSLROOTCERT": str(rig.folder / "authority.pem")}
    for name in "abcde":
        ask(one.create(name), "CREATE SCHEMA ledger")
    at = "%40" if CONTROL else "@"
    cases = {
        "PGSSLMINPROTOCOLVERSION": (
            one.url("a"),
            {
                "PGSSLMODE": "verify-full",
                "PGSSLMINPROTOCOLVERSION": "TLSv1.2" if CONTROL else "TLSv1.3",
            },
        ),
        "PGOPTIONS": (
            one.url("b") + "?options=-csearch_path%3Dledger" * CONTROL,
            {"PGOPTIONS": "-csearch_path=ledger"},
        ),
        "PGDATABASE": (one.url("c" * CONTROL), {"PGDATABASE": "c"}),
        # libpq looks for a user only before the first slash.
        "an @ in an option": (
            f"postgresql://{host}/d?sslmode=verify-full&user=postgres&application_name=x{at}127.0.0.1:{other.port}",
            {},
        ),
    }
    for name, (url, variables) in cases.items():
        status, said = rig.run("export", "--once", "--postgres", url, **trust, **variables)
        psql = ask(
            url, "SELECT to_regclass('progress') IS NOT NULL", check=False, **trust, **variables
        )
        strayed = "sslmode" in other.process.said() or "role" in other.process.said()
        print(
            f"{name}: status {status}, {said.splitlines()[-1]!r}; psql",
            {"t": "finds the export", "f": "finds no export", "": "refuses"}[psql],
            "; the exporter went to another server, in the clear" * strayed,
        )
        wrong += [name] * (strayed or (status == 0 and psql != "t"))
    return wrong and f"passed over in silence: {wrong}"


main(check)
