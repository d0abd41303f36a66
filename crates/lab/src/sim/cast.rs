//! Who takes part in a run, and under what settings.

use std::{
    collections::BTreeMap,
    fmt,
    sync::{Arc, Mutex, PoisonError},
};

use rand::RngExt;
use tallyrun_consensus::{Bls, Config, Keyring, SignatureScheme};
use tallyrun_protocol::{
    Committee, Epoch, Genesis, Parameters, RELEASED_PROTOCOL, ValidatorId, ValidatorKeys,
    development,
};

use super::{
    Dice, ToyNotary,
    succession::{self, Succession},
    time::START,
};
use crate::liars::Kind;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) enum Role {
    Honest,
    /// One of two machines that run the honest code under the same keys.
    Twin,
    Liar(Kind),
    /// Runs the honest code, but the searching adversary decides what comes of it.
    Puppet,
}

/// One machine's part.
#[derive(Clone, Copy, Debug)]
pub(super) struct Part {
    pub id: ValidatorId,
    pub role: Role,
    pub config: Config,
}

pub(super) struct Cast {
    pub genesis: Genesis,
    /// That of the first epoch.
    pub committee: Arc<Committee>,
    pub succession: Succession,
    /// Machine `v` has, or may get, seat `v`. Second twins come after all of those.
    pub parts: Vec<Part>,
    pub real_signatures: bool,
    /// How many machines come before the second twins.
    pub seats: usize,
}

impl Cast {
    pub(super) fn honest(validators: u16, parameters: Parameters, config: Config) -> Self {
        Self::of_protocol(RELEASED_PROTOCOL, validators, parameters, config)
    }

    /// The network's id covers the version and draws the leaders, so a seed has another run under each.
    pub(super) fn of_protocol(
        protocol: u32,
        validators: u16,
        parameters: Parameters,
        config: Config,
    ) -> Self {
        let (mut genesis, keys) = founders(validators);
        genesis.protocol = protocol;
        genesis.parameters = parameters;
        let committee = Arc::new(Committee::new(&genesis).expect("development keys are valid"));
        let parts = committee.validators().map(|id| Part { id, role: Role::Honest, config });
        let parts = parts.collect();
        let (succession, seats) = (Succession::none(committee.clone(), keys), committee.size());
        Self { genesis, committee, succession, parts, real_signatures: false, seats }
    }

    /// Adds newcomers, of whom some have the role of a faulty founder or `spare_role`, and draws the epochs.
    /// No change is due before `from_ms`.
    pub(super) fn add_epochs(
        &mut self,
        spare_role: Role,
        from_ms: u64,
        grows: bool,
        dice: &mut Dice,
    ) {
        // Liars in a network that grows would leave few of its faults for lost disks.
        let (newcomers, one_liar_in) =
            if grows { (succession::NEWCOMERS_FOR_GROWTH, 12) } else { (succession::NEWCOMERS, 3) };
        let (twins, config) = (self.parts.split_off(self.seats), self.parts[0].config);
        let role = self.faulty().first().map_or(spare_role, |id| self.parts[id.index()].role);
        let newcomers =
            Vec::from_iter((0..newcomers).map(|nth| ValidatorId(self.seats as u16 + nth)));
        self.parts.extend(newcomers.iter().map(|&id| Part { id, role: Role::Honest, config }));
        self.seats = self.parts.len();
        self.parts.extend(twins);
        for id in newcomers {
            if dice.random_ratio(1, one_liar_in) {
                self.corrupt(id, role);
            }
        }
        let (_, keys) = founders(self.seats as u16 + if grows { 0 } else { succession::CHANGES });
        let draw = if grows { Succession::draw_growth } else { Succession::draw };
        self.succession = draw(self.committee.clone(), keys, &self.faulty(), START + from_ms, dice);
    }

    pub(super) fn corrupt(&mut self, validator: ValidatorId, role: Role) {
        self.parts[validator.index()].role = role;
        if role == Role::Twin {
            self.parts.push(self.parts[validator.index()]);
        }
    }

    /// The governors raise the protocol version by one as this epoch begins.
    pub(super) fn raise_protocol(&mut self, from: Epoch) {
        self.succession = self.succession.raised(from);
    }

    pub(super) fn faulty(&self) -> Vec<ValidatorId> {
        let faulty = |id: &ValidatorId| self.parts[id.index()].role != Role::Honest;
        (0..self.seats as u16).map(ValidatorId).filter(faulty).collect()
    }

    pub(super) fn keys(&self, validator: ValidatorId) -> &ValidatorKeys {
        self.succession.keys(validator, Epoch(0))
    }

    pub(super) fn scheme(&self, validator: ValidatorId) -> Box<dyn SignatureScheme> {
        self.keyring(validator, Epoch(0))(&self.committee).1
    }

    /// It lacks the keys that had been replaced by `oldest`.
    pub(super) fn keyring(&self, id: ValidatorId, oldest: Epoch) -> Keyring {
        let Self { real_signatures, seats, .. } = *self;
        let succession = self.succession.clone();
        Box::new(move |committee| {
            let ValidatorKeys { identity, voting } =
                succession.keys(id, committee.epoch().max(oldest)).clone();
            match real_signatures {
                true => (identity, Box::new(Bls { committee: committee.clone(), key: voting })),
                false => (identity, Box::new(ToyNotary::new(id, seats))),
            }
        })
    }
}

impl fmt::Display for Cast {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "{} validators", self.committee.size())?;
        self.faulty().into_iter().try_for_each(|id| match self.parts[id.index()].role {
            Role::Liar(kind) => write!(f, ", {id} {kind}"),
            Role::Puppet => write!(f, ", {id} puppet"),
            _ => write!(f, ", {id} twin"),
        })
    }
}

/// Making keys takes as long as a whole run, so each size of network makes them once.
fn founders(validators: u16) -> Founders {
    static MADE: Mutex<BTreeMap<u16, Founders>> = Mutex::new(BTreeMap::new());
    let make = || {
        let genesis = development::genesis(validators, 0, START);
        let keys = (0..validators).map(ValidatorId).map(development::validator_keys).collect();
        (Genesis { parties: vec![], mandates: vec![], assets: vec![], ..genesis }, keys)
    };
    MADE.lock()
        .unwrap_or_else(PoisonError::into_inner)
        .entry(validators)
        .or_insert_with(make)
        .clone()
}

type Founders = (Genesis, Arc<[ValidatorKeys]>);
