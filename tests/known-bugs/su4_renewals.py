# SU4. A folder has been run 200 times, with one new instruction each time. An epoch ends. Over a
# line with 80 ms each way,
# three more runs are timed, each with one new instruction.
#   --control  no epoch ends
#   --pruned   instead, the validators prune those heights after the epoch's end
import sys
import time

from back_office import CONTROL, ISIN, Office, instruction, main
from lying_relay import stand_before


def scenario(world):
    pruned = "--pruned" in sys.argv
    world.start("--no-settler")
    world.asset(ISIN, {200: 1000})
    seller, count = Office(world, 0), iter(range(10**6))

    def send():
        n, began = next(count), time.time()
        seller.put("new.xml", instruction(f"SALE-{n}", "DELI", 200, 1, 1, "9.00"))
        done = seller.submit(show=False, ok=None)
        return done, round(time.time() - began, 1)

    assert all(send()[0].returncode == 0 for _ in range(3 if pruned else 200))
    if not CONTROL:
        world.run(
            "govern",
            "set-parameters",
            "--max-skew-ms",
            750,
            "--max-block-work",
            8 << 20,
            "--max-lane-work",
            16 << 20,
            "--max-uncertified-work",
            64 << 20,
        )
        world.run("epoch", "--wait-for", 1)
    if pruned:
        world.devnet.terminate(), world.devnet.wait()
        for config in world.dir.glob("net/validator-*/config.toml"):
            tight = "[history]\nsnapshot_period_ms = 2000\nsnapshot_min_mib = 0\nretention_mib = 1\nmin_results_ms = 0\n"
            text = "\n".join(
                line
                for line in config.read_text().split("\n")
                if not line.startswith(("snapshot_", "retention_"))
            )
            config.write_text(
                text.replace("[history]\n", tight) if "[history]\n" in text else f"{text}\n{tight}"
            )
        world.start("--no-settler", "--load", 3000)
        time.sleep(40)
        probe = world.run("export", "--postgres", world.database("probe"), "--once", ok=None)
        print(probe.stderr)
        assert probe.returncode, "nothing was pruned"
        done, _ = send()
        print(done.stdout, done.stderr)
        return (
            done.returncode and f"the folder sends nothing more, and exits with {done.returncode}"
        )
    for seat in range(4):
        stand_before(world.dir / "net", seat, delay=0.08)
    runs = [send() for _ in range(3)]
    print([(done.returncode, seconds) for done, seconds in runs])
    if runs[-1][1] > 10:
        return f"after the epoch's end every run waits before it sends its one instruction: {[it[1] for it in runs]} s"


main(scenario)
