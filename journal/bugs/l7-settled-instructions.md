# L7: instructions that had settled used up their member's quota until their validity ended

State: fixed

**How it showed.** With a quota of 1,000 and a validity of a day, a member settled 1,000 trades and got `instructions_quota` for
the next 500.

**Cause.** The ledger must remember an ended instruction for as long as a repeat could settle, and counted it in full meanwhile.

**Fix.** An instruction that ends gives back at once the three fifths of its room that it no longer takes in memory. The rest comes back at
[the date in its trade's id](l10-settled-twice.md), or if that has none at the end of its validity. So the default quota holds 2.5 million ended trades in the same
500 MB. At the busiest member's 12,000 a second it never fills, if dates are at most three minutes ahead and few instructions stay unanswered.

**What cannot be done.** That member makes a billion trades a day. If their ids have no dates, [no bounded memory](l10-settled-twice.md#what-no-bounded-memory-can-do)
gives their room back within their validity. And their bytes alone are over 50 GB, where the manual promises that the default quotas let no party add more than 37 GiB a day.
So its `work_per_day` cannot have a default that lasts, and the governors must raise that one for such a member.

**Tests.** `instructions_that_have_settled_give_their_room_back` was an expected failure, and now checks each step of the count.
`the_default_quota_of_instructions_lasts_the_busiest_member_a_day` runs a day of block time, with a ten thousandth of both the rate and the quota.
`instructions_take_no_more_memory_than_their_part_of_the_quota` holds the two fifths to what is allocated.

**Cost.** A rule of the ledger and the state's format have changed. We measured 431 bytes for a pending instruction and 171 for an ended one. A member that fills its quota with
ended ones and then with pending ones can keep 1.5 million slots empty, which by arithmetic makes 580 MB. The manual's 1.6 GB for a member allows for that.

**Review.** `instructions_that_have_settled_give_their_room_back` fails if an ended instruction counts in full. The small `matched`, `mass-expiry` and `whole-day` pass. We found nothing.
