"""Reads are closed. A member replaces its key, and then reads with the new one and its result's height as min_height, at a validator whose links
are down for a second. That must wait, or refuse with a time to retry. --control leaves the links up."""

import threading
import time

import tallyrun as sdk
from own_loopback import sh
from recorded_validators import CONTROL, OPENER, PORT, main


def test(c):
    c.found('readers = "parties"')
    old, new = sdk.SecretKey.development(20), sdk.SecretKey.generate()
    client = sdk.BlockingClient(inner := sdk.Client.open(c.layout, reader=old))
    network = inner.genesis.network
    if not CONTROL:
        sh(
            f"nft 'table ip t {{ chain c {{ type filter hook input priority 0; udp dport {PORT + 19} drop; }}; }}'"
        )
    height = client.submit(
        client.sign([sdk.RotateKey(20, new.prove(network, sdk.ForSigning(20)))], [old])
    ).height
    time.sleep(0.2)
    if not CONTROL:
        threading.Timer(0.5, sh, ["nft delete table ip t"]).start()
    OPENER.addheaders = [
        ("Tallyrun-Pass", new.sign_pass(network, int(time.time() * 1000) + 600_000))
    ]

    def ask():
        return c.get(3, f"accounts/120?min_height={height}")[:2]

    health, (status, said) = c.get(3, "health")[1], ask()
    time.sleep(3)
    assert ask()[0] == 200
    return (
        status != 200
        and said["retry_after_ms"] is None
        and f"{health}, but it refused for good what it answered 3 s later: {said}"
    )


main(test)
