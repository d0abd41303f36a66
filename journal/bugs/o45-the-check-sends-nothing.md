# O45: among 100 validators, the check from outside sent nothing for 5 s and blamed the network

State: fixed

**Who found it.** The check itself, in `crowd -n 100` with the seed 766515049.

**How it showed.** Before any fault, it reported 5.7 s without a new certified result. It had sent no envelope for 5.3 s of those, while the chain made empty blocks. The next was certified in 0.6 s.

**Cause.** It made ten clients between its trial envelope and its load, and each checks the proof of possession of every validator in the genesis. Ten took 0.2 s with 4 validators and 1.3 s with 25, which makes about 5 s with 100.

**Fix.** It makes them before any validator starts. No rule has changed.

**Test.** None. `crowd -n 100` has not been run again.
