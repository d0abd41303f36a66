//! A reading of `docs/reference/ledger.md`, `governors.md` and `epochs.md`: every rule, one transaction at a time.
//!
//! Serial and parallel execution share the ledger's code, and so do all validators, so comparing them
//! cannot find a wrong rule. This shares none of it. The state's tests, the soak and the checker of runs all
//! hold the ledger to it, and no validator contains it.

mod authority;
mod balances;
mod booking;
mod clearing;
mod cover;
mod governance;
mod guards;
mod instructions;
pub mod judge;
mod obligations;
mod opening;
mod registry;
mod seats;
mod transactions;
mod work;

use std::collections::{BTreeMap, BTreeSet};

use foldhash::{HashMap, HashSet};
use tallyrun_protocol::{
    Account, AccountId, Asset, AssetId, BlockResults, Content, Digest, Entry, Envelope,
    EnvelopeResult, Event, Governors, Height, Holding, Motion, MotionId, Notice,
    Outcome::{self, *},
    PartyId, PublicKey, Quotas, Timestamp, Transaction,
    api::PartyStatus,
};

use self::{
    balances::packed, cover::Rooms, guards::Guards, instructions::Instructions,
    obligations::Obligations, registry::Registry,
};
pub use self::{opening::OpeningAccount, registry::Holder, seats::Seats};

type Place = (AccountId, AssetId);

pub struct Rulebook {
    network: Digest,
    /// What a new party gets.
    default_quotas: Quotas,
    /// How many accounts a development genesis has made. Their members and balances follow from their ids.
    generated_accounts: u64,
    /// The ids of the envelopes that could still come again, by their expiry.
    seen: BTreeSet<(Timestamp, Digest)>,
    /// What can be spent, where that is not as it was generated.
    balances: HashMap<(u32, u32), u64>,
    registry: Registry,
    instructions: Instructions,
    obligations: Obligations,
    guards: Guards,
    rooms: Rooms,
    /// Those of this block so far, each after its member.
    events: Vec<(PartyId, Event)>,
    /// Of the transaction that is running.
    now: (Timestamp, Height, u32),
    /// What the settled sweeps of the running envelope moved.
    swept: Vec<u64>,
    /// Which parties began the block without room for holdings.
    full: Vec<bool>,
    /// Every change to a balance in this block: the place, what it held, and who sent it unasked.
    log: Vec<(Place, u64, Option<PartyId>)>,
    /// The places of those changes, and of those that were taken back.
    touched: Vec<Place>,
    /// The balances of securities that were empty at some moment of this block.
    empty: HashSet<Place>,
    /// The ids of the pending instructions whose holds were only [booked](Self::book).
    booked_holds: HashSet<Digest>,
}

/// How many there are of the things that take a validator's memory.
#[derive(Clone, Copy, Debug, Default, serde::Serialize, serde::Deserialize)]
pub struct Census {
    pub accounts: u64,
    pub holdings: u64,
    pub pending_instructions: u64,
    pub ended_instructions: u64,
}

fn need(condition: bool, otherwise: Outcome) -> Result<(), Outcome> {
    condition.then_some(()).ok_or(otherwise)
}

impl Rulebook {
    /// That of the last block.
    pub fn time(&self) -> Timestamp {
        self.now.0
    }

    pub fn parties(&self) -> &[PartyStatus] {
        &self.registry.parties
    }

    /// For a test that plants a difference from the ledger.
    pub fn parties_mut(&mut self) -> &mut [PartyStatus] {
        &mut self.registry.parties
    }

    /// Each with its supply.
    pub fn assets(&self) -> &[(Asset, u64)] {
        &self.registry.assets
    }

    pub fn governors(&self) -> &Governors {
        &self.registry.governors
    }

    /// The open ones, by their ids.
    pub fn motions(&self) -> impl Iterator<Item = &Motion> {
        self.registry.motions.values()
    }

    pub fn next_motion(&self) -> MotionId {
        MotionId(self.registry.next_motion)
    }

    pub fn seats(&self) -> &Seats {
        &self.registry.seats
    }

    /// Everybody who has this key, which should be one at most.
    pub fn holders(&self, key: PublicKey) -> BTreeSet<Holder> {
        self.registry.holders(key).collect()
    }

    pub fn account(&self, id: AccountId) -> Option<Account> {
        let member = self.member(id).ok()?;
        let (mut holdings, mut held) = (Vec::new(), Vec::new());
        for asset in (0..self.registry.assets.len() as u64).map(AssetId) {
            let on_hold = self.held((id, asset));
            let amount = self.balance((id, asset)).wrapping_add(on_hold);
            holdings.extend((amount > 0).then_some(Holding { asset, amount }));
            held.extend((on_hold > 0).then_some(Holding { asset, amount: on_hold }));
        }
        let frozen = self.registry.frozen.contains(&id);
        let needs_consent = self.registry.needing_consent.contains(&id);
        Some(Account { member, frozen, needs_consent, holdings, held })
    }

    pub fn accounts(&self) -> u64 {
        self.generated_accounts + self.registry.opened.len() as u64
    }

    pub fn census(&self) -> Census {
        let used = || self.parties().iter().map(|party| party.used);
        let (kept, pending) = self.instructions.counts();
        Census {
            accounts: used().map(|used| used.accounts).sum(),
            holdings: used().map(|used| used.holdings).sum(),
            pending_instructions: pending,
            ended_instructions: kept - pending,
        }
    }

    /// Runs the next block. If that closes its epoch, call [`Self::close_epoch`] afterwards.
    pub fn execute(&mut self, time: Timestamp, envelopes: &[Envelope]) -> BlockResults {
        self.touched.clear();
        self.begin_days(time.day() - self.now.0.day());
        self.now = (time, self.now.1 + 1, 0);
        self.seen = self.seen.split_off(&(time, Digest::ZERO));
        self.full =
            self.parties().iter().map(|it| it.used.holdings >= it.quotas.holdings).collect();
        let payments = Vec::from_iter(envelopes.iter().map(|envelope| self.pay(envelope)));
        self.end_mandates();
        self.registry.motions.retain(|_, motion| time <= motion.expiry);
        self.open_instructions();
        self.open_guards();
        self.open_cover();
        let mut payers = BTreeMap::new();
        let (mut results, mut first_index) = (Vec::new(), 0);
        let mut used_ids = Vec::new();
        for (envelope, payment) in envelopes.iter().zip(payments) {
            let (mut outcomes, mut created, content) = (Vec::new(), Vec::new(), envelope.content());
            let Some((payer, within_quota)) = payment else { continue };
            payers.insert(first_index, payer);
            let Content { entries, signers, .. } = content;
            let mut may_run = need(within_quota, WorkQuota);
            if let (true, Transaction::Turn(turn)) = (within_quota, &entries[0].transaction) {
                may_run =
                    self.take_turn(turn, entries, signers).map(|before| created.push(before.0));
            }
            for group in entries.split_inclusive(|entry| !entry.linked) {
                self.now.2 = first_index + outcomes.len() as u32;
                let ran = may_run.and_then(|()| {
                    let Transaction::Once(once) = &group[0].transaction else {
                        self.run(group, signers, &mut outcomes, &mut created);
                        return Ok(());
                    };
                    let positions = outcomes.len()..outcomes.len() + group.len();
                    self.run_once((once, group), signers, &mut outcomes, &mut created)?;
                    used_ids.push((once, results.len(), positions));
                    Ok(())
                });
                if let Err(outcome) = ran {
                    outcomes.extend(group.iter().map(|_| outcome));
                }
            }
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
        self.close_instructions();
        let (waiting, openings) = self.close_obligations();
        self.close_cover();
        for index in openings {
            let (_, &payer) =
                payers.range(..=index).next_back().expect("its envelope was paid for");
            self.pay_for_opening(payer);
        }
        for index in waiting {
            let result = results.iter_mut().rfind(|result| result.first_index <= index);
            let result = result.expect("the waiver has a result");
            result.outcomes[(index - result.first_index) as usize] = Pending;
        }
        for (once, place, positions) in used_ids {
            self.revise_id(once, &results[place].outcomes[positions]);
        }
        self.close_guards();
        self.count_holdings();
        BlockResults { envelopes: results, notices: self.notices() }
    }

    fn notices(&mut self) -> Vec<Notice> {
        let mut lists = BTreeMap::<PartyId, (Vec<_>, Vec<_>)>::new();
        for ending in self.instructions.endings.drain(..) {
            lists.entry(ending.instruction.member).or_default().0.push(ending);
        }
        for (member, event) in self.events.drain(..) {
            lists.entry(member).or_default().1.push(event);
        }
        let mut notices = Vec::new();
        for (member, (endings, events)) in lists {
            let of_endings = endings.chunks(128).map(|some| (some.to_vec(), Vec::new()));
            let of_events = events.chunks(128).map(|some| (Vec::new(), some.to_vec()));
            for (endings, events) in of_endings.chain(of_events) {
                notices.push(Notice {
                    member,
                    number: self.party(member).notices,
                    endings,
                    events,
                });
                self.party_mut(member).notices += 1;
            }
        }
        notices
    }

    /// Runs one transaction outside any block, so without quotas of work and without counting holdings.
    pub fn run_alone(&mut self, transaction: Transaction, signers: &[PublicKey]) -> Outcome {
        let mut outcomes = Vec::new();
        self.open_cover();
        self.run(&[Entry::new(transaction)], signers, &mut outcomes, &mut Vec::new());
        self.log.clear();
        self.touched.clear();
        outcomes[0]
    }

    /// Begins the epoch that was drafted, and says whether there was one.
    pub fn close_epoch(&mut self) -> bool {
        self.registry.seats.close_epoch()
    }

    fn run(
        &mut self,
        group: &[Entry],
        signers: &[PublicKey],
        outcomes: &mut Vec<Outcome>,
        created: &mut Vec<u64>,
    ) {
        use Transaction::{
            Book, Cancel, Instruct, InstructDated, Settle, Sweep, Trade, Transfer, Turn, Waive,
            Withhold,
        };
        // One of these changes the registry only once it can no longer fail.
        let is_simple = |entry: &Entry| {
            let kind = &entry.transaction;
            matches!(kind, Transfer { .. } | Trade { .. } | Sweep { .. } | Instruct(_) | Cancel(_))
                || matches!(kind, InstructDated(_) | Book(_) | Settle(_) | Waive(_))
                || matches!(kind, Turn(_) | Withhold(_))
        };
        let is_simple = match group {
            [alone] => is_simple(alone),
            [first, second] => {
                matches!(first.transaction, Transaction::Once(_)) && is_simple(second)
            }
            _ => false,
        };
        let before = ((!is_simple).then(|| self.registry.clone()), self.log.len(), created.len());
        let (savepoint, swept) = (self.instructions.savepoint(), self.swept.len());
        let (decided, events) = (self.obligations.savepoint(), self.events.len());
        let taken = self.rooms.savepoint();
        let start = outcomes.len();
        for position in 0..group.len() {
            match self.apply((group, position), signers, created) {
                Ok(outcome) => outcomes.push(outcome),
                Err(outcome) => {
                    before.0.into_iter().for_each(|registry| self.registry = registry);
                    for (place, held, _) in self.log.drain(before.1..).rev() {
                        self.balances.insert(packed(place), held);
                    }
                    created.truncate(before.2);
                    self.swept.truncate(swept);
                    self.instructions.roll_back(savepoint);
                    self.obligations.roll_back(decided);
                    self.rooms.roll_back(taken);
                    self.events.truncate(events);
                    outcomes.truncate(start);
                    outcomes.resize(start + group.len(), LinkedFailure);
                    outcomes[start + position] = outcome;
                    break;
                }
            }
            self.now.2 += 1;
        }
    }
}

#[cfg(test)]
mod tests;
