//! Each test plants one fault in an honest history, and expects the checker to name the promise.

use std::sync::LazyLock;

use tallyrun_protocol::{
    Aggregate, AssetId, Booking, Checkpoint, CheckpointProof, Decision, End as InstructionEnd,
    Ending, Entry, Instruction, LineRule, Reconfiguration, Side, StateCertificate, Timestamp,
    ValidatorId, bls,
    development::{self, opening_account},
};

use super::*;
use crate::keyring::Keyring;

const PAYER: AccountId = AccountId(120);
const VALIDATOR: ValidatorId = ValidatorId(1);

/// Three blocks, each with a payment of 10 that was sent at its second and committed 0.5 s later.
#[derive(Default)]
struct History {
    chain: Vec<CertifiedBlock>,
    members: Vec<PartyId>,
    record: Record,
    closing: Closing,
    cut_short: Option<String>,
    next_notices: Vec<Notice>,
}

static GENESIS: LazyLock<Genesis> = LazyLock::new(|| development::genesis(1, 1_000, Timestamp(0)));

fn payment(nonce: u64) -> Envelope {
    let (to, asset) = (AccountId(121), AssetId::CASH);
    let transaction = Transaction::Transfer { from: PAYER, to, asset, quantity: 10 };
    let entries = vec![Entry::new(transaction)];
    Keyring::new(GENESIS.network()).seal(PartyId(20), Timestamp(0), nonce, entries).unwrap()
}

impl History {
    fn honest() -> Self {
        let mut history = Self { members: vec![PartyId(20)], ..Self::default() };
        for nth in 1..=3 {
            history.send(nth, Outcome::Settled);
        }
        let mut answer = opening_account(PAYER);
        answer.holdings[0].amount -= 20;
        let read = Read {
            source: Source::Validator(VALIDATOR),
            account: PAYER,
            floor: Height(2),
            height: Height(2),
            checkpoint: history.chain[1].proof.checkpoint().id(),
            answer: Some(answer),
        };
        history.record.reads.push(read);
        history.closing.outages_us.push(1_600_000..1_900_000);
        history.closing.healings_us.push(1_900_000);
        history
    }

    fn send(&mut self, nth: u64, outcome: Outcome) {
        let block = self.commit(payment(nth), outcome);
        let place = Receipt { height: block.height(), first_index: 0 };
        let (result, checkpoint) = (&block.results[0], block.proof.checkpoint().id());
        let sent = Sent {
            id: result.envelope,
            sent_us: nth * 1_000_000,
            committed_us: Some(nth * 1_000_000 + 500_000),
            receipts: vec![(VALIDATOR, place)],
            said_expired: false,
            custody: Custody::Accepted,
            end: End::Certified { place, leaf: result.leaf(), checkpoint },
        };
        self.record.sent.push(sent);
    }

    fn commit(&mut self, envelope: Envelope, outcome: Outcome) -> &CertifiedBlock {
        let notices = std::mem::take(&mut self.next_notices);
        let (outcomes, created) = (vec![outcome], Vec::new());
        let results = vec![EnvelopeResult {
            envelope: envelope.id(),
            first_index: 0,
            outcomes,
            created,
            swept: Vec::new(),
        }];
        let checkpoint = Checkpoint {
            height: Height(self.chain.len() as u64 + 1),
            block: Digest::ZERO,
            time: Timestamp(0),
            work: 0,
            results_root: tallyrun_protocol::results_tree(&results, &notices).root(),
            state_root: Digest::ZERO,
            previous: self.chain.last().map_or(Digest::ZERO, |last| last.proof.checkpoint().id()),
            ..Checkpoint::default()
        };
        let signature = bls::SecretKey::from_seed([0; 32]).sign(&Digest::ZERO);
        let quorum = Aggregate { signers: Default::default(), signature };
        let certificate = StateCertificate { checkpoint, quorum };
        let proof = CheckpointProof { links: Vec::new(), certificate };
        self.chain.push(CertifiedBlock { results, notices, envelopes: vec![envelope], proof });
        &self.chain[self.chain.len() - 1]
    }

    fn checker(&self, depth: Depth) -> Checker {
        let (members, start) = (self.members.clone(), Timestamp(0));
        Checker::new(Brief { desks: 1, genesis: &GENESIS, depth, start, members })
    }

    /// It makes no difference whether envelopes and notices are recorded before their blocks or after.
    fn broken(&self, depth: Depth) -> Vec<Promise> {
        let Record { sent, reads, notices } = self.record.clone();
        let apart =
            (Record { reads, ..Record::default() }, Record { sent, notices, reads: Vec::new() });
        let [early, late] =
            [(self.record.clone(), Record::default()), apart].map(|(before, after)| {
                let mut checker = self.checker(depth);
                checker.record(before);
                self.chain.iter().for_each(|block| checker.block(block));
                checker.record(after);
                let verdict = checker.finish(&self.closing, self.cut_short.clone());
                Vec::from_iter(verdict.violations.iter().map(|violation| violation.promise))
            });
        assert_eq!(early, late);
        early
    }
}

#[track_caller]
fn catches(promise: Promise, plant: impl FnOnce(&mut History)) {
    let mut history = History::honest();
    plant(&mut history);
    for depth in [Depth::Replay, Depth::Follow] {
        assert_eq!(history.broken(depth), [promise], "{depth:?}");
    }
}

#[test]
fn an_honest_history_passes() {
    assert_eq!(History::honest().broken(Depth::Replay), []);
    assert_eq!(History::honest().broken(Depth::Follow), []);
}

#[test]
fn the_checker_forgets_what_it_has_paired_up_and_what_has_expired() {
    let mut history = History::honest();
    let mut checker = history.checker(Depth::Replay);
    history.chain[2].proof.certificate.checkpoint.time = Timestamp(1);
    checker.block(&history.chain[0]);
    checker.record(history.record);
    history.chain[1..].iter().for_each(|block| checker.block(block));
    assert!(checker.awaited.is_empty() && checker.unclaimed.is_empty() && checker.reads.is_empty());
    assert_eq!(checker.met.len(), 1);
}

#[test]
fn a_read_that_the_checker_has_passed_fails_the_run() {
    let history = History::honest();
    let mut checker = history.checker(Depth::Replay);
    history.chain.iter().for_each(|block| checker.block(block));
    checker.record(history.record);
    assert_eq!(checker.finish(&history.closing, None).violations[0].promise, Run);
}

#[test]
fn a_chain_that_cannot_be_read_fails_the_run_and_is_not_judged_beyond_what_was_read() {
    for blocks in 0..=3 {
        catches(Run, |history| {
            history.record.reads[0].source = Source::Client;
            history.chain.truncate(blocks);
            history.cut_short = Some("timed out".into());
        });
    }
}

#[test]
fn what_does_not_depend_on_the_unread_part_is_still_reported() {
    let beside_the_run = |promise, plant: fn(&mut Record)| {
        let mut history = History::honest();
        history.chain.truncate(1);
        history.cut_short = Some("timed out".into());
        plant(&mut history.record);
        assert_eq!(history.broken(Depth::Replay), [Run, promise]);
    };
    beside_the_run(P1, |record| record.sent[2].receipts[0].1.height = Height(1));
    beside_the_run(P3, |record| record.reads[0].floor = Height(3));
    beside_the_run(P5, |record| record.sent[2].end = End::Unanswered);
    beside_the_run(P7, |record| record.sent[0].end = End::Expired);
}

#[test]
fn p1_a_lost_a_duplicated_and_a_moved_transaction() {
    catches(P1, |history| drop(history.chain.pop()));
    catches(P1, |history| _ = history.commit(payment(1), Outcome::Settled));
    catches(P1, |history| history.record.sent[0].receipts[0].1.first_index = 1);
}

#[test]
fn p2_another_root_and_a_validator_that_stays_behind() {
    catches(P2, |history| history.record.reads[0].checkpoint.0[0] ^= 1);
    catches(P2, |history| history.closing.stragglers.push((VALIDATOR, "diverged".into())));
}

#[test]
fn p2_a_certified_outcome_that_is_not_the_serial_one() {
    let mut history = History::honest();
    history.send(4, Outcome::InsufficientCash);
    assert_eq!(history.broken(Depth::Replay), [P2]);
}

#[test]
fn p3_a_stale_an_uncommitted_and_a_wrong_read() {
    catches(P3, |history| history.record.reads[0].floor = Height(3));
    catches(P3, |history| history.record.reads[0].height = Height(4));
    catches(P3, |history| history.record.reads[0].answer = Some(opening_account(PAYER)));
}

#[test]
fn p4_a_commit_without_a_quorum_and_a_slow_healing() {
    catches(P4, |history| history.closing.outages_us.push(900_000..1_550_000));
    catches(P4, |history| {
        history.record.sent[1..].iter_mut().for_each(|sent| sent.committed_us = Some(6_900_001));
    });
}

#[test]
fn p5_a_dropped_envelope_a_false_refusal_and_an_ignored_bound() {
    catches(P5, |history| {
        history.chain.pop();
        let last = &mut history.record.sent[2];
        (last.receipts, last.end) = (Vec::new(), End::Unanswered);
    });
    catches(P5, |history| {
        let last = &mut history.record.sent[2];
        (last.custody, last.end) = (Custody::Nobody, End::Refused);
    });
    catches(P5, |history| history.closing.backlogs_us.push(900_000..1_550_000));
}

#[test]
fn p6_an_answer_before_catching_up() {
    catches(P6, |history| {
        let read = &mut history.record.reads[0];
        (read.source, read.floor) = (Source::Returning(VALIDATOR), Height(3));
    });
}

#[test]
fn p7_a_forged_payment_result_read_and_expiry() {
    catches(P7, |history| _ = history.commit(payment(9), Outcome::Settled));
    catches(P7, |history| history.record.sent[0].end = End::Expired);
    catches(P7, |history| history.record.sent[0].said_expired = true);
    catches(P7, |history| {
        history.commit(payment(9), Outcome::InsufficientCash);
        history.chain[3].proof.certificate.checkpoint.time = Timestamp(1);
    });
    catches(P7, |history| {
        let End::Certified { leaf, .. } = &mut history.record.sent[0].end else { unreachable!() };
        *leaf = Digest::ZERO;
    });
    catches(P7, |history| {
        let read = &mut history.record.reads[0];
        (read.source, read.answer) = (Source::Client, None);
    });
}

#[test]
fn p7_a_booking_that_the_venue_has_not_signed() {
    let booking = Booking {
        from: PAYER,
        to: AccountId(121),
        asset: AssetId(1),
        quantity: 1,
        currency: AssetId::CASH,
        cash: 1,
        settle_at: Timestamp(1),
    };
    let entries = vec![Entry::new(Transaction::Book(booking.into()))];
    let signed_by = |party| {
        let key = development::party_key(party);
        Envelope::sign(GENESIS.network(), Timestamp(0), 0, entries.clone(), &[&key]).unwrap()
    };
    let broken_by = |envelope| {
        let mut history = History::honest();
        history.commit(envelope, Outcome::Matched);
        history.broken(Depth::Follow)
    };
    let mut forged = signed_by(VENUE).bytes().to_vec();
    *forged.last_mut().unwrap() ^= 1;
    assert_eq!(broken_by(signed_by(VENUE)), []);
    assert_eq!(broken_by(signed_by(ISSUER)), [P7]);
    assert_eq!(broken_by(Envelope::parse(forged.into()).unwrap()), [P7]);
}

#[test]
fn the_houses_own_terms_need_no_record_and_nothing_else_of_its_key_passes_for_them() {
    let house = clearing::house();
    let rule = |member| Transaction::RequireLines(LineRule { member, on: true });
    let signed = |transaction| {
        let (entries, key) = (vec![Entry::new(transaction)], development::party_key(house));
        Envelope::sign(GENESIS.network(), Timestamp(0), 0, entries, &[&key]).unwrap()
    };
    let broken_by = |envelope| {
        let mut history = History::honest();
        history.members.push(house);
        history.commit(envelope, Outcome::Settled);
        history.broken(Depth::Follow)
    };
    let mut forged = signed(rule(house)).bytes().to_vec();
    *forged.last_mut().unwrap() ^= 1;
    assert_eq!(broken_by(signed(rule(house))), []);
    assert_eq!(broken_by(signed(rule(PartyId(1)))), [P7]);
    assert_eq!(broken_by(signed(Transaction::Freeze { account: AccountId(0) })), [P7]);
    assert_eq!(broken_by(Envelope::parse(forged.into()).unwrap()), [P7]);
}

fn decision(change: Reconfiguration) -> Envelope {
    let entries = vec![Entry::new(Transaction::Propose {
        decision: Decision::Reconfigure { change }.into(),
    })];
    let key = development::governor_key();
    Envelope::sign(GENESIS.network(), Timestamp(0), 0, entries, &[&key]).unwrap()
}

#[test]
fn p2_a_change_of_validators_that_the_rules_refuse() {
    let envelope = decision(Reconfiguration::Expel { validator: ValidatorId(0) });
    for (outcome, broken) in [(Outcome::TooManyChanges, &[][..]), (Outcome::Settled, &[P2])] {
        let mut history = History::honest();
        history.closing.changes.push(envelope.id());
        history.commit(envelope.clone(), outcome);
        assert_eq!(history.broken(Depth::Replay), broken);
    }
}

#[test]
fn p7_a_change_of_validators_that_the_lab_did_not_send() {
    let envelope = decision(Reconfiguration::SetClock { ahead_ms: 1 });
    let mut history = History::honest();
    history.closing.changes.push(Digest::ZERO);
    history.commit(envelope.clone(), Outcome::Settled);
    assert_eq!(history.broken(Depth::Replay), [P7]);
    history.closing.changes.push(envelope.id());
    assert_eq!(history.broken(Depth::Replay), []);
}

/// Members of another machine hold, settle or do not, and this one reads the seller's account.
fn matched_history(second: Outcome, ends: [Option<InstructionEnd>; 2], held: u64) -> History {
    let sale = Instruction {
        member: PartyId(30),
        side: Side::Deliver,
        account: AccountId(30),
        counterparty: PartyId(31),
        asset: AssetId(31),
        quantity: 10,
        cash: 0,
        trade: "T".parse().unwrap(),
        valid_until: Timestamp(0),
        hold: true,
    };
    let (member, account, counterparty) = (PartyId(31), AccountId(31), PartyId(30));
    let purchase = Instruction { member, side: Side::Receive, account, counterparty, ..sale };
    let seal = |it: Instruction| {
        let entries = vec![Entry::new(Transaction::Instruct(it.into()))];
        Keyring::new(GENESIS.network()).seal(it.member, Timestamp(0), 0, entries).unwrap()
    };
    let mut history = History::honest();
    let (height, checkpoint) = {
        let block = history.commit(seal(sale), Outcome::Pending);
        (block.height(), block.proof.checkpoint().id())
    };
    let held = vec![tallyrun_protocol::Holding { asset: sale.asset, amount: held }];
    let answer = Some(tallyrun_protocol::Account { held, ..opening_account(sale.account) });
    let read = history.record.reads[0].clone();
    history.record.reads.push(Read { account: sale.account, height, checkpoint, answer, ..read });
    for (instruction, end) in [sale, purchase].into_iter().zip(ends) {
        let endings =
            end.map(|end| vec![Ending { instruction, reference: Default::default(), end }]);
        let notice = endings.map(|endings| Notice {
            member: instruction.member,
            number: 0,
            endings,
            events: Vec::new(),
        });
        history.next_notices.extend(notice);
    }
    history.commit(seal(purchase), second);
    history
}

#[test]
fn a_wrong_match_hold_or_ending_is_caught() {
    let settled =
        |other| Some(InstructionEnd::Settled { index: 0, other_account: AccountId(other) });
    let both = [settled(31), settled(30)];
    for depth in [Depth::Replay, Depth::Follow] {
        assert_eq!(matched_history(Outcome::Settled, both, 10).broken(depth), []);
        assert_eq!(matched_history(Outcome::Settled, both, 20).broken(depth), [P3]);
    }
    for (second, ends) in [
        (Outcome::MismatchCash, both),
        (Outcome::Settled, [None, settled(30)]),
        (Outcome::Settled, [Some(InstructionEnd::Expired), settled(30)]),
    ] {
        assert_eq!(matched_history(second, ends, 10).broken(Depth::Replay), [P2]);
    }
}

#[test]
fn a_notice_that_is_not_in_the_chain_and_one_that_never_came_are_caught() {
    catches(P7, |history| history.record.notices.push((Height(2), Digest::ZERO)));
    catches(P5, |history| history.closing.unended = 1);
}
