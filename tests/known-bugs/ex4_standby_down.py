# The URL lists a healthy primary and then its standby, as the guide says. The primary insists on
# TLS, and the URL has
# no sslmode. The standby goes down, and the primary is restarted. The exporter must come back, as
# psql does.
# --standby-up: only the primary is restarted.    --prefer: the servers have no TLS, and PGSSLMODE
# is `prefer`.
# --control: PGSSLMODE is `require`, or with --prefer `disable`.
import os
import sys
import time

import trustme

from databases import CONTROL, Postgres, ask, height, main, need, wait_for


def check(rig):
    rig.network("--no-settler")
    settings, variables = [], {"PGSSLMODE": "prefer"}
    if "--prefer" not in sys.argv:
        authority, own = trustme.CA(), rig.server_folder("tls") / "server.pem"
        authority.cert_pem.write_to_path(rig.folder / "authority.pem")
        authority.issue_cert("127.0.0.1").private_key_and_cert_chain_pem.write_to_path(own)
        own.chmod(0o600)
        os.chown(own, own.parent.stat().st_uid, -1)
        (rig.folder / "hba").write_text(
            "hostssl all all 127.0.0.1/32 trust\nhostssl replication all 127.0.0.1/32 trust\n"
        )
        settings = [
            "ssl=on",
            f"ssl_cert_file={own}",
            f"ssl_key_file={own}",
            f"hba_file={rig.folder}/hba",
        ]
        variables = {"PGSSLROOTCERT": str(rig.folder / "authority.pem")}
    if CONTROL:
        variables["PGSSLMODE"] = "require" if settings else "disable"
    primary = Postgres(rig, *settings)
    books = primary.create()
    standby = Postgres(rig, *settings, standby_of=primary)
    url = f"postgresql://postgres@127.0.0.1:{primary.port},127.0.0.1:{standby.port}/books?target_session_attrs=read-write"
    exporter = rig.export(url, **variables)
    need(wait_for(lambda: height(books)), exporter.said())
    if "--standby-up" not in sys.argv:
        standby.kill()
    primary.kill()
    time.sleep(3)
    primary.start()
    before = int(ask(url, "SELECT height FROM progress", **variables))
    print("psql reaches the primary with that URL, at height", before)
    if exporter.poll() is not None:
        return f"the exporter ended with status {exporter.returncode} during the restart: {exporter.said().splitlines()[-1]}"
    if not wait_for(lambda: height(books) > before, 45, 1):
        status, said = rig.run("export", "--once", "--postgres", url, **variables)
        print(f"a new exporter ends with {status}: {said}")
        return f"the export stands still for 45 s beside a healthy primary: {exporter.said().splitlines()[-1]}"


main(check)
