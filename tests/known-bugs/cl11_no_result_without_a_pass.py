"""CL11. Where reads are closed, a client without a reader loses its results at their expiry.

It pays, gets the certified result, and submits the saved envelope again after the expiry, as after
a crash. --control: it does so before the expiry.
"""

import asyncio
import json
import urllib.request

import cut_off_home
import sdk_network
from tallyrun import CASH, Certified, Client, SecretKey, Transfer


async def run(folder):
    client = Client.open(folder / "devnet", lifetime=60 if sdk_network.CONTROL else 4)
    envelope = client.sign([Transfer(100, 101, CASH, 1)], [SecretKey.development(0)])
    assert isinstance(await client.submit(envelope), Certified)
    await asyncio.sleep(6)
    verdicts = [await Client.open(folder / "devnet").submit(envelope, timeout=5) for _ in range(3)]
    print(*verdicts, sep="\n")
    url = sdk_network.validators(folder)[0]["api"] + "/v1/envelopes"
    request = urllib.request.Request(
        url, bytes(envelope), {"Content-Type": "application/octet-stream"}
    )
    print("a plain POST without a pass is answered:", *json.load(urllib.request.urlopen(request)))
    if not isinstance(verdicts[-1], Certified):
        return "a settled envelope is Unknown for ever, and no reason is given"


def main():
    with cut_off_home.network(readers="parties") as (folder, _):
        return asyncio.run(run(folder))


sdk_network.conclude(main)
