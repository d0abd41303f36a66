# O11: a payment was reported as refused although a validator had taken it

State: fixed

**How it showed.** The home took a payment and was killed. The others, whose clocks were slow, refused it for good. The verdict was `Refused`, and the payment settled.

**Cause.** f+1 refusals for good made a verdict, whoever else had the envelope.

**Fix.** That of [R4](r4-refused-but-settled.md): the verdict is `Unknown`, with that refusal as its reason.

**Tests.** The case "The home has taken it and died" in the shared transcript `refusals.txt`.

**Cost.** That of R4.

**Review.** By reading both SDKs and the command line: the reason is given only with `Unknown`, and nothing signs anew on it.
