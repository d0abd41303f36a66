# Quotas and governance

**The problem.** Every validator keeps every account in memory and every envelope on disk, and there are
no fees. In the first version one member opened 40 million accounts in 20 s, which took 3.4 GiB of every
validator for good. Its failing trades wrote 2.5 TB a day, any issuer could make any account unreadable,
and nobody could stop any of it.

**The answer.** Each party has quotas that are rules of the ledger, and the governors can change them or
suspend the party. At each validator a party also has its own part of the lane's credit, which bounds the
bytes that it can have ordered without paying. [The ledger](../docs/reference/ledger.md#quotas) has the rules, and
[the manual](../docs/operate/operating.md#what-one-party-can-cost) adds up what they allow.

**Since then,** [passes](passes.md) have closed what this page leaves open, and the lab's liar `copier` has replaced its script.

## Who pays

A limit at the API would be simpler, but a member's own validator need not apply it. The hard part of a
rule in the ledger is that nobody may be able to use up another's quota. Each obvious rule fails that.
These were decided by argument, and only the last column was built.

| Resource | The obvious rule | How it is abused | The rule |
|---|---|---|---|
| Holdings | Count them against the account's member | Anybody can send a member dust until it can buy nothing | Whoever opens a holding pays for it |
| Bytes | Charge each copy that is ordered | A lying validator replays a member's envelopes | The first signer pays once for each id |
| Bytes | Drop an envelope that is over the quota | A validator cannot know what the others have just taken, so it would take envelopes that get no result | An overdraft, within which the outcome is a certified `work_quota` |

Whether a credit opens a holding depends on every earlier transaction on that balance, so checking each
would make a block serial. The counts are brought up to date at the block's end instead, and a party can
pass its quota by one block, once.

## Bytes that nobody pays for

Paying once for each id leaves copies free, and also envelopes that expire between admission and their
block. Our first rule was that a validator admits no more than one quota a day from a party, paid for or
not. That bounds the disk, but badly: with 100 validators it allows 100 quotas.

It became worse than that when [lanes got limits](junk.md), since unpaid bytes use up the credit of the
honest lane that carries them. We had thought that the two rules were independent. With four validators
across continents, one member sent validator 1 envelopes of 240 kB that expired 25 ms later, while another
member sent it 20 small envelopes a second. Each figure is over 12 s, on a busy machine.

| Rule | The other member's p99 before the attack, s | In its first period, s | In its second, s | Unpaid bytes | The lane |
|---|---|---|---|---|---|
| One quota a day at each validator (f44b7b4) | 0.95 | 2.45 | 1.31 | 9.9 MB | had no room, also 12 s after the attack |
| A part of the lane's credit for each party | 0.76 | 0.79 | 0.78 | 6.5 MB | stayed open |

Refusing short lifetimes would stop this attack and not the one with copies, which look like any good
envelope. So a party's credit at a validator now works as the lane's does, at three quarters of its size:
admitting a byte spends one, and a byte that was paid for in this lane earns three. A party can waste
twice what it pays for, and a trickle, whatever the number of validators. This replaced the first rule.

It has two costs. A party that is new to one of 100 validators can have 256 KiB on its way there, and three
times as much with each round of results. And a lying validator that sees a member's envelopes first can
spend the member's credit elsewhere with copies, which is why a little is kept back for a standby's rescues.

## What is still open: a liar's copies of many members' envelopes

**Since then,** the parties [share the lane's credit](overload.md#one-rule-for-sharing), so that no number of them closes it.

Each party's credit is less than the lane's, but the credits of two parties are more. A validator or an observer
sees every batch before it commits, so one liar can hand the envelopes of all members to an honest validator's API.
A stranger cannot, because the API shows an envelope only once it has a result, and then a copy is not admitted.

`python tests/copying_liar.py` does this with four validators and eight members. After 9.5 MB of copies, none of 30
envelopes of a ninth member got a result from that validator within 5 s, and 20 were refused as `queue_full`. The
same load without copies left all 30 under 0.5 s. The validator served again 15 s later, the liar having stopped.
Nothing is lost or settled twice. By the rules of the lanes' limits, no more than f lanes can be closed at once. With
100 validators a lane has a 25th of the first credit that it has with four; we have not run the attack there.

We have built none of these cures:

| Cure | Why it is not enough, or not small |
|---|---|
| A credit for each client address too | Two addresses again have more than the lane, and a gateway for many members has too little. |
| One common first credit for all parties | It protects the lane's own members, but the liar then keeps out all who move there after a failure. |
| The payer signs which validator it is asking, and only then is its credit spent | It removes the cause, since a copy can no longer pass for the payer's own request. It changes the API and every SDK. |

## One member at its worst

`python tests/worst_party.py` has one member fill each quota in the costliest way that we know, with four
validators. The quotas are the ceremony's defaults, except for 512 MiB of bytes. The figures add up.

| After | Memory, MiB | Disk, MiB |
|---|---|---|
| a million accounts | 232 | 7 |
| four million holdings, 21 to an account | 608 | 49 |
| a million pending instructions | 902 | 119 |
| 30,000 envelopes of one transaction | 885 | 127 |
| the rest of its bytes, with a copy to every validator | 952 | 911 |
| *What the manual allows* | *1,613* | *2,080* |

Of that disk, 282 MiB were copies. Before parties had credits they were 1,317 MiB. An asset took 188 bytes,
measured apart with 490,000 of them.

## What it costs an honest network

    tallyrun-lab exec --workload market --accounts 25000000 --threads 8 --transactions 1500000 --seed S --out out

Both were built with LTO and Commonware's signatures, and run in turns on a quiet machine, with seeds 1 to 5.

| | Millions of transactions a second, 8 threads | Execution alone on one thread, ns each |
|---|---|---|
| 14c52b3 | 3.54, 3.38, 3.54, 3.56, 3.25 | 300, 315, 302, 322, 328 |
| 1068316 | 3.00, 3.28, 3.23, 3.33, 2.84 | 450, 371, 426, 339, 459 |

So it is not free: the median is 9% slower. The later commit also keeps the log that undoes a tentative
block, and we did not separate the two. A profile shows no single cause. At 40,000 transactions a second
the difference is 0.2 ms for each block, and half a percent of a core.

## Keys and motions

A rotation with one wrong digit locked a member out for good, and after a rotation to the key of all zeros
a stranger issued 10^15 dollars. A proof of possession stops the first. It does not stop the second,
because anybody can make that proof for a key of small order, so those are refused as well.

The governors cannot replace a lost key, since they could then take a party's assets. A party's own
recovery key does that. It has bytes of its own, or a thief could prevent the recovery by spending the party's.

The governors used to sign one envelope, within its lifetime of a minute. They now approve a motion on
the ledger, each in its own time. An approval repeats the whole decision and not only the motion's number,
so nobody signs on a validator's word for what a motion says.
