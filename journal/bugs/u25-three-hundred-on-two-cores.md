# U25: among 300 validators, one that is short of processor time loses its links

State: open

**Who found it.** The authors, with the lab on 300 machines.

**How it showed.** On two cores each, `quayline-300` with the seed 1799583075 [stopped within seconds](../separate-machines.md#three-hundred-validators-on-two-cores-each), and stayed down for the whole run. The machines' traffic went through tunnels on the same cores.
On four, with the seed 1799594430, it [committed until a third were killed](../separate-machines.md#three-hundred-machines-of-4-cores). The quorum then needed a dozen validators whose hosts withheld one or two of their cores, and commits did not resume.

**Cause.** Even an idle validator takes in 7,000 packets a second. Once its socket overflows, its peers send it up to three times as many as the others get, and its links fall silent and are made again, which costs more than keeping them. That lasted after the load had ended.
We have not traced which packets those are. The suspects are repairs, and that a link reports five times as often while its delay rises, on all 299 links at once.

**Why it stays.** The remedy is a change to the links' control of congestion, and only 300 machines can show whether it works.

**Test.** None. One machine cannot run 300 validators in real time.
