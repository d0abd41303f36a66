# Attacking turns

A tester who wrote none of it attacked `turn`, `once`, `withhold`, consent and `lowers_f`, and the tools that send turns. The roles were a thief with a member's key, a rival copy of a journal, and a lying validator.
**The ledger's rules held, but for one gap in consent. All other finds were in the tools,** and most were found by reading, before the code had landed.

## The finds

| Role | What happened | Shown by | Now |
|---|---|---|---|
| Issuer | `issue` put an asset into an account that needs consent | Reading | It gets `no_consent` |
| Liar | A true head of up to a minute ago made an old journal seem whole, so paid rows were reported as failed | Reading, and later a build with the fix taken out | The head is read at the present height |
| Liar | The same for a lost journal whose turns then got no result: 12,000 paid rows were reported as `unsent` | Real processes | Likewise. `tests/test_sending_beside_a_liar.py` fails without it |
| Liar | One validator's `pruned`, beside slow honest ones, lost a result for good | Reading | `recover` asks validators again |
| Liar | One validator said whose key a folder had, and so could point it to an empty series | Reading | f+1 must agree |
| Rival | A copy with its own `--out` wrote old rejections for trades that had since been mended and accepted | Reading | Those are left out |
| Rival | A folder with two members' messages could join the other's empty series | Reading | It needs `--party` |
| Rival | A file with a `file` row that was paid before the raise was paid again after it | Real processes | [FI130](bugs/fi130-three-ways-round-a-files-series.md) |
| Rival | A paid file was given a `file` row, as its warning advised, and was paid again | Real processes | FI130 |
| Thief | A turn repeated a paid row so that it failed, and `--again` then paid it | Real processes | FI130 |
| Thief | A turn that began afresh without a fence made `recover` forget a whole journal | Reading | Fences never go back |

They have two causes. A proof shows that a head was true, and the tools took it to be current. And a series protects only those who meet it, so every way of choosing its name or its party is a way round it.

## What held

- **Proofs of absence.** An empty leaf proves only an empty tree, a line must cover the key, and the client checks that the key is its own. This was read, and the outside check verifies such proofs with its own code.
- **Order within a block.** The outside check's model agreed with every outcome, head and used id, while quotas and suspensions changed, epochs ended, and validators lost power and disks. Its author had read the Rust for these attacks before the documents had landed, so it is a less independent witness than the older models.
- **Reordering.** A liar that orders a window's turns late and backwards costs time and work, and nothing else.
- **Outboxes.** Three copies sent the same 1,500 keys at once beside the liar, while they were cancelled and lost their folders. Each key was paid once, and all had the same receipts.
- **Cuts and dates.** A counted file that stops inside its last amount pays nothing. `--once` takes no date from the clock.
- **Protocol 2.** The outside check of 0.4.1, with that release's model, was clean on `suspensions --clearing --churn` and `epochs -n 5`. Half the validators ran 0.4.1, and each changed its release at every third start.

## What remains

These were read, and not tried. A thief could as well move the money, but here the harm comes after the key has been replaced.

- If a journal is lost too, a thief's turn can hide what came before it: a folder's by beginning afresh with an early fence, and a file's by a note with other first rows. `recover` shows who signed each turn and when, and the member must look.
- A thief's note can say that a message was refused.

## The test in CI

`tests/test_sending_at_random.py` has six files and two folders, each on two machines. The liar's API stands before an honest validator. It shows the oldest state that the client cannot refuse, denies its history, and refuses each envelope and then orders it late.
Faults are dealt from a shuffled deck, so each kind occurs with every seed. The test takes about 40 s on four cores. Three patched builds each failed it, in one run each:

| Patch | The test said |
|---|---|
| The ledger does not compare `after` with the head | A folder's message was sent twice |
| The tool goes on though the head is not its journal's | A message that had run was called `unsent` |
| The tool takes a head of any age | A paid row was called failed |

The first draft missed the third. Its liar kept one old answer for each page, which the client's own height refused. The liar now keeps all answers of the last 30 s, and one step puts back the very journal that such a head fits.

The test passed 24 times of 24, four at once on four cores. Four of those runs had other seeds.

## The last run from outside

With the fresh seed 365935211, `java --churn` and `bulk_again` were clean, and the judge caught all planted faults. `turns --churn` reported one refusal, `work_quota`, of an envelope that then committed with that same outcome.
All four validators had lost power a second into that call, so one had probably taken it before. P5 allows that, and it is [O47](bugs/o47-a-true-refusal-of-a-stopped-payer.md). With that fix the same record is clean.
O47's excuse could be narrower: it asks for a `last_failure`, which a refusal has anyway, and not for a fault during the call.
