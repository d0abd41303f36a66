//! Draws envelopes of every kind, most of which fit the ledger as it stands.

use std::collections::BTreeSet;

use rand::{RngExt, seq::IndexedRandom};
use rand_chacha::ChaCha8Rng;
use tallyrun_protocol::{Transaction::*, *};
use tallyrun_rulebook::Rulebook;

use super::DAY;

pub(super) struct Dice {
    pub rng: ChaCha8Rng,
    pub keys: Vec<PublicKey>,
    /// Instructions that were sent lately, whatever became of them.
    pub sent: Vec<Instruction>,
    pub dated: Vec<DatedInstruction>,
    /// The share of transactions that concern obligations, if any do.
    pub clearing: Option<f64>,
    /// Absent unless turns, ids and flags are drawn too.
    pub guards: Option<super::guards::Drawn>,
    pub has_cover: bool,
    pub upkeep: f64,
    /// The time of the block that is being drawn.
    pub now: u64,
}

impl Dice {
    /// Now and then it is just beyond what exists, or far beyond.
    pub(super) fn id(&mut self, count: usize) -> u64 {
        match self.rng.random_range(0..60) {
            0 | 1 => count as u64,
            2 => *[u64::MAX, u32::MAX.into(), 1 << 31, 1 << 32].choose(&mut self.rng).unwrap(),
            _ => self.rng.random_range(0..count as u64),
        }
    }

    pub(super) fn amount(&mut self) -> u64 {
        match self.rng.random_range(0..40) {
            0 => u64::MAX - self.rng.random_range(0..200),
            1 => 1 << 63,
            2..8 => self.rng.random_range(1..30),
            _ => self.rng.random_range(1..4),
        }
    }

    pub(super) fn party(&mut self, model: &Rulebook, role: Role) -> PartyId {
        let parties = (0..).zip(model.parties());
        let fitting =
            Vec::from_iter(parties.filter(|(_, party)| party.role == role).map(|(id, _)| id));
        let any = self.id(model.parties().len());
        PartyId(if self.rng.random_bool(0.05) {
            any
        } else {
            *fitting.choose(&mut self.rng).unwrap()
        })
    }

    pub(super) fn account_of(&mut self, model: &Rulebook, member: PartyId) -> AccountId {
        let is_own = |&id: &u64| model.member(AccountId(id)) == Ok(member);
        let own = Vec::from_iter((0..model.accounts()).filter(is_own));
        let any = self.id(model.accounts() as usize);
        AccountId(
            own.choose(&mut self.rng)
                .copied()
                .filter(|_| self.rng.random_bool(0.95))
                .unwrap_or(any),
        )
    }

    pub(super) fn quotas(&mut self) -> Quotas {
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

    fn seat(&mut self, model: &Rulebook) -> ValidatorId {
        ValidatorId(self.id(model.seats().declared_protocols().len()) as u16)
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

    fn change(&mut self, model: &Rulebook) -> Reconfiguration {
        use Reconfiguration::*;
        let [add, remove] = [3, 2]
            .map(|most| (0..self.rng.random_range(0..most)).map(|_| self.seat(model)).collect());
        let mut among = |values: &[u64]| *values.choose(&mut self.rng).unwrap();
        let parameters = Parameters {
            horizon_ms: among(&[120_000, 120_000, 120_000, 60_000]),
            max_skew_ms: among(&[0, 1_000, 10_000, 10_001]),
            max_block_work: among(&[1 << 19, 1 << 20, 9 << 20, 17 << 20]),
            max_lane_work: among(&[1 << 19, 1 << 19, 1 << 30, 1]),
            max_uncertified_work: among(&[0, 0, 1 << 20, u64::MAX]),
        };
        let protocol = model.seats().epoch().protocol + self.rng.random_range(0..3);
        match self.rng.random_range(0..15) {
            14 => SetClock { ahead_ms: *[0, 1, DAY, u64::MAX].choose(&mut self.rng).unwrap() },
            0..4 => AdmitObserver { name: self.name(), credentials: self.credentials() },
            4..10 => ChangeValidators { add, remove },
            10 => Expel { validator: self.seat(model) },
            11 => SetParameters { parameters },
            _ => RaiseProtocol { protocol },
        }
    }

    fn payment(&mut self, model: &Rulebook) -> Transaction {
        let [from, to] = [(); 2].map(|()| AccountId(self.id(model.accounts() as usize)));
        let assets = if self.rng.random_bool(0.7) { 3 } else { model.assets().len() };
        let (asset, quantity, cash) = (AssetId(self.id(assets)), self.amount(), self.amount());
        let lifetime = *[0, 1, 1_000, 2_500, 6_000, 6_000, 6_000, DAY, DAY, 31 * DAY, 31 * DAY + 1]
            .choose(&mut self.rng)
            .unwrap();
        let valid_until = Timestamp(self.now + lifetime);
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
                    self.now + *[0, 1, 1_000, 3_000, 31 * DAY + 1].choose(&mut self.rng).unwrap();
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

    fn upkeep(&mut self, model: &Rulebook) -> Transaction {
        let [member, venue, issuer] =
            [Role::Member, Role::Venue, Role::Issuer].map(|it| self.party(model, it));
        let (account, asset) =
            (AccountId(self.id(model.accounts() as usize)), AssetId(self.id(model.assets().len())));
        let (party, quantity) = (PartyId(self.id(model.parties().len())), self.amount());
        let decision = Box::new(match self.rng.random_range(0..12) {
            0 if model.parties().len() < 16 => {
                let role =
                    *[Role::Member, Role::Venue, Role::Issuer].choose(&mut self.rng).unwrap();
                Decision::AdmitParty { name: self.name().parse().unwrap(), role, key: self.key() }
            }
            5..8 => Decision::Reconfigure { change: self.change(model) },
            8 => {
                let add = (0..self.rng.random_range(0..3)).map(|_| self.key()).collect();
                let mut remove = model.governors().keys.clone();
                remove.retain(|_| self.rng.random_bool(0.25));
                remove.extend(self.rng.random_bool(0.1).then(|| self.key().key));
                Decision::ChangeGovernors { add, remove, threshold: self.rng.random_range(0..5) }
            }
            1 => Decision::Suspend { party },
            2..5 => Decision::SetQuotas { party, quotas: self.quotas() },
            _ => Decision::Reinstate { party },
        });
        let motion = MotionId(model.next_motion().0.saturating_sub(self.rng.random_range(0..4)));
        match self.rng.random_range(0..40) {
            30..33 => Propose { decision },
            33..36 => {
                let open = Vec::from_iter(model.motions());
                let Some(open) = open.choose(&mut self.rng).copied() else {
                    return Propose { decision };
                };
                match self.rng.random_bool(0.8) {
                    true => Approve { motion: open.id, decision: open.decision.clone().into() },
                    false => Propose { decision: open.decision.clone().into() },
                }
            }
            36 => {
                ReplaceCredentials { validator: self.seat(model), credentials: self.credentials() }
            }
            37..40 => {
                let protocol = model.seats().epoch().protocol + self.rng.random_range(0..4);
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
                    .then(|| Timestamp(self.now + self.rng.random_range(0..9) * 500));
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
                decision: (model.motions().find(|open| open.id == motion))
                    .map_or(decision, |open| open.decision.clone().into()),
            },
            _ => Withdraw { motion },
        }
    }

    pub(super) fn envelopes(
        &mut self,
        model: &Rulebook,
        network: Digest,
        now: u64,
    ) -> Vec<Envelope> {
        self.now = now;
        let envelope = |_| {
            let (mut signers, keen) = (BTreeSet::new(), self.rng.random_range(0.5..1.0));
            let parties =
                model.parties().iter().flat_map(|it| [Some(it.key), it.recovery_key]).flatten();
            let seats = model.seats().all().map(|it| it.1.identity_key);
            signers.extend(parties.chain(seats).filter(|_| self.rng.random_bool(keen)));
            signers
                .extend(model.governors().keys.iter().filter(|_| self.rng.random_bool(keen * 0.6)));
            signers.insert(self.key().key);
            let mut entries = Vec::new();
            let mut work = 0;
            while entries.is_empty() || work < 150_000 && self.rng.random_bool(0.85) {
                let is_upkeep = self.rng.random_bool(self.upkeep);
                let transaction = if is_upkeep {
                    self.upkeep(model)
                } else if self.has_cover && self.rng.random_bool(0.15) {
                    self.of_cover(model)
                } else if self.clearing.is_some_and(|share| self.rng.random_bool(share)) {
                    self.of_clearing(model)
                } else {
                    self.payment(model)
                };
                if transaction.check().is_ok() {
                    work += transaction.work(128);
                    entries.push(Entry {
                        linked: self.rng.random_bool(0.25),
                        ..Entry::new(transaction).with_reference((entries.len() as u64).into())
                    });
                }
            }
            entries.last_mut().unwrap().linked = false;
            let entries = self.guard(model, entries);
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
