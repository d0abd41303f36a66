# FI59: a correction through a refused link with a position becomes a second trade

State: open

**Who found it.** The tester of the third fixes of files.

**How it showed.** B names A with `PrcgPos` `AFTE`, and is refused. C names B. Both A and C settle.

**Cause.** Since FI22 such a link joins no trade, as it may order two different ones.

**Why it is open.** No fix has been tried.

**Test.** [`fi59_link_with_a_position.py`](../../tests/known-bugs/fi59_link_with_a_position.py), which is expected to fail.
