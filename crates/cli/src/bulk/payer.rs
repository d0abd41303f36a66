//! Sends a journal's rows, each once.

use anyhow::{Context, Result};
use futures::{StreamExt, future::join_all, stream::FuturesOrdered};
use indicatif::{ProgressBar, ProgressStyle};
use tallyrun_client::Verdict;
use tallyrun_protocol::{Certified, CertifiedResult, CheckpointProof, Entry, Envelope};

use super::{
    journal::{Event, Journal},
    rows::{self, ENVELOPE_ROWS},
};
use crate::{assets::Assets, key, output::Exit, report, session::Session, signers::Signers};

const RENEWALS_AT_ONCE: usize = 32;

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

pub(super) struct Payer<'a> {
    pub signers: &'a Signers,
    pub session: &'a Session,
    pub assets: &'a Assets,
    /// With more than one on their way, they may commit in any order.
    pub envelopes_at_once: usize,
}

impl Payer<'_> {
    /// Verifies the journal's results, since a deceived run may have left false ones. It sends nothing.
    pub(super) async fn confirm(&self, journal: &mut Journal) -> Option<Stop> {
        confirm_all(journal, self.session).await
    }

    /// Also finds out what has become of the envelopes in doubt. It signs nothing. Unless it stops, each row
    /// then has a confirmed result or is unsent.
    pub(super) async fn resolve(&self, journal: &mut Journal) -> Result<Option<Stop>> {
        let stopped = self.await_earlier_envelopes(journal).await;
        not_known_once_signed(stopped, journal)
    }

    /// `entries` are the `count` rows that were unsent after [`Self::resolve`], or have been added since.
    pub(super) async fn pay(
        &self,
        count: usize,
        entries: impl Iterator<Item = Result<Entry>>,
        journal: &mut Journal,
    ) -> Result<Option<Stop>> {
        assert!(
            journal.in_doubt.is_empty(),
            "rows are signed only when no earlier one is in doubt"
        );
        let stopped = self.send(count, entries, journal).await;
        not_known_once_signed(stopped, journal)
    }

    async fn submit(&self, envelope: Envelope) -> Verdict {
        self.session.client.submit(&envelope, self.session.timeout).await
    }

    async fn await_earlier_envelopes(&self, journal: &mut Journal) -> Result<Option<Stop>> {
        let envelopes = journal.in_doubt.iter().cloned();
        let mut verdicts = FuturesOrdered::from_iter(envelopes.map(|it| self.submit(it)));
        loop {
            if let Some(stop) = self.confirm(journal).await {
                return Ok(Some(stop));
            }
            if journal.gap.is_some() {
                journal.record(Event::Dropped)?;
            }
            let Some(verdict) = verdicts.next().await else { return Ok(None) };
            if let Some(stop) = record(verdict, journal)? {
                return Ok(Some(stop));
            }
        }
    }

    async fn send(
        &self,
        count: usize,
        mut entries: impl Iterator<Item = Result<Entry>>,
        journal: &mut Journal,
    ) -> Result<Option<Stop>> {
        let Self { signers, session, assets, envelopes_at_once } = *self;
        let style =
            ProgressStyle::with_template("{wide_bar} {human_pos}/{human_len} rows, {eta} left")?;
        let progress = ProgressBar::new(count as u64).with_style(style);
        let mut unsigned = Vec::new();
        let mut verdicts = FuturesOrdered::new();
        loop {
            if let Some(stop) = self.confirm(journal).await {
                return Ok(Some(stop));
            }
            for entry in entries.by_ref().take(ENVELOPE_ROWS - unsigned.len()) {
                unsigned.push(entry?);
            }
            if !unsigned.is_empty() && verdicts.len() < envelopes_at_once {
                let rows = Vec::from_iter(unsigned.drain(..rows::next_envelope(&unsigned)));
                let keys = signers.keys_for(&rows, session, assets).await?;
                // The rows were checked when the file was new.
                let envelope = session
                    .client
                    .sign_as_given(session.client.now(), rows, &key::as_signers(&keys))
                    .await?;
                // Ctrl-C takes effect only where the run waits, and nothing above need have waited.
                tokio::task::yield_now().await;
                journal.record(Event::Signed(envelope.bytes().to_vec()))?;
                verdicts.push_back(self.submit(envelope));
                continue;
            }
            let Some(verdict) = verdicts.next().await else { return Ok(None) };
            let rows = journal.in_doubt[0].content().entries.len();
            let has_expired = matches!(verdict, Verdict::Expired(_));
            if let Some(stop) = record(verdict, journal)? {
                return Ok(Some(stop));
            }
            // The clock or the network is wrong, and the next would fare no better.
            if has_expired {
                let nothing_settles = journal.certified.is_empty() && journal.in_doubt.is_empty();
                let exit = if nothing_settles { Exit::Expired } else { Exit::NotKnown };
                return Ok(Some(Stop { exit, reason: "an envelope expired".into() }));
            }
            progress.inc(rows as u64);
        }
    }
}

/// The fate of the first envelope in doubt, unless that is not known.
fn record(verdict: Verdict, journal: &mut Journal) -> Result<Option<Stop>> {
    match verdict {
        Verdict::Certified(result) => journal.record(Event::Certified(result))?,
        Verdict::Expired(statements) => journal.record(Event::Expired(statements))?,
        Verdict::Unknown { refusal, last_failure } => {
            let reason = report::not_known(refusal.as_ref(), last_failure.as_deref());
            return Ok(Some(Stop::not_known(reason)));
        }
    }
    Ok(None)
}

fn not_known_once_signed(stopped: Result<Option<Stop>>, journal: &Journal) -> Result<Option<Stop>> {
    match stopped {
        Err(error) if journal.has_signed() => Ok(Some(Stop::not_known(format!("{error:#}")))),
        stopped => stopped,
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
        if journal.confirmed == journal.certified.len() {
            return None;
        }
        if let Err(error) = confirm_some(journal, session).await {
            let reason = format!(
                "a result in the journal rests on keys that may be anybody's by now, and {error:#}. \
                     If that lasts, see docs/integrating.md{}",
                how_long(journal, session)
            );
            return Some(Stop::not_known(reason));
        }
    }
}

/// The next few results, up to the first that cannot be confirmed. Renewed proofs are recorded: they last for
/// good, and validators may prune what they were made from.
async fn confirm_some(journal: &mut Journal, session: &Session) -> Result<()> {
    let next = journal.certified[journal.confirmed..].iter().take(RENEWALS_AT_ONCE);
    let proofs = join_all(next.map(|result| renewal(result, session))).await;
    let (mut confirmed, mut renewed) = (journal.confirmed, Vec::new());
    let all_hold = proofs.into_iter().try_for_each(|proof| {
        renewed.extend(proof?.map(|proof| (confirmed, proof)));
        confirmed += 1;
        Ok(())
    });
    if !renewed.is_empty() {
        journal.record(Event::Renewed(renewed))?;
    }
    journal.confirmed = confirmed;
    all_hold
}

/// Like any saved proof, a result counts only while its epoch lasts. Nothing, if it needs no new one.
async fn renewal(
    result: &CertifiedResult,
    Session { client, timeout, .. }: &Session,
) -> Result<Option<CheckpointProof>> {
    if result.verify(&client.verifier().epochs()).is_ok() {
        return Ok(None);
    }
    let proof = client.proof_of(result.height(), *timeout).await;
    let renewed =
        CertifiedResult { proof: proof.context("no newer proof has come")?, ..result.clone() };
    renewed.verify(&client.verifier().epochs()).context("the chain does not bear it out")?;
    Ok(Some(renewed.proof))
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
