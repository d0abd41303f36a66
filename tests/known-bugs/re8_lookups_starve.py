"""After a crash, a back office looks up 600 ids of envelopes that never left, and 20 that settled, all at once, on an idle network. It tries twice.
The 20 must be found. --control has 60 in place of the 600."""

import asyncio

import tallyrun as sdk
from recorded_validators import CONTROL, main


async def run(c):
    key, client = sdk.SecretKey.development(20), sdk.Client.open(c.layout)

    def sign():
        return client.sign([sdk.Transfer(120, 121, 0, 1)], [key])

    unsent, settled = (
        [sign().id for _ in range(60 if CONTROL else 600)],
        [(await client.submit(sign())).result.envelope for _ in range(20)],
    )
    for _ in range(2):
        found = (await asyncio.gather(*map(client.lookup, unsent + settled)))[len(unsent) :]
        missed = [it for it in found if not isinstance(it, sdk.Certified)]
        print(len(missed), "of 20 not found", missed[:1])
        if not missed:
            return
    return f"{len(missed)} settled payments are `Unknown` after two calls of 30 s each"


def test(c):
    c.found()
    return asyncio.run(run(c))


main(test)
