# 100 are sold, the correction is refused, 99 settle, and both members cancel the last one. A later --again instructs the
# left-over correction for all 100. --control: all 100 settle.
from back_office import CONTROL, ISIN, TALLYRUN, Office, cancellation, day, instruction, main, wait


def rows(office):
    for name, row in office.results().items():
        print("   ", name, row["reference"], row["result"], row["now"], row["reason"])


def scenario(world):
    world.start("--no-settler")
    world.asset(ISIN, {200: 1000})
    s, b, due = Office(world, 0), Office(world, 1), day()
    s.put("1.xml", instruction("SALE-1", "DELI", 200, 1, 100, "9000.00", due))
    b.put("1.xml", instruction("BUY-1", "RECE", 201, 0, 100, "9000.00", due))
    s.submit(show=False), b.submit(show=False)
    s.put("2.xml", instruction("SALE-2", "DELI", 200, 1, 100, "8900.00", due, link="SALE-1"))
    s.submit(show=False)
    s.put("3.xml", cancellation("SALE-1", "DELI"))
    s.submit(show=False)
    world.run(
        "settle",
        world.obligations(0)[0]["id"] + ("" if CONTROL else ":99"),
        "--key",
        world.key(100),
    )
    b.put("3.xml", cancellation("BUY-1", "RECE"))
    b.put("2.xml", instruction("BUY-2", "RECE", 201, 0, 100, "8900.00", due, link="BUY-1"))
    b.submit(show=False)
    s.submit("--again", show=False)
    rows(s)
    rows(b)
    world.spawn(TALLYRUN, "settler", "--key", world.key(100))
    if wait(lambda: int(world.has(201, ISIN)) > 100, 6):
        return f"one linked trade of 100 delivered {world.has(201, ISIN)}"


main(scenario)
