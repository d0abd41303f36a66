"""A stranger at one address makes a validator hold three times its share of memory, and more than all of `memory_mib`.

At validator 0 it asks for holds of forged envelopes that are full of motions, whose parsed decisions are not charged. At validator 1 it
makes 4,300 inquiries, opens their windows and stops reading, so each report of 7 bytes waits as a frame of its own.
With --control the envelopes have transfers, and the windows stay shut.
"""

import os
import time

import h2.settings

from raw_clients import (
    CONTROL,
    Http2,
    Network,
    conclude,
    group,
    listed,
    now_ms,
    public,
    transfer,
    uv,
)


def main():
    with Network() as net:
        before = [net.memory_mib(it) for it in (0, 1)]
        holder, entry = (
            Http2(net.ports[0], "127.0.0.2", window=0),
            transfer(1, 2) if CONTROL else uv(0, 0, 11, 2, 1),
        )
        tail = listed([public(9)]) + listed([entry] * 255) + listed([bytes(64)])
        for number in range(60):
            holder.start(
                "/v1/submissions?hold=true&timeout_ms=60000",
                group(
                    [b"junk"]
                    + [
                        net.id + uv(now_ms() + 100_000, 256 * number + it) + tail
                        for it in range(117)
                    ]
                ),
                read=False,
            )
            holder.pump(0.05)

        asker, end = Http2(net.ports[1], "127.0.0.2", window=0), time.time() + 20
        body = listed([uv(now_ms() + 3_600_000) + os.urandom(32) for _ in range(256)])
        for _ in range(4_300):
            asker.start("/v1/inquiries", body, read=False)
        while len(asker.statuses) < 4_300 and not asker.closed and time.time() < end:
            asker.pump(0.1)
        if not CONTROL and not asker.closed:
            asker.h2.update_settings({h2.settings.SettingCodes.INITIAL_WINDOW_SIZE: 1 << 20})
            asker.socket.sendall(asker.h2.data_to_send())
        time.sleep(10)
        grown = [net.memory_mib(it, "VmHWM") - before[it] for it in (0, 1)]
        print(
            f"the holds took {grown[0]} MiB, and the inquiries {grown[1]} MiB; one address's share is 128"
        )
        return (
            max(grown) > 256
            and f"one stranger made a validator hold {max(grown)} MiB more, with a memory_mib of 256"
        )


conclude(main)
