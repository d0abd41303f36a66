# A snapshot is a list of parts

**The problem.** The manifest, the writer, and the reader's `vet`, `missing`, `add` and `finish` each spelled out the accounts, the seen ids and the instructions, and found a chunk by subtracting one's length
from another's index. A fourth part and incremental snapshots would both have rewritten all of those.

**The choice.** Each part is a module with its `Digests`, its `chunks` and a `Reader`, and numbers its chunks from 0. `parts.rs` lists them, and one function of `Rebuild` gives each its range of indexes.

| Way | Why not |
|---|---|
| A manifest that is itself a list, with a tag and a length for each part | It changes the bytes of version 3, on disk and between peers |
| One trait for digests, writing, reading and the finished value | The parts end in different types, and the accounts own the instructions. It needs associated types or downcasts, to save three lines |
| An enum of parts | Each function would again name every part |

The manifest's fields became a struct for each part, which the canonical encoding does not show. A later part's digests must follow the last field and take no byte while it is empty, so
`Manifest::to_bytes` and `Manifest::check` are the only places that encode and decode it.

A part's writer is kept until the whole snapshot is dropped. Dropping each when it ends would let a second snapshot begin while the first still writes its pages.

**Cost.** One indirect call for each chunk. With 5 million accounts, on five cores of a busy machine and a disk in memory, as the best of five in each of three alternating runs:

| | Writing, s | Loading, s |
|---|---|---|
| Before | 1.11, 1.00, 1.08 | 0.160, 0.152, 0.151 |
| After | 1.00, 0.97, 1.16 | 0.157, 0.153, 0.167 |

The differences are within the noise. The fixtures of `formats` were not recorded again.
