# U25: among 300 validators, one that is short of processor time loses its links

State: open

**Who found it.** The authors, with the lab on 300 machines.

**How it showed.** On two cores each, `quayline-300` with the seed 1799583075 [stopped within seconds](../separate-machines.md#three-hundred-validators-on-two-cores-each), and stayed down for the whole run. The machines' traffic went through tunnels on the same cores.
On four, with the seed 1799594430, it [committed until a third were killed](../separate-machines.md#three-hundred-machines-of-4-cores). The quorum then needed a dozen validators whose hosts withheld one or two of their cores, and commits did not resume.
They were sent up to three times as many packets as the others, also after the load had ended.

**Cause.** We [traced it in a simulation](../starved-links.md), and not on those machines. A thread that had fallen 1.25 s behind with reading took all of its peers for unheard, and dialled them twice a second.
Each attempt brought in 13 packets, which overflowed the listening socket, and the dialling took the time that reading needed. That went on when the thread had as much time as before. Repairs and reports played no part.

**What is fixed.** A peer is unheard only if nothing of it has been read, and a thread that is behind tries only 20 peers a second again. After a pause of over 6 s, links can take 130 ms longer to come back.

| Shown | Where |
|---|---|
| After a shortage, all 299 links are back in 3 to 5 s, where it took 10 to 16, and a fiftieth as many packets are dropped | On real sockets, between two processes that run only the links |
| The old code never recovers with a share of a core that had been enough, and the new code does. The extra packets are handshakes | Only in simulation |
| Whole validators recover, also when many are slow at once, and commits resume | Nowhere |

**Why it stays.** While a thread has less time than its links' usual traffic takes, they still go down and come up by turns, and with four fifths of that time they deliver two thirds of the frames. A wait in a socket is not reported as a queue, so no peer slows down for it.
The simulation also explains only 1.5 times the usual packets. The rest may be what consensus sends again, or copies and repairs for what the tunnels lost. And 300 machines have not run the fix.

**Test.** In [`starvation.rs`](../../crates/net/src/simulation/starvation.rs), `a_thread_that_is_a_little_short_keeps_its_links` is expected to fail. The other four tests there are of the fix.
