# S9. A dated payment of USD fails for want of cash. The payee's advice is written from its own
# export, and from the whole ledger's.
#   --control  a purchase fails for want of cash instead
#   --held     a sale fails because the seller's shares are on hold for another instruction
import sys
import time

from back_office import CONTROL, ISIN, Office, day, gist, main, ms


def scenario(world):
    held = "--held" in sys.argv
    world.start("--no-settler")
    world.asset(ISIN, {201: 1000})
    payee, when = (
        Office(world, 1),
        ["--trade", f"T@{ms(3600)}", "--settle-on", day(), "--reference", "T"],
    )
    if held and not CONTROL:
        world.run(
            "instruct",
            "deliver",
            1000,
            ISIN,
            "--cash",
            1,
            "--account",
            201,
            "--counterparty",
            2,
            "--trade",
            f"H@{ms(3600)}",
            "--hold",
        )
    elif held:
        world.run("transfer", 1000, ISIN, "--from", 201, "--to", 202)
    if held or CONTROL:
        terms, sides = (
            [1000, ISIN, "--cash", "9000.00" if held else "5000000.00"],
            ("receive", "deliver"),
        )
    else:
        terms, sides = ["5000000.00", "USD", "--cash", 0], ("deliver", "receive")
    world.run("instruct", sides[0], *terms, *when, "--account", 200, "--counterparty", 1)
    world.run("instruct", sides[1], *terms, *when, "--account", 201, "--counterparty", 0)
    time.sleep(2)
    world.run("obligations", 1, "--due", show=True)
    [own], url = payee.advices(), world.database("whole")
    world.run("export", "--postgres", url, "--once")
    world.run("iso", "advices", "--member", 1, "--postgres", url, "--out", "whole")
    [whole] = map(gist, world.dir.glob("whole/*.xml"))
    true = "LACK" if held else "CMON"
    return (
        not (true in own and true in whole)
        and f"the reason is {true}; the member's export gives `{own}`, and the whole one `{whole}`"
    )


main(scenario)
