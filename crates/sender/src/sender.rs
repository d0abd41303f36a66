//! Finds out how far a journal has got, before anything new is signed for it.

use std::{sync::Arc, time::Duration};

use anyhow::Context;
use futures::{
    FutureExt, StreamExt,
    future::{BoxFuture, join_all},
    stream::FuturesOrdered,
};
use tallyrun_client::{Client, ReadError, Signer, Verdict};
use tallyrun_protocol::{
    AccountId, Certified, CertifiedResult, CheckpointProof, Entry, Envelope, Height, Outcome,
    api::Problem,
};

use crate::{Archive, Batch, Book, Journal, Sent, SeriesId, journal::Event, series};

const RENEWALS_AT_ONCE: usize = 32;

pub type Signers = Vec<Arc<dyn Signer>>;

/// Says who signs an envelope. For a turn, the series' party must be among them.
pub trait Keys: Send + Sync {
    fn for_entries<'a>(&'a self, entries: &'a [Entry]) -> BoxFuture<'a, anyhow::Result<Signers>>;
}

impl Keys for Signers {
    fn for_entries<'a>(&'a self, _: &'a [Entry]) -> BoxFuture<'a, anyhow::Result<Signers>> {
        async { Ok(self.clone()) }.boxed()
    }
}

/// Why a call has ended before its work was done. Calling again is always safe.
#[derive(Debug, thiserror::Error)]
pub enum Stop {
    #[error(
        "the ledger has turns of {0} that this journal lacks, so it is old, or a copy of it has run; \
         `tallyrun recover` makes it whole"
    )]
    Behind(SeriesId),
    /// [Resolve](Sender::resolve), and decide anew.
    #[error("a turn that an earlier run had signed has run in place of this run's")]
    Overtaken,
    #[error("the ledger refused a turn of {0} as `{1}`, so none of its entries has run")]
    Refused(SeriesId, Outcome),
    #[error("an envelope expired")]
    Expired,
    #[error("no result has come{}", reason(refusal.as_ref(), last_failure.as_deref()))]
    Unanswered { refusal: Option<Problem>, last_failure: Option<String> },
    #[error("{0}")]
    NotKnown(String),
    #[error(transparent)]
    Failed(#[from] anyhow::Error),
}

fn reason(refusal: Option<&Problem>, last_failure: Option<&str>) -> String {
    let refusal = refusal.map(|problem| format!("; validators refuse the envelope: {problem}"));
    refusal.or(last_failure.map(|failure| format!("; last: {failure}"))).unwrap_or_default()
}

impl From<ReadError> for Stop {
    fn from(error: ReadError) -> Self {
        Self::NotKnown(format!("cannot tell what the ledger has run: {error}"))
    }
}

#[derive(Clone)]
pub struct Sender<'a> {
    pub(crate) client: Client,
    pub(crate) keys: &'a dyn Keys,
    /// For each answer.
    pub(crate) timeout: Duration,
    pub(crate) plain_at_once: usize,
    pub(crate) archive: Option<&'a dyn Archive>,
}

impl<'a> Sender<'a> {
    pub fn new(client: Client, keys: &'a dyn Keys, timeout: Duration) -> Self {
        Self { client, keys, timeout, plain_at_once: 1, archive: None }
    }

    /// Lets so many plain envelopes be on their way, which may then commit in any order.
    pub fn plain_at_once(self, plain_at_once: usize) -> Self {
        Self { plain_at_once, ..self }
    }

    /// Where to look for turns before validators are asked.
    pub fn with_archive(self, archive: Option<&'a dyn Archive>) -> Self {
        Self { archive, ..self }
    }

    /// Whether the network's protocol has them.
    pub async fn has_turns(&self) -> Result<bool, Stop> {
        let is_known_to = || self.client.committee().record().protocol >= series::FIRST_PROTOCOL;
        if !is_known_to() {
            self.client.account(AccountId::NONE, self.timeout).await?;
        }
        Ok(is_known_to())
    }

    /// Proves the head, and verifies the journal's results, since a deceived run may have left false ones. It sends
    /// nothing.
    pub async fn inspect<B: Book>(&self, journal: &mut Journal<B>) -> Result<(), Stop> {
        let followed = async {
            if journal.series().is_some() {
                let present = self.client.present_height(self.timeout).await?;
                self.void_the_expired(journal, present).await?;
            }
            Ok(())
        };
        let followed = followed.await;
        self.confirm(journal).await.and(followed)
    }

    /// Also sees the envelopes in doubt through. It signs nothing. Afterwards each entry has run or is unsent.
    pub async fn resolve<B: Book>(&self, journal: &mut Journal<B>) -> Result<(), Stop> {
        if journal.series().is_none() {
            return self.await_plain_envelopes(journal).await;
        }
        journal.sent.leads_to_head = false;
        let followed = self.await_turns(journal).await;
        self.confirm(journal).await.and(followed)
    }

    async fn await_plain_envelopes<B: Book>(&self, journal: &mut Journal<B>) -> Result<(), Stop> {
        let mut verdicts = self.submit_those_in_doubt(&journal.sent);
        loop {
            self.confirm(journal).await?;
            if journal.sent.gap.is_some() {
                journal.drop_unsent()?;
            }
            let Some(verdict) = verdicts.next().await else { return Ok(()) };
            match self.record_plain(verdict, journal) {
                Err(Stop::Expired) => {}
                recorded => recorded?,
            }
        }
    }

    async fn await_turns<B: Book>(&self, journal: &mut Journal<B>) -> Result<(), Stop> {
        // An old head could make an old journal seem whole, and a lost one too.
        let floor = self.client.present_height(self.timeout).await?;
        self.void_the_expired(journal, floor).await?;
        if journal.sent.in_doubt().next().is_none() {
            return Ok(());
        }
        let verdicts = self.submit_those_in_doubt(&journal.sent).collect().await;
        self.close_the_window(verdicts, journal).await
    }

    fn submit_those_in_doubt(&self, sent: &Sent) -> FuturesOrdered<BoxFuture<'static, Verdict>> {
        let envelopes = sent.in_doubt().filter_map(Batch::envelope).cloned();
        envelopes
            .map(|envelope| submit(self.client.clone(), envelope, self.timeout).boxed())
            .collect()
    }

    /// Follows the head. A turn that it leaves out at a time beyond its envelope's expiry needs no other proof.
    async fn void_the_expired<B: Book>(
        &self,
        journal: &mut Journal<B>,
        floor: Height,
    ) -> Result<(), Stop> {
        if journal.sent.in_doubt().next().is_none() {
            return self.follow_head(journal, floor).await;
        }
        let now = self.client.account_from(AccountId::NONE, floor, self.timeout).await?;
        self.follow_head(journal, now.height()).await?;
        let envelopes = journal.sent.in_doubt().filter_map(Batch::envelope);
        let last_expiry = envelopes.map(|envelope| envelope.content().expiry).max();
        if last_expiry.is_some_and(|expiry| expiry < now.proof().checkpoint().time) {
            journal.write(Event::Void)?;
        }
        Ok(())
    }

    /// With a verdict on each turn in doubt, records those that ran. Afterwards none is in doubt.
    pub(crate) async fn close_the_window<B: Book>(
        &self,
        verdicts: Vec<Verdict>,
        journal: &mut Journal<B>,
    ) -> Result<(), Stop> {
        let mut floor = Height(0);
        let mut has_expired = false;
        let mut unanswered = None;
        for verdict in verdicts {
            match verdict {
                Verdict::Certified(result) => {
                    floor = floor.max(result.height());
                    self.record_turn(*result, journal)?;
                }
                Verdict::Expired(_) => has_expired = true,
                Verdict::Unknown { refusal, last_failure } => {
                    unanswered.get_or_insert(Stop::Unanswered { refusal, last_failure });
                }
            }
        }
        if let Some(stop) = unanswered {
            return Err(stop);
        }
        if journal.sent.in_doubt().next().is_some() {
            if has_expired {
                floor = self.client.present_height(self.timeout).await?;
            }
            self.follow_head(journal, floor).await?;
            journal.write(Event::Void)?;
        }
        Ok(())
    }

    /// Says whether the result is that of the journal's next turn, and that has run.
    pub(crate) fn record_turn<B: Book>(
        &self,
        result: CertifiedResult,
        journal: &mut Journal<B>,
    ) -> Result<bool, Stop> {
        let next = journal.sent.in_doubt().next().and_then(Batch::envelope).map(Envelope::id);
        let has_run =
            next == Some(result.result.envelope) && result.result.previous_turn().is_some();
        if has_run {
            self.check_epochs(journal)?;
            journal.write(Event::Certified(result.into()))?;
        }
        Ok(has_run)
    }

    /// The fate of the first plain envelope in doubt.
    pub(crate) fn record_plain<B: Book>(
        &self,
        verdict: Verdict,
        journal: &mut Journal<B>,
    ) -> Result<(), Stop> {
        self.check_epochs(journal)?;
        match verdict {
            Verdict::Certified(result) => Ok(journal.write(Event::Certified(result))?),
            Verdict::Expired(statements) => {
                journal.write(Event::Expired(statements))?;
                Err(Stop::Expired)
            }
            Verdict::Unknown { refusal, last_failure } => {
                Err(Stop::Unanswered { refusal, last_failure })
            }
        }
    }

    /// Stops unless this run knows of every end of an epoch that an earlier one saw.
    pub(crate) fn check_epochs<B: Book>(&self, journal: &Journal<B>) -> Result<(), Stop> {
        let epochs = self.client.verifier().epochs();
        let mut log = journal.log.lock();
        let Some(end) = log.end_missing_from(&epochs) else { return Ok(log.remember(&epochs)?) };
        // Nobody is told to trust `end`, which would bring back a deception that has been mended.
        Err(Stop::NotKnown(format!(
            "an earlier run saw an epoch end at checkpoint {end}, and this one has not, so retired keys could \
             deceive it. First run `tallyrun epoch` with this home folder. If that does not help, one of the \
             runs was deceived: see docs/connect/files.md{}",
            self.how_long(&journal.sent)
        )))
    }

    pub(crate) async fn confirm<B: Book>(&self, journal: &mut Journal<B>) -> Result<(), Stop> {
        loop {
            self.check_epochs(journal)?;
            journal.sent.doubt_if_an_epoch_has_ended(&self.client.verifier().epochs());
            if !B::DECIDES_BY_RESULTS || journal.sent.confirmed == journal.sent.results() {
                return Ok(());
            }
            if let Err(error) = self.confirm_some(journal).await {
                return Err(Stop::NotKnown(format!(
                    "a result in the journal rests on keys that may be anybody's by now, and {error:#}. If that \
                     lasts, see docs/connect/files.md{}",
                    self.how_long(&journal.sent)
                )));
            }
        }
    }

    /// The next few results, up to the first that cannot be confirmed. Renewed proofs are recorded: they last for
    /// good, and validators may prune what they were made from.
    async fn confirm_some<B: Book>(&self, journal: &mut Journal<B>) -> anyhow::Result<()> {
        let mut confirmed = journal.sent.confirmed;
        let next = journal.sent.ran[confirmed..].iter().take(RENEWALS_AT_ONCE);
        let renewals = next.map(|ran| renewal(ran.result.as_deref(), &self.client, self.timeout));
        let mut renewed = Vec::new();
        let all_hold = join_all(Vec::from_iter(renewals)).await.into_iter().try_for_each(|proof| {
            renewed.extend(proof?.map(|proof| (confirmed, proof)));
            confirmed += 1;
            Ok(())
        });
        if !renewed.is_empty() {
            journal.write(Event::Renewed(renewed))?;
        }
        journal.sent.confirmed = confirmed;
        all_hold
    }

    fn how_long(&self, sent: &Sent) -> String {
        sent.latest_expiry.map_or_else(String::new, |expiry| {
            let seconds = expiry.since(self.client.now()) / 1_000;
            format!(
                ". What earlier runs signed can settle until block time {} (in {seconds} s)",
                expiry.0
            )
        })
    }
}

pub(crate) async fn submit(client: Client, envelope: Envelope, within: Duration) -> Verdict {
    client.submit(&envelope, within).await
}

/// Like any saved proof, a result counts only while its epoch lasts. Nothing, if it needs no new one.
pub(crate) async fn renewal(
    result: Option<&CertifiedResult>,
    client: &Client,
    within: Duration,
) -> anyhow::Result<Option<CheckpointProof>> {
    let is_stale = |result: &&CertifiedResult| result.verify(&client.verifier().epochs()).is_err();
    let Some(result) = result.filter(is_stale) else { return Ok(None) };
    let proof = client.proof_of(result.height(), within).await;
    let renewed =
        CertifiedResult { proof: proof.context("no newer proof has come")?, ..result.clone() };
    renewed.verify(&client.verifier().epochs()).context("the chain does not bear it out")?;
    Ok(Some(renewed.proof))
}
