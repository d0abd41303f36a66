# SR2: On a slow connection a follower never gets past large blocks

State: fixed

**Who found it.** The tester of overload.

**How it showed.** Over 2 Mbit/s, connections were closed after 31 s and 2.4 MB. After 200 s and 50 MB a follower had not passed 7.5 MB of blocks.

**Cause.** A connection counted as active when a part of an answer was handed to the HTTP library, and a binary page is one part. HTTP/2's pings closed it too: nothing is read from a client while writing to it is blocked, so its pong went unseen.

**Fix.** The socket tells the connection of each 16 KiB that leaves. `TCP_NOTSENT_LOWAT` keeps the system from taking megabytes ahead, behind which that progress would not show. TCP's own probes replace the pings.

Reading while blocked would have saved the pings, but that rule is what bounds the replies without a body.

**Test.** `test_an_answer_that_is_flowing_is_not_cut_off`, and `test_an_answer_that_nobody_takes_is_cut_off` for the other side.

**Cost.** A client can keep its share of memory for as long as it goes on reading.
