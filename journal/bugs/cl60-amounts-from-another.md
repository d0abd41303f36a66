# CL60: from the 17th page on, another validator than the home gave the amounts

State: fixed

**Who found it.** The tester of the fix of CL54, which brought it.

**How it showed.** Beside an honest home, a liar that answered first changed the sum of 20,000 nets in 4 of 12 runs.

**Cause.** Only ids are put to the vote, and the contents were those of the first answer to arrive.

**Fix.** They are those of the validator that ranks first, which is the home unless that has failed.
That was not enough on a busy list, where the home's page differed and it was then no longer asked: 7 of 28 runs were wrong. So it now stays first, unless a page is agreed before it has answered. The later amounts are then another validator's word.

**Test.** `the_amounts_of_a_long_list_are_the_homes_although_another_answers_first`. It fails without the fix.
