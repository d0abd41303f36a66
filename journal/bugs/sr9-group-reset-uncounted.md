# SR9: With little memory, a reading client's group is reset, and nothing counts that

State: fixed

**Who found it.** It was a tester's lead, and the developer of the API reproduced it.

**How it showed.** With a `memory_mib` of 16, one client sent 40 groups of 256 holds, and read every answer. In 5 of 7 runs a group's stream was reset, and `memory_cut_off` was not counted in the one that was looked at.

**Cause.** An envelope takes more memory once it leaves its convoy, as overdue holds do all at once. That overdrew the address's share to its very limit, and went uncharged beyond it. The next report then found no room.

**Fix.** An envelope leaves only within the share. Otherwise it waits for one that has left before it, and each group pays for one in advance. A group that has ended frees its memory before its last reports are charged. An answer that does break off is counted. 0 of 7 runs had a reset.

**Test.** `unread_reports_are_charged_until_the_answer_breaks_off` for the count, and `holds_that_have_no_memory_to_go_alone_in_take_turns` for the wait. The reset itself took a race, and has no test.

**Cost.** An address that has filled its share has its rescues one after another: the run took 1.5 s in place of 0.9 s.
