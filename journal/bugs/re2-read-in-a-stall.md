# RE2: With `execute_on = "commit"`, reads can fail during a stall

State: fixed

**Who found it.** The tester of the clients' record.

**How it showed.** With that setting and two of four validators stopped, `tallyrun account 121 --max-age 1h` failed in 5 of 6 stalls. Every running validator answered `behind`.

**Cause.** A read was proven in the last committed state, and waited for a certificate that could not come. The default setting has the same hole if a stall begins while execution lags.

**Fix.** A committed block keeps its undo record until it is certified. Once no block has committed for a second, a read whose `min_height` allows it takes those blocks back, looks, and executes them again. Lists are read there too, since a client proves a list's height.

The state could have stayed at the earlier height until the next block, which would spare repeated work. But every other task would then have to remember to come forward first. So the way back is part of the one call, and the readers' addresses pay for it.

**Test.** `reads_go_on_when_a_stall_leaves_committed_blocks_without_a_certificate`, under both settings.

**Cost.** Undo records live until the certificate: at most 64 blocks, and 8 MiB of work after the first. If more than that is uncertified when the stall begins, or a full snapshot has begun at an uncertified height, that validator still answers `behind`. So does one that has [started since](re17-read-from-before-the-start.md).
