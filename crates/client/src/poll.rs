//! Asks all addresses at once which epoch is the latest, until more than a third agree.
//!
//! So many include an honest one. The same number must show an end before it is remembered, or before it
//! counts against a remembered one. A validator that has missed an end is honest too, and agrees with a liar
//! that has the retired keys. So one well-signed end rules its epoch out as the latest, whoever shows it, and
//! the poll gives the slower addresses a moment to do so.

use std::{
    collections::BTreeSet,
    pin::pin,
    sync::{Arc, MutexGuard},
    time::Duration,
};

use futures::future::{OptionFuture, join, join_all};
use tallyrun_protocol::{Digest, Epoch, EpochChange, Epochs, ProofError};
use tokio::{
    sync::Notify,
    time::{Instant, sleep, timeout},
};

use crate::{
    Client, Failure,
    confirmation::{Moment, State},
    link::Link,
    locks::Mutex,
};

/// How long the poll waits to have heard from all but a third, once enough agree. No round trip takes longer.
const GRACE: Duration = Duration::from_millis(500);
/// An address that has failed or is behind is asked again after this, which doubles up to the second.
const FIRST_PAUSE: Duration = Duration::from_millis(125);
const LONGEST_PAUSE: Duration = Duration::from_secs(1);
/// The poll ends when no question or answer has wanted it for so long.
const UNWANTED: Duration = Duration::from_secs(3);
/// How long the last answers are listened to afterwards. They may show that those who agreed were liars.
const AFTERWARDS: Duration = Duration::from_secs(2);

type Page = Vec<Arc<EpochChange>>;

pub(crate) struct Poll {
    client: Client,
    began: Moment,
    generation: u64,
    tally: Mutex<Tally>,
    /// An address has answered, or failed to.
    heard: Notify,
    /// The client knows a later epoch, so all are to be asked again.
    advanced: Notify,
}

struct Tally {
    /// The epoch that the addresses are being asked about, and since when.
    latest: Epoch,
    since: Instant,
    /// For each voice, what it says of that epoch.
    words: Vec<Option<Word>>,
    /// For each voice, the ids of the ends that it has shown last.
    ends: Vec<BTreeSet<Digest>>,
    is_over: bool,
}

#[derive(Clone, PartialEq)]
enum Word {
    /// It began as the client remembers, and has not ended.
    Latest,
    /// The address is behind it, beyond it, or on another chain.
    Other,
    Failed(Failure),
}

impl Poll {
    pub(crate) async fn run(client: Client) {
        let voices = client.0.confirmer.voices.len();
        let tally = Tally {
            latest: client.committee().epoch(),
            since: Instant::now(),
            words: vec![None; voices],
            ends: vec![BTreeSet::new(); voices],
            is_over: false,
        };
        let generation = client.0.confirmer.state.lock().generation;
        let poll = Self {
            generation,
            client,
            began: Moment::ago(Duration::ZERO),
            tally: tally.into(),
            heard: Notify::new(),
            advanced: Notify::new(),
        };
        let mut asking = pin!(join_all((0..voices).map(|voice| poll.keep_asking(voice))));
        tokio::select! {
            biased;
            _ = &mut asking => unreachable!("they are asked until the poll is over"),
            () = poll.decide() => {}
        }
        poll.tally.lock().is_over = true;
        timeout(AFTERWARDS, asking).await.ok();
    }

    /// There is none once a checkpoint has been trusted, since this poll may have weighed the memory that was replaced.
    fn state(&self) -> Option<MutexGuard<'_, State>> {
        let state = self.client.0.confirmer.state.lock();
        (state.generation == self.generation).then_some(state)
    }

    async fn decide(&self) {
        let confirmer = &self.client.0.confirmer;
        while !self.conclude() {
            timeout(GRACE / 4, self.heard.notified()).await.ok();
        }
        confirmer.changed.notify_waiters();
    }

    /// Returns whether the poll is over.
    fn conclude(&self) -> bool {
        let confirmer = &self.client.0.confirmer;
        let (voices, needed) = (confirmer.voices.len(), confirmer.needed());
        let epochs = self.client.0.verifier.epochs();
        let latest = epochs.latest().epoch();
        let mut tally = self.tally.lock();
        if tally.latest != latest {
            tally.latest = latest;
            tally.since = Instant::now();
            tally.words.fill(None);
            self.advanced.notify_waiters();
        }
        let words = || tally.words.iter().flatten();
        let agreed = words().filter(|word| **word == Word::Latest).count();
        let has_listened =
            words().count() >= voices - (voices - 1) / 3 || tally.since.elapsed() >= GRACE;

        let Some(mut state) = self.state() else { return true };
        let has_ended = epochs.closing().is_some() || state.over >= Some(latest);
        let is_confirmed = agreed >= needed && has_listened && !has_ended;
        let example = words().find_map(|word| match word {
            Word::Failed(failure) => Some(failure.clone().into()),
            _ => None,
        });
        let links = &self.client.0.links.lines;
        let example = example.or_else(|| links.iter().find_map(Link::obstacle).map(Box::new));
        state.lack = Some(if has_ended {
            Failure::UnconfirmedEnd { epoch: latest, needed }
        } else {
            Failure::Unconfirmed { agreed, needed, example }
        });
        if is_confirmed {
            state.confirmed = Some(self.began);
            state.has_held = false;
        }
        let is_over =
            is_confirmed || state.disputed.is_some() || state.last_wanted.elapsed() >= UNWANTED;
        if is_over {
            state.poll = None;
        }
        is_over
    }

    async fn keep_asking(&self, voice: usize) {
        let mut pause = FIRST_PAUSE;
        while !self.tally.lock().is_over {
            let advanced = self.advanced.notified();
            let epochs = self.client.0.verifier.epochs();
            let word = self.ask(voice, &epochs).await.unwrap_or_else(Word::Failed);
            {
                let mut tally = self.tally.lock();
                if tally.latest == epochs.latest().epoch() {
                    tally.words[voice] = Some(word.clone());
                }
            }
            self.heard.notify_one();
            // One that agrees is asked again only because the epoch may turn out to have ended.
            let wait = if word == Word::Latest { LONGEST_PAUSE } else { pause };
            pause = LONGEST_PAUSE.min(2 * pause);
            tokio::select! {
                () = advanced => {}
                () = sleep(wait) => {}
            }
        }
    }

    async fn ask(&self, voice: usize, epochs: &Epochs) -> Result<Word, Failure> {
        let confirmer = &self.client.0.confirmer;
        let after = |epoch| self.client.changes_after(confirmer.voices[voice], epoch);
        let trusted = confirmer.state.lock().trusted;
        // An address also has nothing to say about an epoch that was invented, so it must show how this began.
        let opening = epochs.latest_checkpoint().filter(|opening| {
            opening.epoch >= trusted && !self.tally.lock().ends[voice].contains(&opening.id())
        });
        let earlier = OptionFuture::from(opening.map(|opening| after(opening.epoch)));
        let (earlier, later) = join(earlier, after(epochs.latest().epoch())).await;
        let earlier = earlier.transpose()?.unwrap_or_default();
        if earlier.first().map(|change| &change.certificate.checkpoint) != opening {
            let other_end = self.first_other_end(voice, epochs, trusted).await?;
            self.weigh(voice, Vec::from_iter(other_end))?;
            return Ok(Word::Other);
        }
        let later = later?;
        let word = if later.is_empty() { Word::Latest } else { Word::Other };
        self.weigh(voice, later)?;
        Ok(word)
    }

    /// Where the address's chain leaves the remembered one. There is none if it is merely behind.
    async fn first_other_end(
        &self,
        voice: usize,
        epochs: &Epochs,
        mut epoch: Epoch,
    ) -> Result<Option<Arc<EpochChange>>, Failure> {
        let validator = self.client.0.confirmer.voices[voice];
        while epoch < epochs.latest().epoch() {
            let page = self.client.changes_after(validator, epoch).await?;
            if page.is_empty() {
                break;
            }
            for change in page {
                if epochs.check_end(&change.certificate.checkpoint).is_err() {
                    return Ok(Some(change));
                }
                epoch = epoch + 1;
            }
        }
        Ok(None)
    }

    /// Counts the ends that an address has shown. It checks the signatures of those that enough have shown,
    /// and of at most one more, since retired keys can make any number.
    fn weigh(&self, voice: usize, page: Page) -> Result<(), Failure> {
        if page.is_empty() {
            return Ok(());
        }
        let (confirmer, verifier) = (&self.client.0.confirmer, &self.client.0.verifier);
        let ids = Vec::from_iter(page.iter().map(|change| change.certificate.checkpoint.id()));
        let agreed = {
            let mut tally = self.tally.lock();
            tally.ends[voice] = BTreeSet::from_iter(ids.iter().copied());
            let showing = |id| tally.ends.iter().filter(|ends| ends.contains(id)).count();
            ids.iter().take_while(|id| showing(*id) >= confirmer.needed()).count()
        };
        let (agreed, others) = page.split_at(agreed);
        let trusted = confirmer.state.lock().trusted;
        let followed = verifier.follow(agreed.iter().cloned());
        let epochs = verifier.epochs();
        let ends = |epoch: Epoch, changes: &[Arc<EpochChange>]| {
            let change = changes.iter().find(|change| change.certificate.checkpoint.epoch == epoch);
            let verify = |change: &Arc<_>| epochs.until(epoch).extend(Arc::clone(change));
            change.map_or(Ok(false), verify).map_err(Failure::Forged)
        };
        if let Err(ProofError::OtherEnd(epoch)) = followed
            && epoch >= trusted
            && ends(epoch, agreed)?
            && let Some(mut state) = self.state()
        {
            tracing::error!("{}", Failure::Deceived(epoch));
            state.disputed = Some(epoch);
        }
        followed.map_err(Failure::Forged)?;
        let latest = epochs.latest().epoch();
        let is_news = confirmer.state.lock().over < Some(latest);
        if is_news
            && ends(latest, others)?
            && let Some(mut state) = self.state()
        {
            state.over = Some(latest);
        }
        Ok(())
    }
}
