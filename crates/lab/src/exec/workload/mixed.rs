//! The `mixed` workload: every kind of transaction of protocol 1, linked or not, among few accounts.

use std::sync::LazyLock;

use rand::{RngExt, seq::IndexedRandom};
use tallyrun_protocol::{
    AccountId, AssetId, Decision, Entry, Instruction, MandateLimits, MotionId, PartyId, ProvenKey,
    PublicKey, Quotas, Role, SecretKey, Side, Signature, Timestamp, TradeId, Transaction,
    development::{self, ISSUER, MEMBERS, VENUE},
};

use super::{Draft, Signer, Workload};
use crate::market::MARKET_ACCOUNT;

/// How many of the latest instructions may be answered, repeated or cancelled.
const RECENT_INSTRUCTIONS: usize = 60;

impl Workload {
    /// Each member has a spare key to rotate to and back from, and a recovery key, and usually signs
    /// with all three. Another member pays, whose key is never replaced.
    pub(super) fn mixed_envelope(&mut self, len: usize) -> Draft {
        let member = PartyId(self.rng.random_range(14..24));
        let mut signers = vec![Signer::Party(payer_for(member)), Signer::Party(member)];
        let others = [
            Signer::Key(spare_key(member)),
            Signer::Key(recovery_key(member)),
            Signer::Party(VENUE),
            Signer::Party(ISSUER),
            Signer::Key(*self.governors.choose(&mut self.rng).expect("there is a governor")),
        ];
        signers.extend(others.into_iter().filter(|_| self.rng.random_ratio(9, 10)));
        let entry = |nth| Entry {
            linked: nth < len && self.rng.random_ratio(1, 8),
            ..Entry::new(self.mixed_transaction(member)).with_reference((nth as u64).into())
        };
        Draft { signers, entries: (1..=len).map(entry).collect() }
    }

    fn mixed_transaction(&mut self, member: PartyId) -> Transaction {
        if self.rng.random_ratio(1, self.upkeep_every) {
            self.upkeep(member)
        } else if self.kind.has_obligations() && self.rng.random() {
            self.clearing_transaction(member)
        } else if self.rng.random_ratio(1, 3) {
            self.mixed_instruction(member)
        } else {
            self.mixed_payment(member)
        }
    }

    /// A new one, or an answer to a recent one that may differ from it, or a repeat or a cancellation.
    fn mixed_instruction(&mut self, member: PartyId) -> Transaction {
        let mut own = Instruction {
            member,
            side: if self.rng.random() { Side::Deliver } else { Side::Receive },
            account: self.mixed_account(member),
            counterparty: PartyId(match self.rng.random_range(13..24) {
                other if other == member.0 => VENUE.0,
                other => other,
            }),
            asset: self.mixed_asset(),
            quantity: 1 << self.rng.random_range(0..10),
            cash: 1 << self.rng.random_range(0..27) >> 1,
            trade: self.mixed_trade(),
            valid_until: self.mixed_time(),
            hold: self.rng.random(),
        };
        let recent = self.instructions.iter().rev().take(RECENT_INSTRUCTIONS);
        let (earlier, waiting) = (
            recent.clone().find(|it| it.member == member).copied(),
            recent.clone().find(|it| it.counterparty == member).copied(),
        );
        match (self.rng.random_range(0..20), earlier, waiting) {
            (0, Some(earlier), _) => return Transaction::Instruct(earlier.into()),
            (1..3, Some(earlier), _) => return Transaction::Cancel(earlier.cancellation().into()),
            (3..14, _, Some(first)) => {
                let opposite =
                    if first.side == Side::Deliver { Side::Receive } else { Side::Deliver };
                (own.counterparty, own.trade) = (first.member, first.trade);
                let differing = self.rng.random_range(0..20);
                own.side = if differing == 0 { first.side } else { opposite };
                own.asset = if differing == 1 { own.asset } else { first.asset };
                own.quantity = if differing == 2 { own.quantity } else { first.quantity };
                own.cash = if differing == 3 { own.cash } else { first.cash };
            }
            _ => self.instructions.push(own),
        }
        Transaction::Instruct(own.into())
    }

    /// Half of them have a date, and a few of those are at the limit of what is allowed.
    fn mixed_trade(&mut self) -> TradeId {
        let number = self.rng.random_range(0..3_000);
        let far = if number % 50 == 0 { Instruction::MAX_REMEMBERED_MS } else { 0 };
        let dated = TradeId::dated(number % 10, self.mixed_time() + far);
        dated.filter(|_| number % 2 == 0).or(number.to_string().parse().ok()).expect("a valid id")
    }

    /// From just past to a few dozen blocks ahead, and often the very time of a block.
    pub(super) fn mixed_time(&mut self) -> Timestamp {
        let ahead = self.rng.random_range(0..1 << 6) >> self.rng.random_range(0..5);
        Timestamp((self.time.0 + 100 * ahead).saturating_sub(100))
    }

    fn mixed_limits(&mut self) -> MandateLimits {
        let until = self.rng.random_ratio(1, 4).then(|| self.mixed_time());
        let mut limit =
            |bits| self.rng.random::<bool>().then(|| 1 << self.rng.random_range(0..bits));
        MandateLimits { until, cash_per_day: limit(34), units_per_day: limit(18) }
    }

    /// One of the first few accounts, or of the first few to be opened, which may not exist yet.
    pub(super) fn mixed_account(&mut self, member: PartyId) -> AccountId {
        match self.rng.random_range(0..20) {
            0 => AccountId(self.accounts + self.rng.random_range(0..40)),
            1..6 => self.account_of(member, MARKET_ACCOUNT),
            _ => AccountId(member.0 + MEMBERS * self.rng.random_range(0..3)),
        }
    }

    pub(super) fn mixed_asset(&mut self) -> AssetId {
        AssetId(match self.rng.random_range(0..20) {
            0 => self.rng.random_range(999..1_004),
            1..6 => self.rng.random_range(1..200),
            _ => self.rng.random_range(15..25),
        })
    }

    fn mixed_payment(&mut self, member: PartyId) -> Transaction {
        let (from, counterpart) =
            (self.mixed_account(member), PartyId(self.rng.random_range(14..24)));
        let to = Some(self.mixed_account(counterpart))
            .filter(|&to| to != from)
            .unwrap_or(MARKET_ACCOUNT);
        let (asset, quantity, cash) = (
            self.mixed_asset(),
            1 << self.rng.random_range(0..10),
            1 << self.rng.random_range(0..27),
        );
        match self.rng.random_range(0..20) {
            0 => Transaction::Sweep { from, to, asset: AssetId::CASH },
            1..3 => Transaction::Sweep { from, to, asset },
            3..8 => Transaction::Transfer { from, to, asset: AssetId::CASH, quantity: cash },
            8..11 => Transaction::Transfer { from, to, asset, quantity },
            11..15 => Transaction::Trade { from: AccountId(1), to: from, asset, quantity, cash },
            _ => Transaction::Trade { from, to, asset, quantity, cash },
        }
    }

    fn upkeep(&mut self, member: PartyId) -> Transaction {
        let (account, asset, quantity) =
            (self.mixed_account(member), self.mixed_asset(), 1 << self.rng.random_range(0..64));
        let small = self.rng.random_range(0..30_u8);
        match self.rng.random_range(0..34) {
            0..4 => Transaction::OpenAccount { member },
            4 => Transaction::Freeze { account },
            5..11 => Transaction::Unfreeze { account },
            11 => Transaction::CreateAsset {
                issuer: ISSUER,
                symbol: format!("X{small}").parse().expect("a valid symbol"),
                decimals: 0,
            },
            12..14 => Transaction::Issue { to: account, asset, quantity },
            14..16 => Transaction::Redeem { from: account, asset, quantity },
            16 => Transaction::SetRecoveryKey {
                party: member,
                key: unproven(recovery_key(member)).into(),
            },
            17 => Transaction::RotateKey { party: member, key: unproven(spare_key(member)).into() },
            18 => Transaction::RotateKey {
                party: member,
                key: unproven(development::party_key(member).public()).into(),
            },
            24..29 => {
                let decision = self.decision(member, small);
                self.proposals.push(decision.clone());
                Transaction::Propose { decision: decision.into() }
            }
            29..33 => {
                // A proposal that fails takes no number, so this is right mostly early in a run.
                let motion = self.rng.random_range(0..=self.proposals.len().min(40));
                let proposal = self.proposals.get(motion + self.rng.random_range(0..3)).cloned();
                let decision = proposal.unwrap_or_else(|| self.decision(member, small)).into();
                Transaction::Approve { motion: MotionId(motion as u64), decision }
            }
            33 => Transaction::Withdraw { motion: MotionId(small.into()) },
            19 => Transaction::RevokeMandate { member, venue: VENUE },
            _ => Transaction::GrantMandate {
                member,
                venue: VENUE,
                limits: self.mixed_limits().into(),
            },
        }
    }

    /// Quotas are each either out of reach or about where the party stands.
    fn decision(&mut self, member: PartyId, small: u8) -> Decision {
        let party = match self.rng.random_range(0..10) {
            0 => ISSUER,
            1 => VENUE,
            2..4 => payer_for(member),
            _ => member,
        };
        match self.rng.random_range(0..10) {
            0 => {
                let name = format!("newcomer-{small}").parse().expect("the name is valid");
                Decision::AdmitParty {
                    name,
                    role: Role::Member,
                    key: unproven(KEYS[usize::from(small)]),
                }
            }
            1 => Decision::Suspend { party },
            2..7 => Decision::Reinstate { party },
            _ => {
                let opening = self.accounts / MEMBERS;
                let mut near = |used: u64, spread| match self.rng.random() {
                    true => used + self.rng.random_range(0..spread),
                    false => u64::MAX,
                };
                let (accounts, holdings) = (near(opening, 10), near(opening, 200));
                let (assets, work_per_day) = (near(1_001, 10), near(0, 1 << 20));
                let instructions = near(0, 300);
                Decision::SetQuotas {
                    party,
                    quotas: Quotas { accounts, holdings, assets, instructions, work_per_day },
                }
            }
        }
    }
}

/// Keys that no party has at first.
static KEYS: LazyLock<[PublicKey; 100]> =
    LazyLock::new(|| std::array::from_fn(|nth| SecretKey::from_seed([nth as u8; 32]).public()));

fn payer_for(member: PartyId) -> PartyId {
    PartyId(member.0 + 10)
}

fn spare_key(member: PartyId) -> PublicKey {
    KEYS[30 + member.0 as usize]
}

fn recovery_key(member: PartyId) -> PublicKey {
    KEYS[60 + member.0 as usize]
}

/// Proofs are checked with the signatures, before execution.
fn unproven(key: PublicKey) -> ProvenKey {
    ProvenKey { key, proof: Signature([0; 64]) }
}
