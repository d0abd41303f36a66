# RE27: a call ended early, with neither a result nor a reason

State: fixed

**Who found it.** The check from outside, in `lone_snapshot`.

**How it showed.** After two validators had been paused for 5 s, they answered `expiry_too_far` for about 2 s. Calls that had also lost a request to a dead validator returned *unknown* at once, without a refusal.

**Cause.** The client took the two refusals as firm, and ended the call. [The fix of E21](e21-refusal-beside-a-lost-request.md) then withheld the reason, because of the lost request.

**Fix.** A refusal that would be withheld is not firm. The call goes on, and offers the envelope again after `retry_after_ms`. That replaces E21's rule.

**Test.** The client's transcript `refusals.txt`.
