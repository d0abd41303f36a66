# OP25: seats that were gone were still asked, and waited for

State: fixed

**Who found it.** The testers of the clients, of their record and of backups.

**How it showed.** With the home down and eight silent gone lines, `account` took up to 11.3 s instead of none. An expelled host served lists, and led 3 of 10 payments. Python was not affected.

**Cause.** [OP20](op20-seats-that-have-left.md) left them out only where addresses confirm an epoch. The roster and six loops went through all places.

**Fix.** The way to a gone place is closed, so no code can dial it. The roster and those loops have only `Client::places`, which also leaves out a URL's repeats.
Dropping the lines, as Python does, would have moved the places, which are seats in `--validator`, `status` and Java's `home`.

**Cost.** A URL that is listed several times gets one connection at a time, [unless it is the only one](cl61-one-balancer-in-all-lines.md). `status` does not ask a seat that is marked by mistake, and says that it is marked.

**Test.** `they_are_never_dialled_although_all_others_are_silent`.
