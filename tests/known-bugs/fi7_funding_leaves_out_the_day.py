# A purchase of 1,500,000.00 USD is due tomorrow at 16:00, and the account has a million. `--funding
# --until TOMORROW`
# finds no need. --control gives `--until` as a time.
from back_office import CONTROL, day, main, ms


def scenario(world):
    world.start()
    tomorrow = day(1)
    terms = [
        1000,
        "S201",
        "--cash",
        "1500000.00",
        "--trade",
        f"T-1@{ms(3600)}",
        "--settle-on",
        f"{tomorrow}T16:00:00Z",
    ]
    world.run("instruct", "deliver", *terms, "--account", 200, "--counterparty", 1)
    world.run("instruct", "receive", *terms, "--account", 201, "--counterparty", 0)
    ask = [
        "obligations",
        "member-1",
        "--funding",
        "--until",
        f"{tomorrow}T23:59:59Z" if CONTROL else tomorrow,
    ]
    world.run(*ask, show=True)
    if "50000000" not in [row["needs"] for row in world.json(*ask)["funding"]]:
        return f"500000.00 USD are needed on {tomorrow}, and the funding list for that date shows no need"


main(scenario)
