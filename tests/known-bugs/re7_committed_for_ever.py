"""HTTP clients pay at validator 3, and ask again until their results are certified. It is cut off, while the others prune, and so catches up by a peer's snapshot.
Once it is healthy, each must get its result. --control lets it replay instead. All have execute_on = "commit", which widens the gap between a receipt and its proof."""

import os
import random
import threading
import time

import tallyrun as sdk
from own_loopback import sh
from recorded_validators import CONTROL, PORT, main
from tallyrun._codec import U64, encode
from tallyrun.envelope import id_of

threading.excepthook = lambda _: None


def test(c):
    c.found(
        f'[consensus]\nexecute_on = "{os.environ.get("EXECUTE_ON", "commit")}"\n[history]\nsnapshot_period_ms = 3000\nsnapshot_min_mib = 0\n'
    )
    for v in range(0 if CONTROL else 3):
        c.kill(v)
        with open(c.dir / f"{v}/config.toml", "a") as config:
            config.write("retention_mib = 8\nmin_results_ms = 0\n")
        c.start(v)
        c.healthy(v)
    key, signer, waiting, done = sdk.SecretKey.development(20), sdk.Client.open(c.layout), {}, []

    def bulk(seconds):
        other, rows = (
            sdk.SecretKey.development(1),
            encode(sdk.Entry("x" * 35, False, sdk.Transfer(1, 2, 0, 1))) * 5000,
        )
        for k in range(16 * seconds):
            body = (
                signer.genesis.network
                + encode(int(time.time() * 1000) + 30000, U64)
                + encode(k, U64)
                + b"\1"
                + other.public
                + encode(5000, U64)
                + rows
                + b"\1"
            )
            c.get(k % 3, "envelopes?wait=none", body + other.sign(id_of(body + bytes(64))))
            time.sleep(0.06)

    def pay(v):
        while not done:
            envelope = signer.sign([sdk.Transfer(120, 121, 0, 1)], [key])
            id = envelope.id.hex()
            fate = c.get(v, "envelopes?wait=committed", bytes(envelope))[1]
            while isinstance(fate, dict) and "committed" in fate:
                waiting[id] = fate
                status, again, _ = c.get(v, f"envelopes/{id}")
                fate = again if status == 200 else fate
            waiting.pop(id, None)
            time.sleep(random.random() * 0.03)

    [threading.Thread(target=pay, args=[3], daemon=True).start() for _ in range(12)]
    for _ in range(40):
        time.sleep(2)
        sh(
            f"nft 'table ip t {{ chain c {{ type filter hook input priority 0; udp sport != {PORT + 16}-{PORT + 18} drop; udp dport != {PORT + 16}-{PORT + 18} drop; }}; }}'"
        )
        time.sleep(1.5)
        if waiting and (it := c.get(3, "status")[1])["executed"] > it["certified"]:
            break
        sh("nft delete table ip t")
    else:
        raise RuntimeError("no cut fell between a commit and its certificate")
    bulk(20)
    done.append(1)
    print(len(waiting), "have a receipt")
    sh("nft delete table ip t")
    time.sleep(2)
    c.healthy(3)
    time.sleep(30)
    assert ("fetched a snapshot" in (c.dir / "3/log").read_text()) != CONTROL
    for id, fate in list(waiting.items())[:1]:
        h = fate["committed"]["height"]
        print(
            "validator 3:",
            c.get(3, "health")[1],
            "certified up to",
            c.get(3, "status")[1]["certified"],
            "serves that block:",
            c.get(3, f"blocks?height={h}&limit=1")[0],
            "says:",
            c.get(3, f"envelopes/{id}?timeout_ms=1000")[1],
        )
    return (
        waiting
        and f"{len(waiting)} clients are still told `committed`, 30 s after the validator became healthy"
    )


main(test)
