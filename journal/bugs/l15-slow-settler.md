# L15: a million nets take over two minutes to settle

**Open.** `tallyrun-lab run scenarios/clearing-day.toml --validators 4 --seed 1` at 5a46c5f failed with "nets are left 120s after their date". That was one run, with all validators, the load and the settler on five cores of a busy machine.
The members' load met its limits: the worst member's 99th percentile was 1,368 ms, and 1,448 ms in the minute after the date. No promise was broken.

By the growth of the holdings, the first net settled some 20 s after the date, and then about 7,500 did in a second.

- A million take 123 blocks to fall due, which at six blocks a second is those 20 s. The settler waits for the last, since it must know a member's losses before it pays its gains.
- A round has 15,200 legs, and the next is planned only when all of it is certified. So a round took about 2 s.

We have not traced a round. It is 4 MiB of work in one lane, and [a heavy lane is held back](../heavy-lanes.md). The first thing to try is to send its envelopes through several validators, and the second to plan the next round while one travels.
