//! The roster's election, and the petitions that a block may carry.

use tallyrun_protocol::{
    Block, BlockBody, Committee, EpochRecord, Genesis, Schedule, SeatStatus, Timestamp,
    ValidatorId, View, codec, development,
    leader_election::{self, Backing, Petition, Petitions, Plea, Roster, Verdict},
    timing::{COMPLAINT_VIEWS, LEASE_VIEWS, PARDON_EVERY_BLOCKS, STANDSTILL_BLOCKS},
    validity::genesis_block,
};

const VALIDATORS: u16 = 19;
const MAJORITY: u16 = 10;

struct Chain {
    committee: Committee,
    tip: Block,
}

impl Chain {
    fn of(protocol: u32, validators: u16) -> Self {
        let genesis = Genesis { protocol, ..development::genesis(validators, 0, Timestamp(0)) };
        let committee = Committee::new(&genesis).unwrap();
        Self { tip: genesis_block(&genesis, &committee), committee }
    }

    fn new() -> Self {
        let mut chain = Self::of(3, VALIDATORS);
        chain.grow(3);
        chain
    }

    fn roster(&self) -> &Roster {
        self.tip.schedule.roster.as_ref().unwrap()
    }

    fn petition(&self, plea: Plea, view: View) -> Petition {
        let back = |by| {
            let key = development::validator_keys(by).identity;
            Backing::sign(&self.committee, &key, by, plea, view)
        };
        Petition((0..MAJORITY).map(ValidatorId).map(back).collect())
    }

    fn verdict(&self, leader: ValidatorId, view: View) -> Petitions {
        let complaints = self.petition(Plea::Complaint(leader), view);
        Petitions { verdict: Some(Verdict { leader, complaints }), consents: None }
    }

    fn child(&self, view: View, petitions: Petitions) -> Block {
        let (committee, parent) = (&self.committee, &self.tip);
        let author = leader_election::leader(committee, parent, view);
        let schedule = leader_election::after_with(committee, parent, view, author, petitions);
        let height = parent.height + 1;
        Block::new(BlockBody { view, height, author, schedule, ..(**parent).clone() })
    }

    fn may_carry(&self, petitions: Petitions) -> bool {
        let child = self.child(self.tip.view + 1, petitions);
        leader_election::is_lawful(&self.committee, &self.tip, &child)
    }

    fn add(&mut self, petitions: Petitions) {
        self.tip = self.child(self.tip.view + 1, petitions);
        assert!(leader_election::is_well_formed(&self.committee, &self.tip.schedule));
    }

    /// Each block renews the lease. The election does not look at the signatures.
    fn grow(&mut self, blocks: u64) {
        let mut consents = self.petition(Plea::Consent, View(0));
        for _ in 0..blocks {
            consents.0.iter_mut().for_each(|consent| consent.view = self.tip.view);
            self.add(Petitions { verdict: None, consents: Some(consents.clone()) });
        }
    }

    fn begin_epoch(&mut self, change: impl FnOnce(&mut EpochRecord)) {
        let mut record = self.committee.record().clone();
        record.epoch = record.epoch + 1;
        change(&mut record);
        let next = self.committee.followed_by(record).unwrap();
        let schedule = leader_election::carry_over(&self.tip, &self.committee, &next);
        assert!(leader_election::is_well_formed(&next, &schedule));
        self.tip = Block::new(BlockBody { view: View(0), schedule, ..(*self.tip).clone() });
        self.committee = next;
    }
}

fn changed_seats(before: &Roster, after: &Roster) -> usize {
    before.seats.iter().zip(after.seats).filter(|&(&old, new)| old != new).count()
}

#[test]
fn a_verdict_benches_its_leader_and_the_seats_then_pass_on_only_at_pardons() {
    let mut chain = Chain::new();
    let slow = chain.roster().seats[1];
    assert!(chain.may_carry(chain.verdict(slow, chain.tip.view)));
    chain.add(chain.verdict(slow, chain.tip.view));
    let evicted = chain.roster().clone();
    assert_eq!(chain.tip.schedule.benched, [slow]);
    assert!(evicted.convicted.contains(slow) && !evicted.seats.contains(&slow));

    chain.grow(PARDON_EVERY_BLOCKS - 1 - chain.tip.height.0);
    assert_eq!(chain.roster().seats, evicted.seats);
    chain.grow(1);
    assert_eq!(changed_seats(&evicted, chain.roster()), 1);
    assert!(chain.tip.schedule.benched.is_empty() && !chain.roster().convicted.contains(slow));
    chain.grow(STANDSTILL_BLOCKS - PARDON_EVERY_BLOCKS + 4);
    assert!(!chain.roster().stands_still());
}

#[test]
fn a_missed_turn_evicts_and_a_deputys_block_only_takes_the_seat() {
    let chain = Chain::new();
    let (view, [leader, next]) = (chain.tip.view + 1, chain.tip.schedule.next);
    let late = chain.child(view + 1, Petitions::default()).schedule.clone();
    let deputy = leader_election::deputies(&chain.committee, &chain.tip, view).next().unwrap();
    let relieved = leader_election::after_with(
        &chain.committee,
        &chain.tip,
        view,
        deputy,
        Petitions::default(),
    );

    assert!(chain.roster().seats.contains(&deputy) && ![leader, next].contains(&deputy));
    let facts = |Schedule { roster, benched, .. }: Schedule| {
        let roster = roster.unwrap();
        (roster.seats.contains(&leader), benched, roster.stands_still())
    };
    assert_eq!(facts(late), (false, vec![leader], true));
    assert_eq!(facts(relieved), (false, vec![], false));
}

#[test]
fn without_consents_every_validator_leads_within_one_rotation_after_the_lease() {
    let mut chain = Chain::new();
    chain.grow(30);
    let lease = chain.roster().lease;
    assert_eq!(lease + 1, chain.tip.view + LEASE_VIEWS);
    let stale = chain.petition(Plea::Consent, View(lease.0 - LEASE_VIEWS));
    let mut leaders = Vec::new();
    while chain.tip.view < lease + u64::from(VALIDATORS) + 1 {
        chain.add(Petitions { verdict: None, consents: Some(stale.clone()) });
        leaders.extend((chain.tip.view > lease).then_some(chain.tip.author));
    }
    assert!(leader_election::has_lapsed(&chain.tip));
    assert!(chain.committee.validators().all(|id| leaders.contains(&id)));
    assert!(leaders.array_windows().all(|[first, second]| first != second));
}

#[test]
fn seats_that_all_fail_have_one_turn_each_and_then_the_rotation_has() {
    let chain = Chain::new();
    let leader =
        |ahead| leader_election::leader(&chain.committee, &chain.tip, chain.tip.view + ahead);
    let mut later = Vec::from_iter((6..=12).map(leader));
    later.sort_unstable();
    later.dedup();
    assert!((1..=5).map(leader).all(|id| chain.roster().seats.contains(&id)));
    assert_eq!(later.len(), 7);
}

#[test]
fn a_verdict_takes_a_turn_that_is_fixed_only_within_the_lease() {
    for has_lapsed in [false, true] {
        let mut chain = Chain::new();
        while has_lapsed && chain.roster().covers(chain.tip.view) {
            chain.add(Petitions::default());
        }
        let leader = chain.tip.schedule.next[1];
        chain.add(chain.verdict(leader, chain.tip.view));
        let view = chain.tip.view + 1;
        let is_lost = leader_election::has_lost_turn(&chain.committee, &chain.tip, view, leader);
        assert_eq!(is_lost, !has_lapsed);
    }
}

#[test]
fn no_author_has_a_say_in_the_next_two_leaders() {
    let mut chain = Chain::new();
    for step in 0..200 {
        let view = chain.tip.view + [1, 1, 1, 2, 1, 3, 1, 14][step % 8];
        let consents = Some(chain.petition(Plea::Consent, view));
        let petitions =
            Petitions { consents, ..chain.verdict(chain.roster().seats[step % 5], view) };
        let fixed =
            [1, 2].map(|ahead| leader_election::leader(&chain.committee, &chain.tip, view + ahead));
        let [plain, loaded] = [Petitions::default(), petitions].map(|it| chain.child(view, it));
        assert_eq!([plain.schedule.next, loaded.schedule.next], [fixed; 2]);
        chain.tip = if step % 29 == 0 { loaded } else { plain };
    }
}

#[test]
fn a_petition_counts_only_with_a_majoritys_own_signatures_of_this_epoch_and_no_later_view() {
    let mut chain = Chain::new();
    let leader = chain.roster().seats[0];
    for plea in [Plea::Consent, Plea::Complaint(leader)] {
        let earlier = chain.petition(plea, View(1));
        chain.begin_epoch(|_| {});
        chain.grow(3);
        let (view, good) = (chain.tip.view + 1, chain.petition(plea, chain.tip.view));
        let with = |nth: usize, backing: Backing| {
            let mut petition = good.clone();
            petition.0[nth] = backing;
            petition
        };
        let carried = |petition| match plea {
            Plea::Consent => Petitions { verdict: None, consents: Some(petition) },
            Plea::Complaint(leader) => Petitions {
                verdict: Some(Verdict { leader, complaints: petition }),
                consents: None,
            },
        };
        let other =
            Plea::Complaint(chain.roster().seats.into_iter().find(|&it| it != leader).unwrap());
        assert!(chain.may_carry(carried(good.clone())));
        assert!(chain.may_carry(carried(chain.petition(plea, view))));
        for (what, bad) in [
            ("too few", Petition(good.0[1..].to_vec())),
            ("none", Petition(Vec::new())),
            ("repeated", with(1, good.0[0])),
            ("forged", with(4, Backing { signature: good.0[5].signature, ..good.0[4] })),
            ("redated", with(4, Backing { view, ..good.0[4] })),
            ("by a stranger", with(9, Backing { by: ValidatorId(VALIDATORS), ..good.0[9] })),
            ("from the future", with(4, chain.petition(plea, view + 1).0[4])),
            ("of an earlier epoch", with(4, earlier.0[4])),
            ("on another matter", with(4, chain.petition(other, view).0[4])),
        ] {
            assert!(!chain.may_carry(carried(bad)), "{plea:?}: {what}");
        }
    }
}

#[test]
fn complaints_expire_and_no_lease_is_had_without_consents() {
    let mut chain = Chain::new();
    let verdict = chain.verdict(chain.roster().seats[0], chain.tip.view);
    chain.grow(COMPLAINT_VIEWS - 1);
    assert!(chain.may_carry(verdict.clone()));
    chain.grow(1);
    assert!(!chain.may_carry(verdict));

    let mut usurped = (*chain.child(chain.tip.view + 1, Petitions::default())).clone();
    usurped.schedule.roster.as_mut().unwrap().lease.0 += 1;
    assert!(!leader_election::is_lawful(&chain.committee, &chain.tip, &Block::new(usurped)));
}

#[test]
fn the_seats_the_bench_and_the_standstill_outlast_an_epoch() {
    let mut chain = Chain::new();
    chain.add(chain.verdict(chain.roster().seats[1], chain.tip.view));
    let (before, benched) = (chain.roster().clone(), chain.tip.schedule.benched.clone());
    let leaver = before.seats[2];
    chain.begin_epoch(|record| record.seats[leaver.index()].status = SeatStatus::Observing);
    assert_eq!(changed_seats(&before, chain.roster()), 1);
    assert!(!chain.roster().seats.contains(&leaver));
    assert_eq!(chain.roster().turnover_in, before.turnover_in);
    assert_eq!(chain.tip.schedule.benched, benched);
}

#[test]
fn ending_epoch_after_epoch_does_not_put_a_lapse_off() {
    let mut chain = Chain::new();
    chain.grow(30);
    let mut leased = 0;
    for _ in 0..10 {
        chain.begin_epoch(|_| {});
        for _ in 0..7 {
            leased += u64::from(chain.roster().covers(chain.tip.view + 1));
            chain.add(Petitions::default());
        }
    }
    assert_eq!(leased, LEASE_VIEWS + 4);
}

#[test]
fn there_is_a_roster_from_protocol_3_and_sixteen_validators_on() {
    let mut chain = Chain::of(2, 16);
    let has_roster = |chain: &mut Chain| {
        (0..30).for_each(|_| chain.add(Petitions::default()));
        chain.tip.schedule.roster.is_some()
    };
    assert!(!has_roster(&mut chain));
    chain.begin_epoch(|record| record.protocol = 3);
    assert!(has_roster(&mut chain));
    chain.begin_epoch(|record| record.seats[7].status = SeatStatus::Observing);
    assert!(!has_roster(&mut chain));
    chain.begin_epoch(|record| record.seats[7].status = SeatStatus::Voting);
    assert!(has_roster(&mut chain));
}

#[test]
fn a_schedule_with_a_roster_survives_both_encodings() {
    let mut chain = Chain::new();
    let consents = Some(chain.petition(Plea::Consent, chain.tip.view));
    chain.add(Petitions { consents, ..chain.verdict(chain.roster().seats[1], chain.tip.view) });
    let schedule = &chain.tip.schedule;
    assert_eq!(codec::decode(&codec::encode(schedule)).as_ref(), Ok(schedule));
    let json = serde_json::to_string(schedule).unwrap();
    assert_eq!(&serde_json::from_str::<Schedule>(&json).unwrap(), schedule);
}
