"""Validators have the documented `execute_on = "commit"`, and two of four stop. The documents say that a raised --max-age then gives a balance.
--control has the same stalls with `execute_on = "vote"`."""

import random
import threading
import time

import tallyrun as sdk
from recorded_validators import CONTROL, main


def test(c):
    c.found(
        f'[consensus]\nexecute_on = "{"vote" if CONTROL else "commit"}"\n[development]\ndelays = "continents"'
    )
    key, client = sdk.SecretKey.development(20), sdk.BlockingClient(sdk.Client.open(c.layout))

    def load():
        while True:
            client.submit(client.sign([sdk.Transfer(120, 121, 0, 1)], [key]), timeout=3)

    threading.Thread(target=load, daemon=True).start()
    failed = 0
    for attempt in range(5):
        [c.healthy(v) for v in range(4)]
        time.sleep(2 + random.random())
        order = random.sample(range(4), 4)
        down, up = order[:2], order[2:]
        [c.pause(v) for v in down]
        time.sleep(1.5)
        statuses = [c.get(v, "status")[1] for v in up]
        code, said = c.cli(
            "account", 121, "--max-age", "1h", "--timeout", "8s", "--validator", up[0]
        )
        failed += code != 0
        print(
            f"stall {attempt}: executed, certified",
            [(it["executed"], it["certified"]) for it in statuses],
            said if code else "read",
            flush=True,
        )
        [c.pause(v, False) for v in down]
    return (
        failed and f"with --max-age 1h, no running validator gave a balance in {failed} of 5 stalls"
    )


main(test)
