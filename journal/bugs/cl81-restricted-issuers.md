# CL81: a restricted issuer could not list the parties, nor redeem with its own key first

State: fixed

**Who found it.** A broker's day by the manual, under `readers = "members"`.

**How it showed.** `tallyrun parties` was forbidden, though the manual says that an issuer sees names and keys. `redeem --once` failed with `cannot read account` unless the member's key came first. And with the network down,
the monitor's health said `cannot read account 4294967296`.

**Cause.** `parties` knew only the full list. `--once` read the account, with the first key's pass, to learn whose id it uses. The monitor reads the account that never exists to get a proven height, and reported it like any other.

**Fix.** `parties` falls back on `/v1/directory`. A redemption needs the key of the account's member, so where one member signs, nothing is read. The failed read of a height says that.

**Tests.** `test_a_restricted_issuer_lists_the_parties_without_their_business`, `test_a_restricted_issuer_redeems_once_whichever_key_comes_first`, and an assertion in `tests/test_services.py`.
