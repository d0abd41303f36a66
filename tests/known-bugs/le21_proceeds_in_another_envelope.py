# LE21. LE17's case at 20 dealers: an account without cash owes for 10 shares of yesterday and 9
# of today, and a sale of today brings it the cash for 10. Two other members, who lack nothing,
# have 600 trades due. One settler, no fault. --control those two have 100
import asyncio

from clearing_house import CONTROL, DAY, key, now, run
from tallyrun import Instruction, OpenAccount, Side, Transfer


async def test(net):
    await net.start()
    opening = net.client.sign([OpenAccount(20)] * 20, [key(20)])
    dealers = (await net.client.submit(opening)).result.created
    member, until = {it: it for it in range(10)} | dict.fromkeys(dealers, 20), now() + 600_000
    await net.send([Transfer(0, it, 3, 10) for it in dealers], 0)
    trades = [(5, 6, 3, 1, now())] * (100 if CONTROL else 600)
    for it in dealers:
        trades += [(7, it, 1, 10, now() - DAY), (it, 8, 3, 10, now()), (9, it, 3, 9, now())]
    sides = []
    for n, (a, b, asset, quantity, date) in enumerate(trades):
        terms = [(member[a], Side.DELIVER, a, member[b]), (member[b], Side.RECEIVE, b, member[a])]
        sides += [
            Instruction(*it, asset, quantity, quantity * 100_00, f"T{n}@{until}", until).dated(date)
            for it in terms
        ]
    for at in range(0, len(sides), 100):
        await net.send(sides[at : at + 100], 5, 6, 7, 8, 9, 20)
    await net.settler()
    await asyncio.sleep(5)
    got = [(await net.balance(it, 1), await net.balance(it, 3)) for it in dealers]
    assert all(old or new for old, new in got), got
    wrong = sum(new > 0 for _, new in got)
    return (
        wrong,
        f"at {wrong} of 20 dealers the proceeds paid for today's trade, while yesterday's fails",
    )


run(test)
