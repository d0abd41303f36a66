# A sese.020 is refused (wrong direction) and stays. Its mended version is accepted (PdgCxl). --again then answers that TxId's
# cancellation with Rjctd, though the waiver stands, and the buyer can end the trade. --control: the bad file is removed.
from back_office import CONTROL, ISIN, Office, cancellation, instruction, main


def scenario(world):
    world.start()
    world.asset(ISIN, {200: 1000})
    s, b = Office(world, 0), Office(world, 1)
    s.put("1.xml", instruction("SALE-1", "DELI", 200, 1, 100, "9000.00"))
    b.put("1.xml", instruction("BUY-1", "RECE", 201, 0, 100, "9000.00"))
    s.submit(show=False), b.submit(show=False)
    s.put("2.xml", cancellation("SALE-1", "RECE"))
    s.submit(show=False)
    s.put("3.xml", cancellation("SALE-1", "DELI"))
    s.submit(show=False)
    s.advices()
    if CONTROL:
        (s.inbox / "2.xml").unlink()
    s.submit("--again", show=False)
    if false := [it for it in s.advices() if "Rjctd" in it]:
        return f"the request stands, no message has come, and the last word is {false}"


main(scenario)
