//! What a validator remembers once it has evidence that its chain is not the only one.
//!
//! It is the name of an empty file in the data folder, which needs no room, and goes when that chain does.

use std::{
    fmt,
    fs::{self, File},
    io,
    path::Path,
};

use tallyrun_consensus::Notice;
use tallyrun_protocol::{Checkpoint, Digest, Epoch, Height};

/// A block that this validator has committed, and that another chain lacks.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) struct Fork {
    pub sign: Sign,
    pub epoch: Epoch,
    pub height: Height,
    pub block: Digest,
}

/// How a fork has shown.
#[derive(Clone, Copy, Debug, PartialEq, Eq, strum::Display, strum::EnumString)]
#[strum(serialize_all = "snake_case")]
pub(crate) enum Sign {
    /// A quorum of the epoch has gone on without it.
    Rival,
    /// The epoch's closing block does not descend from it.
    End,
    /// Nor does the snapshot from which the validator has gone on.
    Snapshot,
}

impl Fork {
    pub(crate) fn at(own: &Checkpoint, sign: Sign) -> Self {
        Self { sign, epoch: own.epoch, height: own.height, block: own.block }
    }

    pub(crate) fn told_by(notice: Notice) -> Option<Self> {
        let (sign, epoch, height, block) = match notice {
            Notice::RivalChain { epoch, height, block } => (Sign::Rival, epoch, height, block),
            Notice::Forked { epoch, height, block } => (Sign::End, epoch, height, block),
            _ => return None,
        };
        Some(Self { sign, epoch, height, block })
    }

    pub(crate) fn noted_in(data: &Path) -> io::Result<Option<Self>> {
        let entries = fs::read_dir(data)?.collect::<io::Result<Vec<_>>>()?;
        let notes = entries.iter().filter_map(|entry| Self::parse(entry.file_name().to_str()?));
        Ok(notes.max_by_key(|fork| fork.sign == Sign::End))
    }

    pub(super) fn note_in(&self, data: &Path) -> io::Result<()> {
        let path = data.join(self.file_name());
        if !path.exists() {
            File::create(path)?;
            File::open(data)?.sync_all()?;
        }
        Ok(())
    }

    pub(crate) fn file_name(&self) -> String {
        let Self { sign, epoch, height, block } = self;
        format!("FORKED-{sign}-{epoch}-{height}-{block}")
    }

    fn parse(file_name: &str) -> Option<Self> {
        let mut parts = file_name.strip_prefix("FORKED-")?.split('-');
        Some(Self {
            sign: parts.next()?.parse().ok()?,
            epoch: Epoch(parts.next()?.parse().ok()?),
            height: Height(parts.next()?.parse().ok()?),
            block: parts.next()?.parse().ok()?,
        })
    }
}

impl fmt::Display for Fork {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let Self { sign, epoch, height, .. } = self;
        write!(f, "this validator's chain differs from another: its block at height {height} ")?;
        match sign {
            Sign::Rival => {
                write!(f, "has a rival chain, which a quorum of epoch {epoch} follows")
            }
            Sign::End => write!(f, "does not lead to the proven end of epoch {epoch}"),
            Sign::Snapshot => write!(f, "does not lead to the snapshot that it has taken"),
        }
    }
}
