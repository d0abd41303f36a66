# OP26: seats that were gone, and URLs listed twice, decided which party a name means

State: fixed

**Who found it.** The testers of the clients and of backups.

**How it showed.** Two expelled hosts, marked `"gone"`, swapped two names in `/v1/parties`. Beside four honest validators, `grant-mandate --venue exchange` then signed a mandate for a thief, and
`instruct` delivered to one in 10 of 30 runs. One liar was enough if its URL stood in two lines. Beside nine gone lines, no party that was admitted after the genesis could be named.

**Cause.** The command line counted for itself, by lines of `network.json`, and [OP20](op20-seats-that-have-left.md) had missed that. If two ids passed, a hash map's order picked one.

**Fix.** `Client::agreed_names` counts as all other agreements do: one voice for each address, and f+1 seats. A name with two ids is refused.

`Client::agreed_list` itself would have refused what worked before: a name in a stall, since it wants a fresh list, and a name through a single URL, since it wants f+1 addresses.
Names never change, so a list of any age will do. If two thirds of a client's addresses are no more than f+1, their word is taken, since at most a third of them may lie.

**Tests.** `test_a_name_means_what_the_addresses_that_count_say` and `a_name_with_two_ids_is_refused`.
