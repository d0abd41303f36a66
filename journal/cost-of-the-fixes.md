# What the fixes cost together

Each [bug's page](README.md#bugs) has its own cost. This is the sum, from 732dbe8 to c5fad70, on an EPYC of 32 cores that ran nothing else.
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

With 100 validators on one machine, three fault scenarios that passed at 732dbe8 now miss the 5 s, by 73 to 734 ms: [C21](bug-c21-hundred-recover-late.md).
