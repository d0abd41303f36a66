# SR8: Under a limit of 1,024 open files, one address can take all connections

State: fixed

**Who found it.** The tester of overload.

**How it showed.** Beside one address's 512 long polls, 10 of 10 connections from another were closed unanswered, health included.

**Cause.** The limit on files lowered `connections` to 512, and left `address_connections` at 512.

**Fix.** An address then gets at most an eighth, as by default. An operator who lowers `connections` alone had the same hole, so no address ever gets more than half.

**Test.** `test_one_address_does_not_get_all_connections`.

**Cost.** None.
