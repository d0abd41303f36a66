# Attacking the window, the matched path and statements

A tester who wrote none of these changes read them as a liar would, mostly before they landed, and then ran them on real validators.
**Nothing was lost, paid twice or proven falsely.** The finds were about fairness, about what an answer lets its reader assume, and about tests that had become weaker.

## The finds

| Where | What went wrong | How it showed | What became of it |
|---|---|---|---|
| Shares | A cancellation drew its trade's lot. That never changes, so it was turned back at every retry while the counterparty could still match | By reading | Only new business is rationed |
| Shares | On an idle network a member could announce a share of 0 and send its own side. The chain then showed its counterparty as the one that failed | By reading. The fix held on real validators | A share counts only for a member that is short of room itself |
| Shares | Whoever names a trade can search for an id with a low lot | By reading | The manual says so |
| Shares | A forged share was verified under a lock that the ordering thread takes | By reading | It is verified first |
| The window | Two liars could bring it into force with a few refusals | By reading | That takes f+1 validators |
| The outbox | An error said that a key which was turned back "is still free". Another copy may have paid it | By reading | It says to retry under the same key |
| The outbox | A call that has left the queue for the next envelope is signed after an outage of any length | By reading | It stays. Its caller cannot tell it from one that was signed just before |
| Leads | A lying home could answer pings late. Its envelopes then seemed to arrive late, so it was never blamed for sitting on them | By reading | Lateness goes by the shortest round trip of the lead and its helpers |
| Statements | Without `--at`, any validator chose the day. An honest one that had stopped keeping closes gave one that was 16 closes old | On real validators | Outside development networks the command asks for yesterday |
| Large blocks | The test of a follower's memory allowed 1 GiB on every network, where 512 MiB is promised | By reading | The bound follows the epochs that the client has verified |
| The lab | What a member turned back counted as a validator's refusal, so five scenarios could pass without any | By reading | It no longer counts so |

## What held

| Attack | Result |
|---|---|
| The quick reader and writer against the earlier ones, on 7 million mutated envelopes | Both took the same half, with the same ids, work and charges |
| `repeats` and `clearing` of the check from outside, short, with each validator drawing the earlier or the faster build at every start | Clean |
| `soak` with fresh seeds, with and without obligations and guards | None of 4 million transactions differed from serial |
| Blocks raised to 16 MiB, a block of 720,000 transactions, and then a restart and an empty disk | A client from before the raise, and one of the emptied validator alone, each read every transaction. Protocol 2 refuses the raise |
| A file of 9,900 rows that opens accounts, with failing links, kills and `--again`, under protocols 2 and 3, and a lost journal under 3 | Each reference had the account that the chain gave it |
| A share that another party had signed | The validator did not keep it |
| The new schedules `patience` and `statements` of [the check from outside](../tests/outside/README.md), twice each in full | No wrong answer. Their nine planted faults are caught |
| `standbys`, `grouped`, `spread`, `resend` and `bulk`, short, with the new choice of leads | Clean |

By reading, nothing was found in the proofs of statements, the paths that a restricted party may read, the guard against twins, packed notices, or the lists of pending instructions after a block is undone.

## What this does not show

- All of it ran on two cores of an overloaded machine, so it says nothing about time. One full run of `patience` and one of `bulk` missed limits on time there.
  In the first, calls that began just as a bare quorum returned from a power cut took 5 to 15 s, and that is not traced. `tests/outside/run --seed 411031276 --only patience` repeats it.
- A short run of `statements` got only four statements, which was inconclusive. The schedule was then given more instructions, so that a statement is likelier to show a hold.
- Lots and shares in a real overload of trades, and the Java outbox's patience, were only read.
