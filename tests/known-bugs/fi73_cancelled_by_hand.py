# FI73. A is unmatched, and the member cancels it by hand. Then its sese.020 and a linked
# correction come. --control leaves the cancelling to the sese.020.
import time

from back_office import CONTROL, ISIN, Office, cancellation, instruction, main, ms


def scenario(world):
    world.start("--no-settler")
    world.asset(ISIN, {200: 1000})
    seller = Office(world, 0)
    seller.put("A.xml", instruction("A", "DELI", 200, 1, 10, "90.00", common="X"))
    seller.submit(show=False)
    if not CONTROL:
        trade = f"X@{(ms() // 86400000 + 7) * 86400000}"
        world.run(
            "cancel", "--member", 0, "--counterparty", 1, trade, "--key", seller.key, show=True
        )
    seller.put("cancel-A.xml", cancellation("A", "DELI"))
    seller.put("B.xml", instruction("B", "DELI", 200, 1, 11, "90.00", common="Y", link="A"))
    for again in [], ["--again"]:
        began = time.time()
        seller.submit(*again, show=False)
        print(
            f"{time.time() - began:.0f} s",
            {file: (row["result"], row["reason"]) for file, row in seller.results().items()},
        )
    if seller.results()["B.xml"]["result"] != "pending":
        return "the correction of a cancelled instruction is refused, also with --again"


main(scenario)
