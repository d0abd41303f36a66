# CO7: validators of the chosen chain handed the rival's QC back

State: fixed

**Who found it.** The tester of the fixes of the core and the settler.

**How it showed.** Their operators followed the runbook one after another, and the chain stood still for good. So it did if one of them had heard that QC and never seen its blocks, which is [CO9](co9-rivals-qc-without-its-blocks.md).

**Cause.** [RE14](re14-chosen-chain-never-goes-on.md)'s fix lowered only the stored QC, and the running validator still answered probes with the rival's.

**Fix.** It hears nothing but requests for history. The runbook stops all before any starts.

**Test.** `its_disk_keeps_no_certificate_of_the_rival_and_it_signs_nothing_more`.
