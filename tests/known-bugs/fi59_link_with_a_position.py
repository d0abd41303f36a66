# FI59. A has matched. Its correction B names it with the position AFTE, and is refused for that.
# The next version, C, names B. --control B is refused for another element
import time

from back_office import CONTROL, ISIN, Office, instruction, main, ms, stamp


def scenario(world):
    world.start()
    world.asset(ISIN, {200: 1000})
    seller, buyer = Office(world, 0), Office(world, 1)
    due = ms(8)
    for name, cash in ("A", "9000.00"), ("C", "8900.00"):
        buyer.put(f"{name}.xml", instruction(name, "RECE", 201, 0, 100, cash, stamp(due)))
    buyer.submit(show=False)
    flaw = "<Lnkgs>", "<Lnkgs><PrcgPos><Cd>AFTE</Cd></PrcgPos>"
    if CONTROL:
        flaw = "<SttlmParams>", "<SttlmParams><HldInd><Ind>true</Ind></HldInd>"
    for name, cash, link in ("A", "9000.00", None), ("B", "8900.00", "A"), ("C", "8900.00", "B"):
        text = instruction(name, "DELI", 200, 1, 100, cash, stamp(due), link=link)
        seller.put(f"{name}.xml", text.replace(*flaw) if name == "B" else text)
        seller.submit(show=False)
    print({file: (row["result"], row["reason"]) for file, row in seller.results().items()})
    time.sleep(max(due - ms(), 0) / 1000 + 5)
    if (has := world.has(201, ISIN)) != "100":
        return f"a trade of 100 shares and its linked correction both settled: {has} were delivered"


main(scenario)
