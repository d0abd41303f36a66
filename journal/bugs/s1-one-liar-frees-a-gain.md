# S1: one validator's false list made the settler pay a gain before its loss

State: fixed

**Found by** the tester who followed up the earlier testers' leads.

**How it showed.** One validator once listed an invented net, or the home left a loss out. The member got 1,000.00, and left 500,000,000.00 unpaid.

**Cause.** The settler added whatever any validator listed to what it took to be due.

**Fix.** `Client::agreed_due` has f+1 validators agree, and events then make the list exact. The parties and the appointments are read in the same way. Hearsay and second opinions are gone.

| Way to agree | Verdict |
|---|---|
| f+1 equal lists | Not built. Validators answer from different heights, so one member that changes marks could keep them apart |
| The same, less the ids that events have named meanwhile | Not built. It holds 34 whole lists among 100 validators, a liar's without a bound, and only a follower of the chain can use it |
| **A vote on each entry, a page at a time** | Chosen. It holds one page of each validator. A page counts only if half of it is agreed, so that full pages of inventions cannot make the read creep |

A seat is only claimed, so those who agree must also be more than a third of the addresses. For a client with fewer than f+1 addresses we weighed taking the word of all that it has. That is one validator's word again, so it is refused.

**Test.** `test_one_validators_false_list_neither_frees_a_gain_nor_holds_up_a_sale` in `tests/test_clearing_settler.py`. `crates/client/tests/client/agreement.rs` tests the new calls.

**Cost.** f+1 lists in place of one: of what is due at each start, and of the parties and appointments every 10 s. That was not measured among 100 validators. A settler needs f+1 addresses.
