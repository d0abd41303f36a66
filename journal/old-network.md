# Opening what release 0.3.0 stored

**The problem.** The fixtures of `formats` are a few heights of a validator's folder. They have no index on disk, no filled-in or pruned history, and nothing of a client or the export.
A change to any of those could strand a real network with every test green. [The old network](../tests/README.md#the-old-network) is the answer.

## Recorded once, or made in each run

| Way | For | Against |
|---|---|---|
| Make it in CI with the old binary | Nothing in git | An optimised build of the old release, and 140 s of recording. A shallow clone tests nothing |
| **Commit it** | The same bytes in every run, and on every checkout | 1.0 MB, and the data ages |

Some 25 MB pack into that because xz finds each validator's blocks and snapshots again in the next one's. Two files of results, which no program reads, were a quarter of the archive and were left out.

## Any date

The first version went by the machine's clock, and left out its checks of motions and ended trades once the data was 30 days old. It would have grown weaker by itself, and a machine whose date
is before the recording could not have run it. Now the programs' clock is set from the moment of the stop. Everything in the recording lapses on day 30, so there are two cases, and each run has both.
Ten years later the test demands the opposite outcomes, and leaves none out.

libfaketime 0.9.10 was tried first. With the monotonic clock left alone, Python 3.11's `sleep` fails with `EINVAL`, and it left files in `/dev/shm`. The shim of the check from outside also takes over
all writes and syncs. So `clock.c` has three functions of its own. The kernel's stamps on packets stay unshifted, which the links already put up with.

`CLOCK` is left out of the archive. It counts until the next boot, so on the machine that recorded it, and on no other, the validators would have seen a jump.
The links' certificates have no dates that anybody checks. One validator's API has a certificate for 30 days, so that an expired one is met too.

## The old binary

It only pays, reads and audits one small folder, so it is built without optimisation: 234 core-seconds on a busy machine, once. Building it into the workspace's own `target/` would share the dependencies,
but its crates have today's names and paths, and would overwrite today's. That was not tried.

## What went wrong on the way

- The half-sent file first had a `trade` with an empty `cash`, which 0.3.0 refused already. Only instructions were read as free of payment.
- Killing the third voter does not always leave an uncommitted block, probably because it is the next leader. The recording now pauses it, looks, and tries again at the next envelope.

## That it can fail

With one letter changed in the hash of a pending instruction, the audit fails at height 51, the snapshots are set aside, and the test exits with 1.
With a build of the debug profile on five busy cores, both days together take 50 s and 95 core-seconds.
