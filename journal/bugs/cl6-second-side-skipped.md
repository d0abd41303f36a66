# CL6: In an overload, a client can skip a valid second side until it expires

State: fixed

**Who found it.** The tester of the clients.

**How it showed.** A trade's second side, valid for a day, was sent after the date in its id by a client with a line. It expired after 31 s, while 1,299 other envelopes were certified.

**Cause.** The client skipped signed envelopes at the end of a period, and took that date for the time at which any side goes stale, although it binds only the first. It cannot know which side it sends.

**Fix.** Periods are gone. Signed envelopes keep their order in line, and what is to be left out is [turned back unsigned](../window.md), with an error.

**Test.** None is left, since the client no longer looks at an instruction's dates.
