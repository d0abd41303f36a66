# K19: one party can burden another

State: open, but for K19a

**How it showed.** A share that somebody adds to a member's holding keeps it on that member's quota after it has sold all that it
bought. A member can also fill the list of instructions that wait for another, and a liar's copies can have a client without a
pass refused at some validators.

**Cause.** Anybody may send a security or an instruction to anybody, and nothing shows who has sent a copy.

**Fix.** Protocol 3 mends K19a: a member can make an account refuse the transfers, sweeps and issues that it has not signed. Nothing had worked under protocol 2. [Two rules](../governance.md#a-holding-that-another-keeps-alive) for holdings fail by argument, and so does a third, to give the room back once a member has sold as much as it bought:
the holding is still in memory, and somebody's count must bear it. The sender who added to it may have had no room, and finding it takes a record for each share.
A cap on the instructions that one member can leave for another would also refuse the busiest honest pairs. Their sender's quota bounds them, and
[the export](../../docs/connect/export.md) can select them by member.

**Attempts.** Two rules for the lane's credit were built, and run against the tests of `admission/credits.rs`. Neither was kept. Among 100 validators a fresh lane has 524,800 work, which is two of the largest envelopes.

| Rule | The largest envelope gets in | What broke | Left for a third, once two keys have each sent the most that they may |
|---|---|---|---|
| As it is | No | | 43,770 |
| Whoever owes nothing may take whatever fits | Yes | 33 wasters close the lane even to a payment of 400 work, and one party's two keys close it to those without a pass | 448 |
| The same, and debtors must leave room for the largest envelope | Yes | 33 wasters close the lane, ten close it to those without a pass, and an honest party's credit starts at half | 448 |

A waster owes nothing at first either, so it can use any room that is kept for newcomers. Neither rule helped against a liar's copies. More credit for every lane would be more junk for every liar's lane too, and was not built.

Those two are K19c, the copies, and K19d, the waster. Both are decided in a lane's admission, where no client has a say. The other two were tried on four validators:

| Part | Tried | Result |
|---|---|---|
| K19a, the share | A member buys 10, is given 1, sells 10, sweeps, and is given another | Its count goes from 3 to 4, stays 4 after the sale, and is 3 after the sweep and after the second gift |
| K19b, the list | An honest instruction behind 30,000 of another member's | The SDK pages through all, and has it after 1.9 s |
| | The same behind 100,001 | The SDK refuses the list, and says why. `tallyrun instructions --counterparty` has it after 0.25 s |

The count of K19a is in the certified state, so only a transaction can lower it. A client that added a `sweep` to each sale would move shares that the member has not named, and could not tell a gift from a purchase that has just settled.
For K19b, any order of the first page can be filled by whoever sends most, unless senders take turns. But the pages go by arrival, and clients of 0.4.0 page on from the last entry's place. So it takes a new filter by sender in the API, which was not built.

**Why K19b stays.** It loses nothing, the sender's quota bounds it, and `instructions --counterparty` and the export both get past it. The filter changes no rule of the ledger, so any later release can add it without a new protocol.

**Tests.** `a_member_that_sells_all_that_it_bought_has_its_room_back_whatever_another_adds` passes. Expected to fail are
`one_member_cannot_push_anothers_instruction_off_the_first_page_of_those_that_wait` and `copies_of_others_envelopes_leave_room_for_a_party_without_a_pass`, for the other two ways.
And a party that wastes a lane's credit can keep another's largest envelope out of that lane: `a_party_that_wastes_all_it_can_leaves_room_for_the_largest_envelope`.

**Cost.** None: no attempt was kept.
