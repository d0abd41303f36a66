# What operators met

Somebody who had not written it ran the second version as its users would: a ceremony, TLS from a private authority, `readers = "parties"`, and the
Debian package. The installation's first command failed, the documented waits never ended, and the runbook for a new key took the validator down. All three
pages had tests that "ran them as they stand", and those passed.

## The tests helped too much

| The test | The reader |
|---|---|
| set an absolute `CARGO_TARGET_DIR` | got a path relative to the clone, and was in another folder |
| held a ceremony of its own, with `http` | followed the page, which has `https` |
| ran the node as the user who made the key | made it as root, for a service that is not root |
| left reads open | had closed them |

Mending each would have left the class: a test that builds its own world. So `tests/test_runbooks.py` builds none. It boots a machine for each validator, with
namespaces, an overlay and a cable to a bridge, and everything on it comes from the pages, beginning with the ceremony. That page had only examples with `…` in
them, and is now a rehearsal that runs. The tests of `epochs.md` and `governors.md` moved there from the command line's, so `cargo test` alone no longer follows those pages. In
exchange they meet the real user, modes and TLS. All seven take about two minutes, and a founding takes 7 s.

What is still stood in for is `systemctl`, `kubectl` and the compiler.

The same test found a fault in the new pages at once: the ceremony wrote `clerk.txt`, and the governors' page then wrote another file of that name.

**Fewer steps, not more sentences.** The pages could have told the operator to edit three settings for TLS. But the descriptor already says `https`, so `tallyrun config` now writes
them. Refusing to start with an `https` URL and no TLS was the other option. It would forbid a proxy, so that case is a warning.

**The next key.** The command asks the node which keys it can read. We thought of a field in the status, but clients ask for that often, and it would mean reading two files each
time. Reading them only on SIGHUP would add a step to forget. So it has a path of its own. The answer is unproven, and a false one costs only its own validator.

## Why two lost disks replayed slowly

Four validators ran for 100 s at 1,000 transactions a second, which made some 3,800 blocks. Two were then killed, emptied and started, four times in a row. The machine had a load of 30.

| Code | Seconds until both were healthy | Queries dropped |
|---|---|---|
| adf62e6 | had replayed 3,140 blocks after 52 s, at 60 a second | 0 |
| 732dbe8 | 9; 8; 13; 12 | 192 |
| with room for a whole window of queries (taken) | 7; 10; 11; 8 | 0 |
| and a peer that is catching up is asked last | 6; 8; 8; 8 | |
| or, instead, a peer's failure is not forgotten when it next answers | 6; 6; 6; 10 | |

A validator fetches the batches of 32 blocks at once, each from a peer that signed for the block. The other empty validator had signed too. It says nothing when it lacks a batch, the
request is repeated after 2Δ, and the window cannot move meanwhile: 32 blocks in 480 ms is the 60 a second. With one lost disk nobody is asked in vain, which is why that was quick.
09983ed had mended most of this for another reason, by asking last whoever has let a request lapse.

That uncovered a second cause. All 32 requests now went to the one or two good peers, who kept only 16 queries for each asker, dropped the rest, and were then taken for failures themselves. The queue
is now twice the window. Its time and bytes are bounded by the peer's budget as before, and a query is some kilobytes, apart from batches that the validator holds anyway.

The last two rows gain about as much as runs differ, and both change whom a voter asks while liars are about, so we left them.

The console had said "4 of 4 up" throughout, since the two were connected and talking. A peer that has asked for old blocks and has not voted since is now shown as catching up. It had also
counted the stall from the moment that the page was opened, counted observers towards the quorum, and looked up names by place in a list from which vacant seats are missing.

## Timing the leaders

The governors can only act on a slow leader whom they can see. Blocks carry a time, but their leader chooses it. The gap between two proposals can be put on the next leader, by sending the observer one's own
block early. So each validator times its own views, from one certificate to the next, which a leader can shorten only by really being quick.

In `run scenarios/liars.toml --liars last-moment-leader --validators 16 --rate 500 --seconds 100`, every validator measured 960 to 1,270 ms for a view of each of the five liars, and 210 to 430 ms for the
honest, whose views the liars lengthen too. The median leader is honest, so twice its time parts the two. Among four healthy validators across continents a view lasted 170 ms. We first took a lone liar among
those four for a success, at 500 ms, but those were the turns that it had missed while it restarted.

Counters since the start would be simpler, but a leader that turns slow after a month would not show in the API or the console. So the last 4,096 views are kept. A view counts for at most its limit, or one stall
would brand whoever was next.

The clock's offset comes from the same place. A gauge of the time, compared with Prometheus's, would need no code, but Prometheus often runs on the same machine. The median age of the blocks that
arrive compares this clock with the ones that matter. It was 154 to 212 ms in that run, which is the delay.

**One key in two places** needed no mechanism. Each peer's link to that validator was made anew four times a second, so a counter for each link and an alert suffice.
