# What outlasts its cause

Most late recoveries were of one kind: something learnt during a fault outlasted it. This lists the timers, pauses, debts and estimates of the validator and the client
that can do so by more than a second. It comes from reading their constants and rules, and was not measured.

## Those that can keep a payment out

| What | After its cause, at most | |
|---|---|---|
| A disbelieved jump of the clocks | 10 min | If a quorum's clocks were truly corrected: [OP12](bugs/op12-slow-boot-stops-payments.md) |
| A lane's credit, and a party's debt to it | 256 s and 512 s | Both come back steadily, and with each paid envelope: [K17a](bugs/k17-bad-lines.md), [O41](bugs/o41-backlog-after-an-outage.md) |
| The patience with a snapshot's source | A silence of 7.5 s, doubled by each failed download | It starts afresh after an isolation ([LI20](bugs/li20-patience-earned-in-isolation.md)). It holds up commits only if the quorum needs that validator ([K6](bugs/k6-laggard.md)) |
| A slowed rate of the uplink | 8 s | [E10](bugs/e10-line-that-grows-again.md) |
| The long waits for batches on a full line | 5 s | They end sooner if [the rate has grown](grown-line.md) |
| Admission at the pace of the uplink and of execution | 5 s | It narrows, and does not close |
| A client's connection that has fallen silent | 3 s, or 8 s with HTTP/1 | The envelope has gone to others by then |
| An envelope's next round of standbys | As long as its age | Only for an envelope of the outage. Once a younger one has passed it, 2 s |
| A client's pause between inquiries | 4 s | It delays a verdict, and no commit |
| A link that is unheard, and its new dial | 1.75 s | |
| Δ, by slow syncs | 2 s | By round trips, until the next one. By failed views, until the next commit |
| A pause that a refusal asks for | 2 s | A validator that has diverged asks for more, of which a client grants 30 s |

## Those that only change whom one asks, or what is done in the background

| What | At most |
|---|---|
| A client avoids a validator, unless there is no other | 128 s |
| A client draws standbys for each envelope | 30 s |
| A client keeps to HTTP/1 | 60 s |
| A benched leader loses its turns | 1,024 blocks for each that is benched |
| A peer that did not answer is asked last | 10 s |
| A peer that sent a bad signature is checked apart, and rationed | 10 min |
| Bulk is served at less than its budget | 10 s |
| A gap in history that nobody could fill is left | 16 s |
| A seat's address is not looked up again for the proofs of epochs | 60 s |
