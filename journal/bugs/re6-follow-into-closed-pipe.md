# RE6: `notices --follow` does not end when its reader has gone

State: fixed

**Who found it.** The tester of the clients' record.

**How it showed.** `tallyrun notices M --follow | head -1` never ended.

**Cause.** A closed pipe was forgiven, and nothing else ended the loop.

**Fix.** The command watches its output, and exits with 0 once the reader has gone, even if no further notice comes.

**Where else.** The SDKs print nothing. The settler and the export have work beside their output, and rightly go on.

**Test.** `test_following_notices_ends_when_their_reader_has_gone`.

**Cost.** None.
