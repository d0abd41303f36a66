"""The same as Follow.java, with the Python SDK."""

import asyncio
import sys

import tallyrun as t
from tallyrun._codec import decode


async def follow(network: str, last: int) -> None:
    transactions = endings = 0
    async with t.Client.open(network) as client:
        for height in range(1, last + 1):
            block, *_ = await client.blocks(height, timeout=300)
            transactions += sum(1 for _ in block.transactions())
            endings += sum(len(decode(t.Notice, notice).endings) for notice in block.notice_bytes)
            del block
    print(transactions, endings, flush=True)


asyncio.run(follow(sys.argv[1], int(sys.argv[2])))
sys.stdin.read()
