# FI70. Two identical trades have matched, and their files are still in the folder. The seller's
# journal is lost, and a usual run follows. The buyer asks to cancel the second, and the seller
# then the first. --control keeps the journal.
import time

from back_office import CONTROL, ISIN, Office, cancellation, instruction, main, ms, stamp


def scenario(world):
    world.start()
    world.asset(ISIN, {200: 1000})
    seller, buyer = Office(world, 0), Office(world, 1)
    due = ms(20)
    for name in "AB":
        seller.put(f"{name}.xml", instruction(name, "DELI", 200, 1, 100, "9000.00", stamp(due)))
        buyer.put(f"{name}.xml", instruction(name, "RECE", 201, 0, 100, "9000.00", stamp(due)))
    seller.submit(show=False), buyer.submit(show=False)
    if not CONTROL:
        (seller.inbox / ".journal").unlink()
    seller.submit(show=False)
    buyer.put("cancel-B.xml", cancellation("B", "RECE"))
    buyer.submit(show=False)
    seller.put("cancel-A.xml", cancellation("A", "DELI"))
    seller.submit(show=False)
    row = seller.results()["cancel-A.xml"]
    print(row["result"], row["reason"])
    if "identical trade" in row["reason"]:
        seller.put("cancel-B.xml", cancellation("B", "DELI"))
        seller.submit(show=False)
    assert ms() < due, "too slow"
    time.sleep((due - ms()) / 1000 + 6)
    if (has := world.has(201, ISIN)) == "200":
        return f"each member cancelled one of two identical trades, neither was refused, and {has} shares were delivered"
    assert has == "100", has


main(scenario)
