"""A reader of /v1/blocks/stream takes every byte at once. The chain stalls for 35 s, and then goes on. The stream must go on too. --control stalls for 10 s."""

import threading
import time

from recorded_validators import CONTROL, OPENER, main


def test(c):
    c.found()
    stream, got, ended = OPENER.open(c.url(0) + "/v1/blocks/stream?height=1", timeout=90), [], []

    def read():
        try:
            for _line in stream:
                got.append(time.time())
            ended.append("an end")
        except Exception as error:
            ended.append(repr(error))
        ended.append(f"{time.time() - got[-1]:.1f} s after the last block")

    threading.Thread(target=read, daemon=True).start()
    time.sleep(2)
    [c.pause(v) for v in (2, 3)]
    time.sleep(10 if CONTROL else 35)
    [c.pause(v, False) for v in (2, 3)]
    healed = time.time()
    time.sleep(6)
    assert got and c.get(0, "health")[0] == 200
    print(len(got), "blocks,", sum(it > healed for it in got), "of them after the stall")
    return (
        ended
        and "the validator closed the stream of a reader that was only waiting for it: "
        + ", ".join(ended)
    )


main(test)
