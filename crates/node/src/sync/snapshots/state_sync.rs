//! The thread that takes a snapshot from peers, when replaying is impossible or far too slow.
//!
//! Replaying is preferred, because it leaves no gap in history to fill. It also goes on meanwhile.
//! An offer's seal may be all that the blocks at hand lack in order to commit, so ordering hears of it first.
//! A fetched snapshot is saved before anything else hears of it, so that a crash can never leave a
//! chain that goes on from a state which is not on the disk.

use std::{
    collections::{BTreeMap, BTreeSet},
    fs, io,
    path::Path,
    sync::Arc,
    time::{Duration, Instant},
};

use rand::seq::SliceRandom;
use tallyrun_protocol::{Checkpoint, Committee, Epochs, Genesis, Height, Urgency, ValidatorId};
use tallyrun_state::{Draft, Seal};
use tallyrun_store::Disk;

use super::{
    download::{Download, MAX_WINDOW},
    patience::{FIRST_PATIENCE, Patience},
    search::Search,
};
use crate::{
    certification::{Certification, fork::Sign},
    execution::queue::ExecutionQueue,
    frames::{
        peer_message::PeerMessage,
        snapshots::{Reply, Request},
    },
    mailbox::{Input, Mailbox},
    runtime::published::{Reader, Writer},
    setup::config::Config,
    snapshots::store::{Origin, SnapshotStore},
    sync::replies::{self, Stopped},
};

/// How long to gather offers, and how often to consider asking for them.
const ROUND: Duration = Duration::from_secs(1);
/// The peers are given this many rounds to supply the next block, unless more than f say that they lack it.
/// After a start, or on a busy line, that takes a while. But they may lie, so the wait must end.
const ROUNDS_FOR_A_BLOCK: u32 = 10;
/// An empty disk builds the genesis if no peer has offered a snapshot in so many rounds.
const ROUNDS_FOR_AN_OFFER: u32 = 3;
/// Peers can prove a snapshot by the end of its epoch once they have executed that.
const ROUNDS_FOR_A_RENEWAL: u32 = 5;
const POLL: Duration = Duration::from_millis(20);
/// More would fill no link, and each can make a download hold some megabytes.
const MAX_SOURCES: usize = 24;
/// A download is given up if it is not on course to end within the patience, or would not be if it
/// were of the ordinary size. It has this share of the patience more, to get started.
const GRACE: f64 = 1.0 / 6.0;
/// A source is dropped after a silence of this share of the patience. An honest one, whose budget flooders
/// share, can take many seconds over a piece.
const SILENCE: f64 = 1.0 / 8.0;
/// Fetching an empty block from peers takes about as long as replaying this much work.
const BLOCK_WORK: u64 = 32 << 10;

pub(crate) type Replies = replies::Receiver<Reply>;

/// It has room for all that a source is asked at a time, and for as many answers that come late.
pub(crate) fn queue() -> (replies::Sender<Reply>, Replies) {
    replies::queue(2 * MAX_WINDOW)
}

/// What this thread shares with others.
pub(crate) struct Handles {
    pub config: Arc<Config>,
    pub genesis: Arc<Genesis>,
    pub epochs: Reader<Epochs>,
    pub links: tallyrun_net::Sender,
    pub history: tallyrun_store::Reader,
    pub ordering: Mailbox,
    pub execution_queue: Arc<ExecutionQueue>,
    pub certification: Arc<Certification>,
    pub snapshot_store: Arc<SnapshotStore>,
    pub snapshot_search: Writer<Option<Search>>,
}

struct Transfer<'a> {
    shared: &'a Handles,
    disk: &'a Disk,
    replies: Replies,
    /// Those who took part in a failure. They get another chance when nobody else offers anything.
    distrusted: BTreeSet<ValidatorId>,
    patience: Patience,
    /// In how many rounds, since execution last moved, a peer has offered a genuine snapshot that would help.
    rounds_waited: u32,
    /// How many rounds in a row have brought no offer.
    quiet_rounds: u32,
}

/// A snapshot to fetch.
struct Choice {
    seal: Seal,
    /// Some of those who offered it.
    sources: Vec<ValidatorId>,
    /// The rest of those, and then the peers that offered another. All take deltas at the same heights, so
    /// they may well have it too.
    others: Vec<ValidatorId>,
    /// All who offered anything may lie, as when we are cut off from the rest.
    is_isolated: bool,
}

/// Runs until the ordering thread has gone.
pub(crate) fn run(shared: &Handles, disk: &Disk, replies: Replies) {
    let mut transfer = Transfer {
        shared,
        disk,
        replies,
        distrusted: BTreeSet::new(),
        patience: Patience::default(),
        rounds_waited: 0,
        quiet_rounds: 0,
    };
    let mut before = None;
    while transfer.round(&mut before).is_ok() {}
}

impl Transfer<'_> {
    /// `before` is what had been executed a round ago.
    fn round(&mut self, before: &mut Option<Checkpoint>) -> Result<(), Stopped> {
        let Handles { certification, history, links, execution_queue, .. } = self.shared;
        let executed = certification.last_executed().filter(|_| self.may_go_on());
        let executed = executed.or(execution_queue.awaits_offers().then(Checkpoint::default));
        let Some(executed) = executed else { return self.replies.ignore_for(ROUND / 10) };
        let stuck = before.replace(executed).is_none_or(|before| before == executed);
        let asking =
            stuck || certification.furthest_ahead().is_some_and(|it| self.is_far(&executed, &it));
        if asking {
            links.broadcast(request_for_offers(executed.height).frame(), Urgency::Prompt);
        }

        let (mut offers, deadline) = (BTreeMap::new(), Instant::now() + ROUND);
        let mut suppliers = BTreeSet::new();
        while let Some((from, reply)) = self.replies.receive(deadline)? {
            if matches!(reply, Reply::OfferBesideBlocks(_)) {
                suppliers.insert(from);
            }
            if let Reply::Offer(offer) | Reply::OfferBesideBlocks(offer) = reply {
                offers.insert(from, *offer);
            }
        }
        // Execution may have moved on meanwhile.
        let latest = certification.last_executed().unwrap_or(executed);
        let (next, held) = (latest.height + 1, history.committed_heights());
        let starved = stuck && latest == executed && !held.contains(&next);
        // Consensus fetches only what follows the blocks that this validator holds.
        let may_come = next > *held.end();
        let genuine = may_come.then(|| self.choose(&latest, starved, offers.clone())).flatten();
        let waited = self.rounds_waited.saturating_add(genuine.is_some().into());
        self.rounds_waited = if starved { waited } else { 0 };
        self.quiet_rounds = if offers.is_empty() { self.quiet_rounds.saturating_add(1) } else { 0 };
        let may_replay =
            (self.quiet_rounds == 0 && !starved) || self.quiet_rounds >= ROUNDS_FOR_AN_OFFER;
        // Execution is about to go on from the last one.
        if self.shared.snapshot_store.newest() > Some(latest.height) {
            return Ok(());
        }
        if let Some(Choice { seal, .. }) = genuine {
            self.shared.ordering.tell(Input::Sealed(seal.block));
        }
        if may_come && self.rounds_waited <= ROUNDS_FOR_A_BLOCK {
            let lacking = offers.keys().copied().filter(|peer| !suppliers.contains(peer));
            let is_lacking = has_an_honest_one(self.shared.epochs.lock().latest(), lacking);
            offers.retain(|peer, it| {
                is_lacking && !suppliers.contains(peer) || self.is_far(&latest, it.checkpoint())
            });
        }
        match asking.then(|| self.choose(&latest, starved, offers)).flatten() {
            Some(choice) => self.take(choice)?,
            None => self.report(starved.then_some(Search::NoOffer { next })),
        }
        if may_replay {
            execution_queue.end_wait_for_offers();
        }
        Ok(())
    }

    /// Only the end of its epoch can refute a fork, and the way there may take a snapshot. If that end is the
    /// evidence, a snapshot would only put the other chain in the place of ours.
    fn may_go_on(&self) -> bool {
        let Handles { certification, epochs, .. } = self.shared;
        let fork = certification.progress().fork;
        certification.divergence().is_none()
            && fork.is_none_or(|fork| {
                fork.sign != Sign::End && epochs.lock().end_of(fork.epoch).is_some()
            })
    }

    fn take(&mut self, choice: Choice) -> Result<(), Stopped> {
        let height = choice.seal.checkpoint().height;
        if self.disk.check_room().is_err() {
            self.report(Some(Search::NoRoom { height }));
            return Ok(());
        }
        let fetched = self.shared.snapshot_store.make_room(Origin::Fetched).and_then(|draft| {
            let fetched = self.fetch(choice, &draft);
            if draft.exists() {
                fs::remove_file(&draft)?;
            }
            fetched
        });
        match fetched {
            Err(error) if error.is::<Stopped>() => return Err(Stopped),
            Err(error) => {
                tracing::warn!(height = height.0, "the fetched snapshot is not kept: {error:#}")
            }
            Ok(()) => {}
        }
        Ok(())
    }

    /// Fails only for a reason that is not the peers'.
    fn fetch(&mut self, choice: Choice, path: &Path) -> anyhow::Result<()> {
        let (started, checkpoint) = (Instant::now(), *choice.seal.checkpoint());
        let (height, sources) = (checkpoint.height, choice.sources.len());
        tracing::info!(height = height.0, sources, "fetching a snapshot from peers");
        let mut draft = Draft::new(path, self.shared.genesis.network(), checkpoint)?;
        if !self.download(&choice, &mut draft)? {
            if self.has_executed(&checkpoint) {
                tracing::info!(height = height.0, "replaying reached the snapshot first");
                self.patience = Patience::default();
            } else {
                tracing::warn!(height = height.0, "the snapshot did not come; trying other peers");
                self.distrusted.extend(choice.sources);
                // A false chunk ends a download at once, so liars could otherwise earn hours in seconds.
                if started.elapsed() >= self.patience.get(choice.is_isolated).mul_f64(SILENCE) {
                    self.patience.double(choice.is_isolated);
                }
            }
            return Ok(());
        }
        self.distrusted.clear();
        self.patience = Patience::default();

        self.report(Some(Search::Saving { height }));
        draft.finish(None)?;
        let seal = self.renewed(choice.seal)?;
        // Execution will not come to it, and the proofs of earlier heights may lead through it.
        self.disk.fill_checkpoints(&[checkpoint])?;
        self.shared.snapshot_store.add(path, seal)?;
        let took_ms = started.elapsed().as_millis();
        tracing::info!(height = height.0, took_ms, "fetched a snapshot");
        self.shared.execution_queue.restore(height);
        self.report(None);
        Ok(())
    }

    /// The seal's epoch may have ended since it was chosen, or this node may only now have heard of that.
    fn renewed(&self, seal: Seal) -> anyhow::Result<Seal> {
        let is_genuine = |seal: &Seal| {
            let epochs = self.shared.epochs.lock().clone();
            seal.is_genuine(&epochs)
        };
        if is_genuine(&seal) {
            return Ok(seal);
        }
        let request = PeerMessage::SnapshotRequest(Request::Renewal(seal.checkpoint().height));
        for _ in 0..ROUNDS_FOR_A_RENEWAL {
            self.shared.links.broadcast(request.frame(), Urgency::Prompt);
            let (deadline, mut heard) = (Instant::now() + ROUND, BTreeSet::new());
            while let Some((from, reply)) = self.replies.receive(deadline)? {
                let Reply::Renewal(proof) = reply else { continue };
                let renewed = Seal { proof: *proof, block: seal.block.clone() };
                if heard.insert(from)
                    && renewed.checkpoint() == seal.checkpoint()
                    && is_genuine(&renewed)
                {
                    return Ok(renewed);
                }
            }
        }
        anyhow::bail!("its epoch has ended meanwhile, and no peer proves it by that end")
    }

    fn report(&self, search: Option<Search>) {
        *self.shared.snapshot_search.lock() = search;
    }

    fn has_executed(&self, checkpoint: &Checkpoint) -> bool {
        self.shared.certification.progress().executed >= checkpoint.height
    }

    fn is_far(&self, executed: &Checkpoint, ahead: &Checkpoint) -> bool {
        let blocks = ahead.height.since(executed.height).saturating_mul(BLOCK_WORK);
        let work = ahead.work.saturating_sub(executed.work).saturating_add(blocks);
        work >> 20 >= self.shared.config.history.max_replay_mib
    }

    /// Picks a peer at random, so that liars get no more than their share of the attempts, and
    /// adds others that offer the same snapshot. Observers come last, since any number of them may lie.
    fn choose(
        &mut self,
        executed: &Checkpoint,
        starved: bool,
        offers: BTreeMap<ValidatorId, Seal>,
    ) -> Option<Choice> {
        let epochs = self.shared.epochs.lock().clone();
        let helps = |ahead: &Checkpoint| {
            ahead.height > executed.height && (starved || self.is_far(executed, ahead))
        };
        let mut offers =
            Vec::from_iter(offers.into_iter().filter(|(_, it)| helps(it.checkpoint())));
        let is_isolated = !has_an_honest_one(epochs.latest(), offers.iter().map(|&(peer, _)| peer));
        if !offers.is_empty() && offers.iter().all(|(peer, _)| self.distrusted.contains(peer)) {
            self.distrusted.clear();
        }
        offers.retain(|(peer, _)| !self.distrusted.contains(peer));
        offers.shuffle(&mut rand::rng());
        offers.sort_by_key(|&(peer, _)| !epochs.latest().is_validator(peer));

        let chosen = offers.iter().position(|(_, offer)| offer.is_genuine(&epochs));
        let (forged, rest) = offers.split_at(chosen.unwrap_or(offers.len()));
        self.distrusted.extend(forged.iter().map(|&(peer, _)| peer));
        let (_, offer) = rest.first()?;
        let peers = |is_alike: bool| {
            let wanted = move |(_, other): &&(_, Seal)| {
                (other.checkpoint() == offer.checkpoint()) == is_alike
            };
            rest.iter().filter(wanted).map(|&(peer, _)| peer)
        };
        Some(Choice {
            seal: offer.clone(),
            sources: peers(true).take(MAX_SOURCES).collect(),
            others: peers(true).skip(MAX_SOURCES).chain(peers(false)).collect(),
            is_isolated,
        })
    }

    /// Returns whether the draft has all chunks.
    fn download(&self, choice: &Choice, draft: &mut Draft) -> anyhow::Result<bool> {
        let (started, checkpoint) = (Instant::now(), *choice.seal.checkpoint());
        let Choice { sources, others, .. } = choice;
        let granted = self.patience.get(choice.is_isolated);
        let (mut patience, mut others) = (granted, others.iter().copied());
        let max_silence = patience.mul_f64(SILENCE);
        let mut download =
            Download::new(&self.shared.genesis, checkpoint, sources, max_silence, started);
        download.widen(MAX_SOURCES, &mut others, started);
        self.replies.expect(&download.sources());
        let (mut asked_at, mut newcomers) = (started, BTreeSet::new());
        while !download.has_ended() && !self.has_executed(&checkpoint) {
            // A slow download that began in isolation is given up as soon as an honest peer is back.
            if choice.is_isolated && asked_at.elapsed() >= ROUND {
                let is_slow = started.elapsed() > FIRST_PATIENCE.mul_f64(download.achievement());
                let epochs = self.shared.epochs.lock().clone();
                if is_slow && has_an_honest_one(epochs.latest(), newcomers.iter().copied()) {
                    return Ok(false);
                }
                let request = request_for_offers(self.shared.certification.progress().executed);
                for peer in epochs.latest().validators().filter(|peer| !sources.contains(peer)) {
                    self.shared.links.send(peer, request.frame(), Urgency::Prompt);
                }
                asked_at = Instant::now();
            }
            if started.elapsed() > patience.mul_f64(GRACE + download.achievement()) {
                // With an honest source among them, no other download would be faster. A large network has
                // more liars than a download has sources, so there it gets one chance to find more.
                let committee = self.shared.epochs.lock().latest().clone();
                let enough = committee.max_faulty() + 1;
                if !has_an_honest_one(&committee, download.holders()) {
                    if enough <= MAX_SOURCES || patience > granted {
                        return Ok(false);
                    }
                    download.widen(2 * enough, &mut others, Instant::now());
                    self.replies.expect(&download.sources());
                }
                patience = patience.saturating_mul(2);
            }
            let percent = (100.0 * download.progress()) as u8;
            self.report(Some(Search::Fetching { height: checkpoint.height, percent }));
            for (peer, id) in download.poll(Instant::now()) {
                let frame = PeerMessage::SnapshotRequest(Request::Piece(id)).frame();
                // Only bulk frames keep their order, by which the download tells what was lost.
                self.shared.links.send(peer, frame, Urgency::Bulk);
            }
            match self.replies.receive(Instant::now() + POLL)? {
                Some((from, Reply::Piece(piece))) => download.receive(from, piece, Instant::now()),
                Some((from, Reply::Offer(_) | Reply::OfferBesideBlocks(_)))
                    if !sources.contains(&from) =>
                {
                    newcomers.insert(from);
                }
                _ => {}
            }
            while let Some(chunk) = download.next_chunk() {
                draft.push(&chunk, || self.disk.check_room().map_err(io::Error::other))?;
            }
        }
        Ok(download.is_complete())
    }
}

fn request_for_offers(above: Height) -> PeerMessage {
    PeerMessage::SnapshotRequest(Request::Offer { above })
}

/// Any number of observers may lie.
fn has_an_honest_one(committee: &Committee, peers: impl Iterator<Item = ValidatorId>) -> bool {
    peers.filter(|&peer| committee.is_validator(peer)).count() > committee.max_faulty()
}

#[cfg(test)]
mod tests {
    use tallyrun_protocol::{Timestamp, development};

    use super::*;

    #[test]
    fn no_number_of_observers_shows_that_a_source_is_honest() {
        let committee = Committee::new(&development::genesis(4, 1, Timestamp(0))).unwrap();
        let shows =
            |peers: &[u16]| has_an_honest_one(&committee, peers.iter().copied().map(ValidatorId));
        assert!(shows(&[2, 3]));
        assert!(!shows(&[3, 4, 5, 6]));
    }
}
