# FI8: after the export is begun anew from a snapshot, confirmations are skipped in silence

State: fixed

**Found by** the tester of the files.

**How it showed.** A trade settled between a folder's last run and the snapshot of a new export. `iso advices` wrote nothing and exited with 0, and the trade's last advice stayed `Pdg FUTU`.

**Cause.** The folder's height was compared with the export's end, and never with its beginning.

**Fix.** A folder records where its export began. When that changes, `outgoing/opening.rs` works out what the new one cannot tell, and the command refuses if there is anything.
Validators prune, so an earlier export may be impossible, and a new folder would begin its numbers again. So `--from-opening HEIGHT` accepts the loss. It names the height, so that a script which keeps it accepts no later gap.

**Test.** `test_advices_skip_what_a_new_export_lacks_only_when_they_are_told_to`, which fails on 0.4.0.

**Cost.** A refusal, which takes an earlier export or the operator's word.
