"""Eight files of 3,500 payments, 155 KB each, are submitted side by side over an uplink of 1 Mbit/s, which carries them all in 10 s. All must settle.
--control sends them one after another. --curl posts eight such envelopes side by side with plain HTTP, to show what the line can do."""

import os
import sys
import time
from concurrent.futures import ThreadPoolExecutor

import tallyrun as sdk
from own_loopback import sh
from recorded_validators import CONTROL, PORT, main

FILES, KBIT = int(os.environ.get("FILES", 8)), int(os.environ.get("KBIT", 1000))


def dials():
    return int([it for it in open("/proc/self/net/snmp") if it.startswith("Tcp:")][1].split()[5])


def test(c):
    c.found(n=int(os.environ.get("N", 4)))
    reference = "INVOICE-2027-01-09-%016d"
    sh(
        "tc qdisc add dev lo root handle 1: htb",
        "tc class add dev lo parent 1: classid 1:4 htb rate 1gbit quantum 1514",
        f"tc qdisc add dev lo parent 1:4 tbf rate {KBIT}kbit burst 6000 latency 100ms",
        f"tc filter add dev lo parent 1: protocol ip u32 match ip protocol 6 0xff match ip dport {PORT} 0xfff0 flowid 1:4",
    )  # only what clients send to the APIs

    def submit(k):
        (file := c.dir / f"day{k}.csv").write_text(
            "kind,from,to,asset,quantity,reference\n"
            + "".join(f"transfer,120,121,USD,0.01,{reference % j}\n" for j in range(3500))
        )
        return c.cli("submit", file, "--timeout", "70s")[0], round(time.time() - t0, 1)

    def curl(k):
        envelope = sdk.Client.open(c.layout).sign(
            [sdk.Entry(reference % j, False, sdk.Transfer(120, 121, 0, 1)) for j in range(3500)],
            [sdk.SecretKey.development(20)],
        )
        return int("certified" not in c.get(0, "envelopes", bytes(envelope), 70)[1]), round(
            time.time() - t0, 1
        )

    t0, before = time.time(), dials()
    ends = list(
        ThreadPoolExecutor(1 if CONTROL else FILES).map(
            curl if "--curl" in sys.argv else submit, range(FILES)
        )
    )
    print("exit statuses and seconds:", ends, "connections:", dials() - before, flush=True)
    sh("tc -s qdisc show dev lo | grep Sent | tail -1")
    return (
        lost := sum(code != 0 for code, _ in ends)
    ) and f"{lost} of {FILES} files did not settle within their minute, on a healthy, idle network"


main(test)
