# Envelopes in groups

**The problem.** Every envelope had requests of its own: one to its lead, one to each standby, and after its expiry one to each validator. A member that signs each transaction by itself paid 92 µs of the API for
each, and holds were 13 of the API's 33 millicores at the brief's load. After an outage the inquiries crowded out new envelopes, and three fixes of that had each caused the next bug.

**The answer.** One request carries up to 256 envelopes, and is answered by a stream of reports. In the validator each envelope runs through the same code as one that came alone. An envelope that follows no other
closely still leaves at once, in the plain request, so a light client pays no wait.

## Submissions

- **A group every 10 ms, and not one endless stream.** Proxies buffer a request's body, and HTTP/1.1 cannot answer before its end, so a stream would have needed groups as its fallback. It would also outlive its pass and its charge of memory.
  What it could save is 100 requests a second for each busy client.
- **The ingress gathers for 3 ms** after each group of signatures. Before, it checked whatever was waiting, which was one envelope until it was overloaded.
- **Whatever is soon over is boxed,** in the client and in the validator, since 100,000 futures wait at once.
- **A receipt or a rescue is followed by the result** in the same stream. Otherwise a lead that sits on a group would bring a request for each envelope back.

### What it gained, and what it missed

`regional --validators 4 --one-per-envelope --rate 100000 --seconds 10` on 32 cores of an EPYC, one run each. **The aim of 2 s is missed.** All was certified, and no promise was broken.

| The lab's threads | p50, ms | Worst member's p99, ms | The lab, cores | A validator's API, cores |
|---|---|---|---|---|
| 12 | 1,384 | 10,944 | 9.8 | 1.7 |
| 16 | 1,352 | 13,824 | 11.3 | 1.7 |
| 24 | 6,816 | 22,016 | 12.8 | 1.1 |

With 16 threads, 60 s of that load took 148 s. The wrong guess was that the lab only lacked threads. It takes 100 µs for an envelope, of which over half are its 1.7 signatures, and it sends late. With 24 threads, two fifths of its time
went to the kernel, for fresh pages and for threads that wait for each other. Its hundred members share one runtime's timers, one verifier and one record.

The four APIs together take some 70 to 90 µs for an envelope and its hold there, with four threads each. With one thread each and IFMA, at 25,000 a second, they take about half of that, where they took 150 µs before at 10,000.
So their threads probably contend too: each envelope takes the locks of the status, the tickets and the registry about twenty times. The next steps are to take those once for a group, and to give each few members a runtime of their own.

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
