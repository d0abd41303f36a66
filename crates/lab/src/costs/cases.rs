//! The costliest envelopes that we know of, for every kind of transaction.

mod clearing;
mod cover;

use clap::ValueEnum;
use tallyrun_protocol::{
    AccountId, AssetId, ConsentRule, Credentials, Decision, Digest, Entry, Envelope, Instruction,
    KeyUse, MandateLimits, MotionId, Note, Once, Outcome, PartyId, ProvenKey, Quotas,
    Reconfiguration, Role, SecretKey, Side, Transaction, Turn, ValidatorId, codec,
    development::{self, ISSUER, MEMBERS, VENUE, party_key, security_of, validator_keys},
};

use super::{
    Bench,
    bench::{BRINK_PAIRS, DEEP_ASSET, GOVERNORS, LAST_VENUE, VALID_UNTIL, governor},
    lines,
};

const MEMBER: PartyId = PartyId(1);
const OTHER_MEMBER: PartyId = PartyId(2);
/// The last seat, which a search finds last.
const SEAT: ValidatorId = ValidatorId(1_022);

/// Envelopes that are all alike.
pub struct Case {
    pub name: String,
    /// That of its first transaction, which shows that the case gets as far as it is meant to.
    pub outcome: Option<Outcome>,
    pub(super) signers: Vec<SecretKey>,
    pub(super) most_per_envelope: usize,
    pub(super) most_per_block: u64,
    /// The entry at a place in the block, given a random account.
    pub(super) entry: Box<dyn Fn(u64, u64) -> Entry>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, ValueEnum)]
pub enum Kind {
    Transfer,
    Trade,
    Sweep,
    Instruct,
    Cancel,
    InstructDated,
    Book,
    Settle,
    Waive,
    Appoint,
    Withhold,
    Turn,
    Once,
    RequireConsent,
    Line,
    RequireLines,
    AppointPoster,
    Prices,
    Pledge,
    Release,
    CloseOut,
    BookOnLine,
    OpenAccount,
    Freeze,
    Unfreeze,
    CreateAsset,
    Issue,
    Redeem,
    RotateKey,
    SetRecoveryKey,
    GrantMandate,
    RevokeMandate,
    Approve,
    Withdraw,
    ReplaceCredentials,
    DeclareProtocol,
    AdmitParty,
    SetQuotas,
    Suspend,
    Reinstate,
    ChangeGovernors,
    AdmitObserver,
    ChangeValidators,
    Expel,
    SetParameters,
    RaiseProtocol,
    SetClock,
}

impl Kind {
    /// A new transaction or decision does not compile until it has a kind here, and so its cases below.
    pub fn of(transaction: &Transaction) -> Self {
        match transaction {
            Transaction::Transfer { .. } => Self::Transfer,
            Transaction::Trade { .. } => Self::Trade,
            Transaction::Sweep { .. } => Self::Sweep,
            Transaction::Instruct(_) => Self::Instruct,
            Transaction::Cancel(_) => Self::Cancel,
            Transaction::InstructDated(_) => Self::InstructDated,
            Transaction::Book(trade) if trade.to.0 == lines::HOUSE.0 => Self::BookOnLine,
            Transaction::Book(_) => Self::Book,
            Transaction::Settle(_) => Self::Settle,
            Transaction::Waive(_) => Self::Waive,
            Transaction::Appoint(_) => Self::Appoint,
            Transaction::Withhold(_) => Self::Withhold,
            Transaction::Turn(_) => Self::Turn,
            Transaction::Once(_) => Self::Once,
            Transaction::RequireConsent(_) => Self::RequireConsent,
            Transaction::Line(_) => Self::Line,
            Transaction::RequireLines(_) => Self::RequireLines,
            Transaction::AppointPoster(_) => Self::AppointPoster,
            Transaction::Prices(_) => Self::Prices,
            Transaction::Pledge(_) => Self::Pledge,
            Transaction::Release(_) => Self::Release,
            Transaction::OpenAccount { .. } => Self::OpenAccount,
            Transaction::Freeze { .. } => Self::Freeze,
            Transaction::Unfreeze { .. } => Self::Unfreeze,
            Transaction::CreateAsset { .. } => Self::CreateAsset,
            Transaction::Issue { .. } => Self::Issue,
            Transaction::Redeem { .. } => Self::Redeem,
            Transaction::RotateKey { .. } => Self::RotateKey,
            Transaction::SetRecoveryKey { .. } => Self::SetRecoveryKey,
            Transaction::GrantMandate { .. } => Self::GrantMandate,
            Transaction::RevokeMandate { .. } => Self::RevokeMandate,
            Transaction::Approve { .. } => Self::Approve,
            Transaction::Withdraw { .. } => Self::Withdraw,
            Transaction::ReplaceCredentials { .. } => Self::ReplaceCredentials,
            Transaction::DeclareProtocol { .. } => Self::DeclareProtocol,
            Transaction::Propose { decision } => match &**decision {
                Decision::AdmitParty { .. } => Self::AdmitParty,
                Decision::SetQuotas { .. } => Self::SetQuotas,
                Decision::Suspend { .. } => Self::Suspend,
                Decision::Reinstate { .. } => Self::Reinstate,
                Decision::CloseOut { .. } => Self::CloseOut,
                Decision::ChangeGovernors { .. } => Self::ChangeGovernors,
                Decision::Reconfigure { change } => match change {
                    Reconfiguration::AdmitObserver { .. } => Self::AdmitObserver,
                    Reconfiguration::ChangeValidators { .. }
                    | Reconfiguration::ChangeValidatorsLoweringF { .. } => Self::ChangeValidators,
                    Reconfiguration::Expel { .. } | Reconfiguration::ExpelLoweringF { .. } => {
                        Self::Expel
                    }
                    Reconfiguration::SetParameters { .. } => Self::SetParameters,
                    Reconfiguration::RaiseProtocol { .. } => Self::RaiseProtocol,
                    Reconfiguration::SetClock { .. } => Self::SetClock,
                },
            },
        }
    }

    /// Whether its cases are for a bench [with lines](Bench::with_lines).
    pub fn needs_lines(self) -> bool {
        use Kind::*;
        matches!(
            self,
            Line | RequireLines | AppointPoster | Prices | Pledge | Release | CloseOut | BookOnLine
        )
    }

    pub fn cases(self, bench: &Bench) -> Vec<Case> {
        use Outcome::{Pending, Settled};
        let (network, accounts) = (bench.network, bench.accounts);
        let (member, issuer) = (&[MEMBER][..], &[ISSUER][..]);
        let name = self.to_possible_value().expect("none is skipped").get_name().replace('-', "_");
        let case = |how: &str,
                    signers: &[PartyId],
                    outcome,
                    transaction: Box<dyn Fn(u64, u64) -> Transaction>| Case {
            name: format!("`{name}`{how}"),
            outcome: Some(outcome),
            signers: signers.iter().copied().map(party_key).collect(),
            most_per_envelope: usize::MAX,
            most_per_block: u64::MAX,
            entry: Box::new(move |nth, any| Entry::new(transaction(nth, any))),
        };
        let same = |how: &str, signers: &[PartyId], outcome, transaction: Transaction| {
            case(how, signers, outcome, Box::new(move |_, _| transaction.clone()))
        };
        let proven =
            move |usage, nth: u64| ProvenKey::new(network, usage, &party_key(PartyId(1_000 + nth)));
        // A member pays, for a governor's own quota is small. Each is undone at once, so that the next
        // gets as far.
        let decided = |decision: Decision| {
            let propose = Transaction::Propose { decision: decision.into() };
            let case = same(", carried out", member, Settled, propose)
                .also_signed_by([0, 1].map(governor));
            vec![case.each_undone()]
        };
        let reconfigured = |change| decided(Decision::Reconfigure { change });
        let seat_key = || [validator_keys(SEAT).identity];

        match self {
            Self::Transfer => {
                let scattered = |_, any: u64| {
                    let from = own(elsewhere(any));
                    Transaction::Transfer {
                        from,
                        to: other_than(from, any),
                        asset: security_of(from),
                        quantity: 1,
                    }
                };
                let scattered =
                    || case(" that opens a holding", member, Settled, Box::new(scattered));
                let brink = || {
                    case(
                        " that reshapes two trees",
                        member,
                        Settled,
                        Box::new(move |nth, _| {
                            let (from, to, asset) = across_the_brink(accounts, nth);
                            Transaction::Transfer { from, to, asset, quantity: 1 }
                        }),
                    )
                };
                let deep = case(
                    " between two deep trees",
                    member,
                    Settled,
                    Box::new(move |nth, _| {
                        let from = accounts + 4 * nth;
                        let (from, to) = (AccountId(from), AccountId(from + 2));
                        Transaction::Transfer { from, to, asset: AssetId(DEEP_ASSET), quantity: 1 }
                    }),
                );
                vec![
                    scattered(),
                    scattered().alone(),
                    scattered().with_most_signers(),
                    scattered().with_most_signers().alone(),
                    brink().once_for_each_pair(),
                    brink().all_undone(),
                    Case { most_per_block: BRINK_PAIRS / 2, ..deep },
                ]
            }
            Self::Trade => {
                let by_last_venue = case(
                    " by the last of 129 venues",
                    &[LAST_VENUE],
                    Settled,
                    Box::new(|_, any| {
                        let from = own(any);
                        let to = AccountId(from.0 + MEMBERS);
                        Transaction::Trade {
                            from,
                            to,
                            asset: security_of(from),
                            quantity: 1,
                            cash: 1,
                        }
                    }),
                );
                let brink = || {
                    case(
                        " that reshapes two trees",
                        member,
                        Settled,
                        Box::new(move |nth, _| {
                            let (from, to, asset) = across_the_brink(accounts, nth);
                            Transaction::Trade { from, to, asset, quantity: 1, cash: 1 }
                        }),
                    )
                };
                let scattered =
                    case(" that opens a holding", &[VENUE], Settled, Box::new(scattered_trade));
                vec![
                    scattered,
                    by_last_venue.with_most_signers(),
                    brink().once_for_each_pair(),
                    brink().all_undone(),
                ]
            }
            Self::Sweep => {
                let scattered = case(
                    " that moves a holding",
                    member,
                    Settled,
                    Box::new(|_, any| {
                        let from = own(elsewhere(any));
                        Transaction::Sweep {
                            from,
                            to: other_than(from, any),
                            asset: security_of(from),
                        }
                    }),
                );
                let brink = case(
                    " that reshapes two trees",
                    member,
                    Settled,
                    Box::new(move |nth, _| {
                        let (from, to, asset) = across_the_brink(accounts, nth);
                        Transaction::Sweep { from, to, asset }
                    }),
                );
                vec![scattered, brink.once_for_each_pair()]
            }
            Self::Instruct => {
                let expiring = case(
                    " that holds and expires",
                    member,
                    Pending,
                    Box::new(|nth, any| Transaction::Instruct(sale(nth, any).into())),
                );
                let matched = case(
                    " that holds and is matched",
                    &[MEMBER, OTHER_MEMBER],
                    Pending,
                    Box::new(|nth, any| {
                        let sale = Instruction {
                            asset: security_of(AccountId(1)),
                            account: AccountId(any / 1_000 * 1_000 + 1),
                            ..sale(nth / 2, any)
                        };
                        let account = AccountId(own(any).0 + 1);
                        let purchase = Instruction {
                            member: OTHER_MEMBER,
                            counterparty: MEMBER,
                            side: Side::Receive,
                            account,
                            ..sale
                        };
                        Transaction::Instruct(if nth % 2 == 0 { sale } else { purchase }.into())
                    }),
                );
                vec![expiring, matched]
            }
            Self::Cancel => {
                let unknown = Transaction::Cancel(sale(0, 0).cancellation().into());
                let cancelled = case(
                    " of the instruction before",
                    member,
                    Pending,
                    Box::new(|nth, any| match nth % 2 {
                        0 => Transaction::Instruct(sale(nth, any).into()),
                        _ => Transaction::Cancel(sale(nth - 1, any).cancellation().into()),
                    }),
                );
                vec![same(" of nothing", member, Outcome::UnknownInstruction, unknown), cancelled]
            }
            Self::InstructDated
            | Self::Book
            | Self::Settle
            | Self::Waive
            | Self::Withhold
            | Self::Appoint => clearing::cases(self, case),
            Self::Line
            | Self::RequireLines
            | Self::AppointPoster
            | Self::Prices
            | Self::Pledge
            | Self::Release
            | Self::BookOnLine => cover::cases(self, bench, case),
            Self::CloseOut => {
                decided(Decision::CloseOut { defaulter: lines::debtor(0), survivor: lines::HOUSE })
            }
            Self::Turn => {
                let first = Box::new(|_, any: u64| {
                    let name = any.to_string().parse().expect("a valid name");
                    let turn =
                        Turn { party: MEMBER, name, after: Digest::ZERO, note: Note::default() };
                    Transaction::Turn(turn.into())
                });
                vec![case(" that begins a series", member, Settled, first).alone()]
            }
            Self::Once => {
                let entry = Box::new(|nth: u64, any| {
                    let id = nth.to_string().parse().expect("a valid id");
                    let once = Once { party: MEMBER, id, until: VALID_UNTIL };
                    let (from, asset) = (own(any), AssetId::CASH);
                    let to = other_than(from, elsewhere(any));
                    let payment = Transaction::Transfer { from, to, asset, quantity: 1 };
                    if nth.is_multiple_of(2) { once.entry() } else { Entry::new(payment) }
                });
                let name = "`once` that is soon forgotten, with its payment".into();
                let (signers, outcome) = (vec![party_key(MEMBER)], Some(Settled));
                vec![Case {
                    name,
                    outcome,
                    signers,
                    most_per_envelope: 3_000,
                    most_per_block: u64::MAX,
                    entry,
                }]
            }
            Self::RequireConsent => {
                let rule = |_, any| {
                    Transaction::RequireConsent(ConsentRule { account: own(any), on: true })
                };
                vec![case("", member, Settled, Box::new(rule))]
            }
            Self::OpenAccount => {
                let open =
                    || same("", member, Settled, Transaction::OpenAccount { member: MEMBER });
                vec![open(), open().all_undone()]
            }
            Self::Freeze => vec![case(
                "",
                member,
                Settled,
                Box::new(|_, any| Transaction::Freeze { account: own(any) }),
            )],
            Self::Unfreeze => {
                vec![case(
                    " between payments",
                    &[VENUE, MEMBER],
                    Settled,
                    Box::new(|nth, any| match nth % 2 {
                        0 => Transaction::Unfreeze { account: own(any) },
                        _ => scattered_trade(nth, any),
                    }),
                )]
            }
            Self::CreateAsset => {
                let create = || {
                    case(
                        "",
                        issuer,
                        Settled,
                        Box::new(|_, any| {
                            let symbol = format!("A{any}X").parse().expect("a valid symbol");
                            Transaction::CreateAsset { issuer: ISSUER, symbol, decimals: 0 }
                        }),
                    )
                };
                vec![create(), create().each_undone()]
            }
            Self::Issue => {
                vec![case(
                    " of any asset",
                    issuer,
                    Settled,
                    Box::new(|nth, any| Transaction::Issue {
                        to: AccountId(any),
                        asset: AssetId(1 + nth * 64 % 500_000),
                        quantity: 1,
                    }),
                )]
            }
            Self::Redeem => {
                let redeem = case(
                    " of any asset",
                    &[ISSUER, MEMBER],
                    Outcome::InsufficientSecurities,
                    Box::new(|nth, any| Transaction::Redeem {
                        from: own(any),
                        asset: AssetId(2_000 + nth * 64 % 500_000),
                        quantity: 1,
                    }),
                );
                vec![redeem]
            }
            Self::RotateKey => {
                vec![
                    case(
                        "",
                        member,
                        Settled,
                        Box::new(move |nth, _| Transaction::RotateKey {
                            party: MEMBER,
                            key: proven(KeyUse::Signing { party: MEMBER }, nth).into(),
                        }),
                    )
                    .each_undone(),
                ]
            }
            Self::SetRecoveryKey => {
                vec![
                    case(
                        "",
                        member,
                        Settled,
                        Box::new(move |nth, _| Transaction::SetRecoveryKey {
                            party: MEMBER,
                            key: proven(KeyUse::Recovery { party: MEMBER }, nth).into(),
                        }),
                    )
                    .each_undone(),
                ]
            }
            Self::GrantMandate => {
                let limits =
                    MandateLimits { until: None, cash_per_day: Some(1), units_per_day: Some(1) }
                        .into();
                vec![same(
                    "",
                    member,
                    Settled,
                    Transaction::GrantMandate { member: MEMBER, venue: VENUE, limits },
                )]
            }
            Self::RevokeMandate => {
                let revoke = Transaction::RevokeMandate { member: MEMBER, venue: VENUE };
                vec![same("", member, Settled, revoke).each_undone()]
            }
            Self::Approve => {
                let decision = Decision::Suspend { party: PartyId(50) }.into();
                let approve = Transaction::Approve { motion: MotionId(0), decision };
                let case =
                    same("", member, Settled, approve).also_signed_by((0..GOVERNORS).map(governor));
                vec![case.each_undone()]
            }
            Self::Withdraw => {
                let withdraw = Transaction::Withdraw { motion: MotionId(0) };
                vec![same("", member, Outcome::Unauthorized, withdraw).with_most_signers()]
            }
            Self::ReplaceCredentials => {
                let credentials =
                    Credentials::new(network, Some(SEAT), &validator_keys(SEAT), None).into();
                let replace = Transaction::ReplaceCredentials { validator: SEAT, credentials };
                vec![same("", member, Settled, replace).also_signed_by(seat_key()).each_undone()]
            }
            Self::DeclareProtocol => {
                let declare = Transaction::DeclareProtocol { validator: SEAT, protocol: 1 };
                vec![same("", member, Settled, declare).also_signed_by(seat_key())]
            }
            Self::AdmitParty => {
                let role = Role::Member;
                decided(Decision::AdmitParty {
                    name: "newcomer".parse().expect("a valid name"),
                    role,
                    key: proven(KeyUse::Admission { role }, 0),
                })
            }
            Self::SetQuotas => {
                decided(Decision::SetQuotas { party: VENUE, quotas: Quotas::STANDARD })
            }
            Self::Suspend => {
                let propose =
                    Transaction::Propose { decision: Decision::Suspend { party: VENUE }.into() };
                let open =
                    same(", left open", member, Pending, propose).also_signed_by([governor(0)]);
                vec![open.each_undone().with_most_signers()]
            }
            Self::Reinstate => decided(Decision::Reinstate { party: PartyId(50) }),
            Self::ChangeGovernors => decided(Decision::ChangeGovernors {
                add: Vec::new(),
                remove: Vec::new(),
                threshold: 3,
            }),
            Self::AdmitObserver => {
                let (keys, address) = (validator_keys(ValidatorId(2_000)), Some("host:1".into()));
                let credentials = Credentials::new(network, None, &keys, address).into();
                reconfigured(Reconfiguration::AdmitObserver {
                    name: "newcomer".into(),
                    credentials,
                })
            }
            Self::ChangeValidators => {
                let remove = (0..300).map(ValidatorId).collect();
                reconfigured(Reconfiguration::ChangeValidatorsLoweringF {
                    add: Vec::new(),
                    remove,
                    least_f: 0,
                })
            }
            Self::Expel => {
                reconfigured(Reconfiguration::ExpelLoweringF { validator: SEAT, least_f: 0 })
            }
            Self::SetParameters => reconfigured(Reconfiguration::SetParameters {
                parameters: bench.genesis.parameters,
            }),
            Self::SetClock => reconfigured(Reconfiguration::SetClock { ahead_ms: 0 }),
            Self::RaiseProtocol => {
                let raise = Reconfiguration::RaiseProtocol { protocol: bench.genesis.protocol + 1 };
                let propose = Transaction::Propose {
                    decision: Decision::Reconfigure { change: raise }.into(),
                };
                vec![
                    same("", member, Outcome::UnsupportedProtocol, propose)
                        .also_signed_by([governor(0)]),
                ]
            }
        }
    }
}

impl Case {
    /// Envelopes of one trade, signed by a member and its venue: the costliest of honest payments.
    pub fn yardstick() -> Self {
        Self {
            name: "The yardstick: envelopes of one trade".into(),
            outcome: Some(Outcome::Settled),
            signers: vec![party_key(MEMBER), party_key(VENUE)],
            most_per_envelope: 1,
            most_per_block: u64::MAX,
            entry: Box::new(|nth, any| Entry::new(scattered_trade(nth, any))),
        }
    }

    /// What a fuzzer's bytes stand for: a bit for each of eight choices of signers, how many entries an
    /// envelope may have, and then entries that repeat.
    pub fn from_bytes(name: &str, bytes: &[u8]) -> Option<Self> {
        let (&[chosen, size], mut rest) = bytes.split_first_chunk()?;
        let mut pattern = Vec::new();
        while let Ok((entry, after)) = postcard::take_from_bytes::<Entry>(rest) {
            entry.transaction.check().ok()?;
            pattern.push(entry);
            rest = after;
        }
        pattern.first()?;
        let parties = [OTHER_MEMBER, VENUE, LAST_VENUE, ISSUER].map(party_key);
        let others = [governor(0), governor(1), validator_keys(ValidatorId(1)).identity];
        let is_chosen = |&(bit, _): &(usize, SecretKey)| chosen >> bit & 1 == 1;
        let signers = parties.into_iter().chain(others).enumerate().filter(is_chosen);
        let case = Self {
            name: name.into(),
            outcome: None,
            signers: [party_key(MEMBER)].into_iter().chain(signers.map(|(_, key)| key)).collect(),
            most_per_envelope: 1 << (size % 16),
            most_per_block: u64::MAX,
            entry: Box::new(move |nth, any| {
                scatter(pattern[nth as usize % pattern.len()].clone(), nth, any)
            }),
        };
        Some(if chosen >> 7 == 1 { case.with_most_signers() } else { case })
    }

    /// Something like it, for a fuzzer to begin with.
    pub(super) fn to_bytes(&self) -> Vec<u8> {
        codec::encode_into(vec![0x7f, 15], &((self.entry)(0, 5_001), (self.entry)(1, 7_001)))
    }

    fn also_signed_by(mut self, keys: impl IntoIterator<Item = SecretKey>) -> Self {
        self.signers.extend(keys);
        self
    }

    /// Made-up keys, which only a lying validator would order. The true signers come last, but for the payer.
    fn with_most_signers(mut self) -> Self {
        let made_up = (self.signers.len()..Envelope::MAX_SIGNERS)
            .map(|nth| party_key(PartyId(500 + nth as u64)));
        self.signers.splice(1..1, Vec::from_iter(made_up));
        Self { name: self.name + ", 128 signers", ..self }
    }

    /// A block hashes an account once, so a second visit would only make the case cheaper.
    fn once_for_each_pair(self) -> Self {
        Self { most_per_block: BRINK_PAIRS, ..self }
    }

    fn alone(self) -> Self {
        Self { name: self.name + ", one to an envelope", most_per_envelope: 1, ..self }
    }

    /// Each envelope is one linked group, which fails at its end.
    fn all_undone(self) -> Self {
        let entry = Box::new(move |nth, any| Entry { linked: true, ..(self.entry)(nth, any) });
        Self {
            name: self.name + ", all undone",
            outcome: Some(Outcome::LinkedFailure),
            entry,
            ..self
        }
    }

    /// Each transaction is linked to one that fails.
    fn each_undone(self) -> Self {
        let doomed = Transaction::Sweep {
            from: AccountId(0),
            to: AccountId(u32::MAX.into()),
            asset: AssetId::CASH,
        };
        let entry = Box::new(move |nth: u64, any| match nth % 2 {
            0 => Entry { linked: true, ..(self.entry)(nth, any) },
            _ => Entry::new(doomed.clone()),
        });
        Self {
            name: self.name + ", each undone",
            outcome: Some(Outcome::LinkedFailure),
            entry,
            ..self
        }
    }
}

/// One of the member's ordinary accounts, near this one, of which the next few also exist.
fn own(any: u64) -> AccountId {
    AccountId((any / MEMBERS).saturating_sub(2).max(3) * MEMBERS + MEMBER.0)
}

fn other_than(account: AccountId, any: u64) -> AccountId {
    AccountId(if any == account.0 { any ^ 1 } else { any })
}

fn scattered_trade(_: u64, any: u64) -> Transaction {
    let from = AccountId(any);
    let to = other_than(from, elsewhere(any));
    Transaction::Trade { from, to, asset: development::security_of(from), quantity: 1, cash: 1 }
}

/// A lower account that has nothing to do with this one.
fn elsewhere(any: u64) -> u64 {
    (any.wrapping_mul(0x9e37_79b9_7f4a_7c15) >> 32) % any.max(1)
}

fn across_the_brink(first: u64, nth: u64) -> (AccountId, AccountId, AssetId) {
    let (pair, is_back) = (first + nth % BRINK_PAIRS * 2, nth / BRINK_PAIRS % 2);
    (AccountId(pair + is_back), AccountId(pair + 1 - is_back), AssetId(21 * DEEP_ASSET))
}

fn sale(number: u64, any: u64) -> Instruction {
    Instruction {
        member: MEMBER,
        side: Side::Deliver,
        account: own(any),
        counterparty: OTHER_MEMBER,
        asset: security_of(own(any)),
        quantity: 1,
        cash: 1,
        trade: number.to_string().parse().expect("a valid id"),
        valid_until: VALID_UNTIL,
        hold: true,
    }
}

/// A fuzzer's entries repeat, and a repeat is cheap. So the account 0 stands for a new one of the member's
/// each time, and an instruction's validity of 0 for a new trade that soon expires.
fn scatter(mut entry: Entry, nth: u64, any: u64) -> Entry {
    let fresh = |account: &mut AccountId, any| {
        if account.0 == 0 {
            *account = own(any);
        }
    };
    match &mut entry.transaction {
        Transaction::Transfer { from, to, .. }
        | Transaction::Trade { from, to, .. }
        | Transaction::Sweep { from, to, .. } => {
            fresh(from, any);
            *to = if to.0 == 1 { AccountId(elsewhere(any)) } else { *to };
            *to = other_than(*from, to.0);
        }
        Transaction::Freeze { account }
        | Transaction::Issue { to: account, .. }
        | Transaction::Redeem { from: account, .. } => fresh(account, any),
        Transaction::Instruct(instruction) if instruction.valid_until.0 == 0 => {
            fresh(&mut instruction.account, any);
            (instruction.trade, instruction.valid_until) = (sale(nth, any).trade, VALID_UNTIL);
        }
        _ => {}
    }
    entry
}
