# Young images and retired keys: a second try

Two limits were read again by somebody who had written neither, to close them if a rule can. All of this is on paper.

## U1: more than f young images

Take four validators, and two histories.

1. A, B and C lose power at noon, and D dies for good. Ten minutes later the three start again.
2. Images of A, B and C are made at noon. All four certify a payment. Ten minutes later the three start from those images, and D is slow to be heard.

The three have the same bytes, times of birth, clocks and messages in both. P4 demands that they go on by themselves in the first, so they do in the second, without the payment. With two images and a survivor that was down at noon it is the same.
**No rule over a machine's disk, clock and messages can close this and keep P4.**

| Way out | What it gives up |
|---|---|
| Doubt every start, or every boot | Every power cut of all needs f+1 operators. A small `peers.max_absence_ms` comes near that |
| Wait for all n after a start | One dead validator stops every recovery, and n images still pass |
| Wait longer for the last one | The 5 s, and D may be slower yet |
| A counter outside the image, in a TPM or an HSM, or the hypervisor's generation id | It needs hardware that we do not assume, and a virtual TPM goes back with its machine |
| Members show their certified results to starting validators | They may be as slow to be heard as D |

Files that are written over the old ones in place keep their inodes and births, so they are an image but for their times of change, which `chown -R` moves too. **A copy on a file system without times of birth is not covered by this argument.**
An inode's number in `ORIGIN` would catch many such copies. It was not tried: numbers are reused after a removal and change at a mount on some of those systems, and 0.4.0 would take the new file for a copy's.

What was not inherent is mended: [OP3](bugs/op3-backup-of-the-upgrade.md), [SU1](bugs/su1-image-with-its-boot.md) and [SU2](bugs/su2-init-beside-a-peer-in-doubt.md).

## U11: a quorum of retired keys

A reader knows epoch e, and nothing later. In one history e lasts, the addresses in a set S are honest, and the rest are down. In another e has ended, a thief with a quorum of its keys answers at S, and the rest are slow.
The thief can run the honest program with those keys, so the reader gets the same bytes. **Whatever S a reader is content with, a thief at S deceives it.** A rule can only choose the size of S.

| Way out | What it gives up |
|---|---|
| A client [asks](asking-around.md) two thirds of its addresses | All reads while the chain is stalled for want of a quorum. A thief at two thirds still wins |
| A new node waits for a third of its addresses, as a client does | It narrows the limit and does not close it. A newcomer could not join once most founders have left |
| Always demand a recent checkpoint | It closes the limit, with a person at every first start and after every weekend. Whoever wants that has `trusted_checkpoint` |
| Keys that evolve, and are erased at each epoch's end | It closes theft, but not a validator that keeps its old key, nor a backup of the key. It takes a new protocol version |
| Count machines, and not names | Only keys tell machines apart, and the thief has enough of them |

A validator that is shown another end under its own present key cannot tell a theft from a disk that went back, so it must stop. A client that was given false answers and no false end could notice later only if it kept every checkpoint that it ever believed, and renewed each.
