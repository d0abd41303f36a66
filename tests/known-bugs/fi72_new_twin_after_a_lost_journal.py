# FI72. T9 has matched, and its file is still there. The journal is lost. T10, an identical trade
# whose file sorts first, comes with the next run. T10 is later corrected. --control keeps the
# journal.
import time

from back_office import CONTROL, ISIN, Office, cancellation, instruction, main, ms, stamp


def scenario(world):
    world.start()
    world.asset(ISIN, {200: 1000})
    seller, buyer = Office(world, 0), Office(world, 1)
    due = ms(15)

    def trade(name, cash, link=None):
        seller.put(
            f"{name}.xml", instruction(name, "DELI", 200, 1, 100, cash, stamp(due), link=link)
        )
        buyer.put(f"{name}.xml", instruction(name, "RECE", 201, 0, 100, cash, stamp(due)))
        seller.submit(show=False), buyer.submit(show=False)
        print({file: (row["result"], row["reason"]) for file, row in seller.results().items()})

    trade("T9", "9000.00")
    if not CONTROL:
        (seller.inbox / ".journal").unlink()
    trade("T10", "9000.00")
    seller.put("cancel-T10.xml", cancellation("T10", "DELI"))
    trade("T11", "8900.00", link="T10")
    time.sleep(max(due - ms(), 0) / 1000 + 6)
    if (has := world.has(201, ISIN)) == "300":
        return f"T9 was accepted twice, and T10's correction went beside it: {has} shares were delivered for 200"
    assert has == "200", has


main(scenario)
