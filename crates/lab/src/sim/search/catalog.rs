//! What there is to tamper with: the kinds of message and their fields, learnt by watching a run.

use std::{collections::BTreeMap, sync::LazyLock};

use rand::SeedableRng;
use tallyrun_consensus::{Config, LaneAcks, Message};
use tallyrun_protocol::{
    Aggregate, EpochChange, Parameters, StateCertificate, Tip, ValidatorId, View,
    leader_election::{self, Backing, LEAST_VALIDATORS, Petition, Plea, Verdict},
};

use crate::sim::{
    Dice,
    cast::Cast,
    gang::{
        Gang,
        strategy::{Strategy, Timing},
        value::Value,
    },
    network::Network,
    world::{Load, World},
};

/// Only a network with a roster has every kind, and smaller ones should not waste their trials on the others.
static ROTATION: LazyLock<Catalog> = LazyLock::new(|| Catalog::learn(4));
static ROSTER: LazyLock<Catalog> = LazyLock::new(|| Catalog::learn(LEAST_VALIDATORS as u16));

pub(crate) struct Catalog {
    pub kinds: Vec<Kind>,
    /// One of each kind. They are of another network, so their signatures are worth nothing.
    pub specimens: Vec<Message>,
}

pub(crate) struct Kind {
    pub name: &'static str,
    /// Each with its path and an example.
    pub fields: Vec<(Vec<String>, Value)>,
}

impl Catalog {
    pub(crate) fn of(validators: u16) -> &'static Self {
        if usize::from(validators) < LEAST_VALIDATORS { &ROTATION } else { &ROSTER }
    }

    /// Four validators in turn are away for a while, so that timeouts and fetches are seen too.
    fn learn(validators: u16) -> Self {
        let parameters =
            Parameters { horizon_ms: 123_456, ..Parameters::for_validators(validators.into()) };
        let cast = Cast::honest(validators, parameters, Config::default());
        let idle =
            Strategy { seconds: 0, timing: Timing::Uneven(0), idle: false, rules: Vec::new() };
        let gang = Gang::new(&cast, &idle, 100, &[]);
        let load = Load { gap_ms: 20..=200, bytes: 8..=8 };
        let mut world = World::new(
            cast,
            Network::without_delays(validators.into()),
            load,
            Dice::seed_from_u64(0),
        );
        world.gang = Some(gang);

        let rare = rare_messages(&world);
        let mut kinds = BTreeMap::<_, (Message, BTreeMap<_, _>)>::new();
        for step in 0..80 {
            if step % 20 == 5 {
                world.lose_power(step / 20);
                world.start_after(step / 20, 2_000);
            }
            world.run_for(250).expect("an honest network keeps its promises");
            for message in world.gang.iter().flat_map(Gang::latest_messages).chain(&rare) {
                let value = Value::of(message);
                let (_, fields) = kinds.entry(value.name()).or_insert((message.clone(), [].into()));
                value.walk(&mut Vec::new(), &mut |path, field| {
                    // What a variant holds comes after it, and says more.
                    let known = fields.entry(path.to_vec()).or_insert_with(|| field.clone());
                    if matches!(known, Value::Variant(..)) {
                        *known = field.clone();
                    }
                });
            }
        }
        let kind = |(name, (specimen, fields)): (_, (_, BTreeMap<_, _>))| {
            (Kind { name, fields: fields.into_iter().collect() }, specimen)
        };
        let (kinds, specimens) = kinds.into_iter().map(kind).unzip();
        Self { kinds, specimens }
    }

    pub(crate) fn kind(&self, name: &str) -> Option<&Kind> {
        self.kinds.iter().find(|kind| kind.name == name)
    }
}

/// A quiet run of one epoch has no use for these.
fn rare_messages(world: &World) -> Vec<Message> {
    let (checkpoint, cast) = (world.chain.head().checkpoint, &world.cast);
    let signer = ValidatorId(0);
    let signature = cast.keys(signer).voting.sign(&checkpoint.id());
    let quorum = Aggregate { signers: [signer].into_iter().collect(), signature };
    let (certificate, next) =
        (StateCertificate { checkpoint, quorum }, cast.committee.record().clone());
    let tips = Vec::from_iter(cast.committee.validators().map(|lane| (lane, Tip::START)));
    let waiting = Message::Waiting(tips[..1].to_vec());
    let mut rare = vec![
        Message::LaneAcks(LaneAcks { vouched: tips.clone(), tips }),
        Message::FetchEpochs { after: next.epoch },
        Message::Epochs(vec![EpochChange { certificate, next }.into()]),
    ];
    if leader_election::has_roster(&cast.committee) {
        let (leader, key) = (ValidatorId(1), &cast.keys(signer).identity);
        let complaint =
            Backing::sign(&cast.committee, key, signer, Plea::Complaint(leader), View(1));
        let verdict = Verdict { leader, complaints: Petition(vec![complaint]) };
        rare.extend([Message::Complaint { leader, complaint }, Message::Verdict(verdict), waiting]);
    }
    rare
}

#[cfg(test)]
mod tests {
    use tallyrun_consensus::MessageKind;
    use tallyrun_protocol::codec;

    use super::*;

    #[test]
    fn every_kind_of_message_is_seen_and_survives_the_way_through_a_tree() {
        for specimen in &ROSTER.specimens {
            assert_eq!(Value::of(specimen).decode().as_ref(), Some(specimen));
        }
        // A kind's number with nothing after it ends too early. Any other number is unknown.
        let unknown = codec::decode::<Message>(&[127]);
        let exists = |&number: &u8| codec::decode::<Message>(&[number]) != unknown;
        // Only a real validator's driver makes these of whole messages, and the `bender` tampers with them there.
        let short_forms = [MessageKind::ShortProposal as u8, MessageKind::ShortAcks as u8];
        let exists = |number: &u8| exists(number) && !short_forms.contains(number);
        assert_eq!(ROSTER.kinds.len(), (0..127).filter(exists).count());
    }
}
