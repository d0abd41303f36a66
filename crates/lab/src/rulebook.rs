//! The lab's own reading of docs/ledger.md: every rule, one transaction at a time.
//!
//! Serial and parallel execution share the ledger's code, and so do all validators, so comparing them
//! cannot find a wrong rule. This shares none of it, and the soak and the checker of runs both hold the
//! ledger to it. It works on a development genesis, and knows nothing of validators or epochs.

mod booking;
mod instructions;
mod work;

use std::collections::{BTreeMap, BTreeSet};

use foldhash::{HashMap, HashSet};
use tallyrun_protocol::{
    Account, AccountId, Asset, AssetId, BlockResults, Decision, Digest, Entry, Envelope,
    EnvelopeResult, Genesis, Height, Holding, Opening,
    Outcome::{self, *},
    PartyId, PublicKey, Role, Timestamp, Transaction,
    api::{MandateStatus, PartyStatus},
    development::{self, MARKET_ACCOUNTS, MEMBERS, SECURITIES},
};

use self::instructions::Instructions;

/// The quota of a governor or a recovery key.
const SMALL_QUOTA: u64 = 4 << 20;
const UNKNOWN_RULE: &str =
    "only an envelope about the validators changes an epoch or the governors";

type Place = (AccountId, AssetId);

pub(crate) struct Rulebook {
    genesis: Genesis,
    network: Digest,
    opening_accounts: u64,
    /// The ids of the envelopes that could still come again, by their expiry.
    seen: BTreeSet<(Timestamp, Digest)>,
    /// What can be spent, where that has been touched.
    balances: HashMap<(u32, u32), u64>,
    registry: Registry,
    instructions: Instructions,
    /// Of the transaction that is running.
    now: (Timestamp, Height, u32),
    /// What the settled sweeps of the running envelope moved.
    swept: Vec<u64>,
    /// The work of each governor's and each recovery key's holder.
    small_meters: HashMap<(bool, usize), u64>,
    /// Which parties began the block without room for holdings.
    full: Vec<bool>,
    /// Every change to a balance in this block: the place, what it held, and who sent it unasked.
    log: Vec<(Place, u64, Option<PartyId>)>,
    /// The balances of securities that were empty at some moment of this block.
    empty: HashSet<Place>,
    /// The ids of the pending instructions whose holds were only [booked](Self::book).
    booked_holds: HashSet<Digest>,
}

/// How many there are of the things that take a validator's memory.
#[derive(Clone, Copy, Debug, Default, serde::Serialize, serde::Deserialize)]
pub(crate) struct Census {
    pub accounts: u64,
    pub holdings: u64,
    pub pending_instructions: u64,
    pub ended_instructions: u64,
}

#[derive(Clone)]
struct Registry {
    parties: Vec<PartyStatus>,
    assets: Vec<(Asset, u64)>,
    /// The members of the accounts that were opened later.
    opened: Vec<PartyId>,
    frozen: BTreeSet<AccountId>,
    motions: BTreeMap<u64, (Decision, BTreeSet<PublicKey>)>,
    next_motion: u64,
}

fn need(condition: bool, otherwise: Outcome) -> Result<(), Outcome> {
    condition.then_some(()).ok_or(otherwise)
}

impl Rulebook {
    pub(crate) fn new(genesis: &Genesis) -> Self {
        let Opening::Development { accounts } = genesis.opening else { panic!("not generated") };
        let mut parties = Vec::from_iter(
            genesis.parties.iter().map(|it| party(it.name, it.role, it.key, genesis)),
        );
        for (member, party) in (0..MEMBERS).zip(&mut parties) {
            party.used.accounts = (accounts - member).div_ceil(MEMBERS);
            party.used.holdings =
                party.used.accounts + if member < MARKET_ACCOUNTS { SECURITIES - 1 } else { 0 };
        }
        parties[development::ISSUER.0 as usize].used.assets = 1 + SECURITIES;
        let mut assets = Vec::from_iter(genesis.assets.iter().map(|asset| (asset.clone(), 0)));
        assets[0].1 =
            MARKET_ACCOUNTS * 10_u64.pow(15) + (accounts - MARKET_ACCOUNTS) * 10_u64.pow(8);
        assets[1..].iter_mut().for_each(|(_, supply)| *supply = MARKET_ACCOUNTS * 10_u64.pow(9));
        (MARKET_ACCOUNTS..accounts)
            .for_each(|id| assets[1 + (id % SECURITIES) as usize].1 += 1_000);
        for it in &genesis.mandates {
            let mandate =
                MandateStatus { venue: it.venue, limits: it.limits, cash_today: 0, units_today: 0 };
            parties[it.member.0 as usize].mandates.push(mandate);
        }
        let (opened, frozen, motions) = Default::default();
        Self {
            genesis: genesis.clone(),
            network: genesis.network(),
            opening_accounts: accounts,
            seen: BTreeSet::new(),
            swept: Vec::new(),
            balances: HashMap::default(),
            registry: Registry { parties, assets, opened, frozen, motions, next_motion: 0 },
            instructions: Instructions::default(),
            now: (genesis.time, Height(0), 0),
            small_meters: HashMap::default(),
            full: Vec::new(),
            log: Vec::new(),
            empty: HashSet::default(),
            booked_holds: HashSet::default(),
        }
    }

    pub(crate) fn parties(&self) -> &[PartyStatus] {
        &self.registry.parties
    }

    #[cfg(test)]
    pub(crate) fn parties_mut(&mut self) -> &mut [PartyStatus] {
        &mut self.registry.parties
    }

    pub(crate) fn account(&self, id: AccountId) -> Option<Account> {
        let member = self.member(id).ok()?;
        let (mut holdings, mut held) = (Vec::new(), Vec::new());
        for asset in (0..self.registry.assets.len() as u64).map(AssetId) {
            let on_hold = self.instructions.held((id, asset));
            let amount = self.balance((id, asset)).wrapping_add(on_hold);
            holdings.extend((amount > 0).then_some(Holding { asset, amount }));
            held.extend((on_hold > 0).then_some(Holding { asset, amount: on_hold }));
        }
        Some(Account { member, frozen: self.registry.frozen.contains(&id), holdings, held })
    }

    pub(crate) fn census(&self) -> Census {
        let used = || self.parties().iter().map(|party| party.used);
        let (kept, pending) = self.instructions.counts();
        Census {
            accounts: used().map(|used| used.accounts).sum(),
            holdings: used().map(|used| used.holdings).sum(),
            pending_instructions: pending,
            ended_instructions: kept - pending,
        }
    }

    /// Whether the envelope only concerns seats and epochs, and is signed by no party. It moves nothing.
    pub(crate) fn is_about_validators(&self, envelope: &Envelope) -> bool {
        let (content, parties) = (envelope.content(), self.parties());
        let is_about = |Entry { transaction, .. }: &Entry| match transaction {
            Transaction::ReplaceCredentials { .. } | Transaction::DeclareProtocol { .. } => true,
            other => matches!(other.decision(), Some(Decision::Reconfigure { .. })),
        };
        content.entries.iter().all(is_about)
            && !parties.iter().any(|party| content.signers.contains(&party.key))
    }

    /// An envelope about the validators takes up its indexes, and gets no result.
    pub(crate) fn execute(&mut self, time: Timestamp, envelopes: &[Envelope]) -> BlockResults {
        self.begin_days(time.day() - self.now.0.day());
        self.now = (time, self.now.1 + 1, 0);
        self.seen = self.seen.split_off(&(time, Digest::ZERO));
        self.full =
            self.parties().iter().map(|it| it.used.holdings >= it.quotas.holdings).collect();
        let payments = Vec::from_iter(envelopes.iter().map(|envelope| self.pay(envelope)));
        self.end_mandates();
        self.open_instructions();
        let (mut results, mut first_index, mut left_pending) = (Vec::new(), 0, 0);
        for (envelope, payment) in envelopes.iter().zip(payments) {
            let (mut outcomes, mut created, content) = (Vec::new(), Vec::new(), envelope.content());
            if self.is_about_validators(envelope) {
                first_index += content.entries.len() as u32;
                continue;
            }
            let Some(within_quota) = payment else { continue };
            for group in content.entries.split_inclusive(|entry| !entry.linked) {
                self.now.2 = first_index + outcomes.len() as u32;
                if within_quota {
                    self.run(group, &content.signers, &mut outcomes, &mut created);
                } else {
                    outcomes.extend(group.iter().map(|_| WorkQuota));
                }
            }
            let is_left_pending = |(entry, outcome): &(&Entry, &Outcome)| {
                **outcome == Pending && matches!(entry.transaction, Transaction::Instruct(_))
            };
            left_pending += content.entries.iter().zip(&outcomes).filter(is_left_pending).count();
            let swept = std::mem::take(&mut self.swept);
            results.push(EnvelopeResult {
                envelope: envelope.id(),
                first_index,
                outcomes,
                created,
                swept,
            });
            first_index += content.entries.len() as u32;
        }
        let notices = self.close_instructions(left_pending);
        self.count_holdings();
        BlockResults { envelopes: results, notices }
    }

    /// Each day's quota of work pays off so much of what was used before.
    fn begin_days(&mut self, days: u64) {
        let paid_off = |used: u64, quota: u64| used.saturating_sub(quota.saturating_mul(days));
        for party in self.registry.parties.iter_mut().filter(|_| days > 0) {
            party.used.work_per_day = paid_off(party.used.work_per_day, party.quotas.work_per_day);
            for mandate in &mut party.mandates {
                (mandate.cash_today, mandate.units_today) = (0, 0);
            }
        }
        self.small_meters.values_mut().for_each(|used| *used = paid_off(*used, SMALL_QUOTA));
    }

    fn end_mandates(&mut self) {
        for party in &mut self.registry.parties {
            party.mandates.retain(|it| it.limits.until.is_none_or(|until| self.now.0 <= until));
        }
    }

    /// Nothing if the envelope is dropped, and otherwise whether it is within its payer's quota.
    fn pay(&mut self, envelope: &Envelope) -> Option<bool> {
        let (content, parameters, time) = (envelope.content(), self.genesis.parameters, self.now.0);
        let seen = (content.expiry, envelope.id());
        let live = (time..=time + parameters.horizon_ms).contains(&content.expiry);
        if !live || content.network != self.network || self.seen.contains(&seen) {
            return None;
        }
        let (key, parties) = (content.signers[0], &mut self.registry.parties);
        let recovery = parties.iter().position(|it| it.recovery_key == Some(key));
        let (used, quota) = match parties.iter_mut().find(|it| it.key == key) {
            Some(party) => (&mut party.used.work_per_day, party.quotas.work_per_day),
            None => {
                let governor = || self.genesis.governors.keys.iter().position(|it| *it == key);
                let holder = (recovery.is_some(), recovery.or_else(governor)?);
                (self.small_meters.entry(holder).or_default(), SMALL_QUOTA)
            }
        };
        let lanes = parameters.max_lane_work * self.genesis.validators.len() as u64;
        let total = *used + work::charged_for(envelope);
        if total.saturating_sub(quota) > lanes + parameters.max_uncertified_work {
            return None;
        }
        *used = total;
        self.seen.insert(seen);
        Some(total <= quota)
    }

    fn run(
        &mut self,
        group: &[Entry],
        signers: &[PublicKey],
        outcomes: &mut Vec<Outcome>,
        created: &mut Vec<u64>,
    ) {
        use Transaction::{Cancel, Instruct, Sweep, Trade, Transfer};
        // One of these changes the registry only once it can no longer fail.
        let is_simple = matches!(
            group,
            [Entry {
                transaction: Transfer { .. }
                    | Trade { .. }
                    | Sweep { .. }
                    | Instruct(_)
                    | Cancel(_),
                ..
            }]
        );
        let before = ((!is_simple).then(|| self.registry.clone()), self.log.len(), created.len());
        let (savepoint, swept) = (self.instructions.savepoint(), self.swept.len());
        let start = outcomes.len();
        for (position, entry) in group.iter().enumerate() {
            match self.apply(entry, signers, created) {
                Ok(outcome) => outcomes.push(outcome),
                Err(outcome) => {
                    before.0.into_iter().for_each(|registry| self.registry = registry);
                    for (place, held, _) in self.log.drain(before.1..).rev() {
                        self.balances.insert(packed(place), held);
                    }
                    created.truncate(before.2);
                    self.swept.truncate(swept);
                    self.instructions.roll_back(savepoint);
                    outcomes.truncate(start);
                    outcomes.resize(start + group.len(), LinkedFailure);
                    outcomes[start + position] = outcome;
                    break;
                }
            }
            self.now.2 += 1;
        }
    }

    fn apply(
        &mut self,
        Entry { transaction, reference, .. }: &Entry,
        signers: &[PublicKey],
        created: &mut Vec<u64>,
    ) -> Result<Outcome, Outcome> {
        use Transaction::*;
        match *transaction {
            Transfer { from, to, asset, .. } | Sweep { from, to, asset } => {
                let (sender, _, _) = (self.member(from)?, self.member(to)?, self.issuer(asset)?);
                self.authorize(&[sender], signers)?;
                self.unfrozen(&[from, to])?;
                let amount = match *transaction {
                    Transfer { quantity, .. } => quantity,
                    _ => self.balance((from, asset)),
                };
                self.debit((from, asset), amount)?;
                self.credit((to, asset), amount, sender, Some(sender))?;
                self.swept.extend(matches!(transaction, Sweep { .. }).then_some(amount));
            }
            Trade { from, to, asset, quantity, cash } => {
                let (seller, buyer, _) =
                    (self.member(from)?, self.member(to)?, self.issuer(asset)?);
                let agents = [seller, buyer].map(|member| self.agent(member, signers));
                self.authorize(&agents, signers)?;
                need(!self.party(seller).suspended && !self.party(buyer).suspended, Suspended)?;
                self.unfrozen(&[from, to])?;
                let sold = self.mandate_used(seller, agents[0], 0, quantity)?;
                let bought = self.mandate_used(buyer, agents[1], cash, 0)?;
                self.debit((from, asset), quantity)?;
                self.debit((to, AssetId::CASH), cash)?;
                self.credit((to, asset), quantity, buyer, None)?;
                self.credit((from, AssetId::CASH), cash, seller, None)?;
                for (member, at, cash, units) in [sold, bought].into_iter().flatten() {
                    let mandate = &mut self.party_mut(member).mandates[at];
                    mandate.cash_today += cash;
                    mandate.units_today += units;
                }
            }
            Instruct(ref instruction) => return self.instruct(**instruction, *reference, signers),
            Cancel(ref cancellation) => self.cancel(**cancellation, signers)?,
            Issue { to, asset, quantity } => {
                let (_, issuer) = (self.member(to)?, self.issuer(asset)?);
                self.authorize(&[issuer], signers)?;
                self.unfrozen(&[to])?;
                let supply = &mut self.registry.assets[asset.0 as usize].1;
                *supply = supply.checked_add(quantity).ok_or(SupplyExceeded)?;
                self.credit((to, asset), quantity, issuer, Some(issuer))?;
            }
            Redeem { from, asset, quantity } => {
                self.authorize(&[self.member(from)?, self.issuer(asset)?], signers)?;
                self.unfrozen(&[from])?;
                self.debit((from, asset), quantity)?;
                self.registry.assets[asset.0 as usize].1 -= quantity;
            }
            OpenAccount { member } => {
                self.authorize(&[self.in_role(member, Role::Member)?], signers)?;
                let party = self.party_mut(member);
                party.used.accounts += 1;
                need(party.used.accounts <= party.quotas.accounts, AccountsQuota)?;
                created.push(self.opening_accounts + self.registry.opened.len() as u64);
                self.registry.opened.push(member);
            }
            Freeze { account } | Unfreeze { account } => {
                let protects = matches!(transaction, Freeze { .. });
                self.authorize_alone(self.member(account)?, protects, signers)?;
                self.registry.frozen.remove(&account);
                self.registry
                    .frozen
                    .extend(matches!(transaction, Freeze { .. }).then_some(account));
            }
            CreateAsset { issuer, symbol, decimals } => {
                self.authorize(&[self.in_role(issuer, Role::Issuer)?], signers)?;
                need(self.registry.assets.iter().all(|(it, _)| it.symbol != symbol), SymbolInUse)?;
                let party = self.party_mut(issuer);
                party.used.assets += 1;
                need(party.used.assets <= party.quotas.assets, AssetsQuota)?;
                created.push(self.registry.assets.len() as u64);
                self.registry.assets.push((Asset { symbol, decimals, issuer }, 0));
            }
            GrantMandate { member, venue, .. } | RevokeMandate { member, venue } => {
                self.in_role(member, Role::Member).and(self.in_role(venue, Role::Venue))?;
                let protects = matches!(transaction, RevokeMandate { .. });
                self.authorize_alone(member, protects, signers)?;
                let mandates = &mut self.party_mut(member).mandates;
                let earlier = mandates.extract_if(.., |it| it.venue == venue).next();
                let (cash_today, units_today) =
                    earlier.map_or((0, 0), |it| (it.cash_today, it.units_today));
                if let GrantMandate { limits, .. } = transaction {
                    mandates.push(MandateStatus {
                        venue,
                        limits: **limits,
                        cash_today,
                        units_today,
                    });
                    mandates.sort_by_key(|it| it.venue);
                }
                self.end_mandates();
            }
            RotateKey { party, ref key } | SetRecoveryKey { party, ref key } => {
                let recovery =
                    self.parties().get(party.0 as usize).ok_or(UnknownParty)?.recovery_key;
                let rotates = matches!(transaction, RotateKey { .. });
                if !recovery.is_some_and(|key| signers.contains(&key)) {
                    need(rotates || recovery.is_none(), Unauthorized)?;
                    self.authorize(&[party], signers)?;
                }
                self.unused(key.key)?;
                match rotates {
                    true => self.party_mut(party).key = key.key,
                    false => self.party_mut(party).recovery_key = Some(key.key),
                }
            }
            Propose { ref decision } => return self.approve(None, decision, signers, created),
            Approve { motion, ref decision } => {
                return self.approve(Some(motion.0), decision, signers, created);
            }
            // A party has signed the envelope, and in the lab no validator signs together with one.
            ReplaceCredentials { .. } | DeclareProtocol { .. } => return Err(Unauthorized),
            Withdraw { motion } => {
                let governors = self.governors(signers)?;
                let (_, approvals) =
                    self.registry.motions.get_mut(&motion.0).ok_or(UnknownMotion)?;
                *approvals = &*approvals - &governors;
                self.registry.motions.retain(|_, (_, approvals)| !approvals.is_empty());
            }
        }
        Ok(Settled)
    }

    fn approve(
        &mut self,
        motion: Option<u64>,
        decision: &Decision,
        signers: &[PublicKey],
        created: &mut Vec<u64>,
    ) -> Result<Outcome, Outcome> {
        let mut approvals = self.governors(signers)?;
        if let Some(id) = motion {
            let open = self.registry.motions.remove(&id).filter(|(open, _)| open == decision);
            approvals.extend(open.ok_or(UnknownMotion)?.1);
        }
        match *decision {
            Decision::Reconfigure { .. } | Decision::ChangeGovernors { .. } => {
                unreachable!("{UNKNOWN_RULE}")
            }
            Decision::AdmitParty { name, key, .. } => {
                self.unused(key.key)?;
                need(self.parties().iter().all(|party| party.name != name), NameInUse)?
            }
            Decision::SetQuotas { party, .. }
            | Decision::Suspend { party }
            | Decision::Reinstate { party } => {
                need(party.0 < self.parties().len() as u64, UnknownParty)?
            }
        }
        if approvals.len() < self.genesis.governors.threshold.into() {
            let Registry { motions, next_motion, .. } = &mut self.registry;
            let others = |key| motions.values().filter(|(_, open)| open.contains(key)).count();
            need(approvals.iter().all(|key| others(key) < 32), MotionsQuota)?;
            motions.insert(motion.unwrap_or(*next_motion), (decision.clone(), approvals));
            if motion.is_none() {
                created.push(*next_motion);
                *next_motion += 1;
            }
            return Ok(Pending);
        }
        self.registry.motions.retain(|_, (open, _)| match (&*open, decision) {
            (
                Decision::AdmitParty { name, key: a, .. },
                Decision::AdmitParty { name: taken, key: b, .. },
            ) => a.key != b.key && name != taken,
            (Decision::SetQuotas { party: a, .. }, Decision::SetQuotas { party: b, .. })
            | (
                Decision::Suspend { party: a } | Decision::Reinstate { party: a },
                Decision::Suspend { party: b } | Decision::Reinstate { party: b },
            ) => a != b,
            _ => true,
        });
        match *decision {
            Decision::Reconfigure { .. } | Decision::ChangeGovernors { .. } => {
                unreachable!("{UNKNOWN_RULE}")
            }
            Decision::AdmitParty { name, role, key } => {
                created.push(self.parties().len() as u64);
                self.registry.parties.push(party(name, role, key.key, &self.genesis));
            }
            Decision::SetQuotas { party, quotas } => {
                let party = self.party_mut(party);
                party.quotas = quotas;
                party.used.work_per_day = party.used.work_per_day.min(quotas.work_per_day);
            }
            Decision::Suspend { party } => self.party_mut(party).suspended = true,
            Decision::Reinstate { party } => self.party_mut(party).suspended = false,
        }
        Ok(Settled)
    }

    fn count_holdings(&mut self) {
        let mut touched = BTreeMap::<Place, (u64, Option<PartyId>)>::new();
        let empty = std::mem::take(&mut self.empty);
        for (place, held, sender) in self.log.drain(..).filter(|(place, ..)| empty.contains(place))
        {
            let (_, first_sender) = touched.entry(place).or_insert((held, None));
            *first_sender = first_sender.or(sender);
        }
        let mut growth = vec![0; self.parties().len()];
        for (place, (before, sender)) in touched {
            let member = self.member(place.0).expect("only an account that exists has a balance");
            match (before > 0, self.balance(place) > 0) {
                (false, true) => growth[sender.unwrap_or(member).0 as usize] += 1,
                (true, false) => growth[member.0 as usize] -= 1,
                _ => {}
            }
        }
        for (party, growth) in self.registry.parties.iter_mut().zip(growth) {
            party.used.holdings = party.used.holdings.saturating_add_signed(growth);
        }
    }

    fn debit(&mut self, place: Place, amount: u64) -> Result<(), Outcome> {
        let held = self.balance(place);
        let short =
            if place.1 == AssetId::CASH { InsufficientCash } else { InsufficientSecurities };
        self.change(place, (held, held.checked_sub(amount).ok_or(short)?), None);
        Ok(())
    }

    fn credit(
        &mut self,
        place: Place,
        amount: u64,
        payer: PartyId,
        sender: Option<PartyId>,
    ) -> Result<(), Outcome> {
        let (held, is_full) = (self.balance(place), self.full.get(payer.0 as usize) == Some(&true));
        need(!(is_full && held == 0 && amount > 0 && place.1 != AssetId::CASH), HoldingsQuota)?;
        self.change(place, (held, held + amount), sender.filter(|_| !is_full && amount > 0));
        Ok(())
    }

    fn change(&mut self, place: Place, (before, after): (u64, u64), sender: Option<PartyId>) {
        self.balances.insert(packed(place), after);
        self.log.push((place, before, sender));
        if place.1 != AssetId::CASH && before.min(after) == 0 {
            self.empty.insert(place);
        }
    }

    fn balance(&self, place @ (account, asset): Place) -> u64 {
        self.balances.get(&packed(place)).copied().unwrap_or(match (account.0, asset.0) {
            (id, asset) if id >= self.opening_accounts || asset > SECURITIES => 0,
            (..MARKET_ACCOUNTS, 0) => 10_u64.pow(15),
            (..MARKET_ACCOUNTS, _) => 10_u64.pow(9),
            (_, 0) => 10_u64.pow(8),
            (id, security) => 1_000 * u64::from(security == 1 + id % SECURITIES),
        })
    }

    fn member(&self, account: AccountId) -> Result<PartyId, Outcome> {
        match account.0.checked_sub(self.opening_accounts) {
            None => Ok(PartyId(account.0 % MEMBERS)),
            Some(later) => self.registry.opened.get(later as usize).copied().ok_or(UnknownAccount),
        }
    }

    fn issuer(&self, asset: AssetId) -> Result<PartyId, Outcome> {
        Ok(self.registry.assets.get(asset.0 as usize).ok_or(UnknownAsset)?.0.issuer)
    }

    fn in_role(&self, id: PartyId, role: Role) -> Result<PartyId, Outcome> {
        need(self.parties().get(id.0 as usize).is_some_and(|it| it.role == role), UnknownParty)
            .map(|()| id)
    }

    /// Who speaks for the member in a trade: of itself and its venues, one that signed, and if
    /// possible one that is not suspended.
    fn agent(&self, member: PartyId, signers: &[PublicKey]) -> PartyId {
        let venues = self.party(member).mandates.iter().map(|it| it.venue);
        let agents = [member].into_iter().chain(venues);
        let signed = agents.filter(|&it| signers.contains(&self.party(it).key));
        signed.min_by_key(|&it| self.party(it).suspended).unwrap_or(member)
    }

    /// If a venue is the agent: the member, its mandate's position, and what to add to its counts.
    fn mandate_used(
        &self,
        member: PartyId,
        agent: PartyId,
        cash: u64,
        units: u64,
    ) -> Result<Option<(PartyId, usize, u64, u64)>, Outcome> {
        let mandates = &self.party(member).mandates;
        let Some(at) = mandates.iter().position(|it| it.venue == agent) else { return Ok(None) };
        let counted = |limit: Option<u64>, used: u64, amount| match limit {
            Some(limit) => {
                need(amount <= limit.saturating_sub(used), MandateExceeded).map(|()| amount)
            }
            None => Ok(0),
        };
        let MandateStatus { limits, cash_today, units_today, .. } = mandates[at];
        let cash = counted(limits.cash_per_day, cash_today, cash)?;
        Ok(Some((member, at, cash, counted(limits.units_per_day, units_today, units)?)))
    }

    fn authorize(&self, parties: &[PartyId], signers: &[PublicKey]) -> Result<(), Outcome> {
        need(parties.iter().all(|&it| signers.contains(&self.party(it).key)), Unauthorized)?;
        need(parties.iter().all(|&it| !self.party(it).suspended), Suspended)
    }

    /// A suspension does not stop what `protects` the party, if its recovery key signs too.
    fn authorize_alone(
        &self,
        party: PartyId,
        protects: bool,
        signers: &[PublicKey],
    ) -> Result<(), Outcome> {
        let recovers = self.party(party).recovery_key.is_some_and(|key| signers.contains(&key));
        let authorized = self.authorize(&[party], signers);
        if protects && recovers && authorized == Err(Suspended) { Ok(()) } else { authorized }
    }

    fn governors(&self, signers: &[PublicKey]) -> Result<BTreeSet<PublicKey>, Outcome> {
        let keys = self.genesis.governors.keys.iter().filter(|key| signers.contains(key));
        Some(BTreeSet::from_iter(keys.copied())).filter(|keys| !keys.is_empty()).ok_or(Unauthorized)
    }

    fn unfrozen(&self, accounts: &[AccountId]) -> Result<(), Outcome> {
        need(!accounts.iter().any(|account| self.registry.frozen.contains(account)), Frozen)
    }

    fn unused(&self, key: PublicKey) -> Result<(), Outcome> {
        let held = self.parties().iter().any(|it| it.key == key || it.recovery_key == Some(key));
        need(!held && !self.genesis.governors.keys.contains(&key), KeyInUse)
    }

    fn party(&self, id: PartyId) -> &PartyStatus {
        &self.registry.parties[id.0 as usize]
    }

    fn party_mut(&mut self, id: PartyId) -> &mut PartyStatus {
        &mut self.registry.parties[id.0 as usize]
    }
}

/// The ids of all that exists fit 32 bits, and a long run touches many millions of balances.
fn packed((account, asset): Place) -> (u32, u32) {
    (account.0 as u32, asset.0 as u32)
}

fn party(
    name: tallyrun_protocol::PartyName,
    role: Role,
    key: PublicKey,
    genesis: &Genesis,
) -> PartyStatus {
    let (quotas, used) = (genesis.quotas, Default::default());
    PartyStatus {
        name,
        role,
        key,
        recovery_key: None,
        suspended: false,
        quotas,
        used,
        mandates: Vec::new(),
        notices: 0,
    }
}

#[cfg(test)]
mod tests;
