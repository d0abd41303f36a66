# FI35: A link only to a file whose `TxId` cannot be read makes a second trade

State: fixed

**Who found it.** The developer who mended [FI22](fi22-a-link-through-an-unreadable-correction.md).

**How it shows.** A is pending. Its correction B is bad XML, and is refused. C names only B, and is then pending beside A.

**Cause.** Such a file gives neither a `TxId` nor links, so nothing joins C to A. A link to an unknown `TxId` is allowed, since a correction may come before its original.

**Fix.** Once a folder has had such a file, a correction is refused if its links end only in `TxId`s that no instruction has had. Guessing the `TxId` from broken XML was the other option, and fails for an empty or cut file.

**Tests.** In `tests/test_folder_corrections.py`, `test_a_link_to_a_file_whose_txid_cannot_be_read_makes_no_second_trade`. It fails without the fix.

**Cost.** In such a folder, the correction of an unreadable original must come without a link, and one that overtakes its original needs `--again`.

**Since then.** [The rule for lost journals](../folder-rule.md#lost-and-old-journals) has replaced this fix.
