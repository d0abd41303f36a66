//! What a `settle` or a `waive` takes for granted about its obligation, and the ledger does not check.
//!
//! A part is a bare number on the ledger, in whatever asset the obligation has. Before protocol 3 a waiver also lifts
//! the member's stop, and a stop gives up every trade of a net. So f+1 validators must agree on the obligation first.

use std::{collections::HashMap, ops::Range};

use anyhow::{Context, Error, Result, anyhow, bail, ensure};
use tallyrun_protocol::{
    AssetId, Digest, Entry, Instruction, Mark, NewMark, Obligation, PartyId, Transaction, Waiver,
};

use crate::{assets::Assets, problems::Problems, session::Session};

/// Those of these obligations that there are.
pub(crate) async fn agreed(
    mut ids: Vec<Digest>,
    session: &Session,
) -> Result<HashMap<Digest, Obligation>> {
    ids.sort();
    ids.dedup();
    let listed = session.client.agreed_obligations(&ids, session.timeout).await;
    let listed = listed.context("cannot read an obligation; see `tallyrun status`")?;
    Ok(listed.into_iter().flatten().map(|it| (it.obligation.id, it.obligation)).collect())
}

pub(crate) async fn find(id: Digest, session: &Session) -> Result<Obligation> {
    agreed(vec![id], session).await?.remove(&id).ok_or_else(|| absent(id))
}

fn absent(id: Digest) -> Error {
    anyhow!("there is no obligation {id}; it may have ended")
}

/// The one that it becomes when it matches, unless it is netted.
pub(crate) fn obligation_of(instruction: &Instruction) -> Digest {
    Obligation::id_of_trade([instruction.member, instruction.counterparty], instruction.trade)
}

/// The asset in which its parts are counted.
pub(crate) fn asset_of_parts(owed: &Obligation) -> AssetId {
    if owed.quantity == 0 { owed.currency } else { owed.asset }
}

pub(crate) fn mark_of(owed: &Obligation, member: PartyId) -> Mark {
    owed.sides().iter().find(|side| side.member == member).map_or(Mark::None, |side| side.mark)
}

pub(crate) fn is_stopped_by(owed: &Obligation, member: PartyId) -> bool {
    mark_of(owed, member) == Mark::Stopped
}

/// By the latest epoch that the client knows. From protocol 3 on, the ledger keeps marks from doing that harm.
pub(crate) fn marks_need_checks(session: &Session) -> bool {
    session.client.committee().record().protocol < 3
}

pub(crate) fn check_no_stop(owed: &Obligation, member: PartyId) -> Result<()> {
    ensure!(
        !is_stopped_by(owed, member),
        "member {member} has stopped obligation {}, which gives it up already, and a waiver would replace \
         that stop. If that is meant, first run `tallyrun waive --withdraw`",
        owed.id
    );
    Ok(())
}

/// An open net can take an honest trade before the stop commits. `consent` says how to stop it all the same.
pub(crate) fn check_one_trade(owed: &Obligation, member: PartyId, consent: &str) -> Result<()> {
    let is_open = owed.due_since.is_none();
    let is_own = owed.low.member == owed.high.member;
    if owed.trade.is_some() || owed.trades == 1 && !is_open || is_own || is_stopped_by(owed, member)
    {
        return Ok(());
    }
    bail!(
        "obligation {} is a net, and a stop gives up every trade in it ({}{}): the other member could then \
         end them alone. To keep the honest ones, freeze your account until the opposite of the others is \
         booked. To give up all of them, {consent}",
        owed.id,
        owed.trades,
        if is_open { " so far" } else { "" },
    )
}

/// What a row says and its transaction does not: the assets of its quantity and its cash, and how far a stop is meant.
#[derive(Clone, Copy, Default)]
pub(crate) struct Written {
    pub asset: Option<AssetId>,
    pub currency: Option<AssetId>,
    pub stops_one_trade: bool,
}

/// Those of a file's rows, or of a draft's.
#[derive(Default)]
pub(crate) struct Premises {
    all: Vec<Premise>,
    /// The rows of the linked group that is being read, and its waivers.
    group: Range<usize>,
    waivers: Vec<Waiver>,
    /// By obligation and member: the row of a stop that no row has taken back so far.
    stops: HashMap<(Digest, PartyId), usize>,
}

struct Premise {
    row: usize,
    group: Range<usize>,
    obligation: Digest,
    claim: Claim,
    /// The asset of an instruction in the same file that would open the obligation.
    opened_in: Option<AssetId>,
    /// The row of the same file whose stop it would lift.
    lifts: Option<usize>,
}

#[derive(Clone, Copy)]
enum Claim {
    PartIn(AssetId),
    QuantityIn(AssetId),
    CashIn(AssetId),
    NoStopBy(PartyId),
    OneTradeOf(PartyId),
}

/// A premise that does not hold.
pub(crate) struct Broken {
    /// The rows that stand or fall with it, from 0.
    pub group: Range<usize>,
    pub error: Error,
}

impl Premises {
    /// For each row in turn.
    pub(crate) fn add(&mut self, entry: &Entry, written: Written) {
        match &entry.transaction {
            Transaction::Settle(set) => {
                for leg in &set.legs {
                    self.claim(leg.obligation, written.asset.map(Claim::PartIn));
                }
            }
            Transaction::Waive(waiver) => {
                let Waiver { member, obligation, mark } = **waiver;
                if let NewMark::Waived { quantity, cash, last } = mark {
                    let asset = written.asset.filter(|_| quantity != 0);
                    let currency = written.currency.filter(|_| cash != 0);
                    self.claim(obligation, asset.map(Claim::QuantityIn));
                    self.claim(obligation, currency.map(Claim::CashIn));
                    self.claim(obligation, (!last).then_some(Claim::NoStopBy(member)));
                }
                self.claim(
                    obligation,
                    written.stops_one_trade.then_some(Claim::OneTradeOf(member)),
                );
                match mark {
                    NewMark::Stopped => self.stops.insert((obligation, member), self.group.end),
                    NewMark::None => self.stops.remove(&(obligation, member)),
                    NewMark::Waived { .. } => None,
                };
                self.waivers.push(**waiver);
            }
            _ => {}
        }
        self.group.end += 1;
        if !entry.linked {
            self.end_group();
        }
    }

    fn claim(&mut self, obligation: Digest, claim: Option<Claim>) {
        let (row, group) = (self.group.end, self.group.clone());
        let lifts = match claim {
            Some(Claim::NoStopBy(member)) => self.stops.get(&(obligation, member)).copied(),
            _ => None,
        };
        self.all.extend(claim.map(|claim| Premise {
            row,
            group,
            obligation,
            claim,
            opened_in: None,
            lifts,
        }));
    }

    fn end_group(&mut self) {
        let first = self.all.partition_point(|premise| premise.row < self.group.start);
        for premise in self.all.split_off(first) {
            // In a close-out the obligation ends, or the stop stays.
            let ends = |member| {
                self.waivers.iter().any(|other| {
                    other.obligation == premise.obligation
                        && other.member != member
                        && other.mark != NewMark::None
                })
            };
            if !matches!(premise.claim, Claim::NoStopBy(member) | Claim::OneTradeOf(member) if ends(member))
            {
                self.all.push(Premise { group: self.group.clone(), ..premise });
            }
        }
        self.group.start = self.group.end;
        self.waivers.clear();
    }

    /// For rows of which none has been sent. `entries` are those rows once more.
    pub(crate) async fn check(
        mut self,
        entries: impl Iterator<Item = Result<Entry>>,
        session: &Session,
        assets: &Assets,
    ) -> Result<()> {
        self.all.retain(|premise| premise.claim.needs_a_check(session));
        let owed = agreed(self.all.iter().map(|it| it.obligation).collect(), session).await?;
        let mut unknown = HashMap::<_, Vec<_>>::new();
        for premise in self.all.iter_mut().filter(|it| !owed.contains_key(&it.obligation)) {
            unknown.entry(premise.obligation).or_default().push(&mut premise.opened_in);
        }
        if !unknown.is_empty() {
            for entry in entries {
                if let Some((instruction, Some(_))) = entry?.transaction.instruction() {
                    for asset in unknown.remove(&obligation_of(instruction)).unwrap_or_default() {
                        *asset = Some(instruction.asset);
                    }
                }
            }
        }
        let mut problems = Problems::default();
        for premise in &self.all {
            let checked = match (owed.get(&premise.obligation), premise.claim, premise.opened_in) {
                (Some(owed), claim, _) => claim.check(owed, assets),
                (None, Claim::PartIn(written), Some(asset)) => {
                    check_asset("asset", written, asset, assets)
                }
                (None, Claim::PartIn(_), None) => Err(absent(premise.obligation)),
                (None, ..) => Ok(()),
            };
            if let Err(error) = checked.and(premise.check_own_stop(|_| true)) {
                problems.add(premise.blame(error));
            }
        }
        problems.into_result()
    }

    /// For a file that has begun. `is_due` says of each row whether it is about to be signed. One whose
    /// obligation has ended is left to the ledger.
    pub(crate) async fn broken(
        &self,
        is_due: &[bool],
        session: &Session,
        assets: &Assets,
    ) -> Result<Vec<Broken>> {
        let due = self
            .all
            .iter()
            .filter(|premise| is_due[premise.row] && premise.claim.needs_a_check(session));
        let owed = agreed(due.clone().map(|it| it.obligation).collect(), session).await?;
        let broken = |premise: &Premise| {
            let checked = premise.claim.check(owed.get(&premise.obligation)?, assets);
            let error = checked.and(premise.check_own_stop(|row| is_due[row])).err()?;
            Some(Broken { group: premise.group.clone(), error: premise.blame(error) })
        };
        Ok(due.filter_map(broken).collect())
    }
}

impl Premise {
    fn check_own_stop(&self, is_due: impl Fn(usize) -> bool) -> Result<()> {
        let Some(row) = self.lifts.filter(|&row| is_due(row)) else { return Ok(()) };
        bail!(
            "row {} stops this obligation, which gives it up already, and a waiver would let it settle \
             again; leave one of them out",
            row + 1
        )
    }

    fn blame(&self, error: Error) -> Error {
        error.context(format!("row {}", self.row + 1))
    }
}

impl Claim {
    fn needs_a_check(self, session: &Session) -> bool {
        !matches!(self, Self::NoStopBy(_) | Self::OneTradeOf(_)) || marks_need_checks(session)
    }

    fn check(self, owed: &Obligation, assets: &Assets) -> Result<()> {
        match self {
            Self::PartIn(written) => check_asset("asset", written, asset_of_parts(owed), assets),
            Self::QuantityIn(written) => check_asset("asset", written, owed.asset, assets),
            Self::CashIn(written) => check_asset("currency", written, owed.currency, assets),
            Self::NoStopBy(member) => check_no_stop(owed, member),
            Self::OneTradeOf(member) => check_one_trade(
                owed,
                member,
                "write the mark `stopped_all`, or give `sign` `--all-trades`",
            ),
        }
    }
}

fn check_asset(column: &str, written: AssetId, owed: AssetId, assets: &Assets) -> Result<()> {
    ensure!(
        written == owed,
        "{column}: the obligation counts this in {0}, not in {1}; give the amount in {0}",
        assets.name(owed),
        assets.name(written)
    );
    Ok(())
}
