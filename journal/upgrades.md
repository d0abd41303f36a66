# Upgrades: validators declare on the ledger what they support

The first version could not be upgraded. Taking four validators from one commit to another, one at a time as its manual said, stopped the
network after the second, and nothing showed why: both builds called themselves 0.1.0. Now a release speaks the old protocol version until the
governors raise it at an epoch, and the ledger refuses that until a quorum of validators has declared its support.
[Upgrading](../docs/operate/upgrading.md) has the procedure, and this page the choices behind it.

## How support is known

| Option | Verdict |
|---|---|
| Peers say what they support when a link comes up, and the governors look at that | Kept, but only for people. Each validator hears something else, and a liar can tell each another story, so execution cannot depend on it. Nothing would then refuse a mistaken decision |
| Each block carries its leader's version | Not built. It would make the format of blocks depend on the matter that it is meant to settle, and a validator that is skipped as leader could not speak |
| **A transaction signed with the validator's identity key** | Chosen. It is ordinary state, so every validator judges the governors' decision alike, and `audit` replays it |

The validator sends the declaration itself, because an operator who must remember a second step will one day forget it, most likely when going back in a
hurry. It compares the ledger's entry with its software for as long as it runs, and not only at its start. Otherwise a declaration by the newer release that was still
on its way could overwrite the older one's.

A declaration can be false, and a quorum of them may hold f false ones. The ledger does not ask for more than a quorum, because then one validator could veto every
upgrade. So the manual tells governors to wait for nearly all, and the status names who is missing.

## What to upgrade to, when there is no next release

A test of upgrading needs two builds, and a version 2 that the older one really cannot follow.

| Option | Verdict |
|---|---|
| Build an earlier commit as the old release | Right for later releases, and `TALLYRUN_NEXT_LAB` allows it. But no earlier commit has these formats |
| Keep version 2 as a patch | It leaves nothing in the product, and rots with every edit near it |
| **A cargo feature, `next-protocol`** | Chosen. Clippy compiles it with every change, and no release is built with it |

Version 2 leaves the network's id out of each envelope when an author sends a new batch. The scenario checks both sides of the switch: before it, the old build
has counted no frame that it could not read, and after it, the new form has been received. This version changes only what validators send each other. A version that
changes execution or the data folder has not been rehearsed.

## Figures

`tallyrun-lab run scenarios/upgrade.toml`: 5,000 transactions a second with the `continents` delays. The aim is a worst member's p99 under 3,000 ms and no gap between
commits over 2,000 ms. The machine was a 32-core Xeon with a load average of 30 to 40 from other work, unless the row says otherwise, and the builds had no link-time optimisation. Every transaction was
certified in every run.

| Commit | Validators | Restarts | Worst member's p99, ms | Longest gap, ms | Verdict |
|---|---|---|---|---|---|
| eaad905 | 7 | 10 | 1,784 | 1,205 | **failed**, as below |
| e63cf06 | 7 | 11 | 1,688 | 1,078 | passed |
| e63cf06 | 7 | 11 | 1,976 | 993 | passed |
| e63cf06, with a next release from about then | 16 | 26 | 1,840 | 1,123 | passed |
| fa14e41, at a load average of up to 111 | 16 | 9 | 15,872 | 2,000 | **failed**: the upgrades took over a minute |
| fa14e41, the same seed at a load average near 30 | 16 | 26 | 1,880 | 1,116 | passed |

The runs of 16 had `--validators 16 --seconds 120`. In the one that failed, the validators were short of processor time. Its median wait was 3 s in the first second, before
any upgrade, and 3 to 9 s in the last minute, when there were none. The last row is the control for that.

**The first full run found a real fault.** The validator that was left behind halted, but with exit status 0 and without its message, so systemd would have taken it
for a clean stop. When ordering fails, its helper threads end and ask for a stop, and the thread that waited for either took whichever it happened to look at first. Any
failure of ordering could be lost in this way, and could have been in the first version too. The small run had passed by luck. Now the failure is looked at first.

## Packaging

The image holds the ordinary binary and copies of the libraries that it links to. I had meant to link statically, but that takes a second build of everything, and then the
image would not hold the binary that was tested. It still starts from scratch and has no shell.

The Debian package never starts or restarts a validator, against Debian's custom, since unattended upgrades on many machines at one hour would stop the network. On Kubernetes
`tallyrun init` is a pod that is applied once by hand. As an init container it would run again after a lost disk, which is the one time when it must not.
