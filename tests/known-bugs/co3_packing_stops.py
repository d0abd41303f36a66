# CO3. Thirteen healthy validators. One of them is given large envelopes that compress well, and we
# count the bytes that it sends.
# Then it gets one envelope of 50 payments that 50 members have signed, which does not shrink by a
# quarter. Then we count again.
# --control has one member sign that envelope.
from wire import H, entry, text, uv

from validators import CONTROL, Net, finish, now, say, sleep

net = Net(13, extra="[execution]\nthreads = 1\nsignature_threads = 1")
net.start()
home = net.nodes[0]


def payments(count, reference):
    return net.sign([text(reference()) + entry((0, 0, 500, 0, 1))[1:] for _ in range(count)], 0)


def settle(envelope):
    assert (fate := home.post(envelope, ms=20_000))["a"] == "certified", fate


def sent_per_byte():
    envelopes, before = (
        [payments(4000, lambda: "INVOICE-2027-01-" + "0" * 19) for _ in range(6)],
        home.metric("peer_sent_bytes_total"),
    )
    for it in envelopes:
        settle(it)
    sleep(0.5)
    return (home.metric("peer_sent_bytes_total") - before) / sum(map(len, envelopes)) / 12


first = min(sent_per_byte() for _ in range(2))
say(f"before: {first:.2f} bytes to each peer for each byte of an envelope")
assert 0 < first < 0.5, "nothing is packed to begin with"
keys = [net.keys[it] for it in range(1 if CONTROL else 50)]
head = net.network + uv(int(now() * 1000) + 60_000)
body = (
    uv(1, len(keys))
    + b"".join(bytes(it.verify_key) for it in keys)
    + uv(50)
    + b"".join(entry((0, it % len(keys), 500, 0, 1)) for it in range(50))
)
settle(
    head
    + body
    + uv(len(keys))
    + b"".join(
        it.sign(b"\x08tallyrun" + H(b"envelope", head + H(b"body", body))).signature for it in keys
    )
)
sleep(3)
later = [sent_per_byte() for _ in range(2)]
say("after:", *(f"{it:.2f}" for it in later))
finish(
    1,
    f"the validator no longer packs: it sends {min(later):.2f} bytes for each byte, where it sent {first:.2f}",
) if min(later) > 0.9 else finish(0, "batches are still packed")
