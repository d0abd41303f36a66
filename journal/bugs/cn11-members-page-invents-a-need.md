# CN11: The member's page can invent a funding need while trades settle

State: open

**Who found it.** The tester of the second fixes of files and the console. No fix has been tried; what follows is that report.

- Promise: N107; debts.js says that the sums are the command's.
- Seen: a seller with exactly its 6,000 shares is shown "1 position to fund" (gives 1,151, has 1,145, needs 6). The command, asked beside it, never names a need. Control: no settler.
- Cause: console/member/tables.js `Desk.of` reads balances after the lists; 91d88a63 mended only the command.

**Test.** [`cn11_members_page_invents_a_need.py`](../../tests/known-bugs/cn11_members_page_invents_a_need.py), which is expected to fail.
