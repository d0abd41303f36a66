# Surveys in the core

**The problem.** The core is polled some two thousand times a second, and each poll looked at every peer and every lane. In a profile of `tallyrun-lab forecast --cases healthy --seconds 2`, with 100 validators, these were its largest parts.

| Part | Share of the whole forecast | What it does now |
|---|---|---|
| The status, which counted who is heard | 5.8% | Takes that from the last review of the peers |
| The status, which selected the fullest lanes | 4.4% | Sums a list that each batch keeps in order |
| Calling the roll, and finding the round trip to a quorum | 2.9% | Only when a peer can have lapsed, has come back or has moved |
| A lane's reach, twice in each survey, with an allocation each time | 3.6% | Remembered until the lane or its base changes. It allocates only for a fork |
| Filing a vote or an endorsement, in a box of its own | 0.8%, and the allocator | Appends it to its claim's list, from which a certificate is made without a copy |

The periods of the surveys are as they were.

The gain has not been measured on real validators.
