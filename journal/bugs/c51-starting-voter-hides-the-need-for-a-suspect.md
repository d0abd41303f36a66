# C51: while a validator was starting, each view that needed a suspect's vote ran to its limit

State: fixed

**How it showed.** Four seeds of `sim --epochs --growth --whole-machines` missed the 5 s at 0861265. Their traces show three causes.

| Seed | Where the time went |
|---|---|
| 8075 | Two of ten were several epochs behind, and a third was starting. Views 52, 53 and 54 each ended with `no_quorum`, at their limits. The seventh vote was a suspect's. |
| 1014, 6529 | Two or three of ten had come back with disks of the first epochs, and took half a second for each ([K6](k6-laggard.md)). Others sat out two views each by rule 6, at different times, so the quorum was short for three to five views. In both a suspect's turn failed too. |
| 1225 | All had restarted just before the end of an epoch, and so sat out the next one's first two views. A slow liar led the third ([C12](c12-slow-epoch-ends.md)). |

**Cause.** A suspect's vote is checked only when the others cannot make a quorum. Whoever was heard and had not timed out counted among those, although it was starting or in an earlier epoch.

**Fix.** Such a validator counts only if it has voted in this view or the last. Its beats show that it is starting.

**Tests.** `a_suspect_s_vote_is_needed_at_once_while_another_is_heard_but_still_starting`. The four seeds are in `.ci/seeds`, although [deputies](../deputies.md) have given them other courses.

**Cost.** A liar that claims to be starting can have the suspects' votes checked, at their expense. It could do that by timing out before.
