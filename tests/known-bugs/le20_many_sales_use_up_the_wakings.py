# LE20. An account without cash has 100 purchases that were due two days ago, 100 sales of
# yesterday that pay for exactly those, and one purchase of today. One settler, no fault.
# --control 50 of each, twice as large
import asyncio
import os

from clearing_house import CONTROL, DAY, key, now, run
from tallyrun import Instruction, OpenAccount, Side, Transfer

COUNT, EACH = (50, 2) if CONTROL else (int(os.environ.get("COUNT", 100)), 1)


async def test(net):
    await net.start()
    opening = net.client.sign([OpenAccount(20)], [key(20)])
    (dealer,) = (await net.client.submit(opening)).result.created
    member, until, total = {7: 7, 8: 8, 9: 9, dealer: 20}, now() + 600_000, COUNT * EACH
    await net.send([Transfer(0, dealer, 3, total)], 0)
    trades = [(7, dealer, 1, EACH, now() - 2 * DAY), (dealer, 8, 3, EACH, now() - DAY)] * COUNT
    sides = []
    for n, (a, b, asset, quantity, date) in enumerate([*trades, (9, dealer, 2, total, now())]):
        terms = [(member[a], Side.DELIVER, a, member[b]), (member[b], Side.RECEIVE, b, member[a])]
        sides += [
            Instruction(*it, asset, quantity, quantity * 100_00, f"T{n}@{until}", until).dated(date)
            for it in terms
        ]
    for at in range(0, len(sides), 100):
        await net.send(sides[at : at + 100], *member.values())
    await net.settler()
    for _ in range(30):
        await asyncio.sleep(1)
        old, new = await net.balance(dealer, 1), await net.balance(dealer, 2)
        if old + new == total:
            return (
                new,
                f"the proceeds paid for {new} shares of today's trade, and {old} of the {total} that are two days late",
            )
    raise RuntimeError((old, new))


run(test)
