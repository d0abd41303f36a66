# CO9: a validator that had only heard the rival's QC stopped the chosen chain

State: fixed

**Who found it.** The tester of the fixes of the core and the settler.

**How it showed.** A validator of the chosen chain had heard a QC of the other, and never seen its blocks. It had no note `FORKED`. After the runbook, the chain stood still for good.

**Cause.** It kept that QC as its highest, and handed it to all who started. They then waited for a block that had been moved away.

**Fix.** At first the runbook left out each folder that failed `audit --backup`, which could discard the only survivor ([CO20](co20-runbook-discards-the-chosen-chain.md)). Now `tallyrun choose-chain` makes it forget that QC.

**Test.** `a_folder_that_has_stored_another_chains_qc_goes_on_from_its_own_once_it_is_chosen`.
