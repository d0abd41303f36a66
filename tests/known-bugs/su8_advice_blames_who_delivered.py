# SU8. A funded trade settles between `export --once` and `iso advices`. Neither member was ever
# short.
#   --control  it settles after both
import time

from back_office import CONTROL, ISIN, Office, day, instruction, main


def scenario(world):
    world.start("--no-settler")
    world.asset(ISIN, {200: 1000})
    offices = seller, buyer = Office(world, 0), Office(world, 1)
    seller.put("1.xml", instruction("SALE-1", "DELI", 200, 1, 1000, "900000.00", day()))
    buyer.put("1.xml", instruction("BUY-1", "RECE", 201, 0, 1000, "900000.00", day()))
    seller.submit(), buyer.submit()
    time.sleep(2)
    for office in offices:
        office.export()
        office.export = lambda: None
    if not CONTROL:
        world.run("settle", world.obligations(0)[0]["id"])
    wrong = [
        line for office in offices for line in office.advices() if "CLAC" in line or "CMON" in line
    ]
    return (
        wrong
        and f"the trade was funded and has settled, and the advices blame the counterparty: {wrong}"
    )


main(scenario)
