# Shares are sold against 9000.00 USDC. The sese.025 says APMT, and the semt.017 says FREE for the
# same posting.
# --control pays in EUR.
from back_office import CONTROL, ISIN, Office, day, main, ms, parse


def scenario(world):
    currency = "EUR" if CONTROL else "USDC"
    world.start()
    world.asset(ISIN, {200: 1000})
    world.asset(currency, {201: "50000.00"}, decimals=2)
    seller = Office(world, 0)
    terms = [
        1000,
        ISIN,
        "--cash",
        "9000.00",
        "--currency",
        currency,
        "--trade",
        f"T-1@{ms(3600)}",
        "--settle-on",
        day(),
    ]
    world.run(
        "instruct",
        "deliver",
        *terms,
        "--account",
        200,
        "--counterparty",
        1,
        "--reference",
        "SALE-1",
    )
    world.run("instruct", "receive", *terms, "--account", 201, "--counterparty", 0, "--wait")
    seller.advices()
    [statement] = [
        parse(path)
        for path in seller.iso("statements", "--account", 200)
        if "semt.017" in path.name
    ]
    [line] = [
        line
        for part in statement.findall("FinInstrmDtls")
        if part.findtext("FinInstrmId/ISIN") == ISIN
        for line in part.findall("Tx")
        if line.findtext("AcctOwnrTxId") == "SALE-1"
    ]
    print("semt.017:", {leaf.tag: leaf.text for leaf in line.iter() if len(leaf) == 0})
    if line.findtext("TxDtls/Pmt") != "APMT":
        return f"the statement calls a delivery against 9000.00 {currency} free of payment"


main(scenario)
