# A client asks around before it believes an epoch

**The problem** is [R85](bugs/r85-a-home-with-retired-keys.md). No signature shows that an epoch still lasts, so a client needs something that a thief of old keys lacks. It has its list of addresses, which TLS ties to their operators.

**The rule.** Nothing is verified or followed unless more than a third of the addresses have confirmed the latest epoch within the hour. It sits in the one function through which every answer passes.

**Why a change of epoch needs no new poll.** If epoch e lasted at the time of the poll, its keys are good for an hour more, and so are those of every later epoch. So within the hour one validator's proof is
enough, as it always was, and a busy client never waits at an epoch's end. The first draft tied each confirmation to its epoch, which would have put a round trip to a third of the network into every change.

| Question | Chosen | What lost, and why |
|---|---|---|
| Refuse an old memory by its date, as light clients do? | No: renew by asking | Every new client, and every client after a weekend, would need a person with a checkpoint. A network in its first epoch has none to give |
| A third of what? | Of the client's distinct addresses | `tallyrun epoch` took f+1 of the latest committee if that was fewer. An invented epoch can have one validator, and then the liar confirms itself |
| What confirms an epoch? | Showing the end that began it, and none after | An empty list alone. Honest validators also have nothing to say about an invented epoch 5, so they would have confirmed it |
| A liar and a validator that missed the end are two of four | One well-signed end rules the epoch out, and the poll waits up to 500 ms to have heard from all but a third | The first third to agree: the nearest two win. Waiting for all but a third without a limit: no read while the chain is stalled for want of a quorum |
| When is an end remembered? | When more than a third show it | On one address's word, the liar's rival end comes first and is never replaced |
| Where is the time of the poll kept? | In the client, and for the command line in a file of its own | In the saved memory. That changes a format which four kinds of reader and the export's database hold. It would also let a poll of one address vouch for a client that has others, and a time of day alone can be set back |
| Which clock? | The greater age by the time of day and by a steady clock. The file also names the machine's boot | Either alone: the first can be set back, and the second stops while a machine sleeps |
| Passes | One is sent if it is at hand, and signed only after `rate_limited` | Signing one for each of 100 validators would keep a slow device from the pass that the first envelope needs |
| A disputed end | Stop and say so | Replacing the memory by the addresses' word. Then a third of the addresses could undo what a client has verified, and nobody would check what it had reported |

**Cost.** On a simulated clock, with 200 ms to open each connection, a new client's submission takes 200 ms with the poll as without it. With three of ten addresses silent or lying it waits for nothing.
A client that reads once a minute for 150 minutes never waits, although the first try at each renewal fails. A poll is one request to each address in the first epoch, and two later, one of which brings an epoch's record.

**What is left.** A thief who also answers at more than a third of the addresses, counting validators that have missed the end, still deceives a client that has not seen it. Two names of one machine count twice.
A client that was given false answers, and no false end, learns the true end without noticing that it was deceived.
