# L18: the exporter took over 512 MiB on the largest block of events

**How it showed.** On a made-up chain of the six largest blocks, two of them with 62 MB of events, and beside seven liars, it took 537 MiB. The Java follower took 437 and Python's 270.

**Cause.** The allocator gives freed memory back only after a while, so the last block and the liars' pages still counted when the next block was parsed. We first blamed the copies of dated instructions, but without those it took 535.

**Fix.** `tallyrun export` has the allocator give memory back at once.

**Test.** `pytest tests/test_large_blocks.py --full-size -k export_passes`. CI's chain has only two blocks, and neither has events.

**Cost.** More page faults in the exporter. We have not measured what they take from its rate.
