# Larger blocks

**The problem.** Four validators between continents make about 6.3 blocks a second. A matched trade has 99 units of work and a plain one 20, so blocks of 8 MiB end any network at
about 540,000 matched or 2.65 million plain trades a second, however many cores it has.

**The answer.** Protocol 3 lets `max_block_work` be 16 MiB. The default stays 8 MiB, because the limit also decides how much memory a liar can make a follower take.

## What follows from the size of a block

| Bound | With 8 MiB | With 16 MiB |
|---|---|---|
| Transactions in a block | 524,288 | 1,048,576 |
| Its endings and events | 294,912 | 557,056 |
| Its bytes with its results | 66 MB | 123 MB |
| A follower's memory, with three pages open | 512 MiB | 1 GiB |
| All lanes together, the uncertified work, and a payer's overdraft | 64, 64 and 128 MiB | twice that |
| What all lanes may order before anything is paid for | 32 MiB | the same, or [128 MiB once](one-side.md#why-600000-a-second-was-slow) if the genesis has them |
| The fixed amount of a block's heaviest lanes | 512 KiB | the same |
| What standbys rescue on an idle chain | 16 MiB | the same |

The last three are what liars get for nothing. They were fractions of a block, or of the uncertified work, and now count in blocks of 8 MiB at most. For all parameters that protocols 1 and 2 allow,
each formula gives what it gave before. `largest_block.rs` made a block of 79.9 MB with 538,384 endings on four real validators, one of which then filled in its history across it.

Beside ten liars and the largest blocks, `tests/test_large_blocks.py` found these peaks, in MiB and one run each. The large blocks need `--full-size`, and that run had three blocks where it would have six.

| | Export | Java | Python |
|---|---|---|---|
| 8 MiB | 318 | 384 | 260 |
| 16 MiB | 613 | 608 | 443 |

## The options

| Option | Why not |
|---|---|
| 16 MiB for every new network, with one limit on pages for all clients | We built this first, and raised the limit of the followers' test to 1 GiB. A review found that a liar could then send the long pages on every network, also under protocol 2. It broke a promise for users who gain nothing |
| 16 MiB within 512 MiB, by letting fewer instructions expire in a block | A block of second sides alone has 524,288 endings. By our reckoning the bound would still be 90 MB or more, and the export parses a block whole |
| 24 MiB | It would order a million matched trades a second with room to spare, but eight cores cannot execute those yet |
| Blocks more often | A block takes a round of votes, which the distances fix |
| **16 MiB by the governors' choice** | The national load needs less than half of 8 MiB, so most networks never pay for it |

A client takes the limit from the epochs that it has verified. A page can span the change of epoch that raises it, so after a page that is too long the client asks that validator for later epochs.

To bring large blocks within 512 MiB, the export must write a block as it parses it, and a read must keep only two long pages open. Neither is built.
