# The seller has exactly the shares for its 15,000 sales, so it needs none at any height. While they
# settle, `--funding`
# sums the list of one height against the balance of a later one. With --control no settler runs.
import json
import time

from back_office import CONTROL, ISIN, TALLYRUN, day, main, ms


def scenario(world):
    count = 15000
    world.start("--no-settler")
    world.asset(ISIN, {200: count})
    until, header = (
        ms(3600),
        "kind,member,account,counterparty,trade,valid_until,settle_on,asset,quantity,cash",
    )
    for side in "deliver,0,200,1", "receive,1,201,0":
        rows = [f"{side},T{n}@{until},{until},{day()},{ISIN},1,9.00" for n in range(count)]
        world.run("submit", world.write(f"{side[:7]}.csv", header, *rows))
    if not CONTROL:
        world.spawn(TALLYRUN, "settler", "--key", world.key(100))
    false, end = [], time.time() + 15
    while time.time() < end:
        asked = world.run("obligations", 0, "--funding", "--json")
        rows = json.loads(asked.stdout)["funding"]
        false += [(asked.stderr.strip(), row) for row in rows if row["needs"] != "0"]
        if not rows:
            break
    print(*false, sep="\n")
    if false:
        return f"a seller that is never short was told that it needs {false[0][1]['needs']} shares"


main(scenario)
