//! The envelopes that have been sent, and that the settler has not yet seen in the chain.
//!
//! A lane takes only a few full envelopes of one party at a time, and a block only so much of its heaviest lanes.
//! So they are spread over the validators. They also leave at an even pace, since a burst would fill several
//! blocks, and everybody's payments would wait behind it.

use std::time::Duration;

use foldhash::HashMap;
use tallyrun_client::{Client, Verdict};
use tallyrun_protocol::{Digest, Envelope, Height, Timestamp};
use tokio::task::JoinSet;
use tokio::time::{Instant, sleep_until};

use crate::{Settler, claims::Claims, pass::Parcel, window::Window};

/// About how long a result takes between continents. As many envelopes as may be underway leave in this time.
const ROUND_TRIP: Duration = Duration::from_millis(1_000);

pub(crate) struct Underway<'a> {
    settler: &'a Settler,
    /// Each has another validator for its home. They are made as they are needed.
    lanes: Vec<Lane>,
    sent: HashMap<Digest, Sent>,
    pub claims: Claims,
    window: Window,
    /// Each gives its envelope's id, and the reason if it has ended without a verdict.
    deliveries: JoinSet<(Digest, Option<String>)>,
    next_departure: Instant,
}

struct Lane {
    client: Client,
    envelopes: usize,
}

struct Sent {
    parcel: Parcel,
    expiry: Timestamp,
    lane: usize,
    departure: Instant,
}

impl<'a> Underway<'a> {
    pub(crate) fn new(settler: &'a Settler) -> Self {
        Self {
            settler,
            lanes: vec![Lane { client: settler.client.clone(), envelopes: 0 }],
            sent: HashMap::default(),
            claims: Claims::default(),
            window: Window::up_to(settler.envelopes),
            deliveries: JoinSet::new(),
            next_departure: Instant::now(),
        }
    }

    pub(crate) fn begin_pass(&mut self) {
        self.window.forget_times();
    }

    /// How many more may be sent.
    pub(crate) fn room(&self) -> usize {
        self.window.envelopes().saturating_sub(self.sent.len())
    }

    pub(crate) fn parcels(&self) -> impl Iterator<Item = &Parcel> {
        self.sent.values().map(|sent| &sent.parcel)
    }

    pub(crate) fn has(&self, id: &Digest) -> bool {
        self.sent.contains_key(id)
    }

    pub(crate) fn oldest_plan(&self) -> Option<Height> {
        self.parcels().map(|parcel| parcel.planned_at).min()
    }

    pub(crate) fn send(&mut self, parcel: Parcel, envelope: Envelope) {
        let lane = self.idlest_lane();
        self.lanes[lane].envelopes += 1;
        let departure = self.next_departure.max(Instant::now());
        self.next_departure = departure + ROUND_TRIP / self.window.envelopes() as u32;

        let id = envelope.id();
        let expiry = envelope.content().expiry;
        let client = self.lanes[lane].client.clone();
        let timeout = self.settler.timeout;
        self.deliveries.spawn(async move {
            sleep_until(departure).await;
            (id, trouble(client.submit(&envelope, timeout).await))
        });
        self.claims.add(&parcel.claims, 1);
        self.sent.insert(id, Sent { parcel, expiry, lane, departure });
    }

    fn idlest_lane(&mut self) -> usize {
        let home = &self.settler.client;
        if self.lanes.iter().all(|lane| lane.envelopes > 0)
            && self.lanes.len() < home.places().len()
        {
            self.lanes.push(Lane { client: home.elsewhere(self.lanes.len()), envelopes: 0 });
        }
        (0..self.lanes.len()).min_by_key(|&lane| self.lanes[lane].envelopes).unwrap_or(0)
    }

    /// Its delivery goes on to its verdict, from which the client learns which validators work.
    pub(crate) fn arrive(&mut self, id: &Digest) -> Option<Parcel> {
        let sent = self.sent.get(id)?;
        self.window.observe(sent.lane, sent.departure.elapsed());
        self.take(id)
    }

    fn take(&mut self, id: &Digest) -> Option<Parcel> {
        let sent = self.sent.remove(id)?;
        self.lanes[sent.lane].envelopes -= 1;
        self.claims.add(&sent.parcel.claims, -1);
        Some(sent.parcel)
    }

    /// Gives up those that no block after one of this time can take.
    pub(crate) fn expire(&mut self, time: Timestamp) {
        let expired = self.sent.iter().filter(|(_, sent)| sent.expiry < time);
        for id in Vec::from_iter(expired.map(|(&id, _)| id)) {
            self.take(&id);
        }
    }

    /// Gives up those whose time has passed without a verdict, and says what was wrong with the last.
    pub(crate) fn give_up_the_overdue(&mut self) -> Option<String> {
        let mut last = None;
        while let Some(ended) = self.deliveries.try_join_next() {
            if let Ok((id, Some(reason))) = ended
                && self.take(&id).is_some()
            {
                last = Some(reason);
            }
        }
        last
    }
}

fn trouble(verdict: Verdict) -> Option<String> {
    let Verdict::Unknown { refusal, last_failure } = verdict else { return None };
    let reason = refusal.map(|problem| problem.to_string()).or(last_failure);
    Some(reason.unwrap_or("no validator has answered".into()))
}
