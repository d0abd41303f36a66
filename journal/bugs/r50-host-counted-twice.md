# R50: `tallyrun export --once` counted a host twice, and could succeed without having caught up

State: fixed

**How it showed.** A review of [R11](r11-export-once.md) listed one validator that was cut off at two addresses, beside another such. With the rest silent, `present_height`
took those three answers for a quorum of four, and gave their old height.

**Cause.** It counted answers and not seats. And a status is not signed, so a lying observer, or a liar at a second address, can name a seat that is not its own.

**Fix.** It takes a quorum of different seats, and answers from all but f of its addresses. If the list has every validator, those include an honest one that has executed the latest
certified block, whatever else is listed.

**Test.** `the_present_height_counts_no_host_twice`, which failed before.

**Cost.** `--once` fails if more than f of its addresses are dead, also if those are observers or have been removed. A list that lacks validators can still say only how far those in it have got.

**Review.** By reading, no list that has every validator gets past the rule, whatever else is in it. No existing test was changed.
