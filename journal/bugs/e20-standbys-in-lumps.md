# E20: with a third lying, shared standbys made the worst member wait up to a third longer

State: fixed

**How it showed.** After [holds in groups](../groups.md#holds), single runs of `liars --validators 40 --loss 0.1 --seconds 20` were worse than at 9f4fade: 5,280 ms against 3,840 for the mixed gang. The simulator showed nothing,
since its members still drew standbys for each envelope. Once they gathered as the client does, it showed the same.

**Cause.** A group's three standbys are all liars about once in 40 times. If its lead lies too, all 200 ms of its envelopes wait for the next round, 2 s later. That is 1% of a run of 20 s, so one such group
decides its member's p99, and among thirty members with a lying home some have one. Drawn for each envelope, the same bad luck is spread over all of them, and stays beyond the p99.

**Fix.** A standby's report of a rescue now tells the client that sharing is unsafe, unless it comes too early to be true or from a validator that is avoided.

- Each envelope draws its own standbys for 1.5 s, and for 30 s once the result has proven the lead late. Their holds still travel together. At first the report alone brought the 30 s, but a healthy chain
  rescues one envelope in a hundred needlessly, so many clients would never have shared.
- Envelopes that had shared theirs, and went to the same lead before the rescued one, go to the rescuer too. That is a second before their next round.

**What was tried.** The worst member's p99 in ms, by `forecast --members --validators 40 --seconds 16` with the seeds 1 and 2. Any change reshuffles the chain, which moves a figure by up to 500 ms,
so the last column has the mean excess over the worst second's p99 of all members, which is the lumps' own part.

| Standbys | `withholder` | `junk` | mixed | `sitter` | Excess |
|---|---|---|---|---|---|
| drawn for each envelope, as in 0.3.0 | 3,156; 3,156 | 3,616; 3,444 | 3,036; 2,584 | 5,720; 4,932 | -111 |
| shared | 3,008; **4,696** | **4,348**; 4,076 | **3,908**; 2,888 | **6,924**; 5,644 | 688 |
| four shared | 3,036; 3,172 | 2,668; 3,532 | 3,044; **4,428** | 5,748; 4,792 | 268 |
| shared, and older ones follow a rescue | 3,148; 3,752 | 2,512; 3,804 | 3,080; 2,880 | 6,104; **6,548** | 257 |
| shared until a rescue | 3,168; 3,020 | **3,928**; 3,112 | **3,832**; 2,532 | 5,972; 4,884 | 276 |
| both | 4,008; 3,168 | 2,500; 3,288 | 3,068; 3,696 | 6,196; 4,720 | 168 |

In the last row every envelope followed a rescue, which made half as many copies again. Now only those do that shared their standbys.

On real processes, with the seed 81723, the mixed gang then gave 3,488 ms, and `withholder` 2,544 where 9f4fade gave 2,736. At 2a8d9a8c, `junk` gave 3,008 against 3,280, and `costly` 5,440 against 7,552. Those are single runs.
`link-abuser` gave **3,744**, which was [E23](e23-left-with-a-cut-off-home.md).

**`sitter` still adds 0.7 to 1.7 s** to what its slow leaders cost alone, since a rescue must wait for one of their blocks to pass the envelope by. Three further changes each moved it by under 200 ms in three seeds: an avoided home as a
fourth standby, two more standbys while the lead is not the home, and not waiting for the execution of what was proposed before the hold.

**Tests.** The client's transcript `liars.txt`. The simulator's members now gather by the client's own code.

**Cost.** One false report makes a client's holds cost the validators what they did in 0.3.0 for 1.5 s, and has a few hundred milliseconds of its envelopes ordered twice. The liar is then avoided.
