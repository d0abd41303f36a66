# EX4: With two hosts, the export stands still while the standby is down

State: open

**Who found it.** The tester of the export. No fix has been tried; what follows is that report.

- **Class:** crash, hang.
- **Promise:** it waits "for a database that it has reached once"; "List both servers"; "in the clear unless the server insists on TLS"; `prefer` "falls back to the clear".
- **Trigger:** the guide's URL, with servers that insist on TLS, or with `prefer` and no TLS.
- **Seen:** while the standby is down, the exporter cannot reconnect to the healthy primary, which psql reaches: 4 of 4. With the standby up (`--standby-up`), a restart of the primary ends it with status 1, "no pg_hba.conf entry": 2 of 2. **Control** (`require`, or `disable`): it goes on.
- **Cause:** database.rs:57-65. The driver returns only the last host's error (its connect.rs). libpq falls back for each host.
- **Fix:** go through the hosts yourself, each with both modes. That also gives each its own line of the password file.

**Test.** [`ex4_standby_down.py`](../../tests/known-bugs/ex4_standby_down.py), which is expected to fail.
