# CL52: `NO_PROXY=host:port` was not matched

State: fixed

**Found by** a reader of the clients' fixes.

**How it showed.** The client went through the proxy to validators that the variable named with their ports.

**Cause.** The library's matcher knows only hosts.

**Fix.** An entry with a port counts for the validators at that port.

**Test.** `test_a_client_goes_through_the_proxy_that_the_environment_names`.
