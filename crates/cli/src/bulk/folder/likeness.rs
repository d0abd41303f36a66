//! Whether a rejected instruction may have been answered by another that has no link to it.
//!
//! A back office often sends a rejected trade anew under another `TxId`, as it was or with a term mended. That
//! looks just like a second trade, so the first is not tried again.

use std::collections::{BTreeMap, HashMap};

use tallyrun_iso20022::{note::Run, trade_id};
use tallyrun_protocol::{DatedInstruction, PartyId, Reference, Side, Timestamp};

use super::{book::Book, intents::Intents};

const NUMBERS: usize = 10;

/// All that a message says of its trade.
#[derive(Clone, Copy, PartialEq, Eq, Hash)]
pub(super) struct Particulars {
    /// It follows from the account, so it is no term of its own.
    member: Option<PartyId>,
    numbers: [u64; NUMBERS],
    common_id: Option<Reference>,
}

impl Particulars {
    pub(super) fn of(DatedInstruction { instruction, dated }: &DatedInstruction) -> Self {
        let numbers = [
            instruction.account.0,
            (instruction.side == Side::Deliver).into(),
            instruction.counterparty.0,
            instruction.asset.0,
            instruction.quantity,
            dated.currency.0,
            instruction.cash,
            dated.settle_at.0,
            trade_id::day(&instruction.trade).map_or(0, |date| date.0),
            u64::from(dated.whole) + 2 * u64::from(dated.withheld),
        ];
        let common_id = trade_id::common_id(&instruction.trade).and_then(|id| id.parse().ok());
        Self { member: Some(instruction.member), numbers, common_id }
    }

    pub(super) fn member(&self) -> Option<PartyId> {
        self.member
    }

    pub(super) fn settle_at(&self) -> Timestamp {
        let [.., settle_at, _, _] = self.numbers;
        Timestamp(settle_at)
    }

    pub(super) fn trade_date(&self) -> Timestamp {
        let [.., trade_date, _] = self.numbers;
        Timestamp(trade_date)
    }

    pub(super) fn has_common_id(&self) -> bool {
        self.common_id.is_some()
    }

    /// The same for all trades that are numbered together: a derived id has neither the account nor the conditions.
    pub(super) fn numbered(mut self) -> Self {
        let [account, .., conditions] = &mut self.numbers;
        (*account, *conditions) = (0, 0);
        self
    }

    /// The term after the numbers is the `CmonId`.
    fn without(mut self, terms: &[usize]) -> Self {
        for &term in terms {
            self.member = None;
            match self.numbers.get_mut(term) {
                Some(number) => *number = 0,
                None => self.common_id = None,
            }
        }
        self
    }
}

/// An instruction whose `TxId` an earlier run has seen.
#[derive(Clone, Copy, PartialEq, Eq, Hash)]
pub(super) struct Retry {
    pub terms: Particulars,
    /// Only what came after this run can be an answer to its rejection.
    pub since: Run,
    pub trade: usize,
}

struct Rival<'a> {
    file: &'a str,
    terms: Particulars,
    trade: usize,
    /// Trades that began in one run are different trades.
    began: Run,
    /// The same, unless it was itself taken on a later try.
    came: Run,
    is_accepted: bool,
}

pub(super) struct Rivals<'a>(Vec<Rival<'a>>);

impl<'a> Rivals<'a> {
    pub(super) fn of(intents: &Intents<'a>, book: &Book) -> Self {
        let mut rivals = Vec::new();
        for thread in intents.threads() {
            let began = intents.began(thread);
            let accepted = book.latest(thread.reference).filter(|sent| sent.failure.is_none());
            let retried = accepted.filter(|sent| sent.run > thread.versions[0].age);
            let (came, is_accepted) = (retried.map_or(began, |sent| sent.run), accepted.is_some());
            rivals.extend(thread.versions.iter().filter_map(|version| {
                Some(Rival {
                    file: version.file,
                    terms: version.terms?,
                    trade: thread.trade,
                    began,
                    came,
                    is_accepted,
                })
            }));
        }
        Self(rivals)
    }

    /// For each retry that has one, the file of a later instruction with the same terms.
    pub(super) fn resends(&self, retries: &[Retry]) -> HashMap<Retry, &'a str> {
        later_and_alike(retries, &Vec::from_iter(&self.0), &[])
    }

    /// The same for one that differs in one or two terms, unless that is the resend of another trade.
    pub(super) fn corrections(&self, retries: &[Retry]) -> HashMap<Retry, &'a str> {
        let (resends, others) = self.later(retries);
        let mut found = self.of_any_version(retries, &resends);
        if !others.is_empty() {
            let pairs = (0..=NUMBERS).flat_map(|one| (0..one).map(move |other| [one, other]));
            found.extend(pairs.flat_map(|ignored| later_and_alike(retries, &others, &ignored)));
        }
        found
    }

    /// The same however many terms differ, unless their `CmonId`s say that they are two trades.
    pub(super) fn strangers(&self, retries: &[Retry]) -> HashMap<Retry, &'a str> {
        let (_, mut others) = self.later(retries);
        others.sort_by_key(|rival| rival.began);
        let by_common_id: HashMap<_, _> =
            others.iter().map(|rival| (rival.terms.common_id, rival)).collect();
        let find = |&retry: &Retry| {
            let latest = match retry.terms.common_id {
                None => [others.last(), None],
                own => [own, None].map(|id| by_common_id.get(&id).copied()),
            };
            Some((retry, latest.into_iter().flatten().find(|it| it.began > retry.since)?.file))
        };
        retries.iter().filter_map(find).collect()
    }

    /// Those that came after any of the retries: the resends of rejected trades, and the others.
    fn later(&self, retries: &[Retry]) -> (Vec<&Rival<'a>>, Vec<&Rival<'a>>) {
        let earliest = retries.iter().map(|retry| retry.since).min();
        let mut rejected = HashMap::<Particulars, Run>::new();
        for rival in self.0.iter().filter(|rival| !rival.is_accepted) {
            let first = rejected.entry(rival.terms).or_insert(rival.began);
            *first = rival.began.min(*first);
        }
        let later = self.0.iter().filter(|rival| earliest.is_some_and(|run| rival.came > run));
        later
            .partition(|rival| rejected.get(&rival.terms).is_some_and(|&first| first < rival.began))
    }

    /// For each retry that has one, the file of a later resend with terms that its own trade has had.
    fn of_any_version(&self, retries: &[Retry], resends: &[&Rival<'a>]) -> HashMap<Retry, &'a str> {
        let mut by_trade = HashMap::<usize, Vec<Particulars>>::new();
        for rival in &self.0 {
            by_trade.entry(rival.trade).or_default().push(rival.terms);
        }
        let versions = |&retry: &Retry| {
            by_trade
                .get(&retry.trade)
                .into_iter()
                .flatten()
                .map(move |&terms| Retry { terms, ..retry })
        };
        let resent =
            later_and_alike(&Vec::from_iter(retries.iter().flat_map(versions)), resends, &[]);
        let find = |retry: &Retry| {
            Some((*retry, *versions(retry).find_map(|version| resent.get(&version))?))
        };
        retries.iter().filter_map(find).collect()
    }
}

/// By hashing, since a folder may have 100,000 of each.
fn later_and_alike<'a>(
    retries: &[Retry],
    rivals: &[&Rival<'a>],
    ignored: &[usize],
) -> HashMap<Retry, &'a str> {
    let mut alike: HashMap<_, _> =
        retries.iter().map(|retry| (retry.terms.without(ignored), BTreeMap::new())).collect();
    for rival in rivals {
        if let Some(files) = alike.get_mut(&rival.terms.without(ignored)) {
            files.insert((rival.came, rival.began), rival.file);
        }
    }
    let find = |&retry: &Retry| {
        let latest_first = alike[&retry.terms.without(ignored)].iter().rev();
        let mut later = latest_first.take_while(|((came, _), _)| *came > retry.since);
        later.find(|((_, began), _)| *began != retry.since).map(|(_, &file)| (retry, file))
    };
    retries.iter().filter_map(find).collect()
}
