# Batches and notices by columns

**The problem.** On 100 machines a validator sent 90 Mbit/s for `national`, although [batches were compressed](packed-batches.md). The aim was 75.
Zstandard sees a row of unlike fields, finds few repeats, and has one table of frequencies for all of them.

**The answer.** The sender splits a batch's bytes into one column for each field, and packs each column's numbers in as few bits as they need.
A mean validator then needs **64 Mbit/s** by `national-scaled`, and by our estimate 70 with 250 million accounts. Long pages of notices travel the same way.

## Options

| Form | Bytes for a message | Why not |
|---|---|---|
| As it is | 51.3 | |
| Zstandard on the batch | 30.2 | It stays for peers of 0.4, and for batches that the layout does not fit |
| Zstandard on each column | 27% less, in a script on another chain | Not built. Each of some 40 columns brings a table to send and to build, for only 300 values |
| Columns by way of the types, with serde | | Not built. The receiver would parse and encode every transaction, and the format would change whenever a type does |
| **Columns of bits, by a layout of bytes** | **19.2** | |

The figures are of the envelopes in one chain of `national-scaled` with 250,000 accounts, cut into batches of 16 KB. In batches of 1.5 KB, which Zstandard leaves almost as they are, they were 46.4 and 23.0.

A column is written as itself, as its differences, or as places in a dictionary, whichever is shortest. A common divisor is taken out, which suits round lots. A text is a row of characters and runs of digits, so that
a serial number or a date becomes a number.

**The lab's load is kind to this.** A member's accounts are a hundred apart, and its ids are made of times. So the tests also have 320 instructions with random accounts among 250 million, prices and references such as `OPS-2027-00005000`:

| Their trade ids | As they are | Zstandard | Columns |
|---|---|---|---|
| `XNSE/70123456`, and a date | 72.1 | 28.0 | 15.2 |
| 32 random hexadecimal digits, and a date | 91.1 | 44.6 | 31.8 |

A random id has many short runs of digits by chance, and taking them for numbers shifts the characters out of their columns. A batch of such ids is split again, with only the date as a number.

## On the lines

`tallyrun-lab run scenarios/national-scaled.toml --seconds 30` ran on 32 EPYC cores with the release profile, three times for each commit in turn (seeds 8100 to 8102). All was certified, with no violation.

| Commit | A mean validator at full size, Mbit/s | Packets a second | The ordering thread, cores | Worst member's p99, ms |
|---|---|---|---|---|
| 36b49dd2 | 148, 133, 165 | 2,626, 2,378, 2,898 | 0.096, 0.089, 0.104 | 2,192, 1,832, 2,080 |
| With columns and [the other short frames](short-frames.md) | **64.4, 63.9, 64.1** | 1,250, 1,237, 1,244 | 0.085, 0.114, 0.078 | 1,560, 1,520, 1,640 |

**The first row overstates what 100 validators sent, which was 90.** A batch goes to the coming leaders and to the rest in two messages, and only one with twelve receivers was compressed. Among 16 that often left out both.
Now a batch is packed once for all. So the gain is from 90 to about 70, and not from 148. The host held the cores back during the second of the new runs, and the emulator fell behind in that and in two of the old ones.

The scenario has two million accounts. With 250 million each account takes seven more bits, and trades' numbers are longer too. That adds about 1.5 to the 13.7 bytes that a message took in these runs, which is where the estimate of 70 comes from.

Of a link's bytes, two fifths are now something else than batches: parity, headers, and votes that are sent twice. A parcel of six shards pays a sixth for its parity. Parity across parcels would need another version of the wire.

## What a liar can do

A constant column takes no bits, so 1,336 bytes can stand for 18,000 transfers. A table therefore has at most 131,072 numbers and 256 KiB. That frame takes 2 ms and 2.6 MiB in a test build, and comes out of its sender's budget.
The result is only a batch, which is hashed and checked like any other. A member can keep batches from being split by adding a rare kind of transaction to each envelope. They then go by Zstandard, as before.

## Notices

A notice repeats the member's own instruction, at 59 bytes for each ending, which is 41 Mbit/s to the heaviest member of `national`. The first idea was to **name the instruction by its place** in the chain. We did not build it:

- The ledger does not know that place when an instruction ends, and a notice's hash covers the whole instruction. So it needs a new format of results, or else a short hash in place of the height and index, and a client that remembers what it sent.
- A client that has restarted, or whose instructions another program sends, or whose instruction was pending for hours, does not remember. One such ending makes it ask for the page again, whole. That would be rare in the lab and usual in a back office.

Columns need no memory, work for every follower, and change nothing that is stored or signed. A page also sends a proof only once for the notices of one block. A page of 17,229 endings of the heaviest member took **21.1 bytes for each, where it took 60.9.**

It costs time. On one busy Xeon core, packing took 1,344 ns for an ending where encoding takes 109, and unpacking 347. We first packed on the API's threads, but the heaviest member would then have used two fifths of its address's time there, in
steps that hold up its trades. So a page is packed on the threads that read history, and goes as it is if the address has no time to spare there.
By place it would be about 16 bytes, and the results on disk would shrink too. They do not now.
