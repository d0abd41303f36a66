# RE5: A late list of assets scaled the part that `settle` signed

State: fixed

**How it showed.** The tester of the clients' record found it. With the validators paused for 3.5 s, `settle ID:50` moved 5.0 units.

**Cause.** After 3 s the command went on with the assets of the genesis, and read the part of any other in its smallest units.

**Fix.** That of [FI12](fi12-a-liar-scaled-a-part.md): a part is read only once its decimals are proven.

**Tests.** In `tests/test_premises.py`, `test_a_part_keeps_its_decimals_when_the_list_of_assets_is_late`.

**Cost.** The command waits for the list.
