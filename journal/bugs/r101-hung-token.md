# R101: A token that hung held its caller for ever

State: fixed

**How it showed.** By reading. Only the second caller's wait for the lock had a limit. The first sat in the vendor's library. After a restart of the device, one signature always failed.

**Cause.** PKCS#11 has no way to cancel a call, and the caller's own thread made it.

**Fix.** One thread for each key makes the calls, and callers wait for it until their limit. It skips calls whose callers have left. After an error it logs in again, and repeats the call once.

**Test.** `test_a_token_that_hangs_fails_each_call_in_time_and_signs_again_afterwards` puts a module in front of SoftHSM that hangs or drops the session on demand, for the command line, Java and Python.

**Cost.** A thread for each key. Closing a key whose token hangs takes a second.
