# CO10: restored copies dropped a payment that the survivor had committed

State: fixed

**Who found it.** The tester of the fixes of the core and the settler.

**How it showed.** A validator restarted while it reached only one peer, and followed the chain. The other three disks were then lost and restored. They began a second chain below its blocks.

**Cause.** A QC was stored only with a signature, or at the end of the probe. So after its next start the survivor told of the past.

**Fix.** The highest QC is stored whenever the commits have passed the stored one, unless the disk was lost. `audit --backup` refuses a folder whose QC is older than its chain, or that has none.

**Test.** `the_stored_qc_keeps_up_with_the_commits_of_one_that_signs_nothing_unless_its_disk_was_lost`, and `tests/test_backups.py`.
