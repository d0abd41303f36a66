# LE36: `sign` stopped a net of several trades unasked

State: fixed

**Who found it.** The tester of the clients, from a lead.

**How it showed.** The other member drafted the stop. `sign` signed it, and that member then ended all three trades alone. `waive --stop` refuses the same.

**Cause.** The check of LE34 was made only for a command's options and a file's rows.

**Fix.** `sign` makes it too, unless it is given `--all-trades`. A close-out needs no option.

**Test.** `test_under_protocol_2_no_command_gives_up_a_nets_honest_trades_unless_it_is_told_to`. It fails without the fix.

**Cost.** A stop that is signed offline, as with a recovery key, now needs that option. The error says so.
