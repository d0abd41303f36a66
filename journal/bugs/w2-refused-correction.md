# W2: A refused correction let its original go

State: fixed

**How it showed.** A correction from 2,000 shares to 200 had `SplmtryData` in a namespace of its own. It was refused without an advice, and the original was sent and matched.

**Cause.** The `TxId` and the links were read after checks that could fail, so those refusals had neither. That was so for another namespace, text between elements, a second `Document` within the supplement, an old version, a wrong encoding, a DTD, too many tags and a bare `&`. A `CpyDplct` counted wherever it stood, and one link with a position hid all others.

**Fix.** Supplementary data is skipped, and `Document` and `CpyDplct` count only in their places. Every refusal goes through `incoming/identity.rs`, which reads the `TxId` and the links as a stream, as far as the text allows. A link holds its original back even if the `TxId` beside it cannot be read. A file that is cut off is not answered, since its writer may not have finished, and a member that was told would send the trade anew.

**Test.** `test_a_correction_holds_its_original_back_whatever_else_it_has` in `tests/test_folder_corrections.py`, of whose eight cases seven fail with 0.4.1, and `a_refused_correction_keeps_its_txid_and_its_links_whatever_is_wrong_with_the_rest` in the crate.
