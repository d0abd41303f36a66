//! `--once`: a transaction that can be sent again and again, and what became of it the first time.

use std::str::FromStr;

use anyhow::{Context, Error, Result, ensure};
use serde::Serialize;
use tallyrun_protocol::{
    Certified, CertifiedGuard, CertifiedResult, Entry, Envelope, GuardKey, Once, OnceId, Outcome,
    PublicKey, Timestamp, UsedId,
};

use crate::{
    dates::deadline,
    instructions::show_time,
    output::{Exit, witnesses},
    principal,
    session::Session,
};

/// As the user writes it: `ID@UNTIL`.
#[derive(Clone, Copy)]
pub(crate) struct Id {
    id: OnceId,
    until: Timestamp,
}

impl FromStr for Id {
    type Err = Error;

    fn from_str(text: &str) -> Result<Self> {
        let (id, until) = text.rsplit_once('@').context(
            "give an id and a date, as in FEE-17@2027-03-01, and the same date in every repeat",
        )?;
        Ok(Self { id: id.parse().context("the id")?, until: deadline(until).context("the date")? })
    }
}

impl Id {
    /// The entry that guards `guarded`, which these keys are to sign.
    pub(crate) async fn entry(
        self,
        guarded: &Entry,
        signers: &[PublicKey],
        session: &Session,
    ) -> Result<Entry> {
        let Self { id, until } = self;
        ensure!(
            session.client.committee().record().protocol >= 3,
            "--once needs protocol version 3; see `tallyrun epoch`"
        );
        let now = session.client.now();
        ensure!(
            now <= until,
            "the date of --once has passed, so the ledger no longer knows whether `{id}` has run; look \
             for it in your export before you send it under another id"
        );
        ensure!(
            until <= now + Once::MAX_AHEAD_MS,
            "the date of --once can be at most 31 days ahead, which is {}",
            show_time(now + Once::MAX_AHEAD_MS)
        );
        let party = principal::among(signers, guarded, session).await?;
        Ok(Once { party, id, until }.entry())
    }
}

/// What the ledger knows of the id of a group that did not run this time.
#[derive(Serialize)]
#[serde(rename_all = "snake_case")]
pub(crate) enum FirstUse {
    /// These very entries have run before.
    Ran {
        #[serde(flatten)]
        record: UsedId,
        proven: Box<CertifiedGuard>,
    },
    /// Other entries have used the id.
    Other(UsedId),
    NotKnown(String),
}

impl FirstUse {
    /// Nothing if the envelope is not one guarded group, if that has just run, or if it never has.
    pub(crate) async fn of(
        envelope: &Envelope,
        certified: &CertifiedResult,
        session: &Session,
    ) -> Option<Self> {
        let entries = &envelope.content().entries;
        let Once { party, id, until } = *entries[0].transaction.once()?;
        let is_one_group = entries[..entries.len() - 1].iter().all(|entry| entry.linked);
        let has_run =
            matches!(certified.result.outcomes[0], Outcome::Settled | Outcome::LinkedFailure);
        if has_run || !is_one_group {
            return None;
        }
        let key = GuardKey::of_id(party, &id);
        let read = match session.client.guard_from(key, certified.height(), session.timeout).await {
            Ok(read) => read,
            Err(error) => {
                return Some(Self::NotKnown(format!("its record cannot be read: {error}")));
            }
        };
        match read.used_id() {
            Some(record) if record.entries == Once::digest_of(entries) => {
                Some(Self::Ran { record, proven: Box::new(read) })
            }
            _ if read.proof().checkpoint().time > until => Some(Self::NotKnown(
                "the ledger has forgotten the id, since its date has passed".into(),
            )),
            other => other.map(Self::Other),
        }
    }

    pub(crate) fn exit(&self) -> Exit {
        match self {
            Self::Ran { record, .. } if !record.outcome.is_failure() => Exit::Done,
            Self::Ran { .. } | Self::Other(_) => Exit::NotSettled,
            Self::NotKnown(_) => Exit::NotKnown,
        }
    }

    pub(crate) fn text(&self) -> String {
        match self {
            Self::Ran { record: UsedId { outcome, height, index, created, .. }, proven } => {
                let mut text = format!("{outcome} the first time, and nothing has moved now");
                text.extend(created.map(|id| format!("\n  new id {id}")));
                text +=
                    &format!("\n  height {height}, index {index}, {}", witnesses(&proven.proof));
                text.extend(outcome.is_failure().then_some("\nTo try again, give another id."));
                text
            }
            Self::Other(UsedId { outcome, height, index, until, .. }) => format!(
                "The id was used with other terms or another date ({}) at height {height}, index \
                 {index}, and that was {outcome}. Look at it before you give another id.",
                show_time(*until)
            ),
            Self::NotKnown(reason) => format!("It may have run before, but {reason}."),
        }
    }
}
