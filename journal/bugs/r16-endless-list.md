# R16: One liar took any client past 2 GiB with a list of instructions that never ended

State: fixed

**How it showed.** `tallyrun instructions` reached 2 GiB in 6 s, and Java and Python likewise.

**Cause.** A page could have 8 MiB, and pages were gathered until the deadline.

**Fix.** A page has at most 1,000 instructions in 256 KB, and a list 100,000. All pages come from one validator, so one that passes a limit is left
for another, and cannot spoil that one's list. Three are asked at once at most.

**Tests.** `a_list_of_instructions_that_never_ends_is_left_for_an_honest_one` and `test_python_leaves_a_list_of_instructions_that_never_ends`.

**Cost.** A true list of over 100,000 is an error too, which names the export. The API still gives it in pages.

**Review.** By reading both SDKs: a page with the greatest index, or one that repeats, neither overflows nor gets past the limit on the whole list.
