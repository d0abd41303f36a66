//! Where two executions of the same block part ways.

use std::fmt;

use tallyrun_protocol::{
    Account, AccountId, AssetId, Digest, Envelope, EnvelopeResult, Height, Outcome, Transaction,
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
    pub height: Height,
    /// The first transaction whose result differs, or else the first that settled in `account`.
    pub transaction: Option<TransactionDifference>,
    /// An account of that transaction that differs, or else the lowest that does.
    pub account: Option<AccountDifference>,
    pub registry_differs: bool,
    pub instructions_differ: bool,
    pub seen_differs: bool,
}

#[derive(Clone, Debug, PartialEq, Eq)]
pub struct TransactionDifference {
    pub index: u32,
    pub envelope: Digest,
    pub transaction: Option<Transaction>,
    /// Nothing, on a side that does not have this transaction at this index.
    pub expected: Option<Outcome>,
    pub found: Option<Outcome>,
}

#[derive(Clone, Debug, PartialEq, Eq)]
pub struct AccountDifference {
    /// Of the states that were compared, which may be past the block's.
    pub height: Height,
    pub id: AccountId,
    pub expected: Option<Account>,
    pub found: Option<Account>,
}

impl Divergence {
    /// Compares a suspect execution of the block at `height`, which held `envelopes`, with a trusted
    /// one. Nothing, if they agree in all that both sides have.
    pub fn find(
        height: Height,
        envelopes: &[Envelope],
        expected: Execution<'_>,
        found: Execution<'_>,
    ) -> Option<Self> {
        let states = expected.state.zip(found.state);
        let transaction = first_result(envelopes, expected.results, found.results);
        let account = states.and_then(|(expected, found)| {
            let named = transaction.iter().flat_map(|it| &it.transaction).flat_map(accounts_of);
            let suspects = named.chain(accounts_of_differing_segments(expected, found));
            first_account(suspects, expected, found)
        });
        let transaction = transaction.or_else(|| {
            let account = account.as_ref()?;
            expected.results.iter().find_map(|result| first_settled_in(account, envelopes, result))
        });
        let registry_differs =
            states.is_some_and(|(a, b)| a.summary.registry != b.summary.registry);
        let seen_differs = states.is_some_and(|(a, b)| a.summary.seen != b.summary.seen);
        let instructions_differ =
            states.is_some_and(|(a, b)| a.summary.instructions != b.summary.instructions);
        let others_differ = registry_differs || instructions_differ || seen_differs;
        (transaction.is_some() || account.is_some() || others_differ).then_some(Self {
            height,
            transaction,
            account,
            registry_differs,
            instructions_differ,
            seen_differs,
        })
    }
}

/// The last segment is always among them, because an empty account hashes like an absent one.
fn accounts_of_differing_segments(
    expected: &State,
    found: &State,
) -> impl Iterator<Item = AccountId> {
    let [ours, theirs] = [expected, found].map(|state| state.accounts.read().segment_roots());
    (0..ours.len().max(theirs.len()))
        .filter(move |&index| ours.get(index) != theirs.get(index) || index + 1 == ours.len())
        .flat_map(|index| index * segment::ACCOUNTS..(index + 1) * segment::ACCOUNTS)
        .map(|id| AccountId(id as u64))
}

fn first_account(
    suspects: impl Iterator<Item = AccountId>,
    expected: &State,
    found: &State,
) -> Option<AccountDifference> {
    suspects
        .map(|id| AccountDifference {
            height: found.checkpoint.height,
            id,
            expected: expected.account(id),
            found: found.account(id),
        })
        .find(|pair| pair.expected != pair.found)
}

fn first_result(
    envelopes: &[Envelope],
    expected: &[EnvelopeResult],
    found: &[EnvelopeResult],
) -> Option<TransactionDifference> {
    let at = (0..expected.len().max(found.len())).find(|&at| expected.get(at) != found.get(at))?;
    let result = expected.get(at).or(found.get(at))?;
    let outcome = |side: &[EnvelopeResult], position: usize| {
        side.get(at).filter(|own| own.envelope == result.envelope)?.outcomes.get(position).copied()
    };
    let position = (0..result.outcomes.len())
        .find(|&at| outcome(expected, at) != outcome(found, at))
        .unwrap_or(0);
    Some(TransactionDifference {
        index: result.first_index + position as u32,
        envelope: result.envelope,
        transaction: transactions_of(result, envelopes).nth(position),
        expected: outcome(expected, position),
        found: outcome(found, position),
    })
}

fn first_settled_in(
    account: &AccountDifference,
    envelopes: &[Envelope],
    result: &EnvelopeResult,
) -> Option<TransactionDifference> {
    let ((index, transaction), _) = (result.first_index..)
        .zip(transactions_of(result, envelopes))
        .zip(&result.outcomes)
        .find(|((_, transaction), outcome)| {
            **outcome == Outcome::Settled && accounts_of(transaction).contains(&account.id)
        })?;
    let settled = Some(Outcome::Settled);
    Some(TransactionDifference {
        index,
        envelope: result.envelope,
        transaction: Some(transaction),
        expected: settled,
        found: settled,
    })
}

fn transactions_of(
    result: &EnvelopeResult,
    envelopes: &[Envelope],
) -> impl Iterator<Item = Transaction> {
    let envelope = envelopes.iter().find(|envelope| envelope.id() == result.envelope);
    envelope
        .into_iter()
        .flat_map(|envelope| &envelope.content().entries)
        .map(|entry| entry.transaction.clone())
}

fn accounts_of(transaction: &Transaction) -> Vec<AccountId> {
    use Transaction::*;
    match *transaction {
        Transfer { from, to, .. } | Trade { from, to, .. } | Sweep { from, to, .. } => {
            vec![from, to]
        }
        Freeze { account }
        | Unfreeze { account }
        | Issue { to: account, .. }
        | Redeem { from: account, .. } => vec![account],
        Instruct(ref instruction) => vec![instruction.account],
        _ => Vec::new(),
    }
}

impl fmt::Display for Divergence {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "the executions differ at height {}", self.height)?;
        if let Some(transaction) = &self.transaction {
            write!(f, "\n  {transaction}")?;
        }
        if let Some(account) = &self.account {
            write!(f, "\n  {account}")?;
        }
        if self.registry_differs {
            write!(
                f,
                "\n  the parties, their quotas, the mandates, the motions or the assets differ"
            )?;
        }
        if self.instructions_differ {
            write!(f, "\n  the instructions that are kept differ")?;
        }
        if self.seen_differs {
            write!(f, "\n  the envelopes seen differ")?;
        }
        Ok(())
    }
}

impl fmt::Display for TransactionDifference {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let name = |outcome: Option<Outcome>| {
            outcome.map_or("absent".into(), |outcome| outcome.to_string())
        };
        write!(f, "transaction {} (envelope {}) ", self.index, self.envelope)?;
        if self.expected == self.found {
            write!(f, "is {} in both, and is the first suspect", name(self.expected))?;
        } else {
            write!(f, "should be {} but is {}", name(self.expected), name(self.found))?;
        }
        self.transaction.iter().try_for_each(|transaction| write!(f, ": {transaction:?}"))
    }
}

impl fmt::Display for AccountDifference {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "at height {}, account {} ", self.height, self.id)?;
        let (Some(expected), Some(found)) = (&self.expected, &self.found) else {
            return f.write_str(if self.found.is_some() {
                "should not exist"
            } else {
                "is missing"
            });
        };
        let assets = expected.holdings.iter().chain(&found.holdings).map(|held| held.asset);
        let differs = |&asset: &AssetId| expected.balance(asset) != found.balance(asset);
        match assets.filter(differs).min() {
            Some(asset) => write!(
                f,
                "should hold {} of asset {asset} but holds {}",
                expected.balance(asset),
                found.balance(asset)
            ),
            None if expected.member != found.member => write!(
                f,
                "should belong to member {} but belongs to {}",
                expected.member, found.member
            ),
            None if expected.held != found.held => {
                write!(f, "should have {:?} on hold but has {:?}", expected.held, found.held)
            }
            None => f.write_str(if expected.frozen {
                "should be frozen"
            } else {
                "should not be frozen"
            }),
        }
    }
}
