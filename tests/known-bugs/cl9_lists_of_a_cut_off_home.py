"""CL9. While its home is cut off, a client's lists stand still, however far beyond `max_age`.

A buyer polls what waits for it, with max_age=2. Its home, which is honest, loses its peers, and the
other three go on. --control: no cut.
"""

import asyncio

import cut_off_home
import sdk_network
from tallyrun import Client, Instruction, Outcome, SecretKey, Side


async def run(folder, cut):
    seller, buyer = (
        Client.open(folder / "devnet", home=1),
        Client.open(folder / "devnet", max_age=2),
    )
    await buyer.account(101)
    if not sdk_network.CONTROL:
        cut.set()
    await asyncio.sleep(1)
    until = seller.now_ms + 15_000
    sale = Instruction(0, Side.DELIVER, 100, 1, 101, 10, 523_00, f"T-1@{until}", until)
    verdict = await seller.submit(seller.sign([sale], [SecretKey.development(0)]))
    assert verdict.outcomes == (Outcome.PENDING,)
    polls = []
    while seller.now_ms < until:
        polls.append(await buyer.instructions(1, of_others=True))
        await asyncio.sleep(0.5)
    heights = f"heights {polls[0].height} to {polls[-1].height}"
    print(
        f"pending from height {verdict.height}; {sum(map(bool, polls))} of {len(polls)} lists had it, of {heights}"
    )
    print("it ended as", (await seller.ending(sale)).end_of(sale))
    print("the buyer's next account is of height", (await buyer.account(101)).height)
    if not any(polls):
        return "lists of a state that was 15 s old were returned with max_age=2, until the trade lapsed"


def main():
    with cut_off_home.network() as (folder, cut):
        return asyncio.run(run(folder, cut))


sdk_network.conclude(main)
