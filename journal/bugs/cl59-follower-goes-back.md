# CL59: Python's follower went back to its last transaction, and died if that was pruned

State: fixed

**Who found it.** The tester of the clients' record.

**How it showed.** On a quiet chain under retention, a follower at height 211 raised `pruned`, although all validators held 93 to 220.

**Cause.** When an epoch's end overtook a page that it held, it began again after the last transaction that it had handed out, however many empty blocks had come since.

**Fix.** It begins again at the last block that still counted. Java's and Rust's followers were not changed.

**Test.** `test_it_does_not_go_back_over_empty_blocks`. It fails without the fix.
