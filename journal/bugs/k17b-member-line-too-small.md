# K17b: a member on too small a line lacks its proofs for over a minute

State: open

**Who found it.** The authors, with the lab. It was part of [K17](k17-bad-lines.md).

**How it showed.** `national --validators 10 --accounts 100000 --rate 12000 --seconds 40 --loss 0.1 --uplink 13 --seed 2348731419` left 30% of the messages unanswered, against P5.

**Cause.** The heaviest member's envelopes and their holds need more than its own line carries. No fix has been tried.

**Test.** `member-line-too-small` in `.ci/scenarios`, which is expected to fail.
