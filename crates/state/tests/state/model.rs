//! The ledger against a model of `docs/ledger.md`, `governors.md` and `epochs.md`, on one thread, on three with blocks that are
//! taken back, and after restarts from snapshots.

use std::collections::{BTreeMap, BTreeSet};
use std::num::NonZeroUsize;
use std::sync::Arc;

use rand::{RngExt, SeedableRng, seq::IndexedRandom};
use rand_chacha::ChaCha8Rng;
use tallyrun_executor::{Engine, Executor};
use tallyrun_protocol::{Outcome::*, Transaction::*, *};
use tallyrun_state::{Rebuild, State};

use crate::chain::seeds;

const DAY: u64 = Timestamp::DAY_MS;
const UPKEEP_WORK: u64 = 4 << 20;

type Place = (u64, u64);

#[derive(Clone)]
struct Who {
    name: PartyName,
    role: Role,
    key: PublicKey,
    recovery: Option<PublicKey>,
    suspended: bool,
    quotas: Quotas,
    holdings: u64,
    notices: u64,
    /// As at the block's beginning.
    has_no_room: bool,
    instructions: u64,
}

/// Whose work an envelope uses.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
enum Payer {
    Party(usize),
    Recovery(usize),
    Governor(PublicKey),
    Seat(usize),
}

/// What a seat has declared, and when it last replaced its credentials.
#[derive(Clone, Default)]
struct Tenant {
    protocol: u32,
    last: Option<u64>,
    /// When each replacement that it has used comes back.
    returns: Vec<u64>,
}

#[derive(Clone, Default)]
struct Model {
    now: u64,
    governors: Vec<PublicKey>,
    threshold: usize,
    /// What each has used of today's work, with its debts.
    work: BTreeMap<Payer, u64>,
    epoch: Option<Arc<EpochRecord>>,
    /// With the time from which the epoch is ending.
    draft: Option<(Arc<EpochRecord>, u64)>,
    tenants: Vec<Tenant>,
    default_quotas: Quotas,
    parties: Vec<Who>,
    /// The member, and whether it is frozen.
    accounts: Vec<(PartyId, bool)>,
    free: BTreeMap<Place, u64>,
    held: BTreeMap<Place, u64>,
    assets: Vec<(Asset, u64)>,
    /// The limits, a day, and the cash and the units of that day.
    mandates: BTreeMap<(PartyId, PartyId), (MandateLimits, u64, [u64; 2])>,
    /// In the order of arrival, each with whether it is pending, and its reference.
    kept: Vec<(Instruction, bool, Reference)>,
    /// The identity keys and voting keys that seats have replaced.
    retired: (Vec<PublicKey>, Vec<bls::PublicKey>),
    motions: BTreeMap<u64, (Decision, Vec<PublicKey>, u64)>,
    next_motion: u64,
    seen: BTreeSet<Digest>,
    /// Of the current block.
    senders: BTreeMap<Place, PartyId>,
    endings: Vec<Ending>,
}

#[derive(Default)]
struct Extras {
    created: Vec<u64>,
    swept: Vec<u64>,
}

/// The order of the table of outcomes.
const PRECEDENCE: [Outcome; 35] = [
    UnknownAccount,
    UnknownAsset,
    UnknownParty,
    Unauthorized,
    Suspended,
    UnknownMotion,
    ValidityEnded,
    TooFarAhead,
    DuplicateInstruction,
    SentTooLate,
    UnknownInstruction,
    MismatchSide,
    MismatchAsset,
    MismatchQuantity,
    MismatchCash,
    Frozen,
    MandateExceeded,
    InsufficientSecurities,
    InsufficientCash,
    KeyInUse,
    NameInUse,
    SymbolInUse,
    SupplyExceeded,
    AccountsQuota,
    HoldingsQuota,
    AssetsQuota,
    InstructionsQuota,
    MotionsQuota,
    UnknownValidator,
    TooManyChanges,
    UnsoundParameters,
    UnsupportedProtocol,
    TooSoon,
    UnsoundGovernors,
    LedgerFull,
];

/// Everything that is wrong with a transaction.
#[derive(Default)]
struct Faults(Vec<Outcome>);

impl Faults {
    fn unless(&mut self, holds: bool, outcome: Outcome) -> &mut Self {
        self.0.extend((!holds).then_some(outcome));
        self
    }

    fn first(&self) -> Result<(), Outcome> {
        PRECEDENCE.into_iter().find(|it| self.0.contains(it)).map_or(Ok(()), Err)
    }

    /// For changes to the next epoch. The table has them in one row, so this goes by the order of noting.
    fn earliest(&self) -> Result<(), Outcome> {
        self.0.first().copied().map_or(Ok(()), Err)
    }
}

fn work_of(envelope: &Envelope) -> u64 {
    let Content { signers, entries, .. } = envelope.content();
    let signers = signers.len() as u64;
    let time = |entry: &Entry| match &entry.transaction {
        Transfer { .. } | Sweep { .. } => 16,
        Trade { .. } => 16 + (signers - 1) / 2,
        Instruct(_) => 40,
        Cancel(_) => 48,
        OpenAccount { .. } | Freeze { .. } | Unfreeze { .. } => 32,
        GrantMandate { .. } | RevokeMandate { .. } => 32,
        CreateAsset { .. } | Issue { .. } | Redeem { .. } => 96,
        RotateKey { .. } | SetRecoveryKey { .. } => 224,
        Withdraw { .. } | DeclareProtocol { .. } => 1_024,
        ReplaceCredentials { .. } => 24_576,
        // The rules give only a range for these.
        it @ (Propose { .. } | Approve { .. }) => it.work(1),
    };
    let instructions = entries.iter().filter(|it| matches!(it.transaction, Instruct(_))).count();
    32 + ((envelope.bytes().len() + 16 * instructions) as u64)
        .max(96 * signers + entries.iter().map(time).sum::<u64>())
}

fn subjects(decision: &Decision) -> Vec<String> {
    use Reconfiguration::*;
    match decision {
        Decision::AdmitParty { name, key, .. } => vec![format!("name {name}"), key.key.to_string()],
        Decision::SetQuotas { party, .. } => vec![format!("quotas {party}")],
        Decision::Suspend { party } | Decision::Reinstate { party } => {
            vec![format!("party {party}")]
        }
        Decision::ChangeGovernors { .. } => Vec::new(),
        Decision::Reconfigure { change } => match change {
            AdmitObserver { name, credentials } => {
                vec![format!("name {name}"), credentials.identity.key.to_string()]
            }
            ChangeValidators { add, remove } => {
                add.iter().chain(remove).map(|it| format!("seat {it}")).collect()
            }
            Expel { validator } => vec![format!("seat {validator}")],
            SetParameters { .. } => vec!["parameters".into()],
            RaiseProtocol { .. } => vec!["protocol".into()],
            SetClock { .. } => vec!["clock".into()],
        },
    }
}

/// The date in the trade's id, if it has one.
fn date_of(it: &Instruction) -> Option<u64> {
    let (_, digits) = it.trade.as_str().rsplit_once('@')?;
    digits.parse().ok().filter(|_| digits.len() == 13 && !digits.starts_with('+'))
}

fn remembered_until(it: &Instruction) -> u64 {
    date_of(it).unwrap_or(it.valid_until.0)
}

fn voters(record: &EpochRecord) -> Vec<(usize, &Seat)> {
    record.seats.iter().enumerate().filter(|it| it.1.status == SeatStatus::Voting).collect()
}

fn amount(of: &BTreeMap<Place, u64>, place: Place) -> u64 {
    of.get(&place).copied().unwrap_or(0)
}

impl Model {
    fn party(&self, id: PartyId) -> &Who {
        &self.parties[id.0 as usize]
    }

    fn party_mut(&mut self, id: PartyId) -> &mut Who {
        &mut self.parties[id.0 as usize]
    }

    fn is(&self, id: PartyId, role: Role) -> bool {
        self.parties.get(id.0 as usize).is_some_and(|it| it.role == role)
    }

    fn knows(&self, key: &PublicKey) -> bool {
        self.payer(key).is_some()
    }

    /// Also checks that no key has two holders.
    fn payer(&self, key: &PublicKey) -> Option<Payer> {
        let mut holders = BTreeSet::new();
        holders.extend(self.governors.contains(key).then_some(Payer::Governor(*key)));
        for (id, who) in self.parties.iter().enumerate() {
            holders.extend((who.key == *key).then_some(Payer::Party(id)));
            holders.extend((who.recovery == Some(*key)).then_some(Payer::Recovery(id)));
        }
        for (id, seat) in self.seats().filter(|it| it.1.status != SeatStatus::Vacant) {
            holders.extend((seat.identity_key == *key).then_some(Payer::Seat(id)));
        }
        assert!(holders.len() <= 1, "{holders:?}");
        holders.pop_first()
    }

    fn current(&self) -> &EpochRecord {
        self.epoch.as_ref().unwrap()
    }

    /// Of this epoch and of the draft.
    fn seats(&self) -> impl Iterator<Item = (usize, &Seat)> {
        let records = self.epoch.iter().chain(self.draft.iter().map(|it| &it.0));
        records.flat_map(|it| it.seats.iter().enumerate())
    }

    fn next(&self) -> EpochRecord {
        let fresh = EpochRecord { epoch: self.current().epoch + 1, ..self.current().clone() };
        self.draft.as_ref().map_or(fresh, |it| (*it.0).clone())
    }

    fn quota(&self, payer: Payer) -> u64 {
        match payer {
            Payer::Party(id) => self.parties[id].quotas.work_per_day,
            _ => UPKEEP_WORK,
        }
    }

    fn keys_are_free(&self, owner: Option<usize>, new: &Credentials) -> bool {
        let mut others = self.seats().filter(|it| Some(it.0) != owner).map(|it| it.1);
        [None, owner.map(Payer::Seat)].contains(&self.payer(&new.identity.key))
            && others
                .all(|it| it.identity_key != new.identity.key && it.voting_key != new.voting_key)
            && !self.retired.0.contains(&new.identity.key)
            && !self.retired.1.contains(&new.voting_key)
    }

    fn amend(&mut self, faults: &mut Faults, next: EpochRecord) -> Result<(), Outcome> {
        let protocol = self.current().protocol;
        self.tenants.resize(next.seats.len(), Tenant { protocol, ..Tenant::default() });
        let (old, new) = (voters(self.current()), voters(&next));
        for (these, those) in [(&old, &new), (&new, &old)] {
            let changed = these.iter().filter(|it| !those.contains(it)).count();
            let most = (these.len().saturating_sub(1) / 3).max(1);
            faults.unless(changed <= most && !new.is_empty(), TooManyChanges);
        }
        let all_declared = new.iter().all(|it| self.tenants[it.0].protocol >= next.protocol);
        faults.unless(next.protocol == protocol || all_declared, UnsupportedProtocol);
        let due = self.draft.as_ref().map_or(self.now + 1_000, |it| it.1);
        let is_ahead = next.clock_ahead_ms > self.current().clock_ahead_ms;
        let due = if is_ahead { due.min(self.now) } else { due };
        self.draft = Some((next.into(), due));
        faults.earliest()
    }

    fn reconfigure(
        &mut self,
        change: &Reconfiguration,
        extras: &mut Extras,
    ) -> Result<(), Outcome> {
        use {Reconfiguration::*, SeatStatus::*};
        let (faults, mut next) = (&mut Faults::default(), self.next());
        let mut set = |faults: &mut Faults, id: &ValidatorId, from: &[SeatStatus], to| {
            let seat = next.seats.get_mut(id.index()).filter(|it| from.contains(&it.status));
            faults.unless(seat.map(|it| it.status = to).is_some(), UnknownValidator);
        };
        match change {
            AdmitObserver { name, credentials: new } => {
                let mut occupied = next.seats.iter().filter(|it| it.status != Vacant);
                faults.unless(occupied.all(|it| it.name != *name), NameInUse);
                faults.unless(self.keys_are_free(None, new), KeyInUse);
                extras.created.push(next.seats.len() as u64);
                next.seats.push(Seat {
                    name: name.clone(),
                    identity_key: new.identity.key,
                    voting_key: new.voting_key,
                    address: new.address.clone(),
                    status: Observing,
                });
            }
            ChangeValidators { add, remove } => {
                for id in add {
                    faults.unless(id.index() < self.current().seats.len(), UnknownValidator);
                    set(faults, id, &[Observing], Voting);
                }
                remove.iter().for_each(|id| set(faults, id, &[Voting], Observing));
            }
            Expel { validator } => set(faults, validator, &[Voting, Observing], Vacant),
            SetParameters { parameters } => {
                let is_sound = parameters.horizon_ms == 120_000
                    && parameters.max_skew_ms <= 10_000
                    && (1 << 19..=8 << 20).contains(&parameters.max_block_work)
                    && (1 << 19..=1 << 30).contains(&parameters.max_lane_work);
                faults.unless(is_sound, UnsoundParameters);
                next.parameters = *parameters;
            }
            RaiseProtocol { protocol } => {
                faults.unless(*protocol == self.current().protocol + 1, UnsupportedProtocol);
                next.protocol = *protocol;
            }
            SetClock { ahead_ms } => {
                faults.unless(*ahead_ms <= 73_000 * DAY, UnsoundParameters);
                next.clock_ahead_ms = *ahead_ms;
            }
        }
        faults.earliest()?;
        if let ChangeValidators { add, .. } = change {
            let is_ready = |id: &ValidatorId| self.tenants[id.index()].protocol >= next.protocol;
            faults.unless(add.iter().all(is_ready), TooSoon);
        }
        self.amend(faults, next)
    }

    fn speaks_for(&self, validator: ValidatorId, by: &[PublicKey]) -> Result<(), Outcome> {
        let seat = self.current().seats.get(validator.index());
        let seat = seat.filter(|it| it.status != SeatStatus::Vacant).ok_or(UnknownValidator)?;
        Faults::default().unless(by.contains(&seat.identity_key), Unauthorized).first()
    }

    fn carry_out(&mut self, decision: &Decision, extras: &mut Extras) -> Result<(), Outcome> {
        let faults = &mut Faults::default();
        match *decision {
            Decision::AdmitParty { name, role, key } => {
                faults.unless(!self.knows(&key.key), KeyInUse);
                faults.unless(self.parties.iter().all(|it| it.name != name), NameInUse).first()?;
                extras.created.push(self.parties.len() as u64);
                self.parties.push(newcomer(name, role, key.key, self.default_quotas));
            }
            Decision::SetQuotas { party, .. }
            | Decision::Suspend { party }
            | Decision::Reinstate { party }
                if party.0 >= self.parties.len() as u64 =>
            {
                return Err(UnknownParty);
            }
            Decision::SetQuotas { party, quotas } => {
                let used = self.work.entry(Payer::Party(party.0 as usize)).or_default();
                *used = quotas.work_per_day.min(*used);
                self.party_mut(party).quotas = quotas;
            }
            Decision::Suspend { party } => self.party_mut(party).suspended = true,
            Decision::Reinstate { party } => self.party_mut(party).suspended = false,
            Decision::Reconfigure { ref change } => self.reconfigure(change, extras)?,
            Decision::ChangeGovernors { ref add, ref remove, threshold } => {
                faults.unless(add.iter().all(|it| !self.knows(&it.key)), KeyInUse);
                for key in remove {
                    faults.unless(self.governors.contains(key), UnsoundGovernors);
                    self.governors.retain(|it| it != key);
                    self.work.remove(&Payer::Governor(*key));
                }
                for new in add {
                    faults.unless(!self.governors.contains(&new.key), UnsoundGovernors);
                    self.governors.push(new.key);
                }
                self.threshold = threshold.into();
                faults
                    .unless((1..=self.governors.len()).contains(&self.threshold), UnsoundGovernors);
                self.motions.clear();
            }
        }
        let decided = subjects(decision);
        self.motions.retain(|_, it| subjects(&it.0).iter().all(|it| !decided.contains(it)));
        faults.first()
    }

    /// Pending ones before those that have ended, and of each kind the earliest and then the oldest.
    fn remove_overdue(&mut self, most: usize) {
        for _ in 0..most {
            let due = |at: &usize| match self.kept[*at] {
                (it, true, _) => (0, it.valid_until.0),
                (it, false, _) => (1, remembered_until(&it)),
            };
            let overdue = (0..self.kept.len()).filter(|at| due(at).1 < self.now);
            let Some(at) = overdue.min_by_key(due) else { return };
            if let (instruction, true, reference) = self.kept.remove(at) {
                self.release(&instruction);
                self.endings.push(Ending { instruction, reference, end: End::Expired });
            }
        }
    }

    /// What the member has used of its quota.
    fn instructions_of(&self, member: PartyId) -> u64 {
        let own = self.kept.iter().filter(|it| it.0.member == member);
        own.map(|it| if it.1 { 5 } else { 2 }).sum::<u64>().div_ceil(5)
    }

    fn exist(&self, accounts: &[AccountId], asset: AssetId) -> Result<(), Outcome> {
        Faults::default()
            .unless(accounts.iter().all(|it| it.0 < self.accounts.len() as u64), UnknownAccount)
            .unless(asset.0 < self.assets.len() as u64, UnknownAsset)
            .first()
    }

    fn owner(&self, account: AccountId) -> PartyId {
        self.accounts[account.0 as usize].0
    }

    fn consent(&self, faults: &mut Faults, party: PartyId, signers: &[PublicKey]) {
        let who = self.party(party);
        faults.unless(signers.contains(&who.key), Unauthorized).unless(!who.suspended, Suspended);
    }

    /// For the remedies that a suspended member keeps.
    fn protects(&self, faults: &mut Faults, party: PartyId, signers: &[PublicKey]) {
        let who = self.party(party);
        let recovers = who.recovery.is_some_and(|it| signers.contains(&it));
        faults.unless(signers.contains(&who.key), Unauthorized);
        faults.unless(!who.suspended || recovers, Suspended);
    }

    fn thawed(&self, faults: &mut Faults, accounts: &[AccountId]) {
        faults.unless(accounts.iter().all(|it| !self.accounts[it.0 as usize].1), Frozen);
    }

    fn take(&mut self, faults: &mut Faults, place: Place, wanted: u64, from_hold: bool) {
        let has = if from_hold { &mut self.held } else { &mut self.free }.entry(place).or_default();
        let lack = if place.1 == 0 { InsufficientCash } else { InsufficientSecurities };
        faults.unless(*has >= wanted, lack);
        *has = has.saturating_sub(wanted);
    }

    fn give(&mut self, faults: &mut Faults, payer: PartyId, place: Place, given: u64) {
        let opens = place.1 != 0 && given > 0 && amount(&self.free, place) == 0;
        faults.unless(!opens || !self.party(payer).has_no_room, HoldingsQuota);
        let has = self.free.entry(place).or_default();
        *has = has.wrapping_add(given);
    }

    fn send(&mut self, faults: &mut Faults, sender: PartyId, place: Place, given: u64) {
        self.give(faults, sender, place, given);
        if given > 0 && !self.party(sender).has_no_room {
            self.senders.entry(place).or_insert(sender);
        }
    }

    fn release(&mut self, instruction: &Instruction) {
        let (asset, leg) = instruction.own_leg();
        if instruction.hold {
            *self.held.entry((instruction.account.0, asset.0)).or_default() -= leg;
            *self.free.entry((instruction.account.0, asset.0)).or_default() += leg;
        }
    }

    fn sign_side(&mut self, faults: &mut Faults, of: PartyId, by: &[PublicKey], leg: (usize, u64)) {
        faults.unless(!self.party(of).suspended, Suspended);
        if by.contains(&self.party(of).key) {
            return;
        }
        let venues = self.mandates.keys().filter(|it| it.0 == of).map(|it| it.1);
        let signed = Vec::from_iter(venues.filter(|&it| by.contains(&self.party(it).key)));
        let Some(&venue) = signed.iter().find(|&&it| !self.party(it).suspended) else {
            faults.unless(false, if signed.is_empty() { Unauthorized } else { Suspended });
            return;
        };
        let (limits, day, used) = self.mandates.get_mut(&(of, venue)).unwrap();
        if *day != self.now / DAY {
            (*day, *used) = (self.now / DAY, [0; 2]);
        }
        if let Some(limit) = [limits.cash_per_day, limits.units_per_day][leg.0] {
            let total = used[leg.0].checked_add(leg.1);
            faults.unless(total.is_some_and(|it| it <= limit), MandateExceeded);
            used[leg.0] = total.unwrap_or(0);
        }
    }

    fn instruct(
        &mut self,
        (own, reference): (Instruction, Reference),
        by: &[PublicKey],
        index: u32,
    ) -> Result<Outcome, Outcome> {
        let faults = &mut Faults::default();
        self.exist(&[own.account], own.asset)?;
        let are_members =
            self.is(own.member, Role::Member) && self.is(own.counterparty, Role::Member);
        faults.unless(are_members, UnknownParty).first()?;
        self.consent(faults, own.member, by);
        let who = self.party(own.member);
        faults
            .unless(self.owner(own.account) == own.member, Unauthorized)
            .unless(!self.party(own.counterparty).suspended, Suspended)
            .unless(self.now <= own.valid_until.0, ValidityEnded)
            .unless(remembered_until(&own) <= self.now + 31 * DAY, TooFarAhead)
            .unless(who.instructions < who.quotas.instructions, InstructionsQuota);
        self.thawed(faults, &[own.account]);
        let pair = |it: &Instruction| BTreeSet::from([it.member, it.counterparty]);
        let known =
            self.kept.iter().position(|it| (pair(&it.0), it.0.trade) == (pair(&own), own.trade));
        let (asset, leg) = own.own_leg();
        let Some(at) = known else {
            faults.unless(date_of(&own).is_none_or(|date| self.now <= date), SentTooLate);
            if own.hold {
                self.take(faults, (own.account.0, asset.0), leg, false);
                let held = self.held.entry((own.account.0, asset.0)).or_default();
                *held = held.wrapping_add(leg);
            }
            self.kept.push((own, true, reference));
            return faults.first().map(|()| Pending);
        };
        let (first, is_pending, first_reference) = self.kept[at];
        let is_open = is_pending && self.now <= first.valid_until.0;
        faults.unless(is_open && first.member != own.member, DuplicateInstruction);
        faults
            .unless(first.side != own.side, MismatchSide)
            .unless(first.asset == own.asset, MismatchAsset);
        faults.unless(first.quantity == own.quantity, MismatchQuantity);
        faults.unless(first.cash == own.cash, MismatchCash);
        self.thawed(faults, &[first.account]);
        self.take(faults, (own.account.0, asset.0), leg, false);
        self.take(faults, (first.account.0, first.own_leg().0.0), first.own_leg().1, first.hold);
        let (seller, buyer) = if own.side == Side::Deliver { (own, first) } else { (first, own) };
        self.give(faults, buyer.member, (buyer.account.0, own.asset.0), own.quantity);
        self.give(faults, seller.member, (seller.account.0, 0), own.cash);
        self.kept[at].1 = false;
        self.kept.push((own, false, reference));
        for (instruction, reference, other) in
            [(first, first_reference, own), (own, reference, first)]
        {
            let end = End::Settled { index, other_account: other.account };
            self.endings.push(Ending { instruction, reference, end });
        }
        faults.first().map(|()| Settled)
    }

    fn govern(
        &mut self,
        motion: Option<MotionId>,
        decision: &Decision,
        by: &[PublicKey],
        extras: &mut Extras,
    ) -> Result<Outcome, Outcome> {
        let governors = Vec::from_iter(by.iter().filter(|it| self.governors.contains(it)).copied());
        let open = motion.map(|id| self.motions.get(&id.0).filter(|it| it.0 == *decision).cloned());
        let faults = &mut Faults::default();
        faults
            .unless(!governors.is_empty(), Unauthorized)
            .unless(open != Some(None), UnknownMotion)
            .first()?;
        self.clone().carry_out(decision, &mut Extras::default())?;
        let id = motion.map_or(self.next_motion, |it| it.0);
        let mut open =
            open.flatten().unwrap_or((decision.clone(), Vec::new(), self.now + 30 * DAY));
        for key in governors {
            if !open.1.contains(&key) {
                let standing = self.motions.values().filter(|it| it.1.contains(&key)).count();
                faults.unless(standing < 32, MotionsQuota);
                open.1.push(key);
            }
        }
        if open.1.len() < self.threshold {
            self.motions.insert(id, open);
            extras.created.extend(motion.is_none().then_some(id));
            self.next_motion += u64::from(motion.is_none());
            return faults.first().map(|()| Pending);
        }
        self.motions.remove(&id);
        self.carry_out(decision, extras)?;
        Ok(Settled)
    }

    /// After a failure the model is spoilt, and the caller goes back to a copy.
    fn apply(
        &mut self,
        Entry { transaction, reference, .. }: &Entry,
        by: &[PublicKey],
        index: u32,
        extras: &mut Extras,
    ) -> Result<Outcome, Outcome> {
        let faults = &mut Faults::default();
        match *transaction {
            Transfer { from, to, asset, .. } | Sweep { from, to, asset } => {
                self.exist(&[from, to], asset)?;
                self.consent(faults, self.owner(from), by);
                self.thawed(faults, &[from, to]);
                let quantity = match *transaction {
                    Transfer { quantity, .. } => quantity,
                    _ => amount(&self.free, (from.0, asset.0)),
                };
                extras.swept.extend(matches!(transaction, Sweep { .. }).then_some(quantity));
                self.take(faults, (from.0, asset.0), quantity, false);
                self.send(faults, self.owner(from), (to.0, asset.0), quantity);
            }
            Trade { from, to, asset, quantity, cash } => {
                self.exist(&[from, to], asset)?;
                self.sign_side(faults, self.owner(from), by, (1, quantity));
                self.sign_side(faults, self.owner(to), by, (0, cash));
                self.thawed(faults, &[from, to]);
                self.take(faults, (from.0, asset.0), quantity, false);
                self.take(faults, (to.0, 0), cash, false);
                self.give(faults, self.owner(to), (to.0, asset.0), quantity);
                self.give(faults, self.owner(from), (from.0, 0), cash);
            }
            Instruct(ref own) => return self.instruct((**own, *reference), by, index),
            Cancel(ref own) => {
                faults.unless(self.is(own.member, Role::Member), UnknownParty).first()?;
                self.protects(faults, own.member, by);
                let at = self.kept.iter().position(|it| it.1 && it.0.cancellation() == **own);
                faults.unless(at.is_some(), UnknownInstruction).first()?;
                let (instruction, _, reference) = self.kept[at.unwrap()];
                self.kept[at.unwrap()].1 = false;
                self.release(&instruction);
                self.endings.push(Ending { instruction, reference, end: End::Cancelled { index } });
            }
            OpenAccount { member } => {
                faults.unless(self.is(member, Role::Member), UnknownParty).first()?;
                self.consent(faults, member, by);
                let has = self.accounts.iter().filter(|it| it.0 == member).count() as u64;
                faults.unless(has < self.party(member).quotas.accounts, AccountsQuota);
                extras.created.push(self.accounts.len() as u64);
                self.accounts.push((member, false));
            }
            Freeze { account } | Unfreeze { account } => {
                self.exist(&[account], AssetId::CASH)?;
                let freezes = matches!(transaction, Freeze { .. });
                (if freezes { Self::protects } else { Self::consent })(
                    self,
                    faults,
                    self.owner(account),
                    by,
                );
                self.accounts[account.0 as usize].1 = freezes;
            }
            CreateAsset { issuer, symbol, decimals } => {
                faults.unless(self.is(issuer, Role::Issuer), UnknownParty).first()?;
                self.consent(faults, issuer, by);
                let has = self.assets.iter().filter(|it| it.0.issuer == issuer).count() as u64;
                faults.unless(has < self.party(issuer).quotas.assets, AssetsQuota);
                faults.unless(self.assets.iter().all(|it| it.0.symbol != symbol), SymbolInUse);
                extras.created.push(self.assets.len() as u64);
                self.assets.push((Asset { symbol, decimals, issuer }, 0));
            }
            Issue { to: account, asset, quantity } | Redeem { from: account, asset, quantity } => {
                self.exist(&[account], asset)?;
                let (Asset { issuer, .. }, supply) = self.assets[asset.0 as usize];
                self.consent(faults, issuer, by);
                self.thawed(faults, &[account]);
                self.assets[asset.0 as usize].1 = if matches!(transaction, Issue { .. }) {
                    faults.unless(supply.checked_add(quantity).is_some(), SupplyExceeded);
                    self.send(faults, issuer, (account.0, asset.0), quantity);
                    supply.wrapping_add(quantity)
                } else {
                    self.consent(faults, self.owner(account), by);
                    self.take(faults, (account.0, asset.0), quantity, false);
                    supply.wrapping_sub(quantity)
                };
            }
            RotateKey { party, ref key } | SetRecoveryKey { party, ref key } => {
                faults.unless(party.0 < self.parties.len() as u64, UnknownParty).first()?;
                let is_rotation = matches!(transaction, RotateKey { .. });
                match self.party(party).recovery {
                    Some(recovery) if by.contains(&recovery) => {}
                    Some(_) if !is_rotation => _ = faults.unless(false, Unauthorized),
                    _ => self.consent(faults, party, by),
                }
                faults.unless(!self.knows(&key.key), KeyInUse);
                match is_rotation {
                    true => self.party_mut(party).key = key.key,
                    false => self.party_mut(party).recovery = Some(key.key),
                }
            }
            GrantMandate { member, venue, .. } | RevokeMandate { member, venue } => {
                let are_known = self.is(member, Role::Member) && self.is(venue, Role::Venue);
                faults.unless(are_known, UnknownParty).first()?;
                let revokes = matches!(transaction, RevokeMandate { .. });
                (if revokes { Self::protects } else { Self::consent })(self, faults, member, by);
                let (_, day, used) = self.mandates.remove(&(member, venue)).unwrap_or_default();
                if let GrantMandate { limits, .. } = transaction
                    && limits.until.is_none_or(|until| until.0 >= self.now)
                {
                    self.mandates.insert((member, venue), (**limits, day, used));
                }
            }
            Propose { ref decision } => return self.govern(None, decision, by, extras),
            Approve { motion, ref decision } => {
                return self.govern(Some(motion), decision, by, extras);
            }
            Withdraw { motion } => {
                faults.unless(by.iter().any(|it| self.governors.contains(it)), Unauthorized);
                faults.unless(self.motions.contains_key(&motion.0), UnknownMotion).first()?;
                self.motions.get_mut(&motion.0).unwrap().1.retain(|it| !by.contains(it));
                self.motions.retain(|_, it| !it.1.is_empty());
            }
            DeclareProtocol { validator, protocol } => {
                self.speaks_for(validator, by)?;
                self.tenants[validator.index()].protocol = protocol;
            }
            ReplaceCredentials { validator, credentials: ref new } => {
                self.speaks_for(validator, by)?;
                let (mut next, now) = (self.next(), self.now);
                let are_free = self.keys_are_free(Some(validator.index()), new);
                let (seat, tenant) =
                    (&mut next.seats[validator.index()], &mut self.tenants[validator.index()]);
                faults
                    .unless(seat.status != SeatStatus::Vacant, UnknownValidator)
                    .unless(are_free, KeyInUse);
                tenant.returns.retain(|&it| it > now);
                let has_waited = tenant.last.replace(now).is_none_or(|it| now >= it + 3_600_000);
                faults.unless(has_waited && tenant.returns.len() < 4, TooSoon);
                tenant.returns.push(tenant.returns.last().unwrap_or(&now) + 30 * DAY);
                faults.earliest()?;
                self.retired.0.extend(Some(seat.identity_key).filter(|it| *it != new.identity.key));
                self.retired.1.extend(Some(seat.voting_key).filter(|it| *it != new.voting_key));
                (seat.identity_key, seat.voting_key) = (new.identity.key, new.voting_key);
                seat.address = new.address.clone().or(seat.address.clone());
                self.amend(faults, next)?;
            }
        }
        faults.first().map(|()| Settled)
    }

    fn block(&mut self, now: u64, envelopes: &[Envelope]) -> (Vec<EnvelopeResult>, Vec<Notice>) {
        for (&payer, &used) in &self.work.clone() {
            let days = now / DAY - self.now / DAY;
            self.work.insert(payer, used.saturating_sub(self.quota(payer).saturating_mul(days)));
        }
        self.now = now;
        let before = self.free.clone();
        self.motions.retain(|_, it| it.2 >= now);
        self.mandates.retain(|_, it| it.0.until.is_none_or(|until| until.0 >= now));
        self.remove_overdue(Instruction::REMOVALS_PER_BLOCK);
        for id in (0..self.parties.len() as u64).map(PartyId) {
            let instructions = self.instructions_of(id);
            let who = self.party_mut(id);
            who.instructions = instructions;
            who.has_no_room = who.holdings >= who.quotas.holdings;
        }
        let is_live = |it: &&Envelope| (now..=now + 120_000).contains(&it.content().expiry.0);
        let Parameters { max_lane_work, max_uncertified_work, .. } = self.current().parameters;
        let overdraft = max_uncertified_work
            .saturating_add(max_lane_work * voters(self.current()).len() as u64);
        let mut paid = Vec::new();
        for envelope in envelopes.iter().filter(is_live) {
            let Some(payer) = self.payer(envelope.payer()) else { continue };
            let used = self.work.get(&payer).unwrap_or(&0) + work_of(envelope);
            if used <= self.quota(payer).saturating_add(overdraft)
                && self.seen.insert(envelope.id())
            {
                self.work.insert(payer, used);
                paid.push((envelope, used <= self.quota(payer)));
            }
        }
        let (mut results, mut index, mut left_pending) = (Vec::new(), 0, 0);
        for (envelope, runs) in paid {
            let (Content { signers, entries, .. }, first_index) = (envelope.content(), index);
            let (mut outcomes, mut all) = (Vec::new(), Extras::default());
            for group in entries.split_inclusive(|entry| !entry.linked) {
                if !runs {
                    outcomes.extend(group.iter().map(|_| WorkQuota));
                    index += group.len() as u32;
                    continue;
                }
                let seen = std::mem::take(&mut self.seen);
                let (copy, mut extras, mut done) = (self.clone(), Extras::default(), Vec::new());
                for (position, entry) in group.iter().enumerate() {
                    match self.apply(entry, signers, index + position as u32, &mut extras) {
                        Ok(outcome) => done.push(outcome),
                        Err(outcome) => {
                            (*self, extras) = (copy, Extras::default());
                            done = vec![LinkedFailure; group.len()];
                            done[position] = outcome;
                            break;
                        }
                    }
                }
                (self.seen, index) = (seen, index + group.len() as u32);
                let waits = |it: &(&Entry, &Outcome)| {
                    matches!((&it.0.transaction, it.1), (Instruct(_), Pending))
                };
                left_pending += group.iter().zip(&done).filter(waits).count();
                outcomes.extend(done);
                all.created.extend(extras.created);
                all.swept.extend(extras.swept);
            }
            let Extras { created, swept } = all;
            results.push(EnvelopeResult {
                envelope: envelope.id(),
                first_index,
                outcomes,
                created,
                swept,
            });
        }

        self.remove_overdue(2 * left_pending);
        let (mut growth, senders) =
            (vec![0; self.parties.len()], std::mem::take(&mut self.senders));
        for (&place, &after) in self.free.iter().filter(|(place, _)| place.1 != 0) {
            let owner = self.accounts[place.0 as usize].0;
            match (amount(&before, place), after) {
                (0, 1..) => growth[senders.get(&place).unwrap_or(&owner).0 as usize] += 1,
                (1.., 0) => growth[owner.0 as usize] -= 1,
                _ => {}
            }
        }
        let (endings, mut notices) = (std::mem::take(&mut self.endings), Vec::new());
        for ((member, who), growth) in (0..).map(PartyId).zip(&mut self.parties).zip(growth) {
            who.holdings = who.holdings.saturating_add_signed(growth);
            let own = Vec::from_iter(
                endings.iter().filter(|it| it.instruction.member == member).copied(),
            );
            for endings in own.chunks(128) {
                notices.push(Notice { member, number: who.notices, endings: endings.to_vec() });
                who.notices += 1;
            }
        }
        (results, notices)
    }

    fn check(&self, state: &State, keys_in_play: &[PublicKey]) {
        for (id, &(member, frozen)) in (0..).zip(&self.accounts) {
            let account = state.account(AccountId(id)).unwrap();
            assert_eq!((account.member, account.frozen), (member, frozen));
            for asset in 0..self.assets.len() as u64 {
                let real = (account.available(AssetId(asset)), account.on_hold(AssetId(asset)));
                assert_eq!(
                    real,
                    (amount(&self.free, (id, asset)), amount(&self.held, (id, asset)))
                );
            }
            assert_eq!(
                state.prove(AccountId(id)).state_root(),
                Some(state.checkpoint().state_root)
            );
        }
        assert_eq!(state.summary().accounts, self.accounts.len() as u64);
        for (asset, (_, supply)) in (0..).zip(&self.assets) {
            let places = self.free.iter().chain(&self.held).filter(|(place, _)| place.1 == asset);
            assert_eq!(places.map(|(_, &it)| u128::from(it)).sum::<u128>(), u128::from(*supply));
            assert_eq!(state.registry().supply(AssetId(asset)), *supply);
        }
        assert_eq!(state.pending_instructions().len(), self.kept.iter().filter(|it| it.1).count());
        let registry = state.registry();
        let motions = self.motions.iter().map(|(&id, it)| (id, &it.0, &it.1, it.2));
        let real = registry.motions().map(|it| (it.id.0, &it.decision, &it.approvals, it.expiry.0));
        assert!(real.eq(motions));
        let Governors { keys, threshold } = registry.governors();
        assert_eq!((keys, usize::from(*threshold)), (&self.governors, self.threshold));
        assert_eq!(&**registry.epoch(), self.current());
        assert_eq!(registry.draft_epoch(), self.draft.as_ref().map(|it| &*it.0));
        assert!(registry.declared_protocols().eq(self.tenants.iter().map(|it| it.protocol)));
        for key in keys_in_play {
            let real = registry.holder(key).map(|it| registry.allowance(it, Timestamp(self.now)));
            let payer = self.payer(key);
            let expected = payer.map(|it| (*self.work.get(&it).unwrap_or(&0), self.quota(it)));
            assert_eq!(real.map(|it| (it.used, it.quota)), expected, "{payer:?}");
        }
        for ((id, real), who) in
            (0..).zip(state.registry().parties(Timestamp(self.now))).zip(&self.parties)
        {
            let kept = self.instructions_of(PartyId(id));
            assert_eq!(
                (real.key, real.recovery_key, real.suspended),
                (who.key, who.recovery, who.suspended)
            );
            assert_eq!(
                (real.used.holdings, real.used.instructions),
                (who.holdings, kept),
                "party {id}"
            );
            for mandate in real.mandates {
                let (limits, day, used) = self.mandates[&(PartyId(id), mandate.venue)];
                let used = if day == self.now / DAY { used } else { [0; 2] };
                assert_eq!(
                    (mandate.limits, [mandate.cash_today, mandate.units_today]),
                    (limits, used)
                );
            }
        }
    }
}

fn newcomer(name: PartyName, role: Role, key: PublicKey, quotas: Quotas) -> Who {
    let (suspended, has_no_room) = (false, quotas.holdings == 0);
    Who {
        name,
        role,
        key,
        recovery: None,
        suspended,
        quotas,
        holdings: 0,
        notices: 0,
        has_no_room,
        instructions: 0,
    }
}

struct Dice {
    rng: ChaCha8Rng,
    keys: Vec<PublicKey>,
    /// Instructions that were sent lately, whatever became of them.
    sent: Vec<Instruction>,
    upkeep: f64,
}

impl Dice {
    /// Now and then it is just beyond what exists, or far beyond.
    fn id(&mut self, count: usize) -> u64 {
        match self.rng.random_range(0..60) {
            0 | 1 => count as u64,
            2 => *[u64::MAX, u32::MAX.into(), 1 << 31, 1 << 32].choose(&mut self.rng).unwrap(),
            _ => self.rng.random_range(0..count as u64),
        }
    }

    fn amount(&mut self) -> u64 {
        match self.rng.random_range(0..40) {
            0 => u64::MAX - self.rng.random_range(0..200),
            1 => 1 << 63,
            2..8 => self.rng.random_range(1..30),
            _ => self.rng.random_range(1..4),
        }
    }

    fn party(&mut self, model: &Model, role: Role) -> PartyId {
        let fitting = Vec::from_iter(
            (0..model.parties.len() as u64).filter(|&it| model.is(PartyId(it), role)),
        );
        let any = self.id(model.parties.len());
        PartyId(if self.rng.random_bool(0.05) {
            any
        } else {
            *fitting.choose(&mut self.rng).unwrap()
        })
    }

    fn account_of(&mut self, model: &Model, member: PartyId) -> AccountId {
        let own =
            Vec::from_iter((0..).zip(&model.accounts).filter(|it| it.1.0 == member).map(|it| it.0));
        let any = self.id(model.accounts.len());
        AccountId(
            own.choose(&mut self.rng)
                .copied()
                .filter(|_| self.rng.random_bool(0.95))
                .unwrap_or(any),
        )
    }

    fn quotas(&mut self) -> Quotas {
        let mut up_to = |most: u64| self.rng.random_range(0..most);
        let work_per_day = [0, 20_000, 300_000, u64::MAX, 1 << 40, 1 << 40][up_to(6) as usize];
        Quotas {
            accounts: up_to(8),
            holdings: up_to(90),
            assets: up_to(40),
            instructions: up_to(30),
            work_per_day,
        }
    }

    fn key(&mut self) -> ProvenKey {
        ProvenKey { key: *self.keys.choose(&mut self.rng).unwrap(), proof: Signature([0; 64]) }
    }

    fn name(&mut self) -> String {
        format!("n{}", self.rng.random_range(0..24))
    }

    fn seat(&mut self, model: &Model) -> ValidatorId {
        ValidatorId(self.id(model.tenants.len()) as u16)
    }

    /// Proofs are checked with the signatures, so these need not be real.
    fn credentials(&mut self) -> Box<Credentials> {
        Box::new(Credentials {
            identity: self.key(),
            voting_key: bls::PublicKey([self.rng.random_range(0..40); 96]),
            possession: bls::Signature([0; 96]),
            address: self.rng.random_bool(0.8).then(|| format!("{}:1", self.name())),
        })
    }

    fn change(&mut self, model: &Model) -> Reconfiguration {
        use Reconfiguration::*;
        let [add, remove] = [3, 2]
            .map(|most| (0..self.rng.random_range(0..most)).map(|_| self.seat(model)).collect());
        let mut among = |values: &[u64]| *values.choose(&mut self.rng).unwrap();
        let parameters = Parameters {
            horizon_ms: among(&[120_000, 120_000, 120_000, 60_000]),
            max_skew_ms: among(&[0, 1_000, 10_000, 10_001]),
            max_block_work: among(&[1 << 19, 1 << 20, 8 << 20, 9 << 20]),
            max_lane_work: among(&[1 << 19, 1 << 19, 1 << 30, 1]),
            max_uncertified_work: among(&[0, 0, 1 << 20, u64::MAX]),
        };
        let protocol = model.current().protocol + self.rng.random_range(0..3);
        match self.rng.random_range(0..15) {
            14 => SetClock { ahead_ms: *[0, 1, DAY, u64::MAX].choose(&mut self.rng).unwrap() },
            0..4 => AdmitObserver { name: self.name(), credentials: self.credentials() },
            4..10 => ChangeValidators { add, remove },
            10 => Expel { validator: self.seat(model) },
            11 => SetParameters { parameters },
            _ => RaiseProtocol { protocol },
        }
    }

    fn payment(&mut self, model: &Model) -> Transaction {
        let [from, to] = [(); 2].map(|()| AccountId(self.id(model.accounts.len())));
        let assets = if self.rng.random_bool(0.7) { 3 } else { model.assets.len() };
        let (asset, quantity, cash) = (AssetId(self.id(assets)), self.amount(), self.amount());
        let lifetime = *[0, 1, 1_000, 2_500, 6_000, 6_000, 6_000, DAY, DAY, 31 * DAY, 31 * DAY + 1]
            .choose(&mut self.rng)
            .unwrap();
        let valid_until = Timestamp(model.now + lifetime);
        let (hold, earlier) = (self.rng.random(), self.sent.choose(&mut self.rng).copied());
        match (self.rng.random_range(0..20), earlier) {
            (0..3, _) => Transfer { from, to, asset, quantity },
            (3..5, _) => Sweep { from, to, asset },
            (5..9, _) => Trade { from, to, asset, quantity, cash },
            (9..11, Some(it)) => Cancel(it.cancellation().into()),
            (11, Some(it)) if hold => Instruct(it.into()),
            (11, Some(it)) => Instruct(Instruction { valid_until, ..it }.into()),
            (12..16, Some(it)) => {
                let side = if it.side == Side::Deliver { Side::Receive } else { Side::Deliver };
                let (member, counterparty) = (it.counterparty, it.member);
                let account = self.account_of(model, member);
                let own =
                    Instruction { member, counterparty, side, account, valid_until, hold, ..it };
                Instruct(Box::new(match self.rng.random_range(0..24) {
                    0 => Instruction { side: it.side, ..own },
                    1 => Instruction { asset, ..own },
                    2 => Instruction { quantity, ..own },
                    3 => Instruction { cash, ..own },
                    _ => own,
                }))
            }
            _ => {
                let [member, counterparty] = [(); 2].map(|()| self.party(model, Role::Member));
                let side = if self.rng.random() { Side::Deliver } else { Side::Receive };
                let (account, cash) = (self.account_of(model, member), cash - 1);
                let date =
                    model.now + *[0, 1, 1_000, 3_000, 31 * DAY + 1].choose(&mut self.rng).unwrap();
                let trade = match self.rng.random_range(0..24) {
                    number @ 0..12 => number.to_string(),
                    12 => format!("@{date}"),
                    number => format!("{}@{:013}", number % 2, date - number % 3 / 2),
                };
                let trade = trade.parse().unwrap();
                let own = Instruction {
                    member,
                    side,
                    account,
                    counterparty,
                    asset,
                    quantity,
                    cash,
                    trade,
                    valid_until,
                    hold,
                };
                self.sent.push(own);
                self.sent.drain(..self.sent.len().saturating_sub(6));
                Instruct(own.into())
            }
        }
    }

    fn upkeep(&mut self, model: &Model) -> Transaction {
        let [member, venue, issuer] =
            [Role::Member, Role::Venue, Role::Issuer].map(|it| self.party(model, it));
        let (account, asset) =
            (AccountId(self.id(model.accounts.len())), AssetId(self.id(model.assets.len())));
        let (party, quantity) = (PartyId(self.id(model.parties.len())), self.amount());
        let decision = Box::new(match self.rng.random_range(0..12) {
            0 if model.parties.len() < 16 => {
                let role =
                    *[Role::Member, Role::Venue, Role::Issuer].choose(&mut self.rng).unwrap();
                Decision::AdmitParty { name: self.name().parse().unwrap(), role, key: self.key() }
            }
            5..8 => Decision::Reconfigure { change: self.change(model) },
            8 => {
                let add = (0..self.rng.random_range(0..3)).map(|_| self.key()).collect();
                let mut remove = model.governors.clone();
                remove.retain(|_| self.rng.random_bool(0.25));
                remove.extend(self.rng.random_bool(0.1).then(|| self.key().key));
                Decision::ChangeGovernors { add, remove, threshold: self.rng.random_range(0..5) }
            }
            1 => Decision::Suspend { party },
            2..5 => Decision::SetQuotas { party, quotas: self.quotas() },
            _ => Decision::Reinstate { party },
        });
        let motion = MotionId(model.next_motion.saturating_sub(self.rng.random_range(0..4)));
        match self.rng.random_range(0..40) {
            30..33 => Propose { decision },
            33..36 => {
                let open = Vec::from_iter(&model.motions);
                let Some((&id, open)) = open.choose(&mut self.rng).copied() else {
                    return Propose { decision };
                };
                match self.rng.random_bool(0.8) {
                    true => Approve { motion: MotionId(id), decision: open.0.clone().into() },
                    false => Propose { decision: open.0.clone().into() },
                }
            }
            36 => {
                ReplaceCredentials { validator: self.seat(model), credentials: self.credentials() }
            }
            37..40 => {
                let protocol = model.current().protocol + self.rng.random_range(0..4);
                DeclareProtocol { validator: self.seat(model), protocol }
            }
            0 | 1 => OpenAccount { member },
            2 => Freeze { account },
            3..9 => Unfreeze { account },
            9 => {
                let symbol = format!("S{}", self.rng.random_range(0..34)).parse().unwrap();
                CreateAsset { issuer, symbol, decimals: 0 }
            }
            10..14 => Issue { to: account, asset, quantity },
            14 | 15 => Redeem { from: account, asset, quantity },
            16 => RotateKey { party, key: self.key().into() },
            17 => SetRecoveryKey { party, key: self.key().into() },
            18..22 => {
                let until = self
                    .rng
                    .random_bool(0.3)
                    .then(|| Timestamp(model.now + self.rng.random_range(0..9) * 500));
                let [cash_per_day, units_per_day] = [(); 2]
                    .map(|()| self.rng.random_bool(0.7).then(|| self.amount().saturating_mul(3)));
                GrantMandate {
                    member,
                    venue,
                    limits: MandateLimits { until, cash_per_day, units_per_day }.into(),
                }
            }
            22 => RevokeMandate { member, venue },
            23..27 => Propose { decision },
            27 | 28 => Approve {
                motion,
                decision: model.motions.get(&motion.0).map_or(decision, |it| it.0.clone().into()),
            },
            _ => Withdraw { motion },
        }
    }

    fn envelopes(&mut self, model: &Model, network: Digest, now: u64) -> Vec<Envelope> {
        let model = &Model { now, seen: BTreeSet::new(), ..model.clone() };
        let envelope = |_| {
            let (mut signers, keen) = (BTreeSet::new(), self.rng.random_range(0.5..1.0));
            let parties = model.parties.iter().flat_map(|it| [Some(it.key), it.recovery]).flatten();
            let seats = model.seats().map(|it| it.1.identity_key);
            signers.extend(parties.chain(seats).filter(|_| self.rng.random_bool(keen)));
            signers.extend(model.governors.iter().filter(|_| self.rng.random_bool(keen * 0.6)));
            signers.insert(self.key().key);
            let mut entries = Vec::new();
            let mut work = 0;
            while entries.is_empty() || work < 150_000 && self.rng.random_bool(0.85) {
                let is_upkeep = self.rng.random_bool(self.upkeep);
                let transaction = if is_upkeep { self.upkeep(model) } else { self.payment(model) };
                if transaction.check().is_ok() {
                    work += transaction.work(128);
                    entries.push(Entry {
                        linked: self.rng.random_bool(0.25),
                        ..Entry::new(transaction).with_reference((entries.len() as u64).into())
                    });
                }
            }
            entries.last_mut().unwrap().linked = false;
            let expiry = Timestamp(now + self.rng.random_range(0..4_000));
            let signatures = vec![Signature([0; 64]); signers.len()];
            let mut signers = Vec::from_iter(signers);
            let payer = self.rng.random_range(0..if keen < 0.7 { 1 } else { signers.len() });
            signers.swap(0, payer);
            Envelope::new(
                Content { network, expiry, nonce: self.rng.random(), signers, entries },
                signatures,
            )
            .unwrap()
        };
        let count = 1 + (now / 7) % 23;
        (0..count).map(envelope).collect()
    }
}

fn found(dice: &mut Dice, template: &Genesis, file: &std::path::Path) -> (Genesis, Model) {
    use Role::*;
    // With more than four venues, a member's mandates are searched in another way.
    let roles = [Member, Member, Member, Venue, Venue, Issuer, Issuer, Venue, Venue, Venue, Venue];
    let roles = &roles[..*[7, 11].choose(&mut dice.rng).unwrap()];
    let quotas = dice.quotas();
    let work_per_day = quotas.work_per_day.max(300_000);
    let quotas = Quotas { instructions: quotas.instructions + 3, work_per_day, ..quotas };
    let mut model = Model { now: template.time.0, default_quotas: quotas, ..Model::default() };
    for (id, (&role, &key)) in roles.iter().zip(&dice.keys).enumerate() {
        model.parties.push(newcomer(format!("n{id}").parse().unwrap(), role, key, quotas));
    }
    (model.governors, model.threshold) = (dice.keys[11..14].to_vec(), 2);
    let validator = |id: u8| Validator {
        name: format!("n{}", id + 9),
        identity_key: dice.keys[14 + usize::from(id)],
        voting_key: bls::PublicKey([id; 96]),
        possession: bls::Signature([0; 96]),
    };
    let validators = (0..*[1, 2, 4, 7].choose(&mut dice.rng).unwrap()).map(validator).collect();
    let asset = |id: u64| Asset {
        symbol: format!("S{id}").parse().unwrap(),
        decimals: 0,
        issuer: PartyId(5 + id % 2),
    };
    model.assets.extend((0..26).map(|id| (asset(id), 0)));
    let mut rows = String::from("account,member,asset,amount\n");
    for account in 0..6 {
        model.accounts.push((PartyId(account % 3), false));
        for asset in 0..*[1, 3, 5, 6, 21, 22].choose(&mut dice.rng).unwrap() {
            let opening = dice.rng.random_range(1..12);
            rows += &format!("{account},{},{asset},{opening}\n", account % 3);
            model.free.insert((account, asset), opening);
            model.assets[asset as usize].1 += opening;
            model.parties[account as usize % 3].holdings += u64::from(asset > 0);
        }
    }
    std::fs::write(file, &rows).unwrap();
    let genesis = Genesis {
        governors: Governors { keys: model.governors.clone(), threshold: 2 },
        validators,
        parameters: Parameters {
            max_lane_work: 1 << 19,
            max_uncertified_work: 0,
            ..template.parameters
        },
        quotas,
        parties: model
            .parties
            .iter()
            .map(|it| Party { name: it.name, role: it.role, key: it.key })
            .collect(),
        mandates: Vec::new(),
        assets: model.assets.iter().map(|it| it.0.clone()).collect(),
        opening: Opening::File { digest: Digest(blake3::hash(rows.as_bytes()).into()) },
        ..template.clone()
    };
    model.epoch = Some(EpochRecord::first(&genesis).into());
    model.tenants =
        vec![Tenant { protocol: genesis.protocol, ..Tenant::default() }; genesis.validators.len()];
    (genesis, model)
}

/// It closes the epoch if it may and `closes` says so.
fn block_at(state: &State, time: u64, closes: bool) -> Block {
    let last = state.checkpoint();
    let quorum = Aggregate { signers: Signers::default(), signature: bls::Signature([0; 96]) };
    let closes = closes && last.ending && last.next_epoch.is_none();
    Block::new(BlockBody {
        epoch: state.registry().epoch().epoch,
        height: last.height + 1,
        view: View(last.height.0 + 1),
        author: ValidatorId(0),
        parent: last.block,
        time: Timestamp(time),
        cut: Vec::new(),
        work: 0,
        schedule: Schedule::default(),
        certificate: closes.then_some(StateCertificate { checkpoint: last, quorum }),
    })
}

#[test]
fn the_ledger_does_what_its_rules_say() {
    let keys = Vec::from_iter((1..48).map(|seed| SecretKey::from_seed([seed; 32]).public()));
    let template = development::genesis(1, 0, Timestamp(3 * DAY - 20_000));
    let (serial, parallel) = (Executor::serial(), Executor::new(3).with_grain(NonZeroUsize::MIN));
    let (folder, mut tally) = (tempfile::tempdir().unwrap(), BTreeMap::<Outcome, u64>::new());
    let (file, mut epochs, mut dropped) = (folder.path().join("balances.csv"), 0, 0);
    for seed in seeds(15) {
        let (rng, upkeep) = (ChaCha8Rng::seed_from_u64(seed), [0.02, 0.1, 0.4][seed as usize % 3]);
        let dice = &mut Dice { rng, keys: keys.clone(), sent: Vec::new(), upkeep };
        let (genesis, mut model) = found(dice, &template, &file);
        let [mut plain, mut hasty, mut restarted] =
            [(); 3].map(|()| State::genesis(&genesis, Some(&file)).unwrap());
        let (network, mut previous, mut settled) = (genesis.network(), Vec::new(), BTreeMap::new());
        for height in 1..=60 {
            let step = *[1, 1, 500, 1_000, 1_000, 2_500].choose(&mut dice.rng).unwrap();
            let now = model.now
                + if dice.rng.random_bool(0.04) {
                    DAY * dice.rng.random_range(1..20)
                } else {
                    step
                };
            let mut envelopes = dice.envelopes(&model, network, now);
            envelopes.extend(previous.choose(&mut dice.rng).cloned());

            let mut later = model.now;
            for _ in 0..dice.rng.random_range(0..3) {
                later += *[1, 3_000, DAY].choose(&mut dice.rng).unwrap();
                let abandoned =
                    [dice.envelopes(&model, network, later), envelopes.clone()].concat();
                let block = block_at(&hasty, later, dice.rng.random());
                hasty.execute_tentatively(&block, &[], &abandoned, &parallel);
            }
            while hasty.tentative_blocks() > 0 {
                hasty.undo(parallel.team(usize::MAX));
            }
            // Its chunks are made only after the next block has run.
            let snapshot =
                dice.rng.random_bool(0.25).then(|| (hasty.checkpoint(), hasty.snapshot().unwrap()));

            let block = block_at(&plain, now, dice.rng.random());
            let (results, notices) = model.block(now, &envelopes);
            let ending = model.draft.as_ref().is_some_and(|it| it.1 <= now);
            if block.is_closing() {
                model.epoch = model.draft.take().map(|it| it.0);
                for (id, seat) in model.current().seats.clone().iter().enumerate() {
                    model.tenants[id].protocol *= u32::from(seat.status != SeatStatus::Observing);
                }
                epochs += 1;
            }
            let executed = plain.execute(&block, &[], &envelopes, &serial);
            for ((real, expected), &at) in executed.results.iter().zip(&results).zip(&executed.kept)
            {
                assert_eq!(
                    real,
                    expected,
                    "seed {seed}, height {height}: {:#?}",
                    envelopes[at].content()
                );
            }
            assert_eq!((&executed.results, &executed.notices), (&results, &notices), "seed {seed}");
            assert_eq!(
                hasty.execute(&block, &[], &envelopes, &parallel).checkpoint,
                executed.checkpoint
            );
            if let Some((checkpoint, snapshot)) = snapshot {
                let chunks = Vec::from_iter(snapshot.into_chunks());
                let rebuild = Rebuild::new(&genesis, checkpoint, &chunks[0]).unwrap();
                chunks
                    .iter()
                    .enumerate()
                    .for_each(|(index, chunk)| rebuild.add(index, chunk).unwrap());
                restarted = rebuild.finish().unwrap();
            }
            assert_eq!(
                restarted.execute(&block, &[], &envelopes, &parallel).checkpoint,
                executed.checkpoint
            );
            assert_eq!(executed.checkpoint.ending, ending);
            model.check(&hasty, &keys);
            for Ending { instruction: it, end, .. } in notices.iter().flat_map(|it| &it.endings) {
                if matches!(end, End::Settled { .. }) {
                    let safe_until = date_of(it).map_or(it.valid_until.0, |_| u64::MAX);
                    let earlier =
                        settled.insert((it.member, it.counterparty, it.trade), safe_until);
                    assert!(earlier.is_none_or(|until| until < now), "seed {seed}: twice {it:?}");
                }
            }
            dropped += envelopes.len() - results.len();
            results
                .iter()
                .flat_map(|it| &it.outcomes)
                .for_each(|&it| *tally.entry(it).or_default() += 1);
            previous = envelopes;
        }
    }
    let missed = Vec::from_iter(PRECEDENCE.iter().filter(|it| !tally.contains_key(it)));
    assert!(missed.iter().all(|it| matches!(it, MotionsQuota | LedgerFull)), "none was {missed:?}");
    println!("{} transactions: {tally:?}", tally.values().sum::<u64>());
    println!("{epochs} changes of epoch, {dropped} dropped envelopes");
}
