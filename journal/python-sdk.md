# The Python SDK

**The problem.** A broker's client has to check a BLS certificate for every block, install without a
compiler, and end every call on time whatever a lying validator sends.

**The answer.** The SDK is plain Python on asyncio, with a BLS library that comes as a wheel. It shares no code with the
validator, so it is also a check on the wire formats. [The guide](../docs/connect/python.md) shows how to use it.

**Since then,** [Python calls the Rust client](python-over-rust.md). The codec and the verifier are as this page has them.

## The choices

**BLS.** Our signatures are in the curve's group G1 and our keys in G2, which is the less common way round. So the SDK
needs the curve's operations, and not a finished scheme. `py-arkworks-bls12381` has wheels and types, hashes to G1 with
our domain, and reads uncompressed points. It also shares no code with the validator's `blst`, so the test vectors
compare two implementations. It was fast enough, and no other library was timed.

**asyncio at the core.** A blocking HTTP library times each read and not the whole call, so a server
that trickles a byte at a time can hold it for ever. Asking a second validator while the first is
slow would also take a thread for each. With `aiohttp`, one `asyncio.timeout` bounds everything. `BlockingClient`
runs that same client on one thread.

**A wrong guess** was that this made every deadline safe. Decoding is done in Python, and a liar can send
megabytes of well-formed outcomes, which would stop the event loop for seconds before the proof
failed. Answers over 8 KiB are now checked on another thread, and none may pass 32 MiB.

**The policy is written twice.** `_delivery`, `_roster`, `_courier` and `_hedged_read` restate what the Rust client does, and Java simply calls that. Python
could too, but would then need a compiled wheel for each platform, and the project has no way to build those. Without them, installing would take a Rust compiler.
So the copies stay. The same transcripts hold both deliveries to one behaviour, and the table of proven reads covers the reads.

**The codec** is derived from the dataclasses' type hints, so each format is written down once and
reads like its line in [the wire formats](../docs/reference/wire.md).

## Measured

Each figure was taken three times with Python 3.11, against `tallyrun devnet`, on a 32-core Xeon that was busy with
other work (load about 120). `Verifier.certificate` took 2.5, 3.3 and 3.1 ms on the test vectors' certificate of three
signers.

| Task | Transfers a second |
|---|---|
| 100,000 transfers through one `Batcher`, to their verified results | 49,260; 51,324; 46,236 |
| The same transfers through `Client.follow` | 75,458; 68,019; 54,238 |
