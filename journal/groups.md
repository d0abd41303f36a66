# Envelopes in groups

**The problem.** Every envelope had requests of its own: one to its lead, one to each standby, and after its expiry one to each validator. A member that signs each transaction by itself paid 92 µs of the API for
each, and holds were 13 of the API's 33 millicores at 40,000 transactions a second. After an outage the inquiries crowded out new envelopes, and three fixes of that had each caused the next bug.

**The answer.** One request carries up to 256 envelopes, and is answered by a stream of reports. In the validator each envelope fares as one that came alone. An envelope that follows no other
closely still leaves at once, in the plain request, so a light client pays no wait.

## Submissions

- **A group every 20 ms, and not one endless stream.** Proxies buffer a request's body, and HTTP/1.1 cannot answer before its end, so a stream would have needed groups as its fallback. It would also outlive its pass and its charge of memory.
  What it could save is 50 requests a second for each busy client.
- **The ingress gathers for 8 ms** after each group of signatures. Before, it checked whatever was waiting, which was one envelope until it was overloaded.
- **Whatever is soon over is boxed,** in the client and in the validator, since 100,000 futures wait at once.
- **A receipt or a rescue is followed by the result** in the same stream. Otherwise a lead that sits on a group would bring a request for each envelope back.

### One transaction to an envelope

All figures are of `regional --validators 4 --one-per-envelope --rate 100000 --seconds 10`, one run each unless more are given. The aim is 2 s.

| On 32 cores of an EPYC | p50, ms | Worst member's p99, ms | The lab, cores | A validator's API, cores |
|---|---|---|---|---|
| A future for each envelope, and all members on 12 threads | 1,384 | 10,944 | 9.8 | 1.7 |
| on 24 threads | 6,816 | 22,016 | 12.8 | 1.1 |
| A convoy, and members on 16 runtimes of one thread | 1,056 | 5,024 | 10.7 | 1.5 |
| **And a window with larger steps, and a longer queue at the ingress,** three runs | 756; 752; 776 | **1,336; 1,296; 1,528** | 9.1 | 1.3 |

**The lab sent late.** The wrong guess was that it lacked threads. Its hundred members shared one runtime's timers and one verifier, and with 24 threads two fifths of its time went to the kernel. Each few members
now have a thread and a verifier of their own, and leave 2.5 ms late on average.

**A convoy.** Each envelope had a future, two timers and about twenty locks. Now the envelopes of a group take each step together (`api/envelopes/convoy.rs`), and one gets a future only when something unusual
happens to it. So all refusals and searches are still written once. A group's head waits for its first reports, and holds get no receipts, so a group of holds takes one write where it took three.
The API then does more holds in less time, but the second wrong guess was that locks were most of its cost: the profile is flat, and mostly cache misses.

**One refusal set a client back for seconds.** A lane's first credit lasts for 0.65 s of this load, which is just before the first results renew it. The client's window then opened from one envelope, and took thirteen
doublings to get back to 5,000 a second. Its second step is now a sixteenth of what it had on its way. At 135,000 a second, with slowed clocks, the worst member's p99 fell from 2,224 to 1,432 ms.

**The roofline,** in µs for an envelope with its hold. The least is reasoned.

| Part | Least | Now, with AVX2 |
|---|---|---|
| The member's 1.7 signatures, by `ed25519-dalek` at 23 µs. `ring` took 33 | 39 | about 55 |
| The rest of the client, and the lab's record | 6 | about 50 |
| The API: signatures | 7 | about 13 |
| The API: parsing twice, two proofs, tables, HTTP/2 | 8 | about 45 |

**250,000 a second cannot be reached on these lines.** Such an envelope has 245 bytes, a block holds 8 MiB, and six blocks are made in a second. That is 205,000.

## Holds

A client draws standbys once for 200 ms of envelopes. Each says its age, which comes out of the hold's 600 ms.

That alone would have made rescues later. A hold waits for the execution of all that was proposed before it began, since it has not seen those batches, and one that arrives 200 ms late waits for one more block.
So the standby keeps a hash of each envelope that it has seen in the last 250 ms, and the proposals of that time. Scanning the recent batches again for each group would have taken 2.5 million look-ups a second at 100,000 envelopes, under a lock that ordering needs.

With a third lying, one group in 27 has only liars for standbys, where it was one envelope in 27. The share is the same, but it comes in lumps, which [raised the worst member's p99](bugs/e20-standbys-in-lumps.md). So a client shares standbys only while none is needed.

## Expired envelopes

Each validator is led through the client's whole backlog, with one request open. That paces itself: a busy validator answers slowly, and so is asked slowly. A liar holds up only its own pass, and no request waits for the chain, so
no result waits behind an expiry. `pace.rs`, `turns.rs`, the glance and the canvass are gone, and with them [K21](bugs/k21-inquiries-crowd-out.md), [K24](bugs/k24-overload-passes-for-a-stall.md) and [K25](bugs/k25-stall-that-is-not-seen.md).

All validators are now asked, where a quorum was, so up to half as many statements again are signed. The client checks only those that it needs. While the chain stands still, a pass every 500 ms would keep the validators' history threads
busy, so an envelope is asked about ever more rarely, down to every 4 s.

## The answer to a submission

A refusal passed three functions, of which one polled every 20 ms. Now `api/envelopes/refusals.rs` is one table, from the refusal, what a search has found and what the validator has done with the envelope, and its test has a row for each case.
A review found that the second report of a group went past the table, so that a validator which fell behind refused what it had taken. It now passes there too.
