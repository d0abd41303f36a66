# Motions, governors and seats

A review of the second version found several ways in which one governor, one seat or one party could do more than it should.
The options below were weighed on paper, and only the chosen ones were built. Each has a test in `crates/state/tests/state` that
failed at adf62e6.

## An approval that outlives its occasion

**The problem.** With a threshold of two, a dishonest governor opened a twin of an honest one's motion to reinstate a party, and let
the twin pass. The first stayed open. Four weeks later, after the party had been suspended anew, the dishonest governor reinstated it alone.

| Option | |
|---|---|
| A proposal joins an open motion for the same decision | It ends exact twins. But an old motion for other quotas, or for the opposite, could still undo a later decision. |
| A decision closes the open motions that are equal to it | The same gap. The holder of a key can also make two admissions differ in nothing but the proof. |
| A decision closes all open motions | Nothing stale is left, but ten admissions could then only be decided one after another. |
| **A decision closes the open motions that share a subject with it** | `Decision::subjects` has no default case, so a new kind of decision has to name its own. |

An approval still stands for up to 30 days while nothing is decided on its subject. Its governor can withdraw it.

## Changing the governors

Lost keys used to add up until nothing could be decided. The open question was what becomes of open motions. Striking out only the
approvals of removed governors is not enough: under a lower threshold a motion could then have enough approvals without having been
carried out, and the next governor to touch it would decide alone, on approvals that were given in the belief that more were needed.
So a change of governors closes all motions. It is rare, and proposing again is cheap.

The decision always states the threshold, so that nobody has to work out what removing a governor does to it. A new key needs a proof
of possession, which together with the check of the threshold means that the new governors could all sign when they were proposed.

## A voting key that has been announced

The proof of possession signed only the key itself. Any seat could copy both from an open motion and register them first, so that the
newcomer failed with `key_in_use`. The proof now also signs the network and the identity key, and the identity key's own proof names the
seat and the voting key. A founder cannot sign the network's id, which is a hash of its proof, so it signs a hash of the network's name.

Identity keys and parties' keys could not be taken in this way, since their proofs already named the seat or the party. The proof of a newcomer
or of a new governor names no holder, but only a decision of the governors can use it.

## How many epochs the seats can force

**The problem.** Each seat could end an epoch every hour, by replacing its credentials with the same ones. The figures are worked out from
[those of one change](epochs.md#measurements) among 100 validators: a proof of 15 KB that takes 4.5 ms to verify, and a pause of about 0.7 s.

| 33 liars | Epochs in a year | Kept by every node | A new client verifies for | Paused |
|---|---|---|---|---|
| Once an hour each | 289,000 | 4.3 GB | 22 min | 0.6% of the time, nearly all that a p99 can hide |
| **Four in hand, and one more every 30 days** | 528 in the first, then 402 | 8 MB | 2.4 s | 0.001% |

Each observer adds as much as one liar does. We also weighed letting all seats together end one epoch an hour, with the changes waiting in
the draft. Liars could then keep the draft full, since it holds at most f changes, and so keep out both an honest validator's new key and
their own expulsion. A longer wait with nothing in hand would leave a firm that has mistyped its address cut off for a month. The
hour between two replacements stays, so the liars' first 132 epochs take three hours, in plain view of the governors. A seat that has
none left and loses its key is expelled and admitted anew, as it would be if a thief had been quicker.

## Declarations that are lies

The rule has [since been changed](bugs/k16-early-protocol.md) to all n.

The ledger lets the governors raise the protocol version once n-f validators have declared it. If f of those lie, f honest validators may halt
at the change, and the liars can then stop the chain until those have been upgraded. That is so, and we left it. It costs time and never a right answer.
No count short of all n rules it out, and to ask for all would give every liar, and every validator that is down, a veto on the release that mends its
attack. The ledger's count is only a guard against a slip. The governors decide, `tallyrun status` names who is not ready, and
[the runbook](../docs/operate/upgrading.md#the-governors-raise-the-protocol-version) tells them to wait for all. Once all have declared, lies do no harm.

## A holding that another keeps alive

A party with no room for holdings added one share to each of a hundred that another member had bought. When that member sold what it had
bought, the holdings stayed, and stayed on its count.

Forbidding a party without room to deliver does not help, since adding to a holding uses no room, so that a party with room for one can do the same.
Moving the charge to the last sender would let the holder shed its own holdings on whoever pays into them. A sound rule needs a payer for each
share, or the holder's consent to each delivery, and with either a delivery would read the balance, which serialises a block. So the promise now says what is true:
nobody else can raise a party's count above what that party has itself opened, and a sweep empties a holding whatever was added to it.

A sweep of nothing used to pay for a holding that a trade opened in the same block. That was a plain fault, and is mended.

## The port for the epochs' proofs

A validator that has missed a change of its own keys has no link, and only the TCP port to learn of it. That port had 16 places, each held for three
seconds by a connection that said nothing, so sixteen addresses closed it.

| Option | |
|---|---|
| More places | It only takes more addresses, and one IPv6 customer has thousands. |
| The asker signs its question | A lying validator that is asked could repeat the question to all others, and use up the asker's place. A challenge needs a round trip, during which the asker is a stranger again. |
| A newcomer displaces the oldest connection | Holding a place gains nothing. But enough addresses that connect quickly still push an honest asker out before its answer. |
| **That, and a separate room for the addresses of the seats** | Strangers cannot touch a seat at all. Among the seats the host with the most connections loses one, and hosts take turns. |

Each room sends at most 8 MiB a second. A node that dials from an address other than its seat's is a stranger, and more than 64 hosts that keep
connecting can still keep it out.
