# Attacking cover

A tester who did not write [cover](cover.md) attacked it as a member, an accomplice, a price poster and a thief, by reading the code and on real validators.
**No way round the invariant was found.** The finds were in what surrounds it, and all were fixed before the release.

## The finds

| Where | What went wrong | How it showed |
|---|---|---|
| The settler | It changed the validator that lists the covers only after a pass that had settled nothing. A member that booked a tiny net for every 20 ms kept each pass busy, so a liar that listed no room held up a covered gain for as long as that went on | On real processes: 40.6 s, against 0.6 s without the stream. With the fix, 0.2 s |
| `obligations --due` | It said that the debtor lacks cover when the creditor's prices had expired. A member that would not pay could give the house a line, and so have the house blamed | On real processes, before and after the fix |
| `prices`, `line` | They took their unit from the present bid of cash, and kept each `pledge_limit`. After a lying poster the house could not post at all, or its credits counted 10^9 times, and the poster's limits stayed. `--afresh` came from this | By reading. The recovery was then run with the recovery key |
| The settler | A release from another account, or a member's own line to the house, voided sets, and the innocent legs got the penalty | By reading |
| `agreed_lines` | f+1 had to agree on the amount of each credit, which any member can change in every block | By reading |
| Snapshots | A false chunk of cover could take eight times its 16 MiB once decoded, as in [LI31](bugs/li31-manifest-grows-when-decoded.md) | By reading |
| The manual | A claim cannot match once the credit has been lowered by it, since it then counts twice. And a thief can pledge its victim's assets to an accomplice, from which only a close-out frees them | The second on real processes |

## What held

| Attack | Result |
|---|---|
| The check passes if no room was made for a pair. So a trade came from an account that was opened in the same envelope or group, or whose id a failed group had given to another member | `uncovered` each time |
| A release and a trade for the same room, a release in a group that fails, a pledge and its release in one block, a sweep of a pledged account | The room was given once, and the pledge stayed |
| Gains and losses of 2^64 - 1 units, where the room is counted in larger units | The cover was exact, and stayed above 0 |
| A thief of the house's key removed a line, appointed a poster and posted false prices | While the house was suspended nothing was released or posted, and the recovery key restored its line and prices |
| A mandate's limit by due date: granted in the block of the trade, revoked and granted again, and over four days of the governors' clock | Each limit was exact |
| 500 days of that clock, with a restart after each jump | A net on a line stayed, and then settled. One whose line was removed lapsed at its next turn. All four audits agreed |
| Protocol 2, with each validator changing between 0.4.1 and the new code at every restart. The check from outside of 0.4.1 ran `quotas --clearing` and `suspensions --clearing`, with its rules of safety | Both were clean |
| The raise with about 3,000 standing obligations, under load, then restarts from snapshots and deltas of both protocols, and an empty disk. Twice | All 15,780 trades matched, and each line's worth was that of its obligations |
| `soak --cover` with fresh seeds | 2 million transactions in 616 rounds, and none differed from serial |

By reading, nothing was found in the rounding of rooms and parts, the undoing of sums, what the hashes cover, the proofs of lines, or the ties of a settler without lines.

## The check from outside

[Its](../tests/outside/README.md) schedule `cover` has a gang of three, a venue that books and settles whatever they ask for, two rival settlers, jumping prices, close-outs and the faults of `mixed`.
The desk's six members also give each other lines, so that amendments, rings, waivers, quotas and suspensions all meet them.

Its model follows the manual, and agreed with the validators at the first run. It is less independent than the older parts, since its author had already read the Rust as an attacker.
The judge of the invariant shares nothing with either. It catches the control `sabotage_cover`, and each of seven planted faults.

The old judge of the settler worked out the settler's own prices. It now demands that a set has all due nets of a pair without a line. That leaves no gain to pay first, so it is stricter.

After the fixes, commit `d550d11f` ran with the fresh seed 565758645 and all rules: `clearing`, `deltas --clearing`, `cover`, `quotas --clearing --cover`, `suspensions --clearing --cover --churn` and `advices --cover`.
All were clean, with 347,177 transactions replayed and 723 faults. The judge objected to `sabotage_cover`, and caught all 21 planted faults.

## Not tried

- Blocks that are full of the new kinds, on real validators. `tallyrun-lab costs` times them in one process.
- The limits of 1,024 lines, 16,384 prices and 128 pledges, and the renewal of an obligation, in the check from outside. Its runs have 100 members and last a minute or two.
- The settler on a line among more than four validators, and the member's page.
- Random restarts, stale plans and false lists all at once, for pairs without a line. The unit test that did so went with the settler's own prices. `tests/test_clearing_settler.py` tries rivals, a pause and a false list one by one.
