# C15: founders whose whole machines go back to an earlier epoch start a second chain, if nobody tells them in time

State: open

**How it showed.** This is what [C1's fix](bug-c1-second-chain.md) leaves. Data, config and the proofs beside the key all come from an old backup, and the machines are a quorum of that time.
If no node that knows better reaches them within a second of their start, they certify payments on a second chain. A client that has not seen the later epochs believes them.

**Cause.** Nothing that they hold or hear tells this from a restart on the day of the backup, after which they must go on. So [no rule can mend it](../docs/protocol.md#old-disks-across-epochs),
and a review of that argument found no gap. A longer `peers.start_wait_ms` makes it rarer, and only the operator's trusted checkpoint rules it out.

They stop when they hear of the true end. Since [C38](bug-c38-second-chain-past-its-end.md) they also do if the second chain has ended that epoch by then, but for the cases on that page, in which they only log an error.
Until they stop, they give that false end to any newcomer without a trusted checkpoint that asks them first.
After a snapshot they can [repeat the false chain's answers for a while](bug-c14-false-history-under-a-snapshot.md).

**Tests.** The one below is expected to fail.

**Cost.** None of its own. The part that could be mended has [its page](bug-c38-second-chain-past-its-end.md).

## Known issue

If a quorum of an earlier epoch's validators come back from old backups of their whole machines, with the proofs beside their keys, and no newer validator reaches them within a second, they start a second chain. It deceives
clients that have not seen a later epoch, and does not harm the true chain. After such a restore, always set `trusted_checkpoint` in the config before the start. Test:
`a_founder_whose_whole_machine_goes_back_while_nobody_can_tell_it_certifies_nothing`.
