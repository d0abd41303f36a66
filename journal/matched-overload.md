# Matched trades in an overload

*The weights are still there. Periods and leftovers are gone, and [the window](window.md) has taken their place.*

**The problem.** Offered twice the trades that they could execute, as two instructions each, the validators stayed busy and settled almost none. After 35 s, 250 trades a second settled where 6,800 had.

**The answer.** Validators share their room by whom the instructions name, so all members' lines move at one pace. And all clients skip what waits in their lines at the same moments. About four fifths
as many trades then settle as without the overload, but only 0.60 to 0.66 did at a whole machine's peak. No program has to change.

## Why it collapsed

1. A client's line is first in, first out. Once it is longer than the instructions' validity, here 8 s, all that gets in is stale.
2. Members that give up after 2 s avoid that. But if half of all envelopes get in, by chance, a quarter of the trades have both sides. That is half of what can be carried.
3. Shares were equal. The market's member is named in a sixth of the instructions, and got a hundredth of the room.

An envelope is signed whole, and has first and second sides of many trades. So no validator can prefer second sides. The only thing that the two envelopes of a trade share is about their time.

## What we tried

The load is that of `matched-overload`, with 48 s at twice the rate. The validators were held to 19,500 transactions a second, and carried 6,790 trades a second without the overload. All ran on five cores of a busy machine, one run each. The
first two rows had 18,500 and 45 s. In the others the members had three threads and gathered for 75 ms, since those cores could not run a hundred overloaded clients otherwise.

| | Trades a second | In the last 36 s | Of 6,790 |
|---|---|---|---|
| Before | 1,900 | 250 at the end | 0.04 |
| Members give up after 2 s | 3,200 | 2,900 | 0.43 |
| Periods, with equal shares | 4,098 | 3,827 | 0.56 |
| Periods and weights, with leftovers only at the back of the line | 5,430; 5,747 | 5,339; 5,509 | 0.79; 0.81 |
| **The same, and leftovers wait for 2 s without a line** | 5,544 | 5,437 | 0.80 |
| Members drop half of the trades by a hash of the id, before they sign (20 s) | 6,860 | | 1.0 |

**The margin is thin, and needs clients with processor time to spare.** Each envelope in line looks for room by itself. With the members as they are, on two threads of those five cores, they sent 200 ms late and `matched-overload` **missed,** with 0.61.

**Four fifths is about all that periods can give at this validity.** Six seconds of every twelve get in. The sides of a trade are a second apart on average, so one trade in six has a side outside. With ids that are dated a minute ahead it would be one in 48.

**The period follows from the validity.** Under twice the load, the last envelope to get in has waited for half of the period. Under more than that, the end of each period is stale again.

**Leftovers.** With one validator whose API was short of processor time too, refusals came late. Clients' windows then grew until whole lines went out, stale envelopes and all. Of 180,000 transactions a second, 24,000 settled a trade.
With leftovers held back it was 38,000 of 152,000, and without any overload it is 40 in 100.

**Lots lost, although they settle most.** The row was told the right share. A real member would have to learn it from validators, without a proof, and it would have to sort its trades before it signs them. One share for
all would let a flooder shut everybody out, and one for each member would have to reach each counterparty. Guessing that from one's own matches takes minutes for a pair that trades once a second. The patch is in
[`experiments/overload`](../experiments/overload).

**Weights by the number of instructions** would let two members name each other and take everything. So each member has one share to give, however much it sends.

## On 32 quiet cores

These are single runs at 775f6827, with the members as they are. Those of `peak` were not checked.

| | Trades a second | |
|---|---|---|
| `matched-overload` (seed 4273853511) | | **0.89** of those at the carried rate |
| `peak --matched --rate 380000`, 30 s | 253,000 | The worst member's p99 was 2,096 ms, because of the first seconds |
| `peak --matched --rate 760000`, 48 s | 166,000 | **0.66, a miss.** It was 0.81 for 34 s. Then results fell from 740,000 a second to about 450,000 |

**The fall comes when leftovers expire.** Envelopes live for 30 s there, and then up to 4,000 a second need a statement from every validator. A validator's API goes from 0.5 cores to 1.8 for some six seconds, and its
execution from 3.3 to 1.9, since all four share the machine with the members. With a lifetime of 100 s the API stayed at 0.5. We blamed [L19](bugs/l19-expiry-statements-read-whole-blocks.md), which was only about a third of that work.
The rest is **not mended.** Each statement searches the index twice, each time on a history thread, and over a third of the API's time in a profile goes on waking threads. One job for a whole group, with one search for each envelope, should save most of it.

These are single runs of 54 s at 760,000, at 36cd4acb, and were not checked. At 380,000, 252,000 trades a second settled, and the worst member's p99 was 2,288 ms.

| | Trades a second | Of 252,000 | Trades for 100 results, after 6 s | The API's cores in the last 18 s |
|---|---|---|---|---|
| With L19 | 147,000 | 0.58 | 24 | 1.5 |
| **As it is** | 152,000 | **0.60, a miss** | 26 | 1.2 |
| Weights by first sides | 176,000; 152,000 | 0.70; 0.60 | 27; 26 | 1.2; 1.3 |

The first run and the last met a host that was a little short of cores.

**Free statements would not be enough.** Without an overload 40 results in 100 settle a trade, and periods alone would leave 33. But lines do not move at one pace: the busiest member gets a third of its load in, and small ones half to three quarters.
If only first sides gave weight, a member that lags would be named more often, and so catch up. With slowed clocks on five cores that gave 30, 30 and 31 trades for 100 results, beside 28, 31 and 28. The gain is within the runs' spread, so we have not taken it. It is `first-sides` in [`experiments/overload`](../experiments/overload).

## What it costs

- In a lasting overload, later envelopes overtake a skipped one, and its transfers and cancellations wait with its instructions. A short overload or an outage changes no order.
- A party that nobody names, such as a venue, is sure of a third of an equal part, where it had a whole one. Without instructions nothing changes.
