//! Claims as rows of bulk files, and what corrects those that the ledger has taken wrongly.

use std::collections::{BTreeMap, BTreeSet};

use anyhow::{Context, Result};
use tallyrun_export::{Debt, Reading, TakenClaim};
use tallyrun_protocol::{AccountId, AssetId, Digest, Instruction, PartyId, Timestamp};

use crate::{obligations, session::Session};

pub(super) const HEADER: &str = "kind,from,to,member,account,counterparty,trade,valid_until,settle_on,cash,asset,quantity,reference";
pub(super) const CLAIM: &str = "CLAIM-";
/// It takes the place of [`CLAIM`] in the reference of a correction.
const REPAYMENT: &str = "REPAY-";

pub(super) fn is_a_claim(trade: &str) -> bool {
    trade.starts_with(CLAIM) || trade.starts_with(REPAYMENT)
}

/// What one obligation's account `low` must pass on to `high`, or with a negative amount `high` to `low`.
#[derive(Clone)]
pub(super) struct Claim {
    pub reference: String,
    low: AccountId,
    high: AccountId,
    pub amount: i128,
    /// The date of its trade id, by which it must be sent.
    until: Timestamp,
    /// Its trade matched after the record time, so an export that ends earlier lacks it.
    pub is_late: bool,
}

/// One member's side of a claim.
pub(super) struct Row {
    pub line: String,
    pub is_late: bool,
    pub is_transfer: bool,
}

pub(super) type Rows = BTreeMap<PartyId, Vec<Row>>;

impl Claim {
    pub(super) fn new(
        debt: &Debt,
        reference: String,
        amount: i128,
        record_time: Timestamp,
    ) -> Self {
        let matched_late = debt.matched_late.filter(|_| debt.trade.is_some());
        let begins = matched_late.unwrap_or(record_time);
        Self {
            reference,
            low: debt.low,
            high: debt.high,
            amount,
            until: begins + (Instruction::MAX_REMEMBERED_MS - Timestamp::DAY_MS),
            is_late: matched_late.is_some(),
        }
    }

    /// Its own, and that of its correction.
    pub(super) fn references(&self) -> [String; 2] {
        [self.reference.clone(), self.repayment_reference()]
    }

    fn repayment_reference(&self) -> String {
        self.reference.replacen(CLAIM, REPAYMENT, 1)
    }
}

/// Knows whose each claim's accounts are.
pub(super) struct Members(BTreeMap<AccountId, PartyId>);

impl Members {
    pub(super) async fn of(claims: &[Claim], session: &Session) -> Result<Self> {
        let ids = BTreeSet::from_iter(claims.iter().flat_map(|claim| [claim.low, claim.high]));
        let accounts = obligations::accounts(ids.iter().copied(), session).await?;
        let member_of = |id| {
            let account =
                accounts.get(&id).context("the export names an account that does not exist")?;
            Ok((id, account.member))
        };
        ids.into_iter().map(member_of).collect::<Result<_>>().map(Self)
    }

    /// Each claim is a dated payment whose trade id both members arrive at by themselves. Between two accounts of
    /// one member it is a transfer.
    pub(super) fn rows(&self, claims: &[Claim], asset: AssetId, settle_on: Timestamp) -> Rows {
        let mut rows = Rows::new();
        for &Claim { ref reference, low, high, amount, until, is_late } in claims {
            let (from, to) = if amount > 0 { (low, high) } else { (high, low) };
            let (debtor, creditor) = (self.0[&from], self.0[&to]);
            let is_transfer = debtor == creditor;
            let mut add = |member, start: String| {
                let line = format!("{start},id:{asset},{},{reference}", amount.unsigned_abs());
                rows.entry(member).or_default().push(Row { line, is_late, is_transfer });
            };
            if is_transfer {
                add(debtor, format!("transfer,{from},{to},,,,,,,"));
                continue;
            }
            let terms = format!("{reference}@{until},{until},{settle_on},free");
            add(debtor, format!("deliver,,,{debtor},{from},{creditor},{terms}"));
            add(creditor, format!("receive,,,{creditor},{to},{debtor},{terms}"));
        }
        rows
    }
}

#[derive(Default)]
pub(super) struct Corrections {
    pub claims: Vec<Claim>,
    /// The obligations of wrong claims that have not ended. What they will move is not known yet.
    pub to_waive: Vec<Digest>,
}

impl Corrections {
    /// What makes up the difference between the claims that are `due`, which may be 0, and what the ledger has taken.
    /// A correction that needs a new trade id gets the date `until`.
    pub(super) async fn of(
        due: &[Claim],
        members: &Members,
        asset: AssetId,
        until: Timestamp,
        export: &Reading,
    ) -> Result<Self> {
        let references = due.iter().flat_map(Claim::references);
        let mut taken = BTreeMap::<_, Vec<_>>::new();
        for claim in export.taken_claims(asset, &Vec::from_iter(references)).await? {
            let accounts = (claim.from.min(claim.to), claim.from.max(claim.to));
            taken.entry((claim.reference.clone(), accounts)).or_default().push(claim);
        }
        let mut all = Self::default();
        for claim in due {
            let mut under = |reference| taken.remove(&(reference, (claim.low, claim.high)));
            if under(claim.repayment_reference()).is_some() {
                continue;
            }
            match under(claim.reference.clone()) {
                Some(taken) => all.mend(claim, &taken, until),
                // The ledger would take a transfer a second time, and the file that has it may still be sent.
                None if claim.amount == 0 || members.0[&claim.low] == members.0[&claim.high] => {}
                // While its own trade id can match, another would let it be paid twice.
                None if export.end.time <= claim.until => all.claims.push(claim.clone()),
                None => all.claims.push(Claim { until, ..claim.clone() }),
            }
        }
        Ok(all)
    }

    fn mend(&mut self, due: &Claim, taken: &[TakenClaim], until: Timestamp) {
        let sum = |amount: fn(&TakenClaim) -> u64| {
            let sign = |claim: &TakenClaim| if claim.from == due.low { 1 } else { -1 };
            taken.iter().map(|claim| sign(claim) * i128::from(amount(claim))).sum::<i128>()
        };
        if sum(|claim| claim.agreed) == due.amount {
            return;
        }
        let standing = Vec::from_iter(taken.iter().filter_map(|claim| claim.standing));
        let amount = due.amount - sum(|claim| claim.moved);
        if standing.is_empty() && amount != 0 {
            let reference = due.repayment_reference();
            self.claims.push(Claim { reference, amount, until, ..due.clone() });
        }
        self.to_waive.extend(standing);
    }
}
