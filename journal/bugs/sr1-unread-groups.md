# SR1 and SR4: a group whose reports were not read stood still, with all that it held

State: fixed

**Who found it.** The tester of stress and bad input.

**How it showed.** A member sent small groups on HTTP/2 streams without a window, and the validator grew by 11 MiB a second (SR1). One unread group also hung all reads of history from its address (SR4).

**Cause.** A convoy ran only while its answer was polled. Once a report could not leave, even its deadline did not run. Each ticket then kept a whole executed block, and one convoy kept its address's only place on the history threads.

**Fix.** A convoy has a task of its own, at its address's pace, which ends with the request. Only encoded reports wait for the client, and they are charged to its address. If that is overdrawn, the answer breaks off.
Inquiries and the stream of blocks take one step at a time, and hold no ticket and no such place between two parts.

**Tests.** `a_group_whose_reports_are_not_read_is_seen_through` and `a_group_whose_reports_are_not_read_ends_at_its_deadline` fail without the fix. `unread_reports_are_charged_until_the_answer_breaks_off` has the charge.

**Cost.** One more task for each group, and one more wake-up for each part of its answer.
