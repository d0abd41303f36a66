# R89: a client's errors named neither the validator nor what it had waited for

State: fixed

**How it showed.** A slow name server, a dead address and a signer of passes that hung all gave "deadline has elapsed", "timed out", or no reason at all. A proxy's 502 was "an answer that makes no sense".

**Cause.** Errors of sockets were passed on bare, and a call whose time ran out before any request had failed had nothing to report.

**Fix.** A failure to get an answer has the validator's URL and the step that failed. A call without any failure says what its home is waiting for. The statuses that proxies give are explained.

**Tests.** `a_failure_names_the_validator_or_the_proxy_in_front_of_it` and `a_signer_of_passes_that_hangs_holds_up_no_envelope_and_is_named_by_a_read`.

**Cost.** None.
