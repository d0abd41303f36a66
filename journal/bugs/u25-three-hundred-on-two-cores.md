# U25: 300 validators on two shared cores each lose their links under load

State: open

**Who found it.** The authors, with the lab on 300 machines.

**How it showed.** `quayline-300`, with the seed 1799583075, [stopped within seconds](../separate-machines.md#three-hundred-validators-on-two-cores-each), and stayed down for the whole run. The machines' traffic went through tunnels on the same two cores.

**Cause.** The cores were nearly full before the load began, with 7,000 packets a second in each direction. Under load the sockets overflowed, and links fell silent and were made again, which costs more than keeping them.
We have not traced which packets those are. One suspect is that a link reports five times as often while its delay rises, on all 299 links at once.

**Test.** None. One machine cannot run 300 validators in real time.
