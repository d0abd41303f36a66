# C55: leaders that only some validators suspect cost twice as much as before deputies

State: fixed

**How it showed.** `liars --validators 40 --loss 0.1 --liars junk` took 3,808 ms, where release 0.3.0 took 3,280. Forecasts agreed.

**Cause.** The junk liars send malformed acknowledgements, and those go to the coming leaders alone. So about half of the honest validators suspect them. In a liar's view that half waits for a deputy, or votes for one,
while the other half votes for the liar. The view fails after about 850 ms. Before [deputies](../deputies.md) those who suspected the leader timed out at once, and it failed in 400.

Also, a suspect's block was admitted if anybody else passed it on. Its author then counted as the leader again, so validators timed out in a view that its deputy was leading well.

**Fix.** A suspect's block waits for a QC. And once a suspect has missed a turn, so that a deputy has failed to save it, other suspects' views are given up at once.

`forecast --members --validators 40 --seconds 12 --batch-period-ms 50`, as the mean over seeds 1 to 4 of the worst member's p99, in ms:

| | `junk` | `false-certifier` | `mixed` |
|---|---|---|---|
| Release 0.3.0 | 2,565 | | 3,226 |
| With the bug | 3,267 | | 2,781 |
| A suspect's block waits for a QC | 3,383 | 1,629 | 3,069 |
| and no suspect ever gets a deputy | 2,436 | 1,861 | 2,823 |
| or none once a suspect is benched | 2,830 | 1,629 | 3,361 |
| or none once anybody is benched, which also failed a seed of `sim-mute-leaders` | 2,811 | | 3,036 |
| or none once a suspect is benched or has just missed its turn, which was taken | 2,775 | | 3,241 |

Single seeds of one build differ by half, so we compared again over seeds 1 to 8, once the client's shared standbys had been mended too:

| | `junk` | `mixed` | `withholder` |
|---|---|---|---|
| Release 0.3.0 | 2,737 | 2,992 | 3,702 |
| With the fix | 2,750 | 3,064 | 3,408 |

**Tests.** `a_suspect_s_block_that_another_passes_on_does_not_fail_its_deputy_s_view` and `once_a_suspect_has_missed_a_turn_those_of_other_suspects_are_given_up_at_once`.

**Cost.** While a suspect is benched, each other one that is heard fails one view, of one message delay.
