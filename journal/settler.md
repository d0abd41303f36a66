# The settler keeps nothing, and guesses no price

The ledger checks each `settle`, so [the settler](../docs/connect/clearing.md#the-settler) need not be right, only useful. It has validators agree once on what is due, follows the certified chain from there, and can be killed at any moment.

**It rations, and then trims.** Over all due nets it first decides [which to leave out](#what-settles). Each envelope then takes what its legs can have alone, what each security can, and what takes several: it raises the legs to their
rations, and cuts those that take from a position which is short. An envelope counts only on funds that are there whichever of the others come first, so hundreds can travel at once.

**A net is not an exchange at an agreed price.** Who buys and sells the same shares is left with a bare payment. A settler that paid those whenever the house had the cash would let a member take its gains and fail its losses.
For two releases the settler guessed what each net was worth, and members got round each guess. Now [the ledger checks the cover](../docs/connect/clearing.md#lines-and-cover), and the settler only plans so as not to be refused.

| Rule | Verdict |
|---|---|
| Pay a net without a delivery only after that member's debts | One share defeats it: buy 1,000 and sell 1,001 |
| Settle a member's nets all together or not at all | One missing share holds up all of that member's business |
| Prices from a feed | The settler would need a file, and somebody to trust |
| The median price of one date's nets, and a balance of value for each pair of members | That of 0.4.0. A net whose legs differ by over 10% at that price has a value, and a set may move value only towards who is owed on balance. A restart, a rival, a failed sale and a liar each broke it |
| The same prices from certified events, and a cover of gains that only shrinks | [That of 0.4.1](bugs/le4-two-settlers-pay-twice.md). It missed a loss [that falls due later](bugs/u9-gains-that-no-settler-sees.md), has no price or is in another currency, and one that an accomplice takes |
| **The ledger's lines, and all or none for two members without them** | [Chosen](#planning-on-lines) |

**One member can void every set that it is in,** by emptying its account for a block. After a refusal the settler looks in the chain for who moved first, and tries that member's obligations alone for a time that doubles.

## Planning on lines

**The room on a line is one more balance.** A gain takes from it and a loss adds to it, so rations, ranks and trimming needed no new rule. A loss makes room only within its own set, as in the ledger. That also brought back the order of service of
[the attempt that was undone](#an-attempt-that-was-undone), which had failed by counting a held gain as proceeds.

| Question | Chosen | What lost, by reasoning |
|---|---|---|
| Whose word is a line? | That it exists takes f+1 validators, since it lets the settler plan freely. Its cover is one validator's word, and prices are proven | Agreement on the cover: it changes with every block while a venue books. One fixed validator: a liar could list no room for ever, so f+1 take turns. Changing only after a pass that settled nothing: a tester kept every pass busy with tiny nets, and a covered gain waited 40 s |
| The cover within a pass | It follows the certified events of what settles. A trade that is booked meanwhile costs a refusal at worst | Reading the lines for each round: a round can be one envelope |
| Who is the house? | The operator says so with `--trust` | Trusting whoever gives lines: any member can give one to its victim |
| The worth of a part | Its share, and the bid of one unit of cash for the rounding | The exact worth: it does not grow with the part, so a cut could leave a room short that no other cut mends |
| All or none | The first net gives each of the others a token, and needs one from each | The ring of tokens of 0.4.1, which had to be built anew from all nets for each round |

Each tie is trimmed by itself before the whole set is. By reasoning, a pair that can never settle could otherwise keep the cash from one that can, in every pass, since the later in rank is cut first.

## What settles

The day is that of `tests/trading_day.py`: a million trades of 100 members in 2,000 securities, which leave 140,003 nets against a house that has 0.1% of their value in cash. The *small* day had 10,000 trades of 60 members in 40 securities.
The optimum is a linear program's (HiGHS), with one set of any size and no rule on gains.

| Share of the value | Aim | Optimum | Each envelope by itself | With rations |
|---|---|---|---|---|
| A twentieth of the needs are met only in part | 98% | 98.52% | 98.3% | **98.45%, in 1.33 legs for each net** |
| The largest payer, which is in 4% of the trades, is suspended: the others' nets | 96% | 97.95% | 93.9% to 95.6% | **97.91%** |
| Exactly the net needs | all | all | all | **all** |
| The small day, scarce | | 97.88% | 96.9% to 97.5% | **97.63%** |
| The small day, whose largest payer is in 38% of the trades | | 88.43% | 75% to 80% | **88.37%** |

The bold figures are one run each on four validators, the first three of `pytest tests/test_clearing_day.py --full-size -rP`, with two million `book`s. The others are of the planner without a network, stopped after 30 passes in the second row's fourth column.
With lines, a band of 5% and no credit, CI's form of that test gave 98.46% in 1.28 legs for each net, and 97.94% after the suspension, in one run each.
The tests once ran the small day, with floors of 96% and 69%. No plan reaches the aims there, since the house cannot pass on what its busiest member does not deliver. Now CI books the large day's nets directly, and asks for the aims.

| Tried, on the small day's default | Gives |
|---|---|
| One large set, then each security, then each leg | 76% to 78% |
| The reverse order, into one set that never loses what it has (kept) | 78% to 81%, and a tenth fewer legs |
| The same, cutting the largest first | 82% to 85%, but only 95.6% on the large day |
| Trimming all nets at once, and taking that as the limit | 16% to 64%. Cuts spread through the cash until little is left |
| **A toll on each scarce position, by the method of multipliers** (kept) | 88.4%, with 30 sweeps or 1,000, and with steps ten times smaller or larger |

We had meant to keep anything like a solver out, since greed with parts was within a point of the optimum on scarce days. After a default it is not: the house pays for shares that no buyer can take, and cannot undo it.
The tolls take a hundred lines, and nothing rests on them, since they only limit what the exact trimming tries. A day with another seed, which we did not tune on, gave 98.40% of a possible 98.45%.

Two things went wrong with them. They can keep cash for half a share, so a pass without rations follows one that finds nothing. And a share that was a thousandth too small left a rest that no part may move, so they get 2% of leeway.

**Left:** if the house has no cash at all, 0.9% to 1.3% of the large day's value stays locked even with exactly the net needs. It would take a set of some 4,000 legs.

## An attempt that was undone

754d3967 held a gain until its member's nets [without a price](bugs/le30-loss-without-a-price.md) and debts [in other currencies](bugs/le31-loss-in-another-currency.md) had ended. It also served proceeds by rank, for
[LE20](bugs/le20-many-sales-use-up-the-wakings.md) and [LE21](bugs/le21-proceeds-in-another-envelope.md). It passed 2,000 seeds and the large day. Then a tester ran thin markets on validators:

| What stayed due | Before | With it |
|---|---|---|
| 40 funded members, each with one bare loss | Nothing | All 1,640 nets |
| A funded random day in two currencies: 40 members, 900 trades | Nothing | 48% of the value. A longer run came free after 55 s |
| 4 members, 2,500 trades | Nothing | 65% |
| 60 members, 1,500 trades | Nothing | 35%, still after 164 s |
| 300 trades, and one of 40 members delivers nothing | 2.8% | 39.7% |
| A funded loss, whose member sells itself a share that it lacks, for a cent | The loss is collected | The loss, while that member's fair sale is paid |

The rule binds the house too. A member's sales wait for its loss, which is the house's gain, and so waits for that member's purchases. Those need other members' sales, so the market becomes one knot of over 950 legs.
An honest member's gain also waited for a third member's fail of one share, and two offsetting trades beside a held gain never settled. A defaulter whom the house had frozen was paid all the same.

That is worse than the four bugs, so only [the sharing of work by member](bugs/le35-pairs-use-up-the-work.md) was kept.
The tester's idea was to hold a gain only for a net that the gainer itself fails. But a member can then feign funds, with an incoming obligation that never pays. Lines bind one side only, and pass
`a_funded_day_of_thin_securities_in_two_currencies_settles_in_full`.

## How fast

A leg is 256 units of work, so a million are 256 MB. Blocks of 8 MiB, at 5.4 a second between continents, would take 5.7 s. If half of each is left to others, that is 11 s. Before that come the 123 blocks in which they fall due, or 23 s.

The first settler did 7,500 legs a second.

| What held it | Change | Gain |
|---|---|---|
| A lane takes 2 MiB of one party at a time | Its envelopes go through all validators | Not measured apart |
| It waited for a whole round, and then read every account again | It plans whenever a block makes room, and applies the chain's postings to what it has read once | Both together: 35,000 to 40,000 legs a second |
| A round ended at the first envelope that needed another's gains. With real funding that was always the second | Each is planned on what is surely there | 96% of the large day in 10 round trips, where it took 254 |
| A block takes little of its five heaviest lanes unless the others have as much, so large envelopes held up the members behind them | Envelopes of 240 legs, and a window that closes when their results come late | No more legs a second, but 0.1 to 0.2 s for everybody else |

`tallyrun-lab run scenarios/clearing-day.toml`, and `clearing-day-crash`, on an idle AMD EPYC with 32 virtual cores. Each is one run.

| Settler | Validators | First and last net, s after the date | Worst member's p99, ms |
|---|---|---|---|
| 950 legs, and a window by the age of blocks | 4 | 25.9, 50.4 | 844 |
| | 16 | 28.4, 57.2 | 1,936, and **2,064 in the minute after the date** |
| | 16, a third killed | 32.1, 62.0 | 1,776 |
| That of 0.4.0, at c53a65d3 | 16 | 28.9, 56.3 | 1,752 |
| | 16, a third killed | 32.9, 58.7 | 1,768 |
| On lines, which waits for no complete date, at 783c8808; three runs | 16 | 3.9, 43.9; 3.9, 37.3; 3.8, 38.2 | 1,176; 1,704; 1,616. In the minute after the date: 1,216; 1,856; 1,688 |

On lines it settles while the date is still falling due, and so ends sooner. Those runs were on another such machine, and the old settler was not run beside them.

That of 0.4.0 met both limits, but at 37,000 legs a second where half of each block would be 88,000. Falling due costs the members nothing, and settling takes them from 1.0 s to 1.75. In the first runs among 16 the added wait was before the proposal,
and among four there was none. We take that for the limit on heavy lanes. We expected small envelopes to lift it, and they did not, so the cause is not shown. The age of blocks was the wrong signal in any case, since it does not see a queue in a lane.

On the same machine `tallyrun-lab exec --workload booked --accounts 1000000` does 2.85 million `book`s a second on 8 threads.
