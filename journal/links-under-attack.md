# What a review of the rewritten links found

The links had just been rewritten, with a liar and a fuzzer of their own. A review then read them with one question for each
number that a peer supplies: what if it is the worst one? Each finding has a test that failed before its mend.

| Who | Could | Because | Now |
|---|---|---|---|
| One validator | End any other's process with two datagrams | A parcel counted as whole by the shape of the newest shard, and was put together by that of the first. The fuzzer's shards all had one length. | The parcel's own shape decides, and the fuzzer varies the length. |
| One validator | Keep batches off a stated line: 2 of 100 arrived at 40 Mbit/s | The answer to a probe is urgent, and urgent frames go ahead of the line's rate. All other answers were rationed. | A peer gets 25 answers a second. |
| One validator | Go on sending while it had to wait, at the expense of the listening socket | A packet was charged to the socket that it came to. | It is charged to its proven sender, and dropped if that must wait. |
| One validator | Make us keep 4,096 parcels of any size | Only the 64 that its report named were ever given up. | None is kept for more than 6 s. |
| Three of ten | Slow our line to everybody | The mean loss counted theirs, and one of them supplied the number of packets that limited it. | The mean leaves out the f worst. |
| 33 addresses | Use up the handshakes of a validator that restarts | 33 times four is the whole reserve of a network of 100. | A validator's own address always has its four. |
| 33 validators, with 10 Mbit/s of handshakes | Keep two honest ones from linking, for all of a test's 30 s | Liars in debt left the listening socket a fiftieth of the thread, so all that waited in it went stale. | It is sure of a quarter of the budget. |
| A stranger | Flood a link's fresh port | Its socket took packets from anybody, and a refused handshake gave the port away. | The socket is connected. |
| A stranger | Leave a link dead behind firewalls that admit only the peer ports | The wish to move outlived the link, so only fresh ports were tried. | It ends with the link. |

## The line's loss

Leaving out the worst links makes the line slower to see a small loss. In the simulation, with a line of 1 MB/s whose queue holds 15 ms and
twice that load:

| Validators | The frames' share of the line, before and after | Packets that overflowed, before and after |
|---|---|---|
| 16 | 0.61, 0.64 | 4.3%, 4.6% |
| 40 | 0.48, 0.50 | 4.7%, 5.6% |

Capping each link's loss at the (f+1)th worst was considered and not built. That link has usually lost one packet of twenty, so f liars
at the cap would keep the mean above the 1% that holds a slowed line down.

## The listening socket

A connected socket for each attempt to dial would take honest handshakes past any flood. But a seat chooses its own address. A liar could name an
honest peer's, and the socket that was opened for the liar, and left unread, would take that peer's packets. So it was not built.

## Probes

Sending their answers through the thread for queries would have rationed them too. But that thread drops a query when the link is backed up,
and a starting validator needs a quorum of answers. So the latest probe of each peer waits for its turn, and none is lost.

## Still open

Replies with pieces of snapshots, and with skipped history, each share one queue among all peers, so a flood of them can displace an honest
source's. With ten million accounts and one flooder, on a busy machine, a snapshot took 11 and 18 s, against 11 s without it, and 7 and 11 s with
room for each peer. That is too little to tell from noise, so the queues stay as they are.
