# FI22: A link through an unreadable correction made a second trade

State: fixed

**How it showed.** The tester of the fixes for files found it. A correction had a wrong check digit. Its own correction named only it, and went live beside the original.

**Cause.** A message that was refused while it was read lost its links.

**Fix.** Links are read right after the `TxId`, and a refusal keeps them. A linkage other than `INFO` is no correction, and is not kept.

**Tests.** In `tests/test_folder.py`, `test_a_link_through_an_unreadable_correction_makes_no_second_trade`.

**Cost.** An unreadable correction now holds its unsent original back. A file whose `TxId` cannot be read still joins nothing.
