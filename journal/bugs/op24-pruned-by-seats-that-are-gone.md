# OP24: seats that were gone counted as having pruned a notice

State: fixed

**Who found it.** The tester of the clients.

**How it showed.** Three expelled hosts and one liar answered `pruned`, although nothing was. A folder with an old journal missed a withdrawn waiver, and ended 5 and 9 of 30 wanted trades.

**Cause.** The search counted any places that had said so, against a threshold that was a share of the addresses that count.

**Fix.** That of [OP25](op25-seats-that-are-gone-are-asked.md): no other place is asked.

**Test.** `they_do_not_help_a_liar_to_pass_a_notice_off_as_pruned`.
