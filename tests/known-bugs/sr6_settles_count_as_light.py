"""In an overload of `settle`s, validators refuse the lightest party and go on taking the heaviest one's work.

The venue sends every validator as many `settle`s of 1,000 legs as it takes. Member 7 sends one envelope of 1,000 payments every 100 ms,
to the validators in turn, which is a 300th of that work. Both show passes. With --control the venue's envelopes have as much work each,
but in 4,000 `book`s, and overload execution too.
"""

import collections
import itertools
import os
import time

from raw_clients import (
    CONTROL,
    FATES,
    VENUE,
    Envelope,
    Http,
    Network,
    background,
    book,
    conclude,
    listed,
    make_pass,
    net_id,
    now_ms,
    sized,
    transfer,
    uv,
)

SECONDS = int(os.environ.get("SECONDS_TO_RUN", 16))
PAYMENTS = int(os.environ.get("PAYMENTS", 1_000))


def main():
    with Network() as net:

        def client(number, party):
            return Http(
                net.ports[number],
                headers={
                    "tallyrun-pass": make_pass(
                        net.id, party, f"http://127.0.0.1:{net.ports[number]}"
                    )
                },
            )

        pairs, home = list(itertools.combinations(range(16), 2)), client(0, VENUE)
        if CONTROL:
            # Each envelope opens 4,000 nets, since it has a date of its own.
            mark = now_ms() + 86_400_000
            bookings = [
                book(a, b, asset, 1, 0, 1, mark) for a, b in pairs[:4] for asset in range(1, 1_001)
            ]
            joined, dates = b"".join(bookings), itertools.count(mark)

            def heavy():
                return [joined.replace(uv(mark), uv(next(dates)))] + [b""] * 3_999
        else:
            # Each of 120,000 nets is settled in a hundred parts.
            due, sets = now_ms() + 5_000, []
            for a, b in pairs:
                assert (
                    home.submit(
                        Envelope(
                            net.id,
                            [VENUE],
                            [book(a, b, asset, 100, 0, 100, due) for asset in range(1, 1_001)],
                        ),
                        "?wait=none",
                    )
                    == "pending"
                )
                sets.append(
                    uv(0, 0, 21)
                    + sized(
                        listed([net_id(a, b, asset, 0, due) + uv(1) for asset in range(1, 1_001)])
                    )
                )
            time.sleep(max(0, due / 1000 - time.time()) + 2)
            turns = itertools.cycle(sets)

            def heavy():
                return [next(turns)]

        start, venue, member = time.time(), collections.Counter(), collections.Counter()

        def is_counted():
            return time.time() > start + 4

        def offer(validator, envelope):
            answer = validator.submit(envelope, "?wait=none")
            return "has its share" if b"has its share" in validator.last_body else answer

        def flood(number):
            validator, envelope = client(number, VENUE), None
            while time.time() < start + SECONDS:
                envelope = envelope or Envelope(net.id, [VENUE], heavy())
                answer = offer(validator, envelope)
                venue[answer] += is_counted()
                if answer in FATES:
                    envelope = None
                else:
                    time.sleep(0.05)

        def pay(number):
            counted = is_counted()
            answer = offer(
                client(number, 7),
                Envelope(net.id, [7], [transfer(7, 200 + it) for it in range(PAYMENTS)]),
            )
            member[answer] += counted

        threads = [background(flood, number) for number in range(4)]
        for number in itertools.cycle(range(4)):
            if time.time() > start + SECONDS:
                break
            pay(number)
            time.sleep(0.1)
        for thread in threads:
            thread.join()
        print("the venue's envelopes, of 256,000 work each:", dict(venue))
        print(f"the member's envelopes, of {128 + 16 * PAYMENTS} work each:", dict(member))
        assert venue.total() > venue["pending"] > 0, "there was no overload"
        # A plain `backlog` refuses everybody, and is not counted.
        refused, judged = member["has its share"], member["has its share"] + member["pending"]
        return (
            refused > judged / 5
            and f"the light party was told that it has its share for {refused} of {judged} envelopes, while {venue['pending']} of the heavy one's were taken"
        )


conclude(main)
