# One key in two places

A trial of release 0.4.1 started a second process with a validator's key, as a mistaken failover would. Nothing refused it. The two took each other's links, one peer counted 73 connections in place of 2, and the first was unhealthy in three of eight probes. They would also sign different things, which uses up one of the f faults.

## The options

They were compared by reasoning, and only the last was built.

| Option | Why not, or why |
|---|---|
| A lock on the data folder | We have it. A standby has another folder. |
| Peers say whether the seat is connected | One liar can say yes. With f+1 it is safe from liars, but a validator that was just killed still looks connected, so every restart would wait for its old links to time out. |
| Peers refuse the second link | That also refuses a true restart, and a thief who is first keeps the owner out. |
| A signer in another process, with a lease | It would be a guarantee. It also puts a round trip into every vote, and is one more thing that can be down. |
| **The first process signs a fresh nonce, which peers relay** | Only the key's holder can make the proof, so one witness is enough, and no liar can forge or replay it. |

## How it works

Before it makes any link, a starting validator gives a nonce to up to 16 peers over their TCP ports. A peer that has heard from that seat within 500 ms passes the nonce on, and hands back the signature. Any other closes the connection at once. The validator starts when most have done that, or after 1.4 s. So silent liars can add 1.4 s to a start, and nothing more.

The signature is for a purpose of its own, over the network and the nonce, so it is of no other use.

## What it does not do

A partition hides the first process. So does a start of both at the same moment, and a first process or peers of release 0.4.1. The guard is also off while a node holds a key that its seat does not have yet: a review showed that a liar with the old key could otherwise keep it from starting. That is why the runbook fences the old machine first. A thief who runs the key does keep the owner from starting, and the error says to replace the key.

The outside check's schedule `twins` needs two processes with one key, so a development setting turns the guard off.
