# R22: `patience` had no effect while any validator was down

State: fixed

**How it showed.** With three validators refusing and one not listening, a call with a patience of half a second lasted until its deadline.

**Cause.** A request that failed might have delivered the envelope, and the client would not give up on such an envelope, lest it be called refused.

**Fix.** Giving up is now always safe ([R4](r4-refused-but-settled.md)). So only a validator's word that it has the envelope keeps an impatient caller
waiting.

**Tests.** `an_overload_is_reported_before_the_deadline_while_one_validator_is_down`, and two cases of the shared transcript `refusals.txt`, one of which pinned the old behaviour. They fail without the fix.

**Cost.** An impatient caller hears `Unknown` sooner, and must submit again. The simulator's check that a refused envelope is neither held nor admitted used to follow
the verdict. It now applies whenever every answer about that envelope was a refusal.

**Review.** By reading: a liar's `pending` still keeps an impatient caller until its deadline, which is no wrong answer.
