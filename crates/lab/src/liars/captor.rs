//! Liars that wait until the gang has every seat, give up one turn so that the seats stand still, and then abuse them.
//!
//! All but the tyrant are quick, so nobody complains of them. They always consent to the lease, and renew it.

use std::collections::BTreeMap;

use bytes::Bytes;
use tallyrun_consensus::{LeaseMischief, Message, Mischief};
use tallyrun_node::Outgoing;
use tallyrun_protocol::{Block, Envelope, PartyId, ValidatorId, View, development};

use super::{Kind, Lie, Rogue, last_moment::LastMoment};

/// A laggard orders what has waited for so long, which is just short of overdue.
const LAG_MS: u64 = 1_700;

pub(crate) struct Captor {
    kind: Kind,
    envelopes_are_read: bool,
    slow: LastMoment,
    /// Whether the gang has had every seat in a standstill.
    has_captured: bool,
    /// For each lane, its last batch with an envelope of the member that a boycotter shuts out.
    tainted: BTreeMap<ValidatorId, u64>,
    seen: View,
    mischief: Option<Mischief>,
}

impl Lie for Captor {
    fn hear(&mut self, rogue: &mut Rogue, from: ValidatorId, message: &Message) {
        self.slow.hear(rogue, from, message);
        match message {
            Message::Proposal(_) => self.see(rogue),
            Message::Batch(batch)
                if self.kind == Kind::Boycotter
                    && batch.envelopes.iter().any(|it| self.is_victims(rogue, it)) =>
            {
                self.tainted.insert(batch.lane, batch.tip().sequence);
                self.mischief = Some(self.plan(rogue));
            }
            _ => {}
        }
    }

    fn say(&mut self, rogue: &mut Rogue, honest: Outgoing) {
        if let Message::Proposal(proposal) = &honest.message {
            let is_own = proposal.block.author == rogue.me;
            let parent = rogue.block(proposal.block.parent);
            let has_seats = parent.is_some_and(|parent| holds_every_seat(rogue, &parent));
            if is_own && has_seats && !stands_still(&proposal.block) {
                return;
            }
            self.see(rogue);
        }
        match self.kind {
            Kind::Tyrant if self.has_captured => self.slow.say(rogue, honest),
            _ => rogue.pass(honest),
        }
    }

    fn mischief(&mut self) -> Option<Mischief> {
        self.mischief.take()
    }
}

impl Captor {
    pub(crate) fn new(kind: Kind, envelopes_are_read: bool) -> Self {
        Self {
            kind,
            envelopes_are_read,
            slow: LastMoment::default(),
            has_captured: false,
            tainted: BTreeMap::new(),
            seen: View(0),
            mischief: None,
        }
    }

    fn see(&mut self, rogue: &Rogue) {
        let block = rogue.latest_block();
        if block.view > self.seen {
            self.seen = block.view;
            self.has_captured |= holds_every_seat(rogue, &block) && stands_still(&block);
            self.tainted.retain(|&lane, &mut sequence| block.tip(lane).sequence < sequence);
            self.mischief = Some(self.plan(rogue));
        }
    }

    fn plan(&self, rogue: &Rogue) -> Mischief {
        let fair = Mischief { lease: LeaseMischief::Keeps, ..Mischief::default() };
        match self.kind {
            _ if !self.has_captured => fair,
            Kind::Boycotter => Mischief { omits: self.tainted.keys().copied().collect(), ..fair },
            Kind::Shunner => Mischief { omits: vec![rogue.honest[0]], ..fair },
            Kind::Laggard => Mischief { stale_ms: LAG_MS, ..fair },
            Kind::ClockStopper => Mischief { stops_clock: true, ..fair },
            Kind::Uncertifier => Mischief { stops_certificates: true, ..fair },
            _ => Mischief { omits: rogue.honest.clone(), ..fair },
        }
    }

    /// The victim is the member next to the first honest validator. A simulated envelope ends with its member's number.
    fn is_victims(&self, rogue: &Rogue, envelope: &Bytes) -> bool {
        let ValidatorId(victim) = rogue.honest[0];
        if !self.envelopes_are_read {
            return envelope.ends_with(&victim.to_le_bytes());
        }
        let key =
            development::party_key(PartyId(u64::from(victim) % development::MEMBERS)).public();
        Envelope::parse(envelope.clone()).is_ok_and(|it| *it.payer() == key)
    }
}

fn holds_every_seat(rogue: &Rogue, block: &Block) -> bool {
    block.schedule.roster.as_ref().is_some_and(|it| rogue.seats_of_gang(it) == it.seats.len())
}

fn stands_still(block: &Block) -> bool {
    block.schedule.roster.as_ref().is_some_and(|roster| roster.stands_still())
}
