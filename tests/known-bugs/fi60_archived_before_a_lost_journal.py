# An instruction is sent and its file archived. The journal is then lost, and a correction comes.
# --control keeps the journal.
from back_office import CONTROL, ISIN, Office, instruction, main


def scenario(world):
    world.start("--no-settler")
    world.asset(ISIN, {200: 1000})
    seller = Office(world, 0)
    seller.put("A.xml", instruction("A", "DELI", 200, 1, 10, "90.00"))
    seller.submit(show=False)
    (seller.inbox / "A.xml").unlink()
    if not CONTROL:
        (seller.inbox / ".journal").unlink()
    seller.put("B.xml", instruction("B", "DELI", 200, 1, 11, "90.00", link="A"))
    seller.submit(show=False, ok=None)
    if seller.results()["B.xml"]["result"] == "pending":
        return "the correction is live beside its original"


main(scenario)
