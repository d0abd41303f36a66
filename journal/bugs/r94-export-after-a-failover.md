# R94: the export stood still for 16 minutes after a failover, and said nothing

State: fixed

**How it showed.** The primary vanished and a standby was promoted, with both in the URL. The export went on after 970 s. Behind a pool of one connection it hung as silently.

**Cause.** Keep-alives do not run while sent data is unconfirmed, and no wait for the database was watched.

**Fix.** `tcp_user_timeout` is 30 s, with which it goes on after 62 s. A connection or a write that takes 30 s is reported, again and again, but not given up: a large block on a slow database would then never be written.

**Tests.** `data_that_a_vanished_server_never_confirms_ends_the_connection` checks the setting, and `a_long_step_is_reported_and_goes_on` the report.

**Cost.** A server that reads nothing for 30 s during a bulk load loses its connection, and the export tries again. Opening and migrating the database are not watched.
