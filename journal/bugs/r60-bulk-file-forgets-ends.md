# R60: A bulk file that went on with another home folder signed a paid row again, on the word of retired keys

State: fixed

**How it showed.** A run of `tallyrun submit` in epoch 1 left a journal with one envelope in doubt, which had settled. The next run had the file and its journal, as the guide demands, but a new home folder,
as in a container. It reached only holders of epoch 0's keys, believed their statements of expiry, and signed and sent the row again.

**Cause.** The ends of epochs were kept only in the home folder. [R45](r45-outbox-forgets-ends.md) had mended the same in Java's outbox alone.

**Fix.** The journal names the latest end that was verified, before each envelope leaves and when a run ends. A run that does not know that end signs and sends nothing, and exits with 6.
It does not trust the journal's checkpoint by itself, since the earlier run may be the one that was deceived.

**Test.** `test_a_bulk_file_that_goes_on_elsewhere_does_not_believe_keys_that_it_saw_retire`, which failed before with a second envelope.

**Cost.** A new kind of line in the journal, and a sync for each. A run with a new home folder whose first read takes over 3 s stops, and must be run again.

**Review.** Running it found two more ways to pay twice: a kill during a wait ([R64](r64-end-learnt-before-a-kill.md)) and a link to the file ([R65](r65-link-to-a-bulk-file.md)).
The refusal gave dangerous advice, and the guide's way out did not wait for the envelope in doubt ([R66](r66-advice-to-trust-the-journal.md)). All three are fixed.
