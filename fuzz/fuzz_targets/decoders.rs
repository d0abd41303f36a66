//! Whatever is decoded, from canonical bytes, JSON or TOML, and then verified.

#![no_main]

use std::{fmt::Debug, sync::LazyLock};

use libfuzzer_sys::fuzz_target;
use serde::{Serialize, de::DeserializeOwned};
use tallyrun_consensus::{Evidence, Message, Safety};
use tallyrun_node::{Config, KeyFile};
use tallyrun_protocol::{
    Certified, CertifiedAccount, CertifiedBlock, CertifiedGuard, CertifiedLine, CertifiedPrices,
    CertifiedTurn, Committee, Envelope, Genesis, Notice, Pass, PositionsPage, StateCertificate,
    Timestamp, Transaction,
    api::{
        Fate, ListedObligation, Problem, RosterStatus, Status,
        share::{Board, Exchange, Share},
    },
    codec,
    positions::AccountSet,
};

static COMMITTEE: LazyLock<Committee> =
    LazyLock::new(|| Committee::new(&tallyrun_fuzz::genesis(4)).unwrap());

fuzz_target!(|input: &[u8]| {
    let Some((&[kind, at, replacement], bytes)) = input.split_first_chunk() else { return };
    let case = Case { bytes, at: at.into(), replacement };
    match kind % 19 {
        0 => case.check::<Message>(drop),
        1 => case.check::<Evidence>(drop),
        2 => case.check::<Safety>(drop),
        3 => case.check::<Problem>(drop),
        4 => {
            case.check::<Status>(drop);
            case.check::<RosterStatus>(drop);
        }
        5 => case.check(|envelope: Envelope| assert!(envelope.content().id() == envelope.id())),
        6 => case.check(|pass: Pass| _ = pass.is_authentic(COMMITTEE.network())),
        7 => case.check(|genesis: Genesis| _ = (genesis.check(), Committee::new(&genesis))),
        8 => case.check(|state: StateCertificate| assert!(state.verify(&COMMITTEE).is_err())),
        9 => {
            case.check(|read: CertifiedAccount| _ = read.is_in(read.proof.checkpoint()));
            case.check(|read: CertifiedGuard| _ = read.is_in(read.proof.checkpoint()));
            case.check(|turn: CertifiedTurn| _ = turn.is_in(turn.proof().checkpoint()));
            case.check(|set: AccountSet| _ = set.root());
            case.check(|PositionsPage { positions, .. }| {
                _ = positions.is_in(positions.proof.checkpoint());
                _ = tallyrun_ledger::statement::check(&positions);
            });
        }
        10 => case.check(|block: CertifiedBlock| {
            _ = block.is_whole_from(at.into()) && block.is_in(block.proof.checkpoint())
        }),
        11 => case.check(|fate| match fate {
            Fate::Certified(result) => _ = result.is_in(result.proof.checkpoint()),
            Fate::Expired(statement) => assert!(!statement.is_authentic(&COMMITTEE)),
            _ => {}
        }),
        13 => case.check(|transaction: Transaction| _ = transaction.check()),
        14 => case.check(|notice: Notice| _ = notice.ids().count()),
        15 => case.check(|listed: ListedObligation| _ = listed.obligation.part(at.into())),
        16 => case.check(|read: CertifiedLine| _ = read.is_in(read.proof.checkpoint())),
        17 => case.check(|read: CertifiedPrices| _ = read.is_in(read.proof.checkpoint())),
        18 => {
            case.check(|exchange: Exchange| _ = Board::default().answer(&exchange, exchange.since));
            case.check(|share: Share| _ = Board::default().is_news(&share, Timestamp(0)));
        }
        _ => _ = (toml::from_slice::<Config>(bytes), serde_json::from_slice::<KeyFile>(bytes)),
    }
});

struct Case<'a> {
    bytes: &'a [u8],
    /// A change to the JSON form of what the bytes decode to.
    at: usize,
    replacement: u8,
}

impl Case<'_> {
    fn check<T: Serialize + DeserializeOwned + PartialEq + Debug>(&self, verify: impl Fn(T)) {
        serde_json::from_slice(self.bytes).into_iter().for_each(&verify);
        let Ok(value) = codec::decode::<T>(self.bytes) else { return };
        assert_eq!(codec::encode(&value), self.bytes, "a value has one encoding");
        let mut json = serde_json::to_vec(&value).unwrap();
        assert_eq!(serde_json::from_slice::<T>(&json).unwrap(), value);
        let at = self.at * json.len() / 256;
        json[at] = self.replacement;
        serde_json::from_slice(&json).into_iter().chain([value]).for_each(verify);
    }
}
