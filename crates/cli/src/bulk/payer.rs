//! Sends a journal's rows, each once.

use anyhow::{Context, Result, ensure};
use futures::{StreamExt, stream::FuturesOrdered};
use indicatif::{ProgressBar, ProgressStyle};
use tallyrun_client::Verdict;
use tallyrun_protocol::{Certified, CertifiedResult, Entry, Envelope};

use super::{
    journal::{Event, Journal},
    rows::{self, ENVELOPE_ROWS},
};
use crate::{assets::Assets, key, output::Exit, report, session::Session, signers::Signers};

/// Why a run has ended before all rows had results.
pub(super) struct Stop {
    pub exit: Exit,
    pub reason: String,
}

impl Stop {
    pub(super) fn not_known(reason: impl Into<String>) -> Self {
        Self { exit: Exit::NotKnown, reason: reason.into() }
    }
}

/// What a run is to send.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) enum Goal {
    Nothing,
    TheRest,
}

pub(super) struct Payer<'a> {
    pub signers: &'a Signers,
    pub session: &'a Session,
    pub assets: &'a Assets,
    /// With more than one on their way, they may commit in any order.
    pub envelopes_at_once: usize,
}

impl Payer<'_> {
    /// `entries` are all of the journal's rows.
    pub(super) async fn pay(
        &self,
        goal: Goal,
        entries: impl ExactSizeIterator<Item = Result<Entry>>,
        journal: &mut Journal,
    ) -> Result<Option<Stop>> {
        let stopped = tokio::select! {
            stopped = self.send(goal, entries, journal) => stopped,
            _ = tokio::signal::ctrl_c() => Ok(Some(Stop::not_known("interrupted"))),
        };
        let stopped = match stopped {
            Err(error) if journal.has_signed() => Some(Stop::not_known(format!("{error:#}"))),
            stopped => stopped?,
        };
        if stopped.is_some() {
            journal.doubt_if_an_epoch_has_ended(&self.session.client.verifier().epochs());
        }
        Ok(stopped)
    }

    async fn send(
        &self,
        goal: Goal,
        entries: impl ExactSizeIterator<Item = Result<Entry>>,
        journal: &mut Journal,
    ) -> Result<Option<Stop>> {
        let Self { signers, session, assets, envelopes_at_once } = *self;
        // A deceived run may have left false results.
        let stopped = confirm_all(journal, session).await;
        if stopped.is_some() || goal == Goal::Nothing {
            return Ok(stopped);
        }
        let is_left = Vec::from_iter(
            journal.fates().take(entries.len()).map(|fate| fate.outcome().is_none()),
        );
        let style =
            ProgressStyle::with_template("{wide_bar} {human_pos}/{human_len} rows, {eta} left")?;
        let progress =
            ProgressBar::new(is_left.iter().copied().map(u64::from).sum()).with_style(style);
        let mut left = entries.zip(is_left).filter(|(entry, is_left)| *is_left || entry.is_err());
        // The next rows without a result, of which the first may be in doubt.
        let mut next = Vec::new();
        let submit = async |envelope: Envelope, signed_here: bool| {
            (session.client.submit(&envelope, session.timeout).await, signed_here)
        };
        let mut verdicts = FuturesOrdered::from_iter(
            journal.in_doubt.iter().map(|envelope| submit(envelope.clone(), false)),
        );
        loop {
            if let Some(stop) = confirm_all(journal, session).await {
                return Ok(Some(stop));
            }
            let gap = journal.gap;
            let in_doubt: usize =
                journal.in_doubt.iter().map(|envelope| envelope.content().entries.len()).sum();
            let wanted = (in_doubt + ENVELOPE_ROWS).saturating_sub(next.len());
            for (entry, _) in left.by_ref().take(wanted) {
                next.push(entry?);
            }
            if next.is_empty() {
                return Ok(None);
            }
            ensure!(
                gap.unwrap_or(0) + in_doubt <= next.len(),
                "the journal has more rows than the file"
            );
            if gap.is_some() || in_doubt < next.len() && verdicts.len() < envelopes_at_once {
                let entries = match gap {
                    Some(rows) => &next[..rows],
                    None => &next[in_doubt..][..rows::next_envelope(&next[in_doubt..])],
                };
                let keys = signers.keys_for(entries, session, assets).await?;
                // The rows were checked when the file was new.
                let envelope = session
                    .client
                    .sign_as_given(session.client.now(), entries.to_vec(), &key::as_signers(&keys))
                    .await?;
                journal.record(Event::Signed(envelope.bytes().to_vec()))?;
                match gap {
                    Some(_) => verdicts.push_front(submit(envelope, true)),
                    None => verdicts.push_back(submit(envelope, true)),
                }
                continue;
            }
            let rows = journal.in_doubt[0].content().entries.len();
            let (verdict, signed_here) = verdicts.next().await.expect("an envelope is in doubt");
            match verdict {
                Verdict::Certified(result) => {
                    journal.record(Event::Certified(result))?;
                    next.drain(..rows);
                    progress.inc(rows as u64);
                }
                Verdict::Expired(statements) => {
                    journal.record(Event::Expired(statements))?;
                    // One that an earlier run left may have expired in the meantime. If one of this run's
                    // does, the clock or the network is wrong, and the next would fare no better.
                    if signed_here {
                        // Of the file as a whole that is true only if none of its rows is done.
                        let exit = if journal.certified.is_empty() {
                            Exit::Expired
                        } else {
                            Exit::NotKnown
                        };
                        return Ok(Some(Stop { exit, reason: "an envelope expired".into() }));
                    }
                }
                Verdict::Unknown { refusal, last_failure } => {
                    let reason = report::not_known(refusal.as_ref(), last_failure.as_deref());
                    return Ok(Some(Stop::not_known(reason)));
                }
            }
        }
    }
}

async fn confirm_all(journal: &mut Journal, session: &Session) -> Option<Stop> {
    loop {
        if let Some(end) = journal.end_missing_from(&session.client.verifier().epochs()) {
            // Nobody is told to trust `end`, which would bring back a deception that has been mended.
            let reason = format!(
                "an earlier run saw an epoch end at checkpoint {end}, and this one has not, so retired keys \
                 could deceive it. First run `tallyrun epoch` with this home folder. If that does not help, \
                 one of the runs was deceived: see docs/integrating.md{}",
                how_long(journal, session)
            );
            return Some(Stop::not_known(reason));
        }
        journal.doubt_if_an_epoch_has_ended(&session.client.verifier().epochs());
        let result = journal.certified.get_mut(journal.confirmed)?;
        if let Err(error) = confirm(result, session).await {
            let reason = format!(
                "a result in the journal rests on keys that may be anybody's by now, and {error:#}. \
                     If that lasts, see docs/integrating.md{}",
                how_long(journal, session)
            );
            return Some(Stop::not_known(reason));
        }
        journal.confirmed += 1;
    }
}

/// Like any saved proof, a result counts only while its epoch lasts, and must then be renewed.
async fn confirm(
    result: &mut CertifiedResult,
    Session { client, timeout, .. }: &Session,
) -> Result<()> {
    if result.verify(&client.verifier().epochs()).is_err() {
        let proof = client.proof_of(result.height(), *timeout).await;
        result.proof = proof.context("no newer proof has come")?;
        result.verify(&client.verifier().epochs()).context("the chain does not bear it out")?;
    }
    Ok(())
}

fn how_long(journal: &Journal, session: &Session) -> String {
    journal.latest_expiry.map_or_else(String::new, |expiry| {
        let seconds = expiry.since(session.client.now()) / 1_000;
        format!(
            ". What earlier runs signed can settle until block time {} (in {seconds} s)",
            expiry.0
        )
    })
}
