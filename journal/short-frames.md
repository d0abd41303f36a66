# Frames that grew with the square of the network

**The problem.** Acknowledgements and proposals name every lane by a tip of 41 bytes. In a congestion each of 300 voters would send the coming leaders 12 KB every 40 ms, which is over 600 Mbit/s into each.
A proposal to all is 3.7 MB. And validators of 0.4.1 must be able to run beside those that do better.

## Who knows which frame

| Option | Verdict |
|---|---|
| A new version of the wire | Peers of two versions refuse each other, so operators could not upgrade one at a time |
| New frames only under a new protocol version | Nobody gains until the governors raise it, and each later frame needs another version |
| A new frame that lists the kinds | That is itself a frame which 0.4.1 does not know |
| **The release that a peer names when its link comes up** | 0.4 already sends it. A false name changes only what the liar is sent |

We do not forget a name when a link goes down, since the peer may not have noticed, and would then not say it again. After a rollback the old release ignores unknown kinds for the second until it has named itself.

## Acknowledgements

A lane takes three bytes: twelve bits of its sequence, and twelve of a hash. **The first idea, four bytes of the batch's id, is unsound.** An author finds two forks that agree in them with 65,000 tries. Leaders would then take
voters to hold a fork that none has, although acknowledgements are the very defence against that author. So each message has a random salt, and a fork would have to fool more than f voters, each with its own. Among fewer than 16 that is too few, and whole tips stay.

We also thought of naming only the lanes that are beyond the voter's head. But under load nearly all are, and a leader whose parent is older needs the others.

A leader still hears n marks from each of n voters. So a voter pauses between messages for as long as keeps all of them together under 32 Mbit/s, which is 80 ms among 300 and changes nothing up to 230. With headers and the second copy, that comes to about 64 Mbit/s into a leader among 300.
This is reasoned from the sizes. No run among 300 has measured it.

## Proposals

A proposal names only the lanes that its block extends, at 36 bytes each. It waits for its parent among the parked proposals, as a whole one does, so the timers see no difference. We first meant to complete it before the core, but a parked proposal
counts as a sign of its leader.

**With every lane busy this saves only an eighth,** since every hash is new. With a third of the lanes busy it saves 70%. Short ids, as in Bitcoin's compact blocks, would save nine tenths. But a voter that lacks a batch could then neither name it
nor check the leader's signature. One lane that withholds would cost an honest leader a round trip more than its timers allow. So a leader's bytes still grow as n², and among 300 busy lanes take 28 ms of a line of 1 Gbit/s.

The counts by kind showed another such cost. When a leader has the QC, it sends the parent block whole to each peer whose vote has not come, which is a third of them. Among 16 that is half as many bytes as the proposals. It is not urgent, the proof of liveness needs it, and we left it.

## Batches that were fetched in vain

On narrow lines, fetched batches were 6% of what a validator received. We counted the requests in a run of 16 validators on lines of 6 Mbit/s that were overloaded. Gaps in lanes made up three quarters of the work that was asked for, and **81% of what came in answer was held already.**
A gap was asked of a near peer and of the author at once. But the author's link repairs its losses as soon as the author could answer, and on the same full line.

Now the author is asked only if the near peer has not closed the gap, if the lane has forked, or if the author was lately silent, since a link that was down has dropped frames. That halves a first request. We did not measure it again on narrow lines.
On lines with room, `national-scaled` fetched nothing in three runs.
