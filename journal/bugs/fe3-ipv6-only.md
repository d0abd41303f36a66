# FE3: The configs of a ceremony with IPv6 addresses alone do not start

State: fixed

**Who found it.** The tester of operators' ordinary situations.

**How it showed.** A network whose addresses were all IPv6 did not start from the configs as written.

**Cause.** `tallyrun config` always wrote `0.0.0.0`.

**Fix.** It writes `[::]` for the links if any validator's address is an IPv6 one, and for the API if its own is. It looks up no names, so the config's comments say what to write for a name that has only IPv6.

**Test.** `a_config_listens_on_ipv6_where_an_address_needs_that`.

**Cost.** None.
