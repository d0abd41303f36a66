# LI30: a record of 14 bytes made its receiver allocate 256 KiB

State: fixed

**Who found it.** A tester who read the links as a liar would.

**How it showed.** A parcel's first shard is sent without its leading zeros. A liar named shards of 65,529 bytes, and sent one byte of the first.
The receiver made room for four such shards, and zeroed one. Even with shards of an honest length, a datagram cost 163 to 350 times its bytes, where `live/costs.rs` allows 100.
It was shown on the channel alone. The peer's budget of time and the bound on held parcels contained the harm.

**Cause.** `Shape::checked` gave `shard_bytes` no upper bound, and a group's room grew with the count of its shards, not with their bytes.

**Fix.** A shard that no datagram can hold is malformed, and room grows with the bytes that have come.

**Test.** `a_first_shard_of_zeros_costs_little_whatever_length_it_names`.
