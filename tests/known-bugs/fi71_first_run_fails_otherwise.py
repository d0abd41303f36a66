# FI71. A trade has matched, and its file is still in the folder. The journal is lost, and the
# first run after that is given another member's key by mistake. The next has the right key,
# --again, and a linked correction. --names the mistake is a forgotten --names, and the next run
# has no --again --control the first run has no mistake
import sys
import time

from back_office import CONTROL, ISIN, Office, cancellation, instruction, main, ms, stamp

NAMES = "--names" in sys.argv


def scenario(world):
    world.start()
    world.asset(ISIN, {200: 1000})
    seller, buyer = Office(world, 0), Office(world, 1)
    account, names = 200, []
    if NAMES:
        account, names = (
            "SAFE-1",
            ["--names", world.write("names.csv", "kind,name,ledger", "account,SAFE-1,200")],
        )
    due = ms(15)
    seller.put("A.xml", instruction("A", "DELI", account, 1, 100, "9000.00", stamp(due)))
    buyer.put("A.xml", instruction("A", "RECE", 201, 0, 100, "9000.00", stamp(due)))
    seller.submit(*names, show=False, ok=[0]), buyer.submit(show=False, ok=[0])
    (seller.inbox / ".journal").unlink()
    if not CONTROL and not NAMES:
        seller.key = world.key(2)
    seller.submit(*(names if CONTROL else []), ok=None)
    seller.key = world.key(0)
    seller.put("cancel-A.xml", cancellation("A", "DELI"))
    seller.put("B.xml", instruction("B", "DELI", account, 1, 100, "8900.00", stamp(due), link="A"))
    seller.submit(*(names or ["--again"]), show=False)
    print({file: (row["result"], row["reason"]) for file, row in seller.results().items()})
    buyer.put("B.xml", instruction("B", "RECE", 201, 0, 100, "8900.00", stamp(due)))
    buyer.submit(show=False)
    time.sleep(max(due - ms(), 0) / 1000 + 6)
    if (has := world.has(201, ISIN)) == "200":
        return f"a trade of 100 shares and its linked correction both settled: {has} were delivered"
    assert has == "100", has


main(scenario)
