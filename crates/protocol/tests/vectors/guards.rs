//! The vectors of what protocol 3 adds for running once: its kinds and flags, and proofs of series and ids.

use serde_json::{Value, json};
use tallyrun_protocol::development::party_key;
use tallyrun_protocol::*;

use super::{EXPIRY, TIME, all_outcomes, bytes, certify, instruction};

const PARTY: PartyId = PartyId(0);

pub(super) fn vectors(committee: &Committee) -> Value {
    let entries = entries();
    let (head, group) = (Turn::head_after(&entries), Once::digest_of(&entries[1..3]));
    let envelope =
        Envelope::sign(committee.network(), EXPIRY, 7, entries, &[&party_key(PARTY)]).unwrap();
    let is_new = |outcome: &Outcome| (Outcome::OutOfTurn..=Outcome::NumericName).contains(outcome);
    let number = |outcome| json!([outcome, bytes(&outcome)]);
    let side =
        Obligor { mark: Mark::Waived, withheld: true, ..Obligor::new(AccountId(100), PARTY) };
    let account = Account { needs_consent: true, ..development::opening_account(AccountId(100)) };
    json!({
        "envelope": {
            "json": envelope, "id": envelope.id(), "bytes": hex::encode(envelope.bytes()), "work": envelope.work(),
        },
        "head": head,
        "outcomes": Vec::from_iter(all_outcomes().filter(is_new).map(number)),
        "obligor": { "json": side, "bytes": bytes(&side) },
        "account": { "json": account, "bytes": bytes(&account), "record": record::Record::of(&account) },
        "reads": reads(committee, head, group),
    })
}

fn entries() -> Vec<Entry> {
    let name = "iso".parse().unwrap();
    let turn = Turn { party: PARTY, name, after: Digest([8; 32]), note: Note(b"a note".into()) };
    let once = Once { party: PARTY, id: "FEE-1".parse().unwrap(), until: TIME + Timestamp::DAY_MS };
    let trade = TradeId::dated("TRD-2027-0004", TIME).unwrap();
    let dated = Dated { withheld: true, ..Dated::on(TIME) };
    let propose =
        |change| Transaction::Propose { decision: Decision::Reconfigure { change }.into() };
    let (add, remove) = (Vec::new(), vec![ValidatorId(3)]);
    let others = [
        Transaction::OpenAccount { member: PARTY },
        Transaction::Withhold(
            Withholding { member: PARTY, obligation: Digest([9; 32]), on: true }.into(),
        ),
        Transaction::RequireConsent(ConsentRule { account: AccountId(100), on: true }),
        Transaction::InstructDated(
            Instruction { trade, hold: false, ..instruction() }.dated(dated).into(),
        ),
        propose(Reconfiguration::ChangeValidatorsLoweringF { add, remove, least_f: 0 }),
        propose(Reconfiguration::ExpelLoweringF { validator: ValidatorId(2), least_f: 300 }),
    ];
    [turn.entry(), once.entry()].into_iter().chain(others.map(Entry::new)).collect()
}

/// A series and an id that there are, and one of each that there is not. The two lines are in different leaves.
fn reads(committee: &Committee, head: Digest, group: Digest) -> Vec<Value> {
    let series = |name: &str| GuardKey::of_series(PARTY, &name.parse().unwrap());
    let id = |id: &str| GuardKey::of_id(PARTY, &id.parse().unwrap());
    let (until, height) = (TIME + Timestamp::DAY_MS, Height(299));
    let used = UsedId {
        until,
        entries: group,
        outcome: Outcome::Settled,
        height,
        index: 1,
        created: Some(25_000_000),
    };
    let line =
        |key, next, record| [None, Some(GuardLine { key, next, party: PARTY, record }), None, None];
    let leaves = [
        line(series("iso"), id("FEE-1"), GuardRecord::Series(Series { head, turns: 12, height })),
        line(id("FEE-1"), series("iso"), GuardRecord::UsedId(used)),
    ];
    let tree = merkle::Tree::new(leaves.iter().map(GuardLine::digest_of_leaf).collect());
    let root = GuardProof::section_root(1, tree.root());
    let sections = Sections::new(Digest([5; 32]), &[None, Some(Digest([6; 32])), Some(root)]);
    let summary = StateSummary {
        accounts: 0,
        accounts_root: Digest::ZERO,
        registry: Digest([1; 32]),
        instructions: sections.digest(),
        seen: Digest([2; 32]),
    };
    let proof = certify(committee, Digest::ZERO, summary.root());
    let read = |(kind, name, key): (&str, &str, GuardKey)| {
        let by_leaf = |at: usize| {
            let (leaf, path, sections) = (leaves[at], tree.path(at), sections.clone());
            GuardProof { key, leaf, path, pages: 1, sections, summary }
        };
        let mut valid =
            Vec::from_iter((0..2).map(by_leaf).filter(|state| state.state_root().is_some()));
        assert_eq!(valid.len(), 1, "one line covers a key");
        let read = CertifiedGuard { state: valid.remove(0), proof: proof.clone() };
        json!({ kind: name, "key": key, "record": read.state.record(), "bytes": bytes(&read) })
    };
    let of_series = ["iso", "other"].map(|name| ("series", name, series(name)));
    let of_ids = ["FEE-1", "FEE-2"].map(|name| ("id", name, id(name)));
    of_series.into_iter().chain(of_ids).map(read).collect()
}
