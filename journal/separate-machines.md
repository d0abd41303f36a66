# Release 0.4.0 on separate machines

**The questions.** One machine of 32 cores cannot answer these, since 33 flooders or 100 restarts take its cores from the honest validators.

1. Do 33 link abusers still stop a chain of 100 validators that each have a machine?
2. What does a member wait when 33 go silent, when all restart, and beside false certifiers or mixed liars?

The smallest network that answers them is that of the figures for 0.3.0: 100 machines of 2 cores in five sites, with the `continents` delays, packets of 1,500 bytes of which 0.1% are lost,
and socket buffers of 4 MiB. Their traffic goes through tunnels that use the same two cores.
