//! Where two executions of the same block part ways.

#![deny(clippy::wildcard_enum_match_arm)]

use std::fmt;

use tallyrun_protocol::{
    Account, AccountId, AssetId, Envelope, EnvelopeResult, Height, Legs, Outcome, Transaction,
};

use crate::{State, segment};

/// One side's account of a block: its results, and its state afterwards if that was kept.
#[derive(Clone, Copy)]
pub struct Execution<'a> {
    pub results: &'a [EnvelopeResult],
    pub state: Option<&'a State>,
}

#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Divergence {
    height: Height,
    /// A sentence each on a transaction, an account, and every other part of the state that differs.
    findings: Vec<String>,
}

/// A transaction of the block: the result of its envelope, and its position there.
type Place<'a> = (&'a EnvelopeResult, usize);

impl Divergence {
    /// Compares a suspect execution of the block at `height`, which held `envelopes`, with a trusted
    /// one. Nothing, if they agree in all that both sides have.
    ///
    /// It names the first transaction whose result differs, and an account of that transaction that
    /// differs, or else the lowest that does. If all results agree, it names the first transaction
    /// that settled in that account.
    pub fn find(
        height: Height,
        envelopes: &[Envelope],
        expected: Execution<'_>,
        found: Execution<'_>,
    ) -> Option<Self> {
        let difference = first_difference(expected.results, found.results);
        let mut findings = Vec::from_iter(difference.map(|(place, expected, found)| {
            describe_transaction(place, envelopes, expected, found)
        }));
        if let Some((ours, theirs)) = expected.state.zip(found.state) {
            let named = difference.map(|(place, ..)| accounts_at(place, envelopes));
            let mut suspects =
                named.into_iter().flatten().chain(in_differing_segments(ours, theirs));
            if let Some(id) = suspects.find(|&id| ours.account(id) != theirs.account(id)) {
                if difference.is_none()
                    && let Some(place) = first_settled_in(id, expected.results, envelopes)
                {
                    let settled = Some(Outcome::Settled);
                    findings.push(describe_transaction(place, envelopes, settled, settled));
                }
                let fault = describe_account(ours.account(id), theirs.account(id));
                // The states that were compared may be past the block's.
                let height = theirs.checkpoint.height;
                findings.push(format!("at height {height}, account {id} {fault}"));
            }
            if ours.summary.registry != theirs.summary.registry {
                let parts = "the parties, their quotas, the mandates, the motions or the assets";
                findings.push(format!("{parts} differ"));
            }
            if ours.summary.instructions != theirs.summary.instructions {
                findings.push(
                    "the instructions, the obligations, the lines or the appointments differ"
                        .into(),
                );
            }
            if ours.summary.seen != theirs.summary.seen {
                findings.push("the envelopes seen differ".into());
            }
        }
        (!findings.is_empty()).then_some(Self { height, findings })
    }
}

impl fmt::Display for Divergence {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "the executions differ at height {}", self.height)?;
        self.findings.iter().try_for_each(|finding| write!(f, "\n  {finding}"))
    }
}

/// The last segment is always among them, because an empty account hashes like an absent one.
fn in_differing_segments(expected: &State, found: &State) -> impl Iterator<Item = AccountId> {
    let [ours, theirs] = [expected, found].map(|state| state.accounts.read().segment_roots());
    (0..ours.len().max(theirs.len()))
        .filter(move |&index| ours.get(index) != theirs.get(index) || index + 1 == ours.len())
        .flat_map(|index| index * segment::ACCOUNTS..(index + 1) * segment::ACCOUNTS)
        .map(|id| AccountId(id as u64))
}

/// With each side's outcome, which is nothing on a side that does not have this transaction there.
fn first_difference<'a>(
    expected: &'a [EnvelopeResult],
    found: &'a [EnvelopeResult],
) -> Option<(Place<'a>, Option<Outcome>, Option<Outcome>)> {
    let at = (0..expected.len().max(found.len())).find(|&at| expected.get(at) != found.get(at))?;
    let result = expected.get(at).or(found.get(at))?;
    let outcome = |side: &[EnvelopeResult], position: usize| {
        side.get(at).filter(|own| own.envelope == result.envelope)?.outcomes.get(position).copied()
    };
    let position = (0..result.outcomes.len())
        .find(|&at| outcome(expected, at) != outcome(found, at))
        .unwrap_or(0);
    Some(((result, position), outcome(expected, position), outcome(found, position)))
}

fn first_settled_in<'a>(
    account: AccountId,
    results: &'a [EnvelopeResult],
    envelopes: &[Envelope],
) -> Option<Place<'a>> {
    let places =
        |result: &'a EnvelopeResult| (0..result.outcomes.len()).map(move |at| (result, at));
    (results.iter().flat_map(places))
        .filter(|&(result, position)| result.outcomes[position] == Outcome::Settled)
        .find(|&place| accounts_at(place, envelopes).contains(&account))
}

fn transaction_at<'a>(
    (result, position): Place<'_>,
    envelopes: &'a [Envelope],
) -> Option<&'a Transaction> {
    let envelope = envelopes.iter().find(|envelope| envelope.id() == result.envelope)?;
    Some(&envelope.content().entries.get(position)?.transaction)
}

fn accounts_at(place: Place<'_>, envelopes: &[Envelope]) -> Vec<AccountId> {
    use Transaction::*;
    let Some(transaction) = transaction_at(place, envelopes) else { return Vec::new() };
    match *transaction {
        Transfer { .. }
        | Trade { .. }
        | Sweep { .. }
        | Instruct(_)
        | Issue { .. }
        | Redeem { .. } => transaction.legs().into_iter().flat_map(Legs::accounts).collect(),
        Freeze { account } | Unfreeze { account } => vec![account],
        RequireConsent(rule) => vec![rule.account],
        Pledge(ref pledge) => vec![pledge.account],
        Release(ref release) => vec![release.account, release.to],
        Line(_) | RequireLines(_) | AppointPoster(_) | Prices(_) => Vec::new(),
        Book(ref booking) => vec![booking.from, booking.to],
        InstructDated(ref side) => vec![side.instruction.account],
        Cancel(_)
        | OpenAccount { .. }
        | CreateAsset { .. }
        | Propose { .. }
        | RotateKey { .. }
        | GrantMandate { .. }
        | RevokeMandate { .. }
        | Approve { .. }
        | Withdraw { .. }
        | SetRecoveryKey { .. }
        | ReplaceCredentials { .. }
        | DeclareProtocol { .. }
        | Settle(_)
        | Waive(_)
        | Appoint(_)
        | Turn(_)
        | Once(_)
        | Withhold(_) => Vec::new(),
    }
}

fn describe_transaction(
    place @ (result, position): Place<'_>,
    envelopes: &[Envelope],
    expected: Option<Outcome>,
    found: Option<Outcome>,
) -> String {
    let name = |outcome: Option<Outcome>| outcome.map_or("absent".into(), |some| some.to_string());
    let fault = if expected == found {
        format!("is {} in both, and is the first suspect", name(expected))
    } else {
        format!("should be {} but is {}", name(expected), name(found))
    };
    let index = result.first_index as usize + position;
    let terms = transaction_at(place, envelopes).map(|transaction| format!(": {transaction:?}"));
    format!(
        "transaction {index} (envelope {}) {fault}{}",
        result.envelope,
        terms.unwrap_or_default()
    )
}

/// The two must differ.
fn describe_account(expected: Option<Account>, found: Option<Account>) -> String {
    let Some(expected) = expected else { return "should not exist".into() };
    let Some(found) = found else { return "is missing".into() };
    let assets = expected.holdings.iter().chain(&found.holdings).map(|held| held.asset);
    let differs = |&asset: &AssetId| expected.balance(asset) != found.balance(asset);
    if let Some(asset) = assets.filter(differs).min() {
        let (right, wrong) = (expected.balance(asset), found.balance(asset));
        format!("should hold {right} of asset {asset} but holds {wrong}")
    } else if expected.member != found.member {
        format!("should belong to member {} but belongs to {}", expected.member, found.member)
    } else if expected.held != found.held {
        format!("should have {:?} on hold but has {:?}", expected.held, found.held)
    } else if expected.needs_consent != found.needs_consent {
        format!("should {}need consent", if expected.needs_consent { "" } else { "not " })
    } else if expected.frozen {
        "should be frozen".into()
    } else {
        "should not be frozen".into()
    }
}
