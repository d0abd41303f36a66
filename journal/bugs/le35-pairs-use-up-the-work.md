# LE35: a few members together could use up the settler's daily work

State: fixed

**Found by** a reader of [LE6's fix](le6-member-spends-the-settlers-work.md), and shown on the budget alone.

**How it showed.** Five members took turns in their 15 pairs. Of 65,536 legs they left another pair one.

**Cause.** Each pair could have half of what was left, and pairs grow with the square of the members.

**Fix.** Work is counted for each member. A pair is served while one of its two has had no more than is left, so the house's total stops nobody.

**Test.** `five_members_that_take_turns_in_all_their_pairs_leave_work_for_the_others`.

**Cost.** Among n members that all trade alike with each other, n/(n+2) of the quota is used. Each member can still halve what is left, and again after a restart, since the settler keeps no file. Five leave about a million legs of the standard quota.
