# ST5: A snapshot is thrown away if an epoch ends while it is fetched

State: open

**Who found it.** The tester of storage and the operator's tools. No fix has been tried; what follows is that report.

- **Class.** A delay of one validator, and no lasting hang. Minor: it takes the governors, since a validator may replace its credentials only once an hour.
- **Promise.** P6, N15. **Trigger.** A new disk, peers that prune, 3 million accounts, `serve_mib_per_second = 1`, and an epoch every 5 s.
- **Seen.** `the fetched snapshot is not kept: its epoch has ended meanwhile`, in 2 of 2 runs. One was still out after 62 s, and the other healthy after 37 s. By reading, a seal survives if its epoch had already ended when it was offered, so the script can pass by chance.
- **Cause.** `node/src/sync/snapshots/state_sync.rs:218`. **Fix.** Keep the draft, and ask for a renewed seal.
- **Control.** No epoch ends: healthy after one download of 17 s.

**Test.** [`st5_epochs_outrun_a_download.py`](../../tests/known-bugs/st5_epochs_outrun_a_download.py), which is expected to fail.
