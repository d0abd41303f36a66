# Which trades carry a dividend

**The problem.** `entitlements` made a claim on every obligation that existed at the record time ([W1](bugs/w1-dividend-to-the-wrong-side.md)). Depositories go by dates that the two sides have agreed, and not by when their instructions met. [The manual](../docs/connect/dividends.md#which-trades-carry-it) has the cases, with the pages that we read. We saw only the beginning of each page, and did not get the text of the T2S standards themselves.

| Rule | Wrong for | Verdict |
|---|---|---|
| Whatever existed at the record time | Every trade of the record date, and every late match | What 0.4.1 did |
| The trade date is before the ex-date, as Clearstream has it for shares | Nothing, but the ledger has no trade date. A match only bounds it from above, so a late match would be taken for ex | Offered as `--ex-date`, which can only add claims |
| The settlement date is by the record time, as Clearstream has it for bonds | Forwards, repos and same-day trades, which `--ex-date`, `--cum` and `--ex` name | The default. For trades in the market's own cycle it equals the rule above |
| Refuse while any later obligation is unnamed | Nothing, but every record date has a whole day's trades of that kind | Lost. The report counts them |

A flag for cum or ex in the instruction would be matched by the ledger, and would need no agreement outside it. It changes the wire format for a case that two members can state with one option, and a disagreement already ends in a claim that does not match.

**Late matches make the answer grow.** A file that may be partly paid cannot change, so a later run adds a further file. The ledger takes each dated claim once, whichever file it came in. A transfer between one member's own accounts has no such guard, so a file with transfers never takes a late claim, and is the same whenever it is worked out.
A late claim's trade id is dated 30 days after the match, since one dated from the record time could not be sent for a trade that matched a month late.

**A wrong guess.** The claim of a split is itself a dated delivery of the asset, due at the record time and matched later. Under the new rule it earned a claim of its own, and so on for ever. Claims that are dated at the record time are now left out.

**Corrections** come from the export and not from the old folder, because a file says only what may have been sent. A wrong claim is repaid only once it has ended, since until then nobody knows what it will move. We did not make that automatic: a payer who does not know of a repo would write the repayment of a claim that was meant.
