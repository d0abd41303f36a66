//! The governors' motions, suspension, and the keys with which a party comes back from a theft.

use tallyrun_protocol::Outcome::*;
use tallyrun_protocol::*;

use crate::chain::*;
use crate::rules::{check, check_on};

const VENUE: u64 = development::VENUE.0;
const ISSUER: u64 = development::ISSUER.0;

/// Any `threshold` of three governors decide.
fn board(threshold: u16) -> (Genesis, [PublicKey; 3]) {
    let keys = [1, 2, 3].map(new_key);
    (Genesis { governors: Governors { keys: keys.into(), threshold }, ..genesis(200) }, keys)
}

fn suspend(party: u64) -> Decision {
    Decision::Suspend { party: PartyId(party) }
}

fn reinstate(party: u64) -> Decision {
    Decision::Reinstate { party: PartyId(party) }
}

fn approve(motion: u64, decision: Decision) -> Transaction {
    Transaction::Approve { motion: MotionId(motion), decision: decision.into() }
}

fn withdraw(motion: u64) -> Transaction {
    Transaction::Withdraw { motion: MotionId(motion) }
}

#[test]
fn the_approval_that_reaches_the_threshold_carries_the_decision_out_once() {
    let (genesis, [a, b, c]) = board(2);
    let (chain, created) = check_on(
        genesis,
        &[
            (&[key(20)], &[propose(suspend(21))], &[Unauthorized]),
            (&[a], &[propose(suspend(999))], &[UnknownParty]),
            (&[a], &[propose(suspend(20))], &[Pending]),
            (&[a], &[approve(0, suspend(20))], &[Pending]),
            (&[key(21)], &[approve(0, suspend(20))], &[Unauthorized]),
            (&[b], &[approve(0, suspend(21))], &[UnknownMotion]),
            (&[b], &[approve(1, suspend(20))], &[UnknownMotion]),
            (&[key(20)], &[open(20)], &[Settled]),
            (&[b], &[approve(0, suspend(20))], &[Settled]),
            (&[key(20)], &[open(20)], &[Suspended]),
            (&[b, c], &[propose(reinstate(20))], &[Settled]),
            (&[c], &[approve(0, suspend(20))], &[UnknownMotion]),
            (&[key(20)], &[open(20)], &[Settled]),
        ],
    );
    assert_eq!(created, [0, 200, 201]);
    assert_eq!(chain.state.registry().motions().count(), 0);
}

#[test]
fn a_withdrawn_approval_does_not_count_and_a_failed_group_leaves_no_motion() {
    let (genesis, [a, b, c]) = board(3);
    let (chain, created) = check_on(
        genesis,
        &[
            (&[a], &[propose(suspend(20)), open(20)], &[LinkedFailure, Unauthorized]),
            (&[a, b], &[propose(suspend(20))], &[Pending]),
            (&[c], &[approve(0, suspend(20)), open(20)], &[LinkedFailure, Unauthorized]),
            (&[key(20)], &[withdraw(0)], &[Unauthorized]),
            (&[a], &[withdraw(0)], &[Settled]),
            (&[c], &[approve(0, suspend(20))], &[Pending]),
            (&[b, c], &[withdraw(0)], &[Settled]),
            (&[a], &[approve(0, suspend(20))], &[UnknownMotion]),
            (&[a], &[propose(suspend(20))], &[Pending]),
            (&[a], &[withdraw(1)], &[Settled]),
        ],
    );
    assert_eq!(created, [0, 1]);
    assert!(!chain.state.registry().is_suspended(PartyId(20)));
}

#[test]
fn governors_may_approve_weeks_apart_but_not_after_the_motion_has_lapsed() {
    let (genesis, [a, b, _]) = board(2);
    let mut chain = Chain::begin(genesis, 1);
    let admission = admit(Role::Member, new_key(9));
    let decision = admission.decision().unwrap().clone();
    assert_eq!(chain.run(&[a], &[admission, propose(suspend(20))]).outcomes, [Pending; 2]);

    chain.wait(Motion::LIFETIME_MS - 1_000);
    let admitted = chain.run(&[b], &[approve(0, decision)]);
    assert_eq!((admitted.outcomes, admitted.created), (vec![Settled], vec![102]));
    assert_eq!(chain.run(&[b], &[approve(1, suspend(20))]).outcomes, [UnknownMotion]);
}

#[test]
fn one_governor_can_keep_only_so_many_motions_open_and_hinders_no_other() {
    let (genesis, [a, b, _]) = board(2);
    let mut chain = Chain::begin(genesis, 1);
    let flood = chain.run(&[a], &vec![propose(suspend(20)); Motion::MAX_PER_GOVERNOR + 1]);
    assert_eq!(flood.outcomes[Motion::MAX_PER_GOVERNOR - 1..], [Pending, MotionsQuota]);
    let other = chain.run(&[b], &[propose(suspend(21))]).created[0];
    assert_eq!(chain.run(&[a], &[approve(other, suspend(21))]).outcomes, [Settled]);
}

#[test]
fn nothing_leaves_a_suspended_party_but_it_can_still_be_paid() {
    let issue = || Transaction::Issue { to: AccountId(21), asset: AssetId(1), quantity: 1 };
    check(&[
        (&[governor()], &[propose(suspend(20))], &[Settled]),
        (&[governor()], &[transfer(20, 21, 0, 1)], &[Unauthorized]),
        (&[key(20)], &[transfer(20, 21, 0, 1)], &[Suspended]),
        (&[key(20)], &[trade(20, 21, 21, 1, 1)], &[Unauthorized]),
        (&[key(VENUE)], &[trade(20, 21, 21, 1, 1)], &[Suspended]),
        (&[key(VENUE)], &[trade(21, 20, 22, 1, 1)], &[Suspended]),
        (&[key(20)], &[rotate(20, new_key(7))], &[Suspended]),
        (&[key(21)], &[transfer(21, 20, 0, 1)], &[Settled]),
        (&[governor()], &[propose(reinstate(20)), propose(suspend(VENUE))], &[Settled; 2]),
        (&[key(VENUE)], &[trade(20, 21, 21, 1, 1)], &[Suspended]),
        (&[key(VENUE), key(20), key(21)], &[trade(20, 21, 21, 1, 1)], &[Settled]),
        (&[governor()], &[propose(suspend(ISSUER))], &[Settled]),
        (&[key(ISSUER)], &[issue()], &[Suspended]),
    ]);
}

#[test]
fn a_recovery_key_replaces_a_stolen_key_and_is_changed_only_by_itself() {
    let [recovery, thief, fresh, successor] = [1, 2, 3, 4].map(new_key);
    let payer = key(21);
    check(&[
        (&[payer], &[name_recovery_key(20, recovery)], &[Unauthorized]),
        (&[key(20)], &[name_recovery_key(20, key(21))], &[KeyInUse]),
        (&[key(20)], &[name_recovery_key(20, recovery)], &[Settled]),
        (&[payer, recovery], &[transfer(20, 21, 0, 1)], &[Unauthorized]),
        (&[key(20)], &[rotate(20, thief)], &[Settled]),
        (&[payer, thief], &[name_recovery_key(20, successor)], &[Unauthorized]),
        (&[governor()], &[propose(suspend(20))], &[Settled]),
        (&[payer, recovery], &[rotate(22, fresh)], &[Unauthorized]),
        (&[payer, recovery], &[rotate(20, fresh)], &[Settled]),
        (&[governor()], &[propose(reinstate(20))], &[Settled]),
        (&[payer, thief], &[transfer(20, 21, 0, 1)], &[Unauthorized]),
        (&[payer, fresh], &[transfer(20, 21, 0, 1)], &[Settled]),
        (&[payer, recovery], &[name_recovery_key(20, successor)], &[Settled]),
        (&[payer, recovery], &[rotate(20, thief)], &[Unauthorized]),
    ]);
}

/// The third governor opens a twin of the first one's motion, and keeps the first for later.
#[test]
fn one_governor_cannot_carry_out_a_decision_a_second_time() {
    let (genesis, [a, b, dishonest]) = board(2);
    let admission = admit(Role::Member, new_key(9));
    let admitted = admission.decision().unwrap().clone();
    check_on(
        genesis,
        &[
            (&[a], &[propose(reinstate(20))], &[Pending]),
            (&[dishonest], &[propose(reinstate(20))], &[Pending]),
            (&[b], &[approve(1, reinstate(20))], &[Settled]),
            (&[dishonest], &[approve(0, reinstate(20))], &[UnknownMotion]),
            (&[a], std::slice::from_ref(&admission), &[Pending]),
            (&[b, dishonest], std::slice::from_ref(&admission), &[Settled]),
            (&[a, new_key(9)], &[rotate(102, new_key(10))], &[Settled]),
            (&[dishonest], &[approve(2, admitted)], &[UnknownMotion]),
        ],
    );
}

#[test]
fn a_decision_closes_the_older_motions_on_its_subject_and_no_others() {
    let set_quotas = |accounts| Decision::SetQuotas {
        party: PartyId(20),
        quotas: Quotas { accounts, ..Quotas::STANDARD },
    };
    let change = |change| Decision::Reconfigure { change };
    let remove = |id| {
        change(Reconfiguration::ChangeValidatorsLoweringF {
            add: vec![],
            remove: vec![ValidatorId(id)],
            least_f: 0,
        })
    };
    let expel =
        |id| change(Reconfiguration::ExpelLoweringF { validator: ValidatorId(id), least_f: 0 });
    let (Genesis { governors, .. }, [a, b, _]) = board(2);
    let genesis = Genesis { governors, ..development::genesis(4, 200, START) };
    for (older, decided, stays_open) in [
        (reinstate(20), suspend(20), false),
        (reinstate(21), suspend(20), true),
        (set_quotas(1), suspend(20), true),
        (set_quotas(1), set_quotas(2), false),
        (expel(1), remove(1), false),
        (expel(2), remove(1), true),
    ] {
        let mut chain = Chain::begin(genesis.clone(), 1);
        assert_eq!(chain.run(&[a], &[propose(older.clone())]).outcomes, [Pending]);
        let undone = chain.envelope(&[a, b], &[propose(decided.clone()), open(20)], true);
        chain.execute(&[undone]);
        assert_eq!(chain.state.registry().motions().count(), 1);
        assert_eq!(chain.run(&[a, b], &[propose(decided)]).outcomes, [Settled]);
        assert_eq!(chain.state.registry().motions().count() == 1, stays_open, "{older:?}");
    }
}

fn change_governors(add: &[PublicKey], remove: &[PublicKey], threshold: u16) -> Transaction {
    let (add, remove) = (add.iter().copied().map(unproven).collect(), remove.to_vec());
    propose(Decision::ChangeGovernors { add, remove, threshold })
}

#[test]
fn a_governor_is_replaced_at_once_and_no_earlier_approval_counts_afterwards() {
    let (genesis, [lost, b, c]) = board(2);
    let new = new_key(4);
    let replacement = || change_governors(&[new], &[lost], 2);
    let (chain, _) = check_on(
        genesis,
        &[
            (&[lost], &[propose(suspend(20))], &[Pending]),
            (&[b, c], &[replacement(), open(20)], &[LinkedFailure, Unauthorized]),
            (&[key(20), new], &[propose(suspend(21))], &[Unauthorized]),
            (&[lost], &[approve(0, suspend(20))], &[Pending]),
            (&[b, c], &[replacement()], &[Settled]),
            (&[b], &[approve(0, suspend(20))], &[UnknownMotion]),
            (&[b, lost], &[propose(suspend(20))], &[Pending]),
            (&[key(20), new], &[approve(1, suspend(20))], &[Settled]),
            (&[c, new], &[change_governors(&[], &[], 3)], &[Settled]),
            (&[c, new], &[propose(reinstate(20))], &[Pending]),
            (&[b], &[approve(2, reinstate(20))], &[Settled]),
        ],
    );
    assert_eq!(
        *chain.state.registry().governors(),
        Governors { keys: vec![b, c, new], threshold: 3 }
    );
    assert!(!chain.state.registry().knows(&lost));
}

#[test]
fn the_governors_cannot_leave_themselves_unable_to_decide() {
    let (genesis, [a, b, c]) = board(2);
    let new = new_key(4);
    check_on(
        genesis,
        &[
            (&[a], &[change_governors(&[], &[], 0)], &[UnsoundGovernors]),
            (&[a], &[change_governors(&[], &[], 4)], &[UnsoundGovernors]),
            (&[a], &[change_governors(&[], &[b, c], 2)], &[UnsoundGovernors]),
            (&[a], &[change_governors(&[new, new], &[], 5)], &[UnsoundGovernors]),
            (&[a], &[change_governors(&[], &[new], 2)], &[UnsoundGovernors]),
            (&[a], &[change_governors(&[key(20)], &[], 2)], &[KeyInUse]),
            (&[a], &[change_governors(&[b], &[], 4)], &[KeyInUse]),
        ],
    );
}

#[test]
fn no_two_parties_have_the_same_name() {
    let admit = |name: &str, key| {
        let (name, key) = (name.parse().unwrap(), unproven(new_key(key)));
        propose(Decision::AdmitParty { name, role: Role::Venue, key })
    };
    check(&[
        (&[governor()], &[admit("member-7", 1)], &[NameInUse]),
        (&[governor()], &[admit("elm", 1)], &[Settled]),
        (&[governor()], &[admit("elm", 2)], &[NameInUse]),
    ]);
    assert!(codec::decode::<PartyName>(&codec::encode("elm ")).is_err());

    let mut twins = genesis(100);
    twins.parties[1].name = twins.parties[0].name;
    assert!(tallyrun_state::State::genesis(&twins, None).is_err());
}

#[test]
fn from_protocol_3_on_no_new_party_is_named_by_digits_alone() {
    for (protocol, outcome) in [(2, Settled), (3, NumericName)] {
        let mut chain =
            Chain::begin(Genesis { protocol, ..development::genesis(1, 200, START) }, 1);
        let admit = |name: &str, number| {
            let (name, key) = (name.parse().unwrap(), crate::chain::unproven(new_key(number)));
            propose(Decision::AdmitParty { name, role: Role::Member, key })
        };
        let governor = development::governor_key().public();
        assert_eq!(
            chain.run(&[governor], &[admit("123", 1), admit("123a", 2)]).outcomes,
            [outcome, Settled]
        );
    }
}
