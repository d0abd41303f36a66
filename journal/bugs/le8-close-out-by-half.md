# LE8: a close-out of an open net pays the compensation and leaves the net

State: fixed

**Found by** the tester of the ledger.

**How it showed.** A close-out had `stopped` in both rows. The 1,250.00 were paid, the payee took its stop back, and the net fell due in full.

**Cause.** The check took any two members' marks for the end of the obligation. On an open net both stops stay `pending`.

**Fix.** [The check](u4-half-a-linked-group.md) refuses two stops that are linked to anything else that moves assets. A signer cannot tell from the id whether it names an open net.
A stop beside a waiver passes, since the waiver fails on an open net and undoes the group.

**Test.** `test_two_stops_are_no_close_out_in_a_file_or_in_a_draft`, which fails on 0.4.0, and a case in the SDKs' tests.

**Cost.** A close-out of a due obligation by two stops was safe, and is refused too. One member gives the amounts instead.
