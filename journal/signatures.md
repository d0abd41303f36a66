# Ed25519: which library, and what a bad signature costs

**The problem.** Checking signatures is a validator's largest cost, and all validators must reach the same verdict on
each.

**The answer.** The default build checks them with `curve25519-dalek` on every processor. A library that is three
times as fast with AVX-512 IFMA, but is an alpha release, was a feature that was off by default. It has since been
deleted, because operators were told not to use it and so no figure should rest on it (`experiments/run signatures/commonware`).
[The last decision](#one-verifier-by-default) says why; the sections before it tell how we got there. Good groups are now first offered to [vector lanes](vector-ed25519.md).

## What a library must do

Every validator checks every envelope's signatures: 8,000 a second at 40,000 tx/s, and 70,000 if each transaction has an
envelope of its own. It is the largest use of CPU. The verdict decides what is executed, so it must not depend on how
signatures were grouped, or on the processor. Checking a group at once, a *batched* check, is much cheaper for each
signature. So we need the ZIP-215 rules, under which batched and single checks always agree. That leaves out
`ed25519-dalek`, where they do not.

## The libraries

    experiments/run signatures/libraries

The table gives microseconds for each signature, by the size of the group, on a shared Xeon with AVX-512 IFMA. Half of
the signatures are one venue's and the rest are 100 members'. Each figure is the best round of 0.4 s; a second run
agreed within 7%.

| Library | Signing, µs | Checking singly, µs | In a group of 8, µs | Of 32, µs | Of 128, µs | Of 400, µs | Of 1,000, µs | Of 4,000, µs |
|---|---|---|---|---|---|---|---|---|
| `ed25519-zebra` 5.0 (AVX2) | 16.9 | 45.8 | 22.1 | 18.0 | 15.5 | 11.5 | 9.4 | 8.2 |
| The same equation on `curve25519-dalek` 5.1, AVX2 | 16.7 | 45.6 | 21.1 | 17.3 | 16.1 | 11.8 | 9.9 | 8.4 |
| The same with its IFMA back end | 16.7 | 43.3 | 18.3 | 15.6 | 12.6 | 9.5 | 8.2 | 7.2 |
| **`commonware-cryptography-curve25519`** | **8.4** | **21.0** | **13.0** | **7.0** | **5.2** | **4.2** | **3.0** | **2.5** |
| The same, patched not to detect IFMA | 17.9 | 46.2 | 33.1 | 26.4 | 20.4 | 14.0 | 11.2 | 9.6 |

I had expected dalek's IFMA back end to be the answer. It gains 15-20%, because only the multiscalar
multiplication is vectorised, and it needs a compiler flag. Commonware also decompresses and hashes
eight signatures at once, and detects the processor at run time. At 400 signatures a group it saves
0.06 of a core for each validator, which is six cores for a network of 100 on one machine.

## What the first choice cost

I chose Commonware's library, for these prices.

- **Without IFMA it is about 20% slower** than zebra on large groups, and 50% on small ones. Choosing
  a library by processor would win that back, but would put two independent implementations of a
  consensus rule into one network. I kept one, [at first](#a-second-batched-check-for-avx2).
- **Its authors call it alpha.** The version is pinned exactly, and the tests compare it with an
  independent verifier. Run them on any upgrade.
- **It frames every message.** What is signed is therefore `0x08`, `tallyrun`, and the digest. That is
  still plain RFC 8032 to any other library, so going back to zebra would change no format.
- **It brings in `aws-lc`,** which we never call. A clean build takes almost three minutes more of CPU. It
  needs a C compiler and no cmake.

## Bad signatures

A batch check only says that something is wrong. Checking every signature singly after that would let
one bad signature raise the cost of its whole group from 3 to 20 µs each. Instead a failed group is
searched in eight parts, recursively. The table gives the cost of each signature.

    cargo run --release -p tallyrun-protocol --example signatures

| Signatures in the group | All good, µs | One bad envelope, µs | 1 in 10 bad, µs | All bad, µs |
|---|---|---|---|---|
| 32 | 6.8 | 28.0 | 28.1 | 28.0 |
| 400 | 4.2 | 12.8 | 34.1 | 47.5 |
| 1,000 | 3.0 | 9.9 | 37.5 | 42.3 |
| 4,000 | 2.3 | 7.4 | 35.6 | 50.5 |

On an idle EPYC machine the "all good" column was 30.4, 16.0, 13.2 and 11.2 µs, in line with the
portable code above. The processor makes a difference of four times in the validator's largest cost.

A group that is mostly bad costs twice as much as single checks would. That is why the validator does
not rely on the search alone: an honest validator checks each envelope when it admits it, so a lane that has
carried a bad signature is checked apart from then on (`node/src/execution/sigverify.rs`). A liar spoils
everybody's group once, and after that only its own. Today a batch with a forgery is also [dropped whole](junk.md).

Sealing an envelope of ten transactions takes 9.4 µs for each signer, so a load generator needs under
a tenth of a core to sign 40,000 tx/s.

## A second batched check, for AVX2

That choice did not hold: without IFMA a hundred validators no longer fitted one machine
([cpu-slack.md](cpu-slack.md)). Where there was AVX2 and no IFMA, we then checked a group by the same
equation on `curve25519-dalek`, in 20 lines. It was already built as a dependency, in a version that
`ed25519-zebra` does not allow. Signing and single checks stayed with the first library.

This is the command above on an idle EPYC machine, before and after that change:

| Signatures in the group | Check | All good, µs | One bad envelope, µs | 1 in 10 bad, µs | All bad, µs |
|---|---|---|---|---|---|
| 32 | before | 30.5 | 81 | 81 | 82 |
| | **after** | **16.5** | **68** | **68** | **68** |
| 400 | before | 16.0 | 55 | 169 | 139 |
| | **after** | **11.9** | **34** | **75** | **104** |
| 1,000 | before | 13.2 | 42 | 113 | 126 |
| | **after** | **10.1** | **30** | **87** | **97** |
| 4,000 | before | 11.3 | 35 | 141 | 191 |
| | **after** | **8.8** | **23** | **80** | **110** |

I had hoped for more from adding up each key's terms and from 128-bit coefficients, but the first library
did both already. Using dalek everywhere would be simpler, and would triple the cost with IFMA. The price
of two is that they must never disagree, so every test below gives its cases to both, on any processor.

## One verifier by default

After that change the processor chose which of two implementations gave a verdict that all validators
must share, and one of the two was an alpha release. A single signature on which they differed would make
the validators with one kind of processor diverge from the rest. Tests can look for such a signature, but
cannot show that there is none. So the default build now has one implementation, `protocol/src/ed25519/dalek.rs`:
both of ZIP-215's equations on `curve25519-dalek`, sharing the code that decodes a signature. Signing is
`ed25519-dalek`'s. No byte of any signature changed.

The table gives the cost of each signature, by the command above, at commit `ad93dc0` with the release profile, on a
busy 32-core Xeon with IFMA. Each figure is one run.

| Signatures in the group | Default, all good, µs | `commonware`, all good, µs | Default, all bad, µs | `commonware`, all bad, µs |
|---|---|---|---|---|
| 2 | 40.1 | 18.0 | 31.2 | 18.1 |
| 32 | 15.0 | 8.2 | 76.9 | 38.5 |
| 400 | 11.6 | 4.3 | 104.8 | 52.7 |
| 1,000 | 9.7 | 3.3 | 80.5 | 47.2 |
| 4,000 | 8.1 | 2.7 | 92.5 | 56.4 |

At 8,000 signatures a second in groups of 1,000 that is 0.078 of a core in place of 0.026. A validator
with a machine to itself does not notice. A hundred on one machine with IFMA need five cores more, and
without IFMA nothing changes.

What else I considered, and left:

- **`ed25519-zebra`** would spare µs the 50 lines of equations, at the same speed. But it requires a
  `curve25519-dalek` below 5.1, which is the release with a fix for wrong points and with machine-checked proofs of
  the portable arithmetic.
- **Dalek's own IFMA back end** gains 15 to 20% (the first table). It is where those wrong points came from, a
  month before this was written, and it would again let the processor choose the newest code. Dalek still
  chooses between AVX2 and its portable code, but those are one library's, and years old.
- **Remembering decoded keys** between groups would spare one square root for each signer. A block has about a
  hundred signers and over a thousand signatures, each of which needs a square root of its own.
- **Coefficients of 64 bits** would halve the additions, and make a forgery pass once in 2^64 tries instead of 2^128.
  We do not trade security for speed here.

I was surprised by one thing. Without link-time optimisation, and built incrementally, Commonware's library cost 20 us
in groups of 1,000, twice as much as the default in the same kind of build. Measure it only with the release profile
as it is.

## How it is tested

`protocol/src/ed25519/tests.rs` has ZIP-215 written out in ten lines. That reference passes all of
Wycheproof's 64-byte signatures, save that ZIP-215 allows a non-canonical `R` which Wycheproof forbids.
Because of the framing only 13 of those vectors, all valid ones, can be given to our checks unchanged. So
the checks are compared with the reference, single and batched, on our own messages: Wycheproof's keys and
signatures, the 196 small-order pairs of ZIP-215, keys and nonces of mixed order, `s` plus multiples of the
group order, every flipped bit, and errors that would cancel in a plain sum. With
`cargo test -p tallyrun-protocol --features commonware`, which CI runs, every case goes to Commonware's
library too. That one shares no arithmetic with the reference.
