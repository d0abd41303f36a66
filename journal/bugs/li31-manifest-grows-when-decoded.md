# LI31: a false manifest took twelve times its bytes once it was decoded

State: fixed

**Who found it.** A tester who read the download of snapshots as a liar would.

**How it showed.** A manifest with a true preface may have 32 MiB of digests. A liar filled that room with the governors' meters, which take 2 bytes to send and 16 to hold.
Checking 8 MiB of them took 96 MiB, so the longest took about 400 MiB for a moment. It was shown on the decoder alone.

**Cause.** The bound on the registry, which the state root proves, was only added to that on the digests.

**Fix.** The preface is checked first, and the registry must decode within its own bound.

**Test.** `a_false_manifest_takes_little_more_memory_than_its_bytes`.
