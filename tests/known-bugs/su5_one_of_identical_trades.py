# SU5. Two members have two identical trades without a CmonId. Each asks in time to cancel one: the
# seller its second, the buyer its first.
#   --control  both name their second
import time

from back_office import CONTROL, ISIN, Office, cancellation, instruction, main, ms, stamp


def scenario(world):
    world.start()
    world.asset(ISIN, {200: 200})
    seller, buyer = Office(world, 0), Office(world, 1)
    seller.export()
    due = ms(12)
    for n in 1, 2:
        seller.put(f"{n}.xml", instruction(f"SALE-{n}", "DELI", 200, 1, 100, "9000.00", stamp(due)))
        buyer.put(f"{n}.xml", instruction(f"BUY-{n}", "RECE", 201, 0, 100, "9000.00", stamp(due)))
    seller.submit(), buyer.submit()
    seller.put("3.xml", cancellation("SALE-2", "DELI"))
    buyer.put("3.xml", cancellation("BUY-2" if CONTROL else "BUY-1", "RECE"))
    were_taken = seller.submit().returncode == buyer.submit().returncode == 0
    assert ms() < due, "too slow"
    seller.advices()
    time.sleep(max(due - ms(), 0) / 1000 + 4)
    seller.advices()
    if were_taken and world.has(201, ISIN) != "100":
        return f"each member cancelled one of two trades of 100 shares, and {world.has(201, ISIN)} were delivered"


main(scenario)
