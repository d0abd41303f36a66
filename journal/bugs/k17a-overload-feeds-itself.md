# K17a: a lasting overload of the lines feeds itself

State: open

**Who found it.** The authors, with the lab. It was part of [K17](k17-bad-lines.md).

**How it showed.** On separate machines, `national` with the seed 1799440010 [fell to a twentieth of its rate](../separate-machines.md#national), on idle cores.

**Cause.** Copies, and envelopes that expire in a lane, use up the lanes' credit and pay nothing back.

**What was tried.** [Two limits in the client](k17-bad-lines.md#a-lasting-overload). What they gain at that size is not measured.

**Test.** None: it has shown only at a size that CI cannot run.
