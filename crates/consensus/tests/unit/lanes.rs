//! How lanes share the room of a block.

use tallyrun_protocol::Signature;

use super::*;

fn run(lane: u16, sizes: &[usize]) -> Vec<Batch> {
    let batch = |parent: &mut Tip, &size: &usize| {
        let (lane, envelopes) = (ValidatorId(lane), vec![vec![0; size].into()]);
        let signature = Signature([0; 64]);
        let batch = Batch::new(BatchBody {
            epoch: Default::default(),
            lane,
            parent: *parent,
            envelopes,
            surcharge: 0,
            signature,
        });
        *parent = batch.tip();
        Some(batch)
    };
    sizes.iter().scan(Tip::START, batch).collect()
}

fn shares(lanes: &Lanes, mut runs: Vec<Vec<Batch>>, room: u64) -> Vec<usize> {
    lanes.share(&mut runs, room);
    runs.iter().map(Vec::len).collect()
}

#[test]
fn a_heavy_lane_gets_only_what_the_light_ones_leave() {
    let lanes = Lanes::new(&[Tip::START; 3], 1 << 20);
    let runs = vec![run(0, &[9_000; 50]), run(1, &[100; 20]), run(2, &[100; 20])];
    assert_eq!(shares(&lanes, runs, 50_000), [4, 20, 20]);
}

#[test]
fn a_large_batch_is_not_passed_over_for_ever() {
    let mut lanes = Lanes::new(&[Tip::START; 3], 1 << 20);
    let runs = vec![run(0, &[40_000]), run(1, &[40_000]), run(2, &[80_000])];
    lanes.receive(&runs[2][0]);
    assert_eq!(shares(&lanes, runs.clone(), 100_000), [1, 1, 0]);
    (0..2).for_each(|_| lanes.commit(&[Tip::START; 3]));
    assert_eq!(shares(&lanes, runs, 100_000), [0, 0, 1]);
}
