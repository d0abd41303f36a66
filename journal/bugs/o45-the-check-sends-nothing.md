# O45: among 100 validators, the check from outside sent nothing for 5 s and blamed the network

State: open

**Who found it.** The check itself, in `crowd -n 100` with the seed 766515049.

**How it showed.** Before any fault, it reported 5.7 s without a new certified result. It had sent no envelope for 5.3 s of those, while the chain made empty blocks. The next was certified in 0.6 s.

**Cause.** Its own loop stood still for about 4 s, probably while it built ten clients of 100 addresses. That was not profiled.

**Why it is open.** No fix has been tried. It could build them before the load begins.

**Test.** None. The check reports it as a violation.
