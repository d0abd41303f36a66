# What the fixes cost together

Each [bug's page](bugs/README.md) has its own cost. This is the sum, from 732dbe8 to c5fad70, on an EPYC of 32 cores that ran nothing else.
The two took turns, three times each after one warm-up, with `tallyrun-lab run scenarios/NAME.toml --seconds 20`.

| Scenario | Commit | Worst member's p99, ms | Busiest validator, µs for each transaction |
|---|---|---|---|
| `regional` | 732dbe8 | 1,020; 1,072; 1,020 | 12.7; 13.4; 13.0 |
| | c5fad70 | 1,032; 1,024; 1,024 | 10.8; 11.4; 11.2 |
| `quayline-local` | 732dbe8 | 5,216; 10,880; 9,344 | 7.2; 7.2; 7.0 |
| | c5fad70 | 10,688; 9,600; 14,848 | 7.3; 6.9; 6.9 |

Where validators have cores to spare, the fixes cost nothing that we can measure. The lower processor time comes with [150b927](processor-time.md).

`quayline-local` misses its 2 s on both commits. It had seemed that 150b927 took it from 1.6-2.7 s to 6.7-14 s, but the lower figures are those of the first
version, 14c52b3. The step lies before 732dbe8, and [is the price](processor-time.md#a-hundred-validators-on-one-machine) of the links and the standbys, with which 100 validators
no longer fit 32 cores. It is no storm of timeouts: a run had one to three, and certified everything. The newer commit's median is 14% higher, which is within the older one's range.

The same comparison was made again at 997a10b, without a warm-up, and with the whole of `restart-all`.

| Scenario | Commit | Worst member's p99, ms | Busiest validator, µs for each transaction |
|---|---|---|---|
| `regional` | 732dbe8 | 1,016; 1,024; 1,032 | 13.4; 12.7; 12.3 |
| | 997a10b | 1,016; 1,040; 1,048 | 11.1; 10.7; 11.0 |
| `quayline-local` | 732dbe8 | 11,712; 8,064; 4,864 | 7.9; 7.2; 7.1 |
| | 997a10b | 14,080; 12,928; 13,120 | 7.2; 7.0; 7.0 |
| `restart-all` | 732dbe8 | 5,952; 5,888; 5,760 | 64.9; 65.5; 63.8 |
| | 997a10b | 5,984; 6,464; 6,144 | 58.1; 57.0; 57.7 |

This time every run of `quayline-local` was slower than every one at 732dbe8, so on full cores the fixes do cost something: the median is 13.1 s against 8.1. We have not found which of them does.
`restart-all` missed its limit on recovery, which is now the slowest member's: [K22](bugs/k22-slowest-member-after-a-restart.md).

And once more at 1888d9f, in the same way.

| Scenario | Commit | Worst member's p99, ms | Busiest validator, µs for each transaction |
|---|---|---|---|
| `regional` | 732dbe8 | 1,032; 1,016; 1,040 | 14.1; 13.0; 13.4 |
| | 1888d9f | 1,072; 1,032; 1,032 | 10.9; 11.8; 11.5 |
| `quayline-local` | 732dbe8 | 19,456; 13,120; 11,008 | 8.9; 7.1; 7.5 |
| | 1888d9f | 12,608; 16,768; 15,808 | 6.9; 7.1; 7.1 |
| `restart-all` | 732dbe8 | 5,664; 5,952; 5,504 | 73.4; 72.1; 69.7 |
| | 1888d9f | 5,056; 5,184; 5,088 | 61.1; 62.4; 60.4 |

`quayline-local`'s median is 15.8 s against 13.1, and this time the ranges overlap. In all three comparisons the newer commit's median was the higher.
`restart-all` now passes: after the second restart the slowest member had a commit within 2,813, 3,071 and 2,879 ms.

With 100 validators on one machine, three fault scenarios that passed at 732dbe8 now miss the 5 s, by 73 to 734 ms: [C21](bugs/c21-hundred-recover-late.md).
