# The URL lists two servers. The first hangs (SIGSTOP), so its kernel still takes connections, and
# the second is promoted.
# The running exporter, and one that is started afterwards, must reach the second, as psql does.
# --control: the first crashes instead.
import signal
import time

from databases import CONTROL, Postgres, ask, height, main, need, wait_for


def check(rig):
    rig.network("--no-settler")
    primary = Postgres(rig)
    primary.create()
    standby = Postgres(rig, standby_of=primary)
    url = (
        f"postgresql://postgres@127.0.0.1:{primary.port},127.0.0.1:{standby.port}/books"
        "?target_session_attrs=read-write&connect_timeout=3"
    )
    old = rig.export(url)
    need(wait_for(lambda: height(standby.url())), old.said())
    primary.kill() if CONTROL else primary.signal(signal.SIGSTOP)
    standby.promote()
    began, before = time.time(), int(ask(url, "SELECT height FROM progress"))
    print(f"psql reaches the second server with that URL in {time.time() - began:.1f} s")
    new = rig.export(url, "--once")
    if not wait_for(lambda: height(standby.url()) > before, 130, 1):
        print(
            "the running one:",
            old.said().splitlines()[-1],
            "\nthe new one:",
            new.said().splitlines()[-1:],
        )
        return "after 130 s neither exporter has reached the new primary"


main(check)
