# RE6: `notices --follow` does not end when its reader has gone

State: open

**Who found it.** The tester of the clients' record. No fix has been tried; what follows is that report.

- **Class:** hang (minor). Plain use: `tallyrun notices M --follow | head -1`, or `| grep -m1 settled`, blocks the shell for good. If a back office's reader crashes, the pipeline stays up and throws every notice away, so no supervisor restarts it.
- **Promise:** N59 (a closed pipe is forgiven), and `output.rs:66`, "Lets a reader such as `head` stop reading". No sentence says in so many words that it ends.
- **Cause:** `cli/src/output.rs:70` does not note a `BrokenPipe`, and that note is all that ends the loop at `notices.rs:49`. **Fix:** note it, end the loop, and exit with 0.
- The control leaves `--follow` out.

**Test.** [`re6_follow_into_closed_pipe.py`](../../tests/known-bugs/re6_follow_into_closed_pipe.py), which is expected to fail.
