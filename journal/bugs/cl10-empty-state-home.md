# CL10: With `XDG_STATE_HOME` set but empty, reads can go back

State: fixed

**Who found it.** The tester of the clients.

**How it showed.** With `XDG_STATE_HOME=`, a payment was certified at height 19, and the next read, from another working folder, was of height 11.

**Cause.** The empty text was taken for a path, so each working folder had a memory of its own.

**Fix.** An empty value means the usual folder. Any other relative path still counts, although XDG would ignore it: its user has chosen it, and would silently lose the ends of epochs that are kept there.

**Where else.** No SDK reads that variable.

**Test.** `test_an_empty_state_home_means_the_usual_one_in_every_working_folder`.

**Cost.** What such commands have left in a `tallyrun/` of their working folders is no longer read.
