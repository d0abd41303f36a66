# LI13: an offer that was never served deleted a snapshot that stranded blocks needed

State: fixed

**Who found it.** The tester of lying validators.

**How it showed.** After five turns of [LI12](li12-snapshots-in-turn.md), two more offers left 26 heights unserved, 2 runs of 3.

**Cause.** Room for a snapshot is made before its first piece comes.

**Fix.** That of [LI7](li7-no-state-below-stranded-blocks.md), which spares such a snapshot however it comes to be deleted. The attack then left nothing unserved, in one run.

**Test.** That of LI7.
