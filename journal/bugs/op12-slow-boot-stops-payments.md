# OP12: slow clocks at a boot stopped all payments for minutes

State: open

**Who found it.** The tester of the fixes for old disks and clocks.

**How it showed.** After a power cut two of four booted five minutes slow, and were put right before the others started. Blocks were dated 300 s back, and all refused payments. Release 0.4.0 paid after 1.3 s.

**Cause.** Since [CO2](co2-jump-after-a-restart.md) the clock of a boot was defended like a time that the chain had shown. The others vote for backdated blocks, whose QCs then seemed to confirm it.

**Fix, for a minority.** A time that rests on the boot alone is given up when the proposals of f+1 others agree with the system clock.

| Option | Why not |
|---|---|
| Keep to no time after a boot, as 0.4.0 did (on paper) | A glitch between a quorum's boots and its first QC would move block time again, which is CO2 |
| Yield to one other (on paper) | It may lie, or have booted during a glitch |
| **Yield to f+1 others** | Chosen |

**Test.** `only_a_time_that_rests_on_the_boot_alone_yields_to_more_than_f_others`.

**Cost.** If f+1 boot during a glitch, those that booted before it and have seen no QC since follow them.

**What is left.** If no more than f of those that run had the right time at their start, the correction waits [like one of all clocks](u3-glitch-moves-block-time.md). Each then sees exactly what it sees in CO2's test, where the jump is false.
So does one that comes after a QC for another's block with the same slow time, or is followed by a restart of the process.
It stays for [OP23's reason](op23-correction-of-all-clocks.md): the stored chain is older than either time, so nothing that a validator knows tells the two cases apart.
[`op12_most_boot_slow.py`](../../tests/known-bugs/op12_most_boot_slow.py) shows the first, and is expected to fail.
