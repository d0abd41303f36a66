# K23: while the chain stands still, one validator can keep a result from its member for minutes

State: fixed

**How it showed.** A review of [K21](k21-inquiries-crowd-out.md)'s fix found it, on a simulated clock. The chain stood still, and a client was asking about twenty expired envelopes.
A lookup of one more, which had settled long before, ended as not known after 8 s, although three of the four validators had its result. The home denied the result, or was silent. No answer was wrong.

**Cause.** K21's fix made such inquiries take turns, and on a stalled chain each round lasts until all its questions have timed out. Up to 32 rounds go first. Meanwhile an inquiry asked only one validator, and took its word.
Before that fix, the first 64 inquiries asked everybody at once.

**Fix.** In Rust, and so in Java, and in Python. If a round ends with the statements of f validators at most, the chain seems to stand still. Then each inquiry that still waits for its first turn asks all validators for its result,
once, and ten inquiries do so each second. Liars alone cannot hide a stall. It stops as soon as a round ends with more statements.

**Tests.** `nor_does_it_if_the_home_denies_it_or_is_silent` in `aftermath.rs`, and the same in Python's `test_aftermath.py`. Both failed before.

**Cost.** On a stalled chain, one more question to each validator for each expired envelope that waits. None of them needs a signature. The result still takes the first round, which is 4 to 6 s, and 100 ms
for each inquiry that is ahead. No format changes.

**Review.** All was run on simulated clocks, and nothing on real validators or in Java. Without the fix the Rust test fails. Another envelope's result and a forged one gave no verdict to an inquiry that asked all validators,
in Rust (`lies_give_no_verdict_to_one_who_asks_all_validators_from_its_place_in_line`) or in Python. But severe overload passes for a stall, and is then prolonged ([K24](k24-overload-passes-for-a-stall.md)).
And a liar can hide a stall if one honest validator states the same expiries ([K25](k25-stall-that-is-not-seen.md)).

**Since then,** [inquiries in groups](../groups.md#expired-envelopes) have replaced this fix.
