# CL36: Over HTTP/1.1 a client opens connections without a bound

State: fixed

**Who found it.** The tester of the clients' fixes.

**How it showed.** One validator of four was behind a proxy that spoke only HTTP/1.1. With 500 tasks that called `lookup`, the program ran out of its 1,024 descriptors.

**Cause.** Since the fix of CL5 a dial outlives its call, but its place in the pool was freed with the call. Each question that another validator answered first left a dial behind.

**Fix.** The dial keeps the place until it has ended.

**Test.** `dials_that_outlive_their_calls_count_among_the_connections`.

**Cost.** While 256 dials to a validator hang, further requests to it wait for one of them to end.
