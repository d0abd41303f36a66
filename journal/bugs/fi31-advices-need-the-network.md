# FI31: `iso advices` needs the network

State: intended

**How it showed.** The tester of the fixes for files found it. It wrote nothing while the validators could not be reached, which 0.4.0 did.

**Cause.** It now checks the export's last block, so that it confirms nothing from a false export.

**Fix.** The check stays, since a confirmation cannot be taken back. The guide says what happens.

**Tests.** None.

**Cost.** Advices wait for the validators. None is lost.
