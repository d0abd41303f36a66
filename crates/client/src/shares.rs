//! Tells counterparties the member's [share](tallyrun_protocol::api::share), and keeps track of theirs.
//!
//! It asks its nearest validator for what is new. Any one can withhold shares, so every other round it also asks another,
//! each in turn. It posts its own share to both.

use std::{collections::BTreeMap, sync::Arc, time::Duration};

use futures::{FutureExt, StreamExt, future::BoxFuture, stream::FuturesUnordered};
use tallyrun_protocol::{
    Party, PartyId, PublicKey,
    api::share::{Board, Exchange, Share},
    codec,
};
use tokio::time::{Instant, MissedTickBehavior, interval, timeout};

use crate::{Client, Signer, locks::Mutex, signer};

const ROUND: Duration = Duration::from_millis(250);
/// While nobody is known to be held back, it takes only one in so many of its turns.
const CALM_STRIDE: u64 = 4;
/// An answer that takes longer has been overtaken by the next.
const ANSWER_WITHIN: Duration = Duration::from_secs(2);
/// A share that has not changed is signed anew after this.
const RENEWAL_MS: u64 = 2_000;
/// A member that has had no trade for so long asks nothing.
const IDLE: Duration = Duration::from_secs(5);
/// The parties' keys are read again after the first time, or the second if they could not be read.
const KEYS_LAST: Duration = Duration::from_secs(60);
const KEYS_RETRY: Duration = Duration::from_secs(1);
const KEYS_WITHIN: Duration = Duration::from_secs(10);
/// A share of every party.
const MAX_ANSWER_BYTES: usize = 1 << 20;

/// The parts of the parties that do not sign everything.
pub type Parts = BTreeMap<PartyId, u16>;

/// Clones share it.
#[derive(Clone)]
pub struct Shares {
    client: Client,
    state: Arc<Mutex<State>>,
}

struct State {
    board: Board,
    own_part: u16,
    last_trade: Option<Instant>,
}

enum Done {
    Keys(Option<Vec<PublicKey>>),
    Signed(Option<Share>),
    Heard(Vec<Share>),
}

impl Shares {
    pub fn new(client: Client) -> Self {
        let state = State { board: Board::default(), own_part: Share::WHOLE, last_trade: None };
        Self { client, state: Arc::new(state.into()) }
    }

    /// Sets the member's own part, and returns those that are known. `has_traded` since the last call.
    pub fn swap(&self, own_part: u16, has_traded: bool) -> Parts {
        let mut state = self.state.lock();
        state.own_part = own_part;
        if has_traded {
            state.last_trade = Some(Instant::now());
        }
        let held_back = state.board.live(self.client.now()).filter(|it| it.part < Share::WHOLE);
        held_back.map(|share| (share.party, share.part)).collect()
    }

    /// Never ends. The member's share is announced only if the `signer`, or else the client's reader, has a party's key.
    pub async fn exchange(&self, signer: Option<Arc<dyn Signer>>) {
        let signer = signer.or(self.client.0.config.reader.clone());
        let mut talk = Talk {
            shares: self,
            signer: signer.as_deref(),
            keys: Vec::new(),
            keys_due: Some(Instant::now()),
            has_heard: false,
            own: None,
            is_signing: false,
            other: rand::random::<u16>().into(),
            steps: FuturesUnordered::new(),
        };
        let mut rounds = interval(ROUND);
        rounds.set_missed_tick_behavior(MissedTickBehavior::Delay);
        let mut round = 0;
        loop {
            tokio::select! {
                Some(done) = talk.steps.next() => talk.finish(done),
                _ = rounds.tick() => {
                    talk.begin_round(round);
                    round += 1;
                }
            }
        }
    }
}

struct Talk<'a> {
    shares: &'a Shares,
    signer: Option<&'a dyn Signer>,
    /// By party, as f+1 validators have them.
    keys: Vec<PublicKey>,
    /// Nothing while they are being read.
    keys_due: Option<Instant>,
    /// Whether a validator has shown a share since then.
    has_heard: bool,
    own: Option<Share>,
    is_signing: bool,
    /// Counts through the validators.
    other: usize,
    steps: FuturesUnordered<BoxFuture<'a, Done>>,
}

impl<'a> Talk<'a> {
    fn begin_round(&mut self, round: u64) {
        let client = &self.shares.client;
        let state = self.shares.state.lock();
        if state.last_trade.is_none_or(|then| then.elapsed() > IDLE) {
            return;
        }
        let (own_part, knows_some) =
            (state.own_part, state.board.live(client.now()).next().is_some());
        drop(state);
        let is_tense = knows_some || own_part < Share::WHOLE || client.sees_shortage();
        if (is_tense || self.has_heard)
            && self.keys_due.take_if(|due| *due <= Instant::now()).is_some()
        {
            self.has_heard = false;
            self.steps.push(read_keys(client).boxed());
        }
        let stride = if is_tense && !self.keys.is_empty() { 1 } else { CALM_STRIDE };
        if !self.announce(own_part) && round.is_multiple_of(stride) {
            self.ask_nearest();
        }
        if round % (2 * stride) == 1 {
            let places = client.places();
            self.other += 1;
            self.ask(places[self.other % places.len()]);
        }
    }

    /// Returns whether it has begun to sign a new share.
    fn announce(&mut self, part: u16) -> bool {
        let (client, time) = (&self.shares.client, self.shares.client.now());
        let is_due = self.own.map_or(part < Share::WHOLE, |last| {
            let age_ms = time.0.abs_diff(last.time.0);
            let is_changed = part != last.part && age_ms >= Share::SPACING_MS;
            is_changed || part < Share::WHOLE && age_ms >= RENEWAL_MS
        });
        let Some(signer) = self.signer.filter(|_| is_due && !self.is_signing) else { return false };
        let public = signer.public();
        let Some(party) = self.keys.iter().position(|&key| key == public) else { return false };
        let party = PartyId(party as u64);
        let signing = signer::checked(signer, Share::claim(client.0.network, party, time, part));
        let signed = async move {
            let lifetime = Duration::from_millis(Share::LIFETIME_MS);
            let signature = timeout(lifetime, signing).await.ok().and_then(Result::ok);
            if signature.is_none() {
                // A device may lock after a few tries in quick succession.
                tokio::time::sleep(lifetime).await;
            }
            Done::Signed(signature.map(|signature| Share { party, time, part, signature }))
        };
        self.is_signing = true;
        self.steps.push(signed.boxed());
        true
    }

    fn ask_nearest(&mut self) {
        let shared = &self.shares.client.0;
        let nearest = shared.directory.lock().ranked(shared.ms()).next();
        self.ask(nearest.unwrap_or(shared.config.home));
    }

    fn ask(&mut self, validator: usize) {
        let client = &self.shares.client;
        let now = client.now();
        let own = self.own.filter(|own| now.since(own.time) < Share::LIFETIME_MS);
        let exchange = self.shares.state.lock().board.ask(own, now);
        let answer =
            async move { timeout(ANSWER_WITHIN, post(client, validator, &exchange)).await };
        let heard = answer.map(|it| Done::Heard(it.ok().flatten().unwrap_or_default()));
        self.steps.push(heard.boxed());
    }

    fn finish(&mut self, done: Done) {
        match done {
            Done::Keys(None) => self.keys_due = Some(Instant::now() + KEYS_RETRY),
            Done::Keys(Some(keys)) => {
                self.keys = keys;
                self.keys_due = Some(Instant::now() + KEYS_LAST);
            }
            Done::Signed(share) => {
                self.is_signing = false;
                self.own = share.or(self.own);
                self.ask_nearest();
            }
            Done::Heard(shares) => self.take(shares),
        }
    }

    /// One false signature ends it, so that a liar can cause little work.
    fn take(&mut self, shares: Vec<Share>) {
        let (client, now) = (&self.shares.client, self.shares.client.now());
        self.has_heard |= !shares.is_empty();
        for share in shares {
            let key = usize::try_from(share.party.0).ok().and_then(|party| self.keys.get(party));
            let is_news = self.shares.state.lock().board.is_news(&share, now);
            if let Some(&key) = key.filter(|_| is_news) {
                let Some(share) = client.0.verifier.verify_share(share, key) else { return };
                self.shares.state.lock().board.post(share, now);
            }
        }
    }
}

async fn read_keys(client: &Client) -> Done {
    let by_party =
        |parties: Vec<Party>| Vec::from_iter(parties.iter().map(|it| it.key).enumerate());
    let agreed = client.agreed_list("/v1/directory", by_party, KEYS_WITHIN).await;
    let leading = |keys: Vec<(usize, PublicKey)>| {
        let in_place = keys.into_iter().enumerate().take_while(|(nth, (party, _))| nth == party);
        in_place.map(|(_, (_, key))| key).collect()
    };
    Done::Keys(agreed.ok().map(leading))
}

/// A validator of release 0.4 has no such path, and so no shares.
async fn post(client: &Client, validator: usize, exchange: &Exchange) -> Option<Vec<Share>> {
    let link = &client.0.links[validator];
    let response = link.post("/v1/shares", codec::encode(exchange).into(), true).await.ok()?;
    let answer = link.whole(response, MAX_ANSWER_BYTES).await.ok()?;
    answer.status.is_success().then(|| codec::decode(&answer.body).ok())?
}
