# Where the documents contradicted each other

A reader who listed the promises of 0.4.0 found 17 contradictions. Where one side was a promise, it stands, and the other side is mended or is a known issue.

| | About | How it is settled |
|---|---|---|
| X1 | A repo links instructions, which `sign` was said to refuse | The one check before signing lets both sides of a trade through, and the documents now state that rule ([U4](bugs/u4-half-a-linked-group.md)) |
| X2 | A mandate's day | P10 stands, and is not kept for bookings: [a known issue](bugs/x2-several-days-limits-at-once.md) |
| X3 | How many lost disks lose transactions | More than f stop the ledger, and lose some if survivors lie. More than 2f can in any case. All three places now say so |
| X4 | Whether f+1 survivors need an operator | They do not, if the others return with their disks. If more than f disks are lost, [A1](../docs/start/promises.md#assumptions) fails, and the runbook holds: nobody confirms, but 2f need a folder, of any age |
| X5 | What a party can cost | The manual's 1.6 GB left out obligations. By arithmetic it is 2.0 GB, which it now says. To keep the old figure would take other rules of the ledger. `tests/worst_party.py` has no obligations, so the new one is not measured |
| X6 | Another's quota | P8 stands, and [K19](bugs/k19-burdens-by-others.md) breaks it |
| X7 | Accepted work | P5 is the promise: it commits or expires, and gets a verdict. The runbook now has those words |
| X8 | Clocks | A clock that goes back with its disk is outside A6. Dates go by block time, and [U3](bugs/u3-glitch-moves-block-time.md) bounds what a glitch does to that |
| X9 | Addresses | A4 holds. The two guides now name it |
| X10 | 512 MiB in Java | P7 stands, and names [K18](bugs/k18-java-heap.md) |
| X11 | P4's exceptions | P4 points to the known issues for all of them |
| X12 | The README's known issues | Its rows follow the full list |
| X13 | Deleting files | The warning is about making room on a full disk, and now says so |
| X14 | An unreadable file | It is damage like any other, but for the two cases that the page names ([ST1](bugs/st1-bad-sector.md)) |
| X15 | An HSM's time limit | There are two: the token's own, and Java's for any signer. The guide names both |
| X16 | Exit status 6 | The changelog now has the guide's exception |
| X17 | Signing by unproven lists | The promise is now kept: such a list enters a signature only once f+1 validators agree |
