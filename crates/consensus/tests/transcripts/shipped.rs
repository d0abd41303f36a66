//! Failures that other systems of this family have shipped. Each test names where.

use tallyrun_consensus::{Action, Archive, Certificates, Config, Event, Message, Record, Tc, Vote};
use tallyrun_protocol::{
    Aggregate, Batch, Block, BlockBody, Digest, Height, Qc, StateCertificate, Statement, Tip,
    Urgency, ValidatorId, View,
};

use crate::stage::{DELAY_MS, NOTHING, OTHERS, PAUSE_MS, Stage, altered, checkpoint};

/// HotShot#3686, babylon-node#110.
#[test]
fn a_timeout_and_the_view_that_it_was_in_survive_a_restart() {
    let mut s = Stage::new();
    s.show(1, s.certificates(&s.tip, Some(14)));
    s.wait(s.status().timeout_ms);
    assert!(s.transcript().contains(&"timeout 15 qc 9".into()));

    s.restart();
    assert_eq!(s.view(), 15);
    s.answer_probes(Certificates::default());
    s.propose_with(&s.block(&s.tip, 15), s.certificates(&s.tip, Some(14)));
    assert_eq!(s.transcript(), ["timeout 15 qc 9"]);
}

/// commonware monorepo#4275.
#[test]
fn a_bare_quorum_that_restarts_counts_its_own_timeouts() {
    let mut s = Stage::starting();
    s.answer_probes(s.certificates(&s.tip, None));
    for view in [8, 9] {
        s.hear(1, s.timeout(1, view, &s.tip));
        s.hear(2, s.timeout(2, view, &s.tip));
    }
    assert!(s.view() == 10 && s.status().voting);
}

/// monad-bft#1947, #1331.
#[test]
fn every_field_of_a_tc_is_checked() {
    let forgeries: [fn(&Stage) -> Tc; 8] = [
        |s| s.tc(10, &[(1, 9), (2, 9)]),
        |s| s.tc(10, &[(1, 7), (1, 8), (1, 9)]),
        |s| s.tc(10, &[(1, 8), (1, 9), (2, 9), (3, 9)]),
        |s| s.tc(10, &[(1, 9), (2, 9), (3, 10)]),
        |s| Tc { view: View(11), ..s.tc(10, &[(1, 9), (2, 9), (3, 9)]) },
        |_| Tc { view: View(10), groups: vec![] },
        // The highest QC is understated, or moved to where it would be overlooked.
        |s| {
            let mut tc = s.tc(10, &[(1, 7), (2, 7), (3, 9)]);
            tc.groups[1].0 = View(8);
            tc
        },
        |s| {
            let mut tc = s.tc(10, &[(1, 7), (2, 7), (3, 9)]);
            tc.groups.reverse();
            tc
        },
    ];
    for (nth, forge) in forgeries.into_iter().enumerate() {
        let mut s = Stage::new();
        s.show(3, Certificates { qc: Some(s.qc(&s.tip)), tc: Some(forge(&s)) });
        assert_eq!((s.view(), s.suspects()), (10, vec![3]), "forgery {nth}");
    }
}

/// aptos-core#20002.
#[test]
fn no_qc_is_believed_without_a_quorum_not_even_one_for_the_genesis_view() {
    for (view, signers) in [(0, &[3][..]), (10, &[2, 3]), (0, &[1, 2])] {
        let mut s = Stage::new();
        let b10 = s.block(&s.tip, 10);
        s.propose(&b10);
        let (view, block) = (View(view), b10.id());
        let qc = Qc { view, block, quorum: s.sum(signers, Statement::Vote { view, block }) };
        s.show(3, Certificates { qc: Some(qc), tc: None });
        assert_eq!((s.view(), s.status().committed, s.suspects()), (10, Height(8), vec![3]));
    }
}

#[test]
fn a_qc_or_a_state_certificate_must_be_signed_by_all_whom_it_names() {
    let forge = |s: &Stage, statement| Aggregate {
        signature: s.sign(1, statement),
        ..s.sum(&OTHERS, statement)
    };
    let mut s = Stage::new();
    let b10 = s.block(&s.tip, 10);
    let qc = Qc { quorum: forge(&s, s.qc(&b10).statement()), ..s.qc(&b10) };
    s.show(1, Certificates { qc: Some(qc), tc: None });
    assert_eq!((s.view(), s.suspects()), (10, vec![1]));

    let mut s = Stage::new();
    let checkpoint = checkpoint(&s.tip);
    let certificate = StateCertificate { checkpoint, quorum: forge(&s, checkpoint.statement()) };
    s.propose(&altered(&b10, |block| block.certificate = Some(certificate)));
    assert!(!s.actions.iter().any(|action| matches!(action, Action::Certified(_))));
    assert_eq!(s.suspects(), [b10.author.0]);
    s.wait(2 * DELAY_MS + PAUSE_MS);
    assert_eq!(s.transcript(), ["timeout 10 qc 9"]);
}

/// monad-bft#2024.
#[test]
fn an_oversized_tc_costs_no_pairing() {
    let mut s = Stage::new();
    let (_, group) = s.tc(100_000, &OTHERS.map(|id| (id, 9))).groups.remove(0);
    let groups = vec![(View(9), group); 10_000];
    let certificates =
        Certificates { qc: Some(s.qc(&s.tip)), tc: Some(Tc { view: View(100_000), groups }) };
    s.pairings();
    s.show(3, certificates);
    assert_eq!((s.pairings(), s.suspects()), (0, vec![3]));
}

/// aptos-core#20335, monad-bft#2445.
#[test]
fn a_wrong_signature_stays_out_of_the_sum_and_is_searched_for_once() {
    let mut s = Stage::new();
    let b10 = s.block(&s.tip, 10);
    let b11 = s.block(&b10, 11);
    let liar = b10.author.0;
    let round = |s: &mut Stage, block: &Block| {
        let signature = s.sign(liar, Statement::Checkpoint(Digest::ZERO));
        s.propose(block);
        s.pairings();
        s.hear(liar, Message::Vote(Vote { view: block.view, block: block.id(), signature }));
        for from in OTHERS.into_iter().filter(|&from| from != liar) {
            assert_eq!(s.view(), block.view.0);
            s.hear(from, s.vote(from, block));
        }
        assert_eq!(s.view(), block.view.0 + 1);
        s.pairings()
    };
    assert!(round(&mut s, &b10) > 1);
    assert_eq!(round(&mut s, &b11), 1);

    s.hear(1, Message::Probe { nonce: 0 });
    let Some((_, Message::ProbeReply { certificates, .. })) = s.sent().last() else { panic!() };
    let qc = certificates.qc.as_ref().unwrap();
    assert_eq!(s.committee.verify_quorum(qc.statement(), &qc.quorum), Ok(()));
}

/// aptos-core#20161.
#[test]
fn early_and_ordinary_proposals_face_the_same_checks() {
    let flaws: [fn(&mut BlockBody); 10] = [
        |block| block.height = block.height + 1,
        |block| block.time.0 -= 1,
        |block| block.author.0 = block.author.0 % 3 + 1,
        |block| block.work += 1,
        |block| block.work = u64::MAX,
        |block| block.cut[1].batch = Digest([1; 32]),
        |block| block.cut.push(Tip::START),
        |block| block.schedule.next = [block.author; 2],
        |block| block.schedule.absences = vec![1; 4],
        |block| block.schedule.benched.push(block.author),
    ];
    for (nth, flaw) in flaws.into_iter().enumerate() {
        for early in [true, false] {
            let mut s = Stage::new();
            let b10 = s.block(&s.tip, 10);
            let flawed = altered(&s.block(&b10, 11), flaw);
            s.propose(&b10);
            let certificates =
                if early { Certificates::default() } else { s.certificates(&b10, None) };
            s.propose_with(&flawed, certificates);
            s.certify(&b10);
            assert_eq!(s.view(), 11);
            assert!(!s.transcript().contains(&"vote 11".into()), "flaw {nth}, early: {early}");
        }
    }
}

/// aptos-core#19343, #19644.
#[test]
fn leaders_depend_on_neither_settings_nor_restarts_nor_snapshots() {
    let mut s = Stage::new();
    let b12 = s.block(&s.tip, 12);
    let certificates = s.certificates(&b12, Some(15));
    s.propose_with(&b12, s.certificates(&s.tip, Some(11)));
    s.show(1, certificates.clone());
    s.wait(s.status().timeout_ms);
    let leaders = s.status().leaders;
    assert!(leaders.len() >= 3);

    s.config = Config {
        batch_period_ms: Some(1),
        max_delay_ms: 100,
        execute_on: tallyrun_consensus::ExecuteOn::Commit,
    };
    s.restart();
    assert_eq!(s.status().leaders, leaders);

    let mut newcomer = Stage::starting();
    newcomer.handle(Event::Restore(b12));
    newcomer.answer_probes(certificates);
    assert_eq!(newcomer.status().leaders, leaders);
}

#[test]
fn timers_that_grew_while_a_validator_was_away_are_short_again_when_it_returns() {
    let mut s = Stage::new();
    let before_ms = s.status().timeout_ms;
    s.handle(Event::RoundTrips(vec![0, 100, 20_000, 100]));
    for view in 10..30 {
        let block = altered(&s.block(&s.tip, view), |block| block.time = block.time + view);
        s.hear(1, s.proposal(&block, Certificates::default()));
        s.wait(200);
        for from in [1, 2] {
            s.show(from, s.certificates(&s.tip, Some(view)));
        }
    }
    assert!(s.status().timeout_ms > 2 * before_ms);
    s.hear(3, Message::Probe { nonce: 1 });
    assert_eq!(s.status().delay_ms, DELAY_MS * 3 / 2);
}

/// polygon-edge#261.
#[test]
fn an_outage_of_an_hour_leaves_the_timers_short() {
    let mut s = Stage::new();
    let (b10, before_ms) = (s.block(&s.tip, 10), s.status().timeout_ms);
    s.propose(&b10);
    s.wait(3_600_000);
    s.certify(&b10);
    for view in 11..22 {
        s.show(1, s.certificates(&b10, Some(view)));
    }
    assert_eq!((before_ms, s.status().timeout_ms), (11 * DELAY_MS / 2 + PAUSE_MS, before_ms));
}

/// The other half of that: timers must grow when messages really are slow.
#[test]
fn proposals_that_keep_coming_too_late_lengthen_the_timers_while_answers_are_slow() {
    let mut s = Stage::new();
    let short = s.status().timeout_ms;
    for view in 10..20 {
        s.wait(s.status().timeout_ms);
        s.propose(&s.block(&s.tip, view));
        s.show(1, s.certificates(&s.tip, Some(view)));
    }
    answer_next_probe(&mut s, 1_000);
    assert!(s.status().timeout_ms >= 2 * short);
    let b20 = s.block(&s.tip, 20);
    let b21 = s.block(&b20, 21);
    s.propose(&b20);
    s.propose(&b21);
    s.certify(&b21);
    answer_next_probe(&mut s, 100);
    assert!(s.status().timeout_ms <= short);
}

fn answer_next_probe(s: &mut Stage, round_trip_ms: u64) {
    s.transcript();
    while !s.sent().any(|(_, sent)| matches!(sent, Message::Probe { .. })) {
        s.wait(1);
    }
    let reply = Message::ProbeReply { nonce: s.now.ms, certificates: Certificates::default() };
    s.wait(round_trip_ms);
    s.handle_all([1, 2, 3].map(|from| Stage::message(from, reply.clone())));
}

/// asonnino/hotstuff#70.
#[test]
fn a_validator_far_behind_is_answered_off_the_core_in_bounded_pieces() {
    struct Endless(Block);

    impl Archive for Endless {
        fn block(&self, _: Height) -> Option<(Block, Option<Qc>)> {
            Some((self.0.clone(), None))
        }

        fn batch(&self, _: ValidatorId, _: u64) -> Option<Batch> {
            None
        }
    }

    let mut s = Stage::new();
    s.handle(Event::Restore(altered(&s.tip, |block| block.height = Height(1_000_000))));
    s.actions.clear();
    s.hear(1, Message::FetchBlocks { after: Height(0), toward: s.tip.id() });
    let [Action::Query(query)] = s.actions.as_slice() else { panic!("{:?}", s.actions) };
    let answer = query.answer(&Endless(s.tip.clone()));
    assert!(
        matches!(&answer[..], [(Urgency::Bulk, Message::Blocks { blocks, .. })] if blocks.len() < 1_000)
    );
}

/// Sui mainnet, 2026-01-14.
#[test]
fn what_a_block_commits_does_not_depend_on_the_history_that_is_kept() {
    let commits = |restored: bool| {
        let mut s = Stage::new();
        let first = s.batch(1, Tip::START, "first");
        let second = s.batch(1, first.tip(), "second");
        let b10 = s.block_ordering(&s.tip, 10, std::slice::from_ref(&first));
        let b11 = s.block_ordering(&b10, 11, std::slice::from_ref(&second));
        let b12 = s.block(&b11, 12);
        s.hear(1, Message::Batch(second));
        if restored {
            s.handle(Event::Restore(b10));
        } else {
            s.hear(1, Message::Batch(first));
            s.propose(&b10);
        }
        s.propose(&b11);
        s.propose(&b12);
        s.certify(&b12);
        s.actions.into_iter().find_map(|action| match action {
            Action::Append(Record::Commit(commit)) if commit.block == b11 => Some(commit.batches),
            _ => None,
        })
    };
    assert!(commits(false).is_some());
    assert_eq!(commits(false), commits(true));
}

#[test]
fn a_message_that_names_no_validator_is_dropped() {
    let mut s = Stage::new();
    s.hear(4, s.timeout(1, 10, &s.tip));
    s.hear(0, s.timeout(0, 10, &s.tip));
    s.hear(2, s.timeout(2, 10, &s.tip));
    assert_eq!(s.transcript(), NOTHING);
}
