//! Who takes part in a run, and under what settings.

use std::{
    collections::BTreeMap,
    fmt,
    sync::{Arc, Mutex, PoisonError},
};

use tallyrun_consensus::{Bls, Config, SignatureScheme};
use tallyrun_protocol::{
    Committee, Genesis, Parameters, Timestamp, ValidatorId, ValidatorKeys, development,
};

use super::ToyNotary;
use crate::liars::Kind;

/// The wall clock when a run begins.
pub const EPOCH: Timestamp = Timestamp(1_800_000_000_000);

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Role {
    Honest,
    /// One of two machines that run the honest code under the same keys.
    Twin,
    Liar(Kind),
    /// Runs the honest code, but the searching adversary decides what comes of it.
    Puppet,
}

/// One machine's part.
#[derive(Clone, Copy, Debug)]
pub struct Part {
    pub id: ValidatorId,
    pub role: Role,
    pub config: Config,
}

pub struct Cast {
    pub genesis: Genesis,
    pub committee: Arc<Committee>,
    /// Machine `v` is validator `v`. Second twins come after all validators.
    pub parts: Vec<Part>,
    pub real_signatures: bool,
    keys: Arc<[ValidatorKeys]>,
}

impl Cast {
    pub fn honest(validators: u16, parameters: Parameters, config: Config) -> Self {
        let (mut genesis, keys) = founders(validators);
        genesis.parameters = parameters;
        let committee = Committee::new(&genesis).expect("development keys are valid");
        let parts = committee.validators().map(|id| Part { id, role: Role::Honest, config });
        let parts = parts.collect();
        Self { genesis, committee: Arc::new(committee), parts, real_signatures: false, keys }
    }

    pub fn corrupt(&mut self, validator: ValidatorId, role: Role) {
        self.parts[validator.index()].role = role;
        if role == Role::Twin {
            self.parts.push(self.parts[validator.index()]);
        }
    }

    pub fn faulty(&self) -> Vec<ValidatorId> {
        let faulty = |id: &ValidatorId| self.parts[id.index()].role != Role::Honest;
        self.committee.validators().filter(faulty).collect()
    }

    pub fn keys(&self, validator: ValidatorId) -> &ValidatorKeys {
        &self.keys[validator.index()]
    }

    pub fn scheme(&self, validator: ValidatorId) -> Box<dyn SignatureScheme> {
        if self.real_signatures {
            let key = self.keys(validator).voting.clone();
            Box::new(Bls { committee: self.committee.clone(), key })
        } else {
            Box::new(ToyNotary::new(validator, self.committee.size()))
        }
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
        let genesis = development::genesis(validators, 0, EPOCH);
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
