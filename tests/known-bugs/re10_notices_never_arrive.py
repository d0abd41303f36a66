"""Other members' instructions end at 40,000 a second for 70 s, and member 20 has one end in most blocks. It then reads its notices from the
first, from an address with the default allowance of time. `notices --follow --timeout 1s` must print some within 30 s. --control has --timeout 30s."""

import os
import select
import subprocess
import time

import tallyrun as sdk
from recorded_validators import BINARY, CONTROL, main
from tallyrun._codec import U64, encode
from tallyrun.envelope import id_of


def test(c):
    c.found()
    key, other = sdk.SecretKey.development(20), sdk.SecretKey.development(1)
    client = sdk.Client.open(c.layout)
    network = client.genesis.network
    began, k = time.time(), 0
    while time.time() < began + 70:
        k += 1
        now = int(time.time() * 1000)
        row = encode(
            sdk.Entry(
                "",
                False,
                sdk.Instruction(1, sdk.Side.DELIVER, 1, 2, 1, 1, 1, "########", now + 1500),
            )
        )
        body = (
            network
            + encode(now + 30000, U64)
            + encode(k, U64)
            + b"\1"
            + other.public
            + encode(1600, U64)
            + b"".join(row.replace(b"########", b"%08d" % (k * 10000 + j)) for j in range(1600))
            + b"\1"
        )
        c.get(k % 4, "envelopes?wait=none", body + other.sign(id_of(body + bytes(64))))
        c.get(
            k % 4,
            "envelopes?wait=none",
            bytes(
                client.sign(
                    [
                        sdk.Instruction(
                            20, sdk.Side.DELIVER, 120, 21, 121, 1, 1, f"T{k}", now + 1500
                        )
                    ],
                    [key],
                )
            ),
        )
        time.sleep(max(0, began + k / 25 - time.time()))
    time.sleep(8)
    for v in range(4):
        c.kill(v)
        with open(c.dir / f"{v}/config.toml", "a") as config:
            config.write("[api.limits]\nshared_addresses = []\n")
        c.start(v)
        c.healthy(v)  # loopback now counts as any member's address
    print("member 20 has", c.get(0, "parties")[1][20]["notices"], "notices")
    c.running["reader"] = it = subprocess.Popen(
        [
            BINARY,
            "notices",
            "20",
            "--follow",
            "--timeout",
            "30s" if CONTROL else os.environ.get("WITHIN", "1s"),
        ],
        stdout=subprocess.PIPE,
        stderr=subprocess.STDOUT,
    )
    t0 = time.time()
    came = select.select([it.stdout], [], [], 30)[0]
    print(f"after {time.time() - t0:.1f} s:", came and it.stdout.readline())
    c.kill("reader")
    time.sleep(1)
    for ms in 5000, 500:
        t0 = time.time()
        print(
            f"timeout_ms={ms}: a page of",
            len(c.get(0, f"members/20/notices?from=0&timeout_ms={ms}")[1]),
            f"in {time.time() - t0:.1f} s",
        )
    return (
        not came
        and "on a healthy, idle network the follower got no notice in 30 s, and said nothing"
    )


main(test)
