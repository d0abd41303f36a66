# The Python SDK

**The problem.** A broker's client has to check a BLS certificate for every block, install without a
compiler, and end every call on time whatever a lying validator sends.

**BLS.** Signatures are in G1 and keys in G2, the less common way round, so the SDK needs the curve's
operations and not a finished scheme. `py-arkworks-bls12381` has wheels and types, hashes to G1 with
our domain, and reads uncompressed points. It also shares no code with the validator's `blst`, so the
test vectors compare two implementations. It was fast enough, and no other library was timed.

**asyncio at the core.** A blocking HTTP library times each read and not the whole call, so a server
that trickles a byte at a time can hold it for ever, and asking a second validator while the first is
slow takes a thread each. With `aiohttp` one `asyncio.timeout` bounds everything. `BlockingClient`
runs that same client on one thread.

**A wrong guess** was that this made every deadline safe. Decoding is Python, and a liar can send
megabytes of well-formed outcomes, which would stop the event loop for seconds before the proof
failed. Answers over 8 KiB are now checked on another thread, and none may pass 32 MiB.

**The codec** is derived from the dataclasses' type hints, so each format is written down once and
reads like its line in `docs/wire.md`.

**Measured** three times each with Python 3.11, on a 32-core Xeon that was busy with other work (load
about 120), against `tallyrun devnet`:

| | |
|---|---|
| `Verifier.certificate`, on the test vectors' certificate of three signers | 2.5, 3.3, 3.1 ms |
| 100,000 transfers through one `Batcher`, to their verified results | 49,260; 51,324; 46,236 a second |
| The same transfers through `Client.follow` | 75,458; 68,019; 54,238 a second |
