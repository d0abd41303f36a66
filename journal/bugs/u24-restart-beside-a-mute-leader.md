# U24: a restart beside a mute leader can take over 5 s if an epoch ends

State: open

**Who found it.** The developer who mended [C54](c54-views-lost-beside-a-mute-leader.md), though only with a patch that was left out.

**How it shows.** Of the seeds 3,000 to 17,791 of `sim --epochs --liars mute-leader --validators 5`, two have no commit in the new epoch within 5 s: 12905 and 17791. Nothing is lost.

**Cause.** In both, these add up. The times are in ms after the healing.

| | 12905 | 17791 |
|---|---|---|
| Rule 6's two views are over | 627 | 392 |
| The liar's turn has failed | 1,715 | 1,564 |
| The first commit | 2,506 | 2,374 |
| The liar's second turn has failed | 3,648 | |
| The epoch has ended | 4,630 | 3,053 |
| Two views of the new epoch are sat out too | | 3,744 |
| The liar's turn in that has failed | | 4,587 |

**Why it is open.** The two views after a start are a rule of safety, in each epoch. A bench that acts sooner, or outlasts an epoch, changes who leads, and so takes a new version of the protocol. Neither was built.

**Test.** The run `sim-late-restart-1795` in `.ci/seeds` is expected to fail. Moving the decision to sync into the core drew all seeds anew. The bug then showed in 1254 and 23380, of the 13,500 that were run, so at the same rate as before.

Asking a near peer first for a gap gave some seeds another course. In 1795 the liar now gets three of five views after the healing, and a second reader confirmed that this is the same bug. Of the first 15,000 seeds, one failed before that change and three after it (1254, 1795 and 7349). Those counts are too small to tell the rates apart.

Since authors send their unordered batches after a restart, 1254 takes another course and passes. It is an ordinary seed again.
