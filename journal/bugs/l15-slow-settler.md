# L15: a million nets took over two minutes to settle

**How it showed.** `tallyrun-lab run scenarios/clearing-day.toml --validators 4 --seed 1` at 5a46c5f failed with "nets are left 120s after their date". About 7,500 settled in a second.

**Cause.** The settler sent a round of 15,200 legs through one lane, waited until all of it was certified, and then read every account again. A round took about 2 s.

**Fix.** It sends through all lanes, plans whenever a block makes room, and follows balances in the chain. Among 16 validators the last net now settles 56 s after the date, or 59 s with a third killed. [The figures](../settler.md#how-fast).

**Test.** That scenario and `clearing-day-crash`, in `.ci/all-scenarios`. The lab's settler is now as far from the other validators as a member is, where it used to be next to all of them.

**Cost.** While it settles, other payments take up to 1.8 s and not 1.0. Validators without spare cores fare much worse: with four of them and the load on four busy cores, payments took 20 s while the nets fell due.
