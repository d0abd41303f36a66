# RE10: A follower of notices that is behind gets none, if its timeout is under 5 s

State: fixed

**Who found it.** The tester of the clients' record.

**How it showed.** After 70 s of 40,000 instructions a second, `notices 20 --follow --timeout 1s` printed nothing for 30 s, although 1,385 notices waited.

**Cause.** The validator went on loading old blocks until the page was full or its 5 s were up. The client hung up before that, and began again.

**Fix.** A page leaves 200 ms after its first notice was found.

**Why in the validator.** A shorter `timeout_ms` would not help a caller that cancels its calls, which has named no time. Keeping the question open across calls would not help Python, whose generator ends at a timeout.

**Where else.** All SDKs and the command line were affected, and so was plain HTTP.

**Test.** `a_page_waits_long_for_its_first_item_and_then_leaves_soon`.

**Cost.** A follower that is far behind makes more requests. A validator of 0.4.0 still fills its pages for 5 s.
