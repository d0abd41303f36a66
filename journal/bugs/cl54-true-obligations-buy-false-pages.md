# CL54: each true obligation bought a liar 16 more false pages in `Client::fails`

State: fixed

**Who found it.** The tester of the clients.

**How it showed.** The liar ended each 16th page with the id and place of any true obligation. `obligations --due` held 908 MiB after 7 s.

**Cause.** The fix of [CL51](cl51-endless-fails.md) checked one entry in 16,000, and the liar knew which.

**Fix.** Sixteen pages are taken on one validator's word. From then on each entry's id and place are put to the vote, so a liar adds at most 16,000 entries. Amounts are not compared, since a busy net has
others in every answer. A check of entries drawn at random would only have made the lie less likely, and a cap would have refused a true long list.

**Cost.** From the 17th on, each page is fetched from f+1 validators.

**Tests.** `true_obligations_among_a_liars_inventions_buy_it_no_more_pages` and `a_long_list_is_read_whole_from_one_address_and_from_all_while_its_amounts_change`.
