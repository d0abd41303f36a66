# R69: The guide's way out of a deceived bulk run left the old file where a script could go on with it

State: fixed

**How it showed.** A review followed the guide with a sound home folder, and paid a row from a new file. Then the old command ran again with the deceived home folder, as a script that repeats it on status 6 would.
It signed the same row, the liar passed that envelope on, and it settled too.

**Cause.** The guide said that the journal cannot go on. That holds only for a run that knows the true end, and no run can tell which of the two was deceived.

**Fix.** [The guide](../../docs/connect/files.md) says to end whatever could repeat the command before reading how long its envelopes can settle, and then to move the file away. The command has not changed.

The sound run could close the journal instead. But a deceived run would then close sound journals in the same way, and send their owners down this manual path, so that was not built.

**Test.** None, since only the guide has changed. In the same trial, the deceived home folder sent nothing while the file was away.

**Cost.** None.
