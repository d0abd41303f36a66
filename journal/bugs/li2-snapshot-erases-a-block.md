# LI2: a liar's true snapshot made every honest validator lose a block

State: fixed

**Who found it.** The tester of lying validators.

**How it showed.** One of four was down. The liar voted for a block, kept its endorsement to itself, and so alone had that block's certificate. It offered the snapshot of that height. The two
others held the block, took the snapshot all the same, and dropped the block. Balances stayed right, but no honest validator had the block or its results any more. Release 0.3.0 does the same.

**Cause.** A restore let go of all uncommitted blocks below the snapshot, on the belief that whoever had certified it kept them. Those were the very validators that restored. And one peer's word that it
lacked the next block ended the ten seconds that the others are given.

**Fix.** The core has the rule, so it holds for any snapshot that the node takes, also one of a later epoch.

- What the seal's hashes lead to is committed, as far as its batches are here. That needs no QC, which a restart forgets.
- Every other whole block that a restore skips is *stranded*. The store keeps it until its height is filled in or pruned, and the filler uses it if no peer has that height.
- The node hands the core an offer's seal before it fetches anything, and waits its ten seconds unless more than f peers lack the block.

Some honest disk so keeps every committed height. Its block has a QC, so f+1 honest voters logged it whole, and each of them has since committed it, stranded it, or still holds it.

**Options.** Only the last two were built.

| Option | Why not, or not alone |
|---|---|
| Hand the core the offer's certificate | It commits only a block whose QC is known |
| Refuse a snapshot until the blocks up to it have come | Peers may have pruned them, and a validator that was away usually holds an uncommitted block |
| Wait for them for a time | A partition outlasts any time |
| Commit by the seal's hash | The liar can offer a snapshot some blocks further on, to one holder after another. Hashes then decide nothing |
| That, and strand the rest | Chosen. It assumes nothing of time or of peers |

A first plan committed each whole block between skipped ones. Empty blocks are always whole, so that could have made a thousand gaps of one.

**Tests.** The six of `transcripts/restoring.rs`, `a_block_whose_certificate_a_liar_alone_has_outlasts_that_liars_snapshot` and `a_stranded_block_that_no_peer_supplies_is_filled_in_from_the_own_disk` fail with the fix
taken out. So does the scenario `eraser`, in which the chain can then not be read. The lab's first liar of this kind dropped its answers to requests in `Interceptor::send`, through which they never pass. That showed
when its sibling, `misleader`, failed to fork a build that could be forked.

**Cost.** One more file and two syncs for most snapshots from peers. A validator to which at most f peers offer a snapshot waits ten seconds instead of two, unless it is far behind.

**What is left.** A stranded block is filled in only from the top of a gap, and only with a snapshot or the genesis below it and all blocks since. Otherwise it stays on the disk, and is not served.
Of a block whose batches never all came, nothing is stranded. The validator has not voted for it.

**The second reader's leads.** Two became [LI7](li7-no-state-below-stranded-blocks.md) and [LI8](li8-interleaved-stranded-blocks.md). Three were mended:

| Fault | Fix | Test |
|---|---|---|
| Forged offers used up the ten seconds. The next true one was then taken at once, and ordering never heard of its seal | Only a genuine offer that would help counts, and ordering hears of it however late | `forged_offers_do_not_use_up_the_time_that_peers_have_to_supply_a_block` |
| After two snapshots in a row, only the later one's file was read | The walk reads the files of each height that it comes to | `blocks_that_two_snapshots_in_a_row_stranded_are_filled_in_together` |
| A fill that failed was not tried again until the gaps changed | It is, after a wait that doubles and is no shorter than the attempt | `stranded_blocks_that_could_not_be_read_at_first_are_tried_again` |

That stranding waits for a running sync of the chain is meant. Without the lock, that sync could make a restore durable whose stranded blocks had found no room. Ordering waits there only at a restore, where it syncs anyway.
