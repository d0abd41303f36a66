# F4: tests failed by chance

State: open, in part

**How it showed.** CI failed twice, each time in a test that had passed before. So we ran the tests over and over on six crowded
cores, and in some runs had their threads sleep at random for up to 400 ms after a wait, and around a sync or a rename.

| Test | Cause | Mend | Failed before | After |
|---|---|---|---|---|
| `pending::a_validator_that_misses_the_end_of_an_epoch_refuses_nothing_that_it_has_taken` | It waited to see the validator behind, which could catch up by a snapshot first | The validator is cut off from its peers' links | 5 of 12 | 0 of 33 |
| `largest_block::a_validator_fills_in_history_across_the_largest_block` | It stops ordering and then submits a full block. If execution had lagged in the last 5 s, admission rightly took only a part until something was executed, which was never. Leaving less time made it fail in 2 of 2 runs | The envelopes go into the lanes through a hook | 3 of 10 | see the next row |
| The same | The batches had half a second to spread, or the block was too small | It waits until all have left their view, and then until they have acknowledged every batch | 1 of 7 | 2 of 15, see below |
| `test_with_the_liar_as_its_own_validator_a_member_settles_once` | It asserts that a forgery was caught. But the liar may only refuse or stall, or an honest validator may answer first | It pays up to ten times, with every check each time, until one is caught | 1 of 3 | 0 of 8 |
| The scenarios `narrow-uplink` and `narrow-one-uplink` | Their members need nearly a core. With half of one they fall many seconds behind their own load, and envelopes end without an answer. In CI they ran beside `cargo test`, and once beside [a compiler](f1-builds-beside-tests.md) | `cargo test` begins when the scenarios have ended. The scenarios are unchanged | 2 of 2 on crowded cores, and 6 of 6 with half a core each | 0 of 6 with more, which include the first two seeds |
| `no_query_is_answered_with_more_than_a_page_however_much_history_there_is` | It sent each query once. A link that has just come up can be backed up, and the validator then rightly drops a query | It asks again if the validator has counted a drop and the answer has not come. Its bounds are the same | Once in CI, and 2 of 185 | 0 of 379 |
| `after_a_long_stall_a_busy_member_gets_the_proof_of_every_envelope` | It needs 100 envelopes ordered in its first second, before the validators notice the stall. The other nine tests of its file start their networks in that same second | It runs alone in its file. Its scenario and its assertions are the same | Once in CI, and 8 of 10 in a crowd of sixteen | 0 of 12, two at a time, with 269 to 447 envelopes. That compares two loads, and does not test the lock |
| `test_schemathesis_finds_no_server_error_and_no_departure` | It drew a fresh seed | Its seed is fixed | 0 of 7 | 0 of 1 |

None of these was a fault of the product. The scenarios' need for cores may be what failed in CI at 150b927, but that is not proven.
A wait that never ends in `crates/node/tests` now names its line.

**Review.** Somebody else read the changes to the largest block's test, the lying home's and `.ci/run`. Every assertion is still there. The largest block's envelopes no longer pass admission, which that test was not about.

**Still open.** Two tests fail if they get a small part of the cores that they want. Both failures of the largest block's test came
with 32 tests at once and a dozen other networks on the six cores. And in 1 of 7 runs of
`the_checker_follows_a_chain_that_every_validator_prunes_and_members_close_their_day` the lab, which got a fifth of a core, fell behind
the 2 MiB of history that the validators keep.

**Why it stays.** What these have in common with the narrow lines is that a test cannot tell its own lack of time from the validators'.
`sound_validators_are_not_blamed_for_time_that_the_lab_itself_has_lost` shows that, by stopping the lab for three seconds in five,
and is expected to fail. A lab that excused such a run would also excuse validators that crowd it out, so we have not built that.

**Runs.** They are of several commits from 5292157 on. No test failed but those above.

| Tests | Runs |
|---|---|
| The node's `validator` | 36, and 56 of the newest tests alone |
| The node's `clocks`, `formats`, `peer_costs`, and unit tests | 12, 6, 6 and 3 |
| The client | 32, and 500 of those on a simulated clock, in which it draws validators at random |
| The command line, and its export to PostgreSQL | 12 and 4 |
| The links' unit tests, and `links` | 12 and 5 |
| The store | 5 |
| The lab's `run` and `costs` | 7 and 11 |
| Java | 12 |
| Python | 1 to 8 of each file. The runbook of upgrading and the console's releases ran once each |
| The small scenarios, each time with a fresh seed | 290 |
| The small crash points | 3 |

**Review.** Somebody else read the change to `no_query_is_answered_with_more_than_a_page_however_much_history_there_is`, and ran it once. It is as strict:
the bound and the demand for two large answers are the same, and every byte that arrives is counted. A query is sent again only if a drop was counted
and no answer of its kind has come after the link was emptied, so none counts twice. No way to fail by chance was found.

**What is still drawn afresh.** Each small scenario draws a seed, and prints it. So do the moments of `test_kills.py`, the rows of
the export's tests, the accounts of `costs`, and the lab's liars. We found no test that depends on the date.

**Cost.** None: the scenarios and the Rust tests together take about half as long as the stage `product`.

**Review.** The expected failure fails for its reason: the slowest member's p99 was 3.5 s or more against a limit of 2 s, with sound validators. But 5 of its first 20 runs failed otherwise, all at one moment.
The shell that had started them ended while their labs were stopped, and the system hangs up on the stopped processes of such a group. Doing that on purpose failed it again. The lab now has a group of its own, and the test
survives the same treatment. It then passed 20 of 20 runs, five at once on two cores. Its whole file passed twice on two cores.

**A timeout that also bounded a read.** `test_again_pays_only_what_failed_also_after_a_run_that_was_cut_off` cuts a run off with `--timeout 1ms`. Given no key, the command first read the account's owner, and if that
took longer it rightly signed nothing. On two busy cores that happened in 24 of 30 tries, and in none of 30 with the key, which the test now gives. Its assertions are the same.

## Known issue

Some tests need their cores: the scenarios of narrow lines, the test of the largest block, and the lab's tests of a long stall and of a chain that is
pruned. With half a core each or less they can fail although nothing is wrong, so run CI on a machine that does nothing else. This is a
gap in the tests, which `sound_validators_are_not_blamed_for_time_that_the_lab_itself_has_lost` shows.
