# SU9. A trade is to settle at 08:00+09:00 on the day after tomorrow. Its advice names a date.
#   --control  at 10:00+09:00
from back_office import CONTROL, ISIN, Office, day, instruction, main, parse


def scenario(world):
    world.start()
    world.asset(ISIN, {200: 1000})
    seller, asked = Office(world, 0), f"{day(2)}T{'10' if CONTROL else '08'}:00:00+09:00"
    seller.put("1.xml", instruction("SALE-1", "DELI", 200, 1, 1000, "9000.00", asked))
    seller.submit(ok=(0,))
    [advice] = seller.iso("advices")
    told = parse(advice).find("TxDtls/SttlmDt/Dt/*")
    print(asked, "is advised as", told.tag, told.text)
    return (
        told.tag == "Dt"
        and told.text == day(1)
        and f"an instruction for {asked} is advised for {told.text}, with no zone"
    )


main(scenario)
