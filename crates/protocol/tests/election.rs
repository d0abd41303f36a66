//! Validators of two releases share an epoch, so the election of a released protocol may never change.

use tallyrun_protocol::{
    Block, BlockBody, Committee, Digest, EpochRecord, Genesis, SeatStatus, Signature, Timestamp,
    View, development,
    leader_election::{self, Backing, LEAST_VALIDATORS, Petition, Petitions, Verdict},
    validity::genesis_block,
};

/// A digest of all that the election decides in two epochs, in which some leaders fail and all fail for a while.
fn decisions(protocol: u32) -> String {
    decisions_among(10, protocol, play)
}

fn decisions_among(
    validators: u16,
    protocol: u32,
    play: fn(&Committee, Block, &mut Digest) -> Block,
) -> String {
    let genesis = Genesis { protocol, ..development::genesis(validators, 0, Timestamp(0)) };
    let old = Committee::new(&genesis).unwrap();
    let mut record = EpochRecord { epoch: old.epoch() + 1, ..old.record().clone() };
    record.seats[2].status = SeatStatus::Observing;
    let new = old.followed_by(record).unwrap();

    let first = genesis_block(&genesis, &old);
    let mut digest = Digest::ZERO;
    let last = play(&old, first.clone(), &mut digest);
    let schedule = leader_election::carry_over(&last, &old, &new);
    play(&new, Block::new(BlockBody { schedule, ..(*first).clone() }), &mut digest);
    digest.to_string()
}

fn play(committee: &Committee, mut tip: Block, digest: &mut Digest) -> Block {
    for view in (1..2_000).map(View) {
        let leader = leader_election::leader(committee, &tip, view);
        let deputies = Vec::from_iter(leader_election::deputies(committee, &tip, view));
        let schedule = leader_election::after(committee, &tip, view);
        assert!(leader_election::is_well_formed(committee, &schedule));
        *digest = Digest::of("election", &(*digest, leader, deputies, &schedule));
        let fails = leader.0 % 4 == 1 || view.0 % 37 == 0 || view.0 % 500 > 480;
        if !fails {
            let height = tip.height + 1;
            tip = Block::new(BlockBody { view, height, schedule, ..(*tip).clone() });
        }
    }
    tip
}

/// All is well at first. Then come verdicts, deputies and failures, and every so often the lease lapses.
fn play_with_petitions(committee: &Committee, mut tip: Block, digest: &mut Digest) -> Block {
    for view in (1..3_000).map(View) {
        let leader = leader_election::leader(committee, &tip, view);
        let deputies = Vec::from_iter(leader_election::deputies(committee, &tip, view));
        let is_due = |period| view.0 > 300 && view.0.is_multiple_of(period);
        // The schedule takes petitions as they are, so they need no true signatures.
        let petition =
            || Petition(vec![Backing { by: leader, view, signature: Signature([0; 64]) }]);
        let petitions = Petitions {
            verdict: is_due(211)
                .then(|| Verdict { leader: tip.schedule.next[1], complaints: petition() }),
            consents: (view.0 % 4 == 0 && view.0 % 400 < 360).then(petition),
        };
        let author = if is_due(53) { deputies[0] } else { leader };
        let schedule = leader_election::after_with(committee, &tip, view, author, petitions);
        assert!(leader_election::is_well_formed(committee, &schedule));
        let has_lost_turn = leader_election::has_lost_turn(committee, &tip, view, leader);
        *digest = Digest::of("election", &(*digest, leader, deputies, has_lost_turn, &schedule));
        if !(is_due(137) || view.0 % 1_000 > 980) {
            let height = tip.height + 1;
            tip = Block::new(BlockBody { view, height, author, schedule, ..(*tip).clone() });
        }
    }
    tip
}

/// Release 0.4.1 gives these digests.
#[test]
fn protocols_1_and_2_elect_as_they_were_released() {
    assert_eq!(decisions(1), "3758ea85a1237000ca9350e62410eec735ff8f0dcb1300c1719f293f7ad3ac74");
    assert_eq!(decisions(2), "98cb2d4b61034bfa36916c27bcb07ec37ca74da2076710ebcd3a8e44b0adac6f");
}

/// Release 0.5.0 gives these digests.
#[test]
fn protocol_3_elects_as_it_was_released() {
    let with_petitions = |validators| decisions_among(validators, 3, play_with_petitions);
    // The second epoch has one validator fewer, so the first of these two loses its roster.
    let digests = [decisions(3), with_petitions(LEAST_VALIDATORS as u16), with_petitions(22)];
    let released = [
        "0d5e2a093b0ee157a3a46770abee0f99babaed18431aca0b51995ad17ab4153f",
        "8e5c8839cc4e040b3d0ffc23b02ae27cfce6ad66e3ba1d0c43e8154ca4f4bf79",
        "155afdbafe8653dec951bdc4eb420923c41d4c1fe4cf8311479be6369994a965",
    ];
    assert_eq!(digests, released);
}

#[test]
fn from_protocol_3_on_a_schedule_has_no_byte_for_each_seat() {
    let genesis = |protocol| Genesis { protocol, ..development::genesis(4, 0, Timestamp(0)) };
    let [old, new] = [2, 3].map(|protocol| Committee::new(&genesis(protocol)).unwrap());
    let first = genesis_block(&genesis(2), &old);
    let padded = first.schedule.clone();
    let raised = leader_election::carry_over(&first, &old, &new);
    assert_eq!([padded.absences.len(), raised.absences.len()], [4, 0]);
    assert!(leader_election::is_well_formed(&new, &raised));
    assert!(!leader_election::is_well_formed(&new, &padded));
    assert!(!leader_election::is_well_formed(&old, &raised));
}
