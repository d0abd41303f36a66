# When the client gives up on a validator

## The problem

The number is the worst member's p99, so a member whose validator is dead, paused or censoring has to
move within a second or two. But a second copy of an envelope costs every validator as much as the
first, and an overloaded or stalled network looks, to each client, just like a failed validator. A
client that moves quickly therefore multiplies the load exactly when there is none to spare.

## What it does

- A **ping** every 250 ms on a link that is in use tells a paused validator from one that is waiting
  for a block.
- A responsive validator is **overdue** after its usual time plus a margin, learned only from receipts
  that a certificate later bore out, and only if a **witness**, some other validator, says that the
  chain has moved on without the envelope.
- One verdict moves every envelope that waits on that validator, each [to two others](withholding.md).
  They scatter at random, and the first validator to deliver gets the later ones. The home gets one trial envelope at a time.
- A **window** bounds the envelopes on their way. Trouble halves it, down to 512; a success adds one.

## The witness

`experiments/client/crowd.sh 7 1000 8 1.8` sends 8,000 envelopes and pauses three of seven validators
for 1.8 s. Three runs each, alternating, on a busy 32-core Xeon:

| | Extra copies in the lanes | p99, s |
|---|---|---|
| timer alone (`no-witness.patch`) | 1,624; 1,736; 1,706 | 2.69; 2.80; 2.72 |
| timer and witness | 916; 660; 824 | 3.01; 2.70; 2.76 |

It halves the copies, and costs little or no time. We take the rest to be those of the paused
validators' own members, who are right to move.

## Overload

The first client passed its tests and the fault scenarios, and then collapsed at 70,000 single-transfer
envelopes a second: `crowd.sh 8 70000 6`, 420,000 envelopes with a deadline of 40 s. One run each, on
the same machine at a load average over 100:

| | Certified | All calls ended after | Peak memory |
|---|---|---|---|
| at first | 150,196 | 99 s | 3.4 GiB |
| with the window, and silence counted in the client's own ticks | 153,750 | 59 s | 1.6 GiB |
| and no async locks | 398,783 | 53 s | 1.5 GiB |
| and the validator caching old blocks' results | 420,000 | 26 s | 1.3 GiB |

Our guess was a storm of retries, hence the window. That was the smaller part. The clue was that the
process missed its own deadlines while using less than a core: certificates, dials and the witness
were each behind a fair async mutex, which hands over to one waiter per trip through a run queue that
was by then very long. They now share a cell that releases everybody at once. After that, the profile
showed validators decoding a whole block for each late question about one envelope.

An earlier mistake was caught by the scripted validators in `crates/client/tests`: a home that failed
*quickly*, with a short `retry_after` or a premature expiry, was chosen again for ever.

## What it costs

On a quiet 32-core EPYC, with the clients on four threads; three runs each, every envelope certified:

| `crowd.sh` | Open at once | CPU an envelope | Memory | Extra copies | p99, s |
|---|---|---|---|---|---|
| `8 40000 5` | 64,540-67,446 | 103-114 us | 531-534 MiB | 2-4% | 2.57; 3.23; 3.04 |
| `8 70000 5` | 193,527-210,959 | 120-128 us | 1.1-1.2 GiB | 3-4% | 12.00; 11.56; 12.68 |

At that cost both rates are more than four threads can do, so these waits include the client's own
queue. An envelope takes two requests, for the receipt and for the result, and about a quarter of the
CPU goes to the system's allocator. A member that gathers for 25 ms sends 40 envelopes a second.

## Left open

A validator that slows down a little at a time can teach its members to wait up to 5 s before they
move.
