# Running once: the ledger proves that a journal is whole

**The problem.** Release 0.4.1 had 16 known ways for a bulk file or an ISO 20022 folder to pay twice, end a wanted trade, advise wrongly or get stuck.
They had one cause. Exactly-once rested on a journal on the member's disk, and the tools guessed when that was lost, old or copied. A gateway that was restarted on empty books paid all of its 40,000 commissions again.

**The answer.** The tools decide well when their journal is whole. So the ledger proves that it is, by the head of a [series](../docs/reference/ledger.md#turns), and knows nothing of files or corrections.
A program that keeps no journal gives each payment an [id](../docs/reference/ledger.md#ids). Three small rules close other gaps that no client could: withholding, consent to deliveries, and `lowers_f`.

## The design that lost

The larger design kept a record for each message: its versions, its refusals, what corrects it, and how far its trade had got. A file was one record with its rows' outcomes.
[One model](../experiments/once/README.md) plays release 0.4.1 and both designs against the same checker. These figures are modelled.

| Story | 0.4.1 | A record for each message | A head for each series |
|---|---|---|---|
| The 16 bugs, in files that have a count | Show | Gone | Gone, with an export or unpruned history |
| A correction after an amendment by hand | Right | Doubles the trade | Right |
| A `TxId` that returns after 31 days | Right | Doubles the trade | Right |
| A new trade, when journal, history and export are all gone | Goes | Goes | Waits for `--new` |
| A file's journal that was old before the raise | Pays twice | Caught | Pays twice |

It does better when everything is gone, but it doubles a trade in two schedules that 0.4.1 gets right. A tool's mistakes can be mended, and the ledger's cannot.
It also allowed a series only one turn in a block. Between continents, eight envelopes at once moved 36,500 rows a second, against 6,900 for one at a time (measured on 0.4.1).

The model also broke the first draft of the smaller design. A counter in place of a hash let a copy's second turn follow its rival's first, and paid twice in 27 of 1,000 schedules. An id that kept only successes paid twice in 162 of 300.

## What changed while it was built

**An absence is proven.** The design had slots like those of instructions, which prove only what is there, so a client was to ask another validator after a denial. But a lost journal has nothing to compare a denial with.
Each line now names the next key in use, so one line proves a key or a gap. That costs 16 bytes, and a second line to hash for each arrival or removal. A tree by the keys' bits would have needed snapshots, deltas and undo of its own.

Our first sketch let the section vanish while it was empty, as the others do. A liar could then have given the summary's digest for that of the instructions alone, and so denied every series.
From protocol 3 on the section is always present. Its root also covers its number of pages, or a false manifest could have offered an inner node as a page.

**The height of the turn before is in `created`.** A new field would have changed the bytes of every result, and so every saved proof.

**Each reason has its own outcome.** The design reused `frozen` and `unauthorized` to spare old clients, but a desk must be told why its trade waits.

**A dated instruction can begin withheld.** A `withhold` comes too late for a trade that is due as it matches. Giving `hold` that meaning on dated instructions was rejected, since every reader takes it for funds that are set aside.

**An `issue` needs consent too.** Otherwise any issuer could still keep a holding open on a member's quota.

**The flag is no mark.** With one mark and a compare-and-set, a request to cancel a held trade must either lift the hold or be refused.

## What it costs

Guards are decided before the block runs, and only in envelopes that need protocol 3, so the executor reads nothing new.
`tallyrun-lab exec --workload market --accounts 25000000 --transactions 6000000 --threads 2,8` ran alternately, seven times each, on 32 cores of an AMD EPYC. The later commit also has [cover](../docs/reference/ledger.md#cover).

| Thousands of transactions a second: median (range) | dc3af2a9 | dd58f301 |
|---|---|---|
| Serial | 768 (702 to 845) | 760 (741 to 845) |
| 2 threads | 1,196 (1,119 to 1,481) | 1,233 (1,170 to 1,426) |
| 8 threads | 3,223 (2,770 to 3,638) | 3,318 (2,879 to 3,724) |

The differences are within the noise, which is larger than 3% for a single run.

A guard counts 128 work. In `tallyrun-lab costs`, on a busy machine and in a lightly optimised build, a `once` with its payment and its removal took 0.35 times the yardstick. The rest is room for an index of many millions, which was not measured.
Guards are decided and recorded on one thread, and only hashed on several. A gateway with a heavy flow should use turns, which cost one record for a whole envelope.

## Limits

- An id is free again after its date, so its sender must store that date.
- Notes are public.
- A thief can use a party's ids up for 31 days, and its quota of accounts for good. It can also move a head, even in the block that replaces its key.
