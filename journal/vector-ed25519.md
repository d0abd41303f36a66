# Ed25519 in vector lanes

**The problem.** At 40,000 transactions a second a validator checks 7,000 signatures, and they took 63 of its 255 millicores. `curve25519-dalek` uses vectors
inside one addition of points, and not at all for the square root that each signature needs, which is almost half of the time.

**The answer.** [A crate of our own](../crates/vector-ed25519/src/lib.rs) puts one signature into each lane: eight with AVX-512 IFMA, and four with AVX2. It may only
accept. A group that it does not accept goes to dalek, as does all that `tallyrun audit` checks. `execution.signature_vectors` narrows it or turns it off.

## What it gains

    cargo run --release -p tallyrun-protocol --example signatures

Microseconds for each signature, the best round of each, on one core of a busy Xeon with IFMA. Half are one venue's, and the rest 100 members'.

| Group | dalek | AVX2 | IFMA | All bad: dalek | AVX2 | IFMA |
|---|---|---|---|---|---|---|
| 32 | 21.6 | 16.6 | 10.1 | 96 | 154 | 186 |
| 400 | 19.1 | 10.0 | 4.2 | 127 | 159 | 166 |
| 1,500, as in a block | 13.6 | 7.2 | 2.2 | 175 | 238 | 251 |
| 4,000 | 13.5 | 6.2 | 2.3 | 154 | 190 | 194 |

A group with a forgery is checked twice, which the last columns show. At the API its senders' addresses pay for that time. In a block nobody searches, since
a batch with a forgery is dropped whole. The prices of [work](work.md) are still those of dalek.

**The limit.** A signature needs 254 squarings and about 20 products for its root, and 16 additions of 7 products. Nothing else grows with the group but one block of SHA-512.

## The options

| Option | Result |
|---|---|
| A library | The fastest that we know, Commonware's, is a third of dalek with IFMA and slower than dalek without, [as measured before](signatures.md). Ours is a sixth, and a half. Dalek's own IFMA back end gains a fifth |
| Keep each key decoded, with 2^128 times itself, so that all multipliers are short | The prototype did: 2.5 and 5.8 µs for 1,500, in the same minute as the table. But a new key then costs a whole multiplication, which a liar gets for 32 bytes, and the cache is state |
| **A second, short sum for the high halves of the keys' multipliers** | Chosen. It keeps nothing, and a made-up key costs what any key does |
| Digits of 4 bits for groups under 128 | Chosen. A group of 32 took 13.4 µs with the prototype's 8 bits, and 28 with AVX2 |

## Why validators cannot differ

[We once deleted a second verifier](signatures.md#one-verifier-by-default), because one signature on which two differ splits the network. Now a fault that
*refuses* costs only time. What could *accept* wrongly is short:

| Part | Guard |
|---|---|
| A limb that overflows | The types allow one addition between products, so [each back end](../crates/vector-ed25519/src/field) has one table of bounds for all formulas. The prototype needed a sum of sums. Halving the stored points removed it |
| An encoding that is no point | The root is put back into the curve's equation |
| An `s` beyond the order | Dalek judges any that is near it |
| A sum that decays to zeros | That is not taken for the neutral point |
| Weak coefficients | A test of its own. The review found that 32 bits passed every other test |

The fuzzer draws limbs from their edges, since a carry is no branch and coverage cannot find one. `cargo test` runs 1,000 cases of it, and has it find a planted
loss of a carry. [The review](review-of-0.4.md) recomputed the bounds, and planted three more faults, each of which the first case found.

An hour of it, on one shared core, found nothing in 269,010 cases with IFMA and 260,153 with AVX2. At c9fbff8, `quayline-local --seconds 15` with `execution.signature_vectors = "avx2"`
took 1,320 ms in one run, on 32 virtual EPYC cores without IFMA.
