# CL61: one balancer's URL in every line no longer failed over

State: open in part

**Who found it.** The tester of the fix of OP25, which brought it.

**How it showed.** With one validator cut off behind the balancer, 2 of 8 payments had no verdict at their timeout.

**Cause.** A repeated URL got only one connection.

**Fix.** If all lines have one URL, each gets a connection again. It is still one voice.

**Test.** `one_url_in_every_line_gets_several_connections`. It fails without the fix.

**What is open.** With two balancers in lines A, B, A, B, each still gets one connection, and 4 of 16 payments had no verdict at their timeout. To send through all repeats, each count of refusals would have to leave them out, or OP24 comes back.
`so_do_two_urls_that_share_the_lines` is expected to fail.
