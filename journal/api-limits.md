# Limits on the API

**The problem.** Anybody can connect to a validator, so one client must not be able to starve the rest,
and the limits must not themselves become the attack.

**The answer.** A party is charged only for what a signature proves. Everything else is charged to the
client's address, in two currencies that cover every request: memory, for as long as it is held, and
processor time, as measured. [The manual](../docs/operate/operating.md#opening-the-api-to-others) has the settings.

## What was wrong with counting requests

The first version gave each address so many reads and so many forgeries a second. A review by others
got round that three times, each time with a request that cost more than the count supposed.

| A stranger | Did this to a validator |
|---|---|
| asked, and never took the replies | grew it from 44 MiB to 4 GiB in 30 s, for 4.6 MB sent |
| asked for large pages of blocks, and cancelled | blocked all reads of history for over 80 s, for 92 kB |
| sent forgeries with 128 signers, each counted as one | raised an honest member's median wait from 0.8 to 3.2 s |

A price for each kind of request would have fixed those three and left the fourth to be found. So
there are no prices. Every task of an address is run step by step, each step is timed by the thread's
own clock, and no step begins while the address is in debt. Every buffer holds a token of the address's
memory, which is given back when the buffer is dropped. The limits on reads and on forgeries are gone.

Memory is one pool, of which an address may hold as much as it leaves free. A fixed share would have to
be either too small for a venue or too large to give to many strangers at once.

## Work on other threads

Timing the API's own threads misses what a request makes other threads do. Going through every route
for that found four places.

- **History** is read on threads of its own. A job keeps its place until it ends, even if its request is
  cancelled, and its time is charged. This has an allowance to itself, so that a member's export does not
  delay the member's trades.
- **Proofs of accounts** are made on the execution thread, from one queue of 4,096 for everybody. A stranger
  who asked for an account with 14,000 holdings, and cancelled, got other people's reads refused. Now a
  cancelled read is skipped, a proof's time and memory are charged, and the reads of an address in debt go
  back to wait. The queue needs no bound of its own any more.
- **The list of validators** woke the ordering thread for each request. That thread now publishes a copy.
- **A standby's hold** checks no signature until the envelope is overdue. It then took the envelope out of
  the named party's budget for rescues *before* the check, and gave that back if it was forged. But one
  block makes many holds overdue together, so a stranger's forgeries could have had the budget at just the
  moment when the party needed it. The budget is now spent after the check, like the party's rate, and the
  refund is gone. We found this and the list by reading, and did not run them as attacks beforehand.

A hold that is merely waiting costs the ordering and execution threads one look for each block. That is
not timed, but the memory that holds take bounds their number.

## Measured

`tests/test_strangers.py` has each attack alone. All but the one on holds, which did not exist then, fail
at 14c52b3. Its benchmark runs the three of the table above against all four validators at once, while a
member sends 20 envelopes a second:

    pytest -s --full-size tests/test_strangers.py -k all_at_once

These are at 1068316, with the repository's release profile and Commonware's signatures, on a quiet 32-core machine.

| Delays | The attacks come from | p99 calm, ms | p99 attacked, ms | Memory above idle, MiB |
|---|---|---|---|---|
| continents | one address | 759 | **911** | 285 |
| continents | three | 773 | 770 | 314 |
| none | three | 35 | **39** | 312 |
| continents, calm and attack in turns | one | 771 | 761 | 301 |

The aim was a rise of under a tenth, and under 512 MiB. Without delays the attacks add 4 ms, which is
just over a tenth of so short a wait. We do not know what added 150 ms in the first row. Those runs had
30 s of calm and then 30 s of attack, so their p99 is the sixth worst wait, and one slow block decides it.
The last row repeats the first with three turns of 15 s each, which is how the benchmark now runs.

## What is left

A step is charged once it has run, so an address can overdraw by one step. The longest that we know is
the list of assets when there are half a million, which is 23 MB and took 0.16 s to fetch. Four addresses
together can fill one of the API's threads, so a flood from many needs a firewall.

## Options that were reasoned about and not built

| Option | Why not |
|---|---|
| Charging reads to the party whose pass they carry | A lying validator sees those passes, and could replay them at the others |
| Client certificates for restricted reads | A browser cannot easily present an Ed25519 one, and they end at a proxy |
| A signature on every read | It needs the secret key in the console, and a check for each request where a pass needs one in all |
| A timeout each for the handshake, the head and the answer | HTTP/1 and HTTP/2 need different ones. A single rule covers all: close a connection that has given the validator nothing to do for 30 s |
| Refusing new connections when full | Then whoever holds the most idle sockets locks everybody out. The longest idle one gives way instead |

## A balance of any age

A proof shows that a balance was true at some height. A client refuses heights below the highest that it
has verified, but a new client has verified none, so a lying validator could show it last year's balance.
Asking f+1 validators for every first read would cost 34 requests and still fail if the one honest
validator among them were behind. Instead the client compares the checkpoint's time with its own clock,
which it needs anyway to set an expiry, and refuses a state that is over a minute old. The price is that
reads fail once the chain has stalled for that long, unless the caller allows more.
