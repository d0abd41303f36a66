//! Validators of two releases share an epoch, so the election of a released protocol may never change.

use tallyrun_protocol::{
    Block, BlockBody, Committee, Digest, EpochRecord, Genesis, SeatStatus, Timestamp, View,
    development, leader_election, validity::genesis_block,
};

/// A digest of all that the election decides in two epochs, in which some leaders fail and all fail for a while.
fn decisions(protocol: u32) -> String {
    let genesis = Genesis { protocol, ..development::genesis(10, 0, Timestamp(0)) };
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

/// Release 0.4.1 gives these digests.
#[test]
fn protocols_1_and_2_elect_as_they_were_released() {
    assert_eq!(decisions(1), "3758ea85a1237000ca9350e62410eec735ff8f0dcb1300c1719f293f7ad3ac74");
    assert_eq!(decisions(2), "98cb2d4b61034bfa36916c27bcb07ec37ca74da2076710ebcd3a8e44b0adac6f");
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
