# A broker's day on release 0.5.0

We repeated the day of release 0.4.1 once, from the manual alone, with four validators on ten shared cores. **We found no loss and no wrong balance,** but two recipes in `docs/connect/customers.md` fail.

## What we ran

| Step | Seconds |
|---|---|
| Opening 100,000 accounts by file | 0.9 |
| 100,000 deposits, with `to_member` | 4.0 |
| 100,000 transfers of shares | 0.8 |
| Both sides of 100,000 netted, dated trades | 1.5 and 1.8 |
| A statement of 101,000 accounts (13 MB) | 0.2 |
| Verifying it offline | 2.3 |

- We had 63,257 nets and 1,863 fails, on exactly the accounts that we had predicted. All 200,000 balances agreed in our sums, the export and the statement. We took the fails' remainders from the export.
- We saw `verify` refuse a changed amount and missing accounts.
- We repeated four files, and three without their journals, and nothing moved twice. We got identical results from `recover`.
- We repeated a payment, a withdrawal and an opening with `--once`, and each ran once. We also moved three customers.
- We ran the settler, the export and the monitor with `--listen`. The settler's and the monitor's metrics counted 1,863 fails. We got 503 from all three after stopping the network.

## Bugs and misleading text

1. **We could not sweep a late dividend as step 5 of "Moving a customer" says.** Submit the sweep file, pay 5.00 USD into the old account, and submit it again with `--another`. We got `2 settled` and exit 0, with a note that the results were old, and the money stayed, three times of three. Rewriting the file under its name is refused. With a new name it worked.
2. **We could not submit the manual's deposit file as an issuer under `readers = "members"`.** Its `to_member` needs a forbidden read, so we got `cannot read account 100` and exit 1, three times. It settled without that column, or with a member's `--reader`.
3. We could not `redeem` under that setting with the issuer's `--key` first. With the member's first it settled. The recipe mentions neither.
4. We were refused `tallyrun parties` as an issuer, although `privacy.md` says that issuers see the parties' names and keys.
5. We once got `cannot read account 4294967296` from the monitor's health, with the network down. We had named no such account.

## The ten gaps

| Gap | State | What we ran or read |
|---|---|---|
| 1. Privacy | Partly closed | We ran it: an issuer cannot read accounts, obligations or statements, but a competitor still reads our customer. We read the omnibus guide. |
| 2. Payment ids | Closed | We ran `--once`, and other terms gave `id_in_use`. We only read about Python's outbox. |
| 3. Hold and release | Partly closed | We withheld a trade, which survived the buyer's waiver and settled on release. We still could not combine `--hold` with `--settle-on`. |
| 4. Past balances | Closed | We ran statements, and `balances_at` refused a future time. We only read about renewing a folder. |
| 5. One key, and typos | Partly closed | We stopped a typo with `--to-member`, and shares with `require-consent`, which exempts asset 0. We found no limited keys or second approver. |
| 6. Life cycle | Partly closed | We ran the recipes, with bugs 1 to 3. We read that accounts cannot be closed. |
| 7. Standby and key | Partly closed | We started a second process with a validator's key. It was refused at once, and all four stayed healthy. We read that the key must be a file. |
| 8. Netting | Partly closed | We found each trade in `obligation_trades`, but no reference on a customer's `settle`. We read of no linked correction. |
| 9. Quotas | Partly closed | We scraped each quota and its use, and read of the alert. We did not exhaust one. |
| 10. Operation | Partly closed | We ran health and metrics, and only read about units and manifests. We found no archive or pruning of the export. |

We still miss privacy between members, limited keys, reserving for a dated trade, closing accounts, linked corrections and an archive. We did not run the gateway, dividends or kills under load.

## What we changed afterwards

The manual now says what the product does in the first four cases. The product is unchanged, so `redeem` still reads with its first key, `tallyrun parties` has no short form for an issuer, and the monitor still names the absent account by which it proves a height.
