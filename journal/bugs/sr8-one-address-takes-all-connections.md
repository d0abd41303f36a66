# SR8: Under a limit of 1,024 open files, one address can take all connections

State: open

**Who found it.** The tester of overload. No fix has been tried; what follows is that report.

- **Class:** security, minor. The packaged unit allows 65,536, and the validator warns at its start.
- **Promise:** P8: one address gets a bounded part.
- **Seen:** `sr8-one-address-takes-all-connections.py`, 2 of 2: beside 512 long polls, 10 of 10 connections from another address were closed unanswered, health included. **Control:** with 4,096 files, none.
- **Cause and fix:** `node/src/api/connections.rs:67` lowers `connections` to 512, and leaves `address_connections` at 512. Lower both in proportion.

**Test.** [`sr8_one_address_takes_all_connections.py`](../../tests/known-bugs/sr8_one_address_takes_all_connections.py), which is expected to fail.
