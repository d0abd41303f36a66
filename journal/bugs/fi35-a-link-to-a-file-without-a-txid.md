# FI35: A link only to a file whose `TxId` cannot be read makes a second trade

State: open

**Who found it.** The developer who mended [FI22](fi22-a-link-through-an-unreadable-correction.md).

**How it shows.** A is pending. Its correction B is bad XML, and is refused. C names only B, and is then pending beside A.

**Cause.** Such a file gives neither a `TxId` nor links, so nothing joins C to A. A link to an unknown `TxId` is allowed, since a correction may come before its original.

**Fix.** None has been tried. Such a link could be refused once the folder has had an unreadable file. Until then, name the instruction that the ledger has.

**Tests.** In `tests/test_folder_known_issues.py`, expected to fail: `test_a_link_to_a_file_whose_txid_cannot_be_read_makes_no_second_trade`.
