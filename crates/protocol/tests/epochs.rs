//! What somebody who holds only the genesis believes, as the validators change.

use std::{sync::Arc, time::Instant};

use tallyrun_protocol::{development::validator_keys, *};

/// In this chain every epoch has this many blocks, one a second.
const BLOCKS: u64 = 10;

/// A network in which each epoch gives the next seat new keys.
struct History {
    genesis: Genesis,
    epochs: Epochs,
    /// For each epoch, its validators' keys.
    keys: Vec<Vec<ValidatorKeys>>,
}

impl History {
    fn new(validators: u16, changes: u16) -> Self {
        let genesis = development::genesis(validators, 0, Timestamp(0));
        let keys = vec![(0..validators).map(ValidatorId).map(validator_keys).collect()];
        let mut history = Self { epochs: at_genesis(&genesis), genesis, keys };
        for epoch in 0..changes {
            let (seat, new) = (epoch % validators, validator_keys(ValidatorId(validators + epoch)));
            let change = history.change(epoch.into(), seat.into(), &new);
            assert_eq!(history.epochs.extend(change), Ok(true));
            history.keys.push(history.keys[usize::from(epoch)].clone());
            history.keys[usize::from(epoch) + 1][usize::from(seat)] = new;
        }
        history
    }

    fn change(&self, epoch: u64, seat: usize, keys: &ValidatorKeys) -> Arc<EpochChange> {
        let mut next = self.epochs.committee(Epoch(epoch)).unwrap().record().clone();
        next.epoch = Epoch(epoch + 1);
        next.seats[seat].identity_key = keys.identity.public();
        next.seats[seat].voting_key = keys.voting.public();
        let last = checkpoint(epoch, (epoch + 1) * BLOCKS);
        let last = Checkpoint { ending: true, next_epoch: Some(next.identify()), ..last };
        Arc::new(EpochChange { certificate: self.certify(epoch, last), next })
    }

    fn certify(&self, signers_of: u64, checkpoint: Checkpoint) -> StateCertificate {
        let committee = self.epochs.committee(Epoch(signers_of)).unwrap();
        let digest = committee.digest(checkpoint.statement());
        let keys = &self.keys[signers_of as usize][..committee.quorum()];
        let signatures = Vec::from_iter(keys.iter().map(|keys| keys.voting.sign(&digest)));
        let signers = committee.validators().take(keys.len()).collect();
        let signature = bls::Signature::sum(&signatures).unwrap();
        StateCertificate { checkpoint, quorum: Aggregate { signers, signature } }
    }

    fn expired(&self, epoch: u64, expiry: Timestamp) -> ExpiryStatement {
        let (committee, key) = (self.epochs.committee(Epoch(epoch)), &self.keys[epoch as usize][0]);
        ExpiryStatement::sign(
            committee.unwrap(),
            &key.identity,
            ValidatorId(0),
            Digest::ZERO,
            expiry,
        )
    }
}

fn at_genesis(genesis: &Genesis) -> Epochs {
    Epochs::new(Arc::new(Committee::new(genesis).unwrap()))
}

fn checkpoint(epoch: u64, height: u64) -> Checkpoint {
    let (height, time) = (Height(height), Timestamp(height * 1_000));
    Checkpoint { epoch: Epoch(epoch), height, time, ..Checkpoint::default() }
}

/// Run it with `--nocapture` to see how long that takes.
#[test]
fn the_genesis_is_enough_after_a_hundred_epochs_have_replaced_all_of_a_hundred_validators() {
    let history = History::new(100, 100);
    let changes = codec::encode(history.epochs.changes_after(Epoch(0)));
    let latest = history.certify(100, checkpoint(100, 100 * BLOCKS + 1));

    let began = Instant::now();
    history.genesis.check().unwrap();
    let mut epochs = at_genesis(&history.genesis);
    assert_eq!(epochs.verify(&latest), Err(ProofError::UnknownEpoch));
    for change in codec::decode::<Vec<Arc<EpochChange>>>(&changes).unwrap() {
        assert_eq!(epochs.extend(change), Ok(true));
    }
    assert_eq!(epochs.verify(&latest), Ok(()));
    println!("{} bytes of changes were verified in {:?}", changes.len(), began.elapsed());
}

#[test]
fn old_proofs_stay_valid_but_a_retired_committee_certifies_no_later_height() {
    let history = History::new(4, 2);
    let verdict =
        |epoch, height| history.epochs.verify(&history.certify(epoch, checkpoint(epoch, height)));
    assert_eq!([verdict(0, 1), verdict(0, BLOCKS), verdict(1, BLOCKS + 1)], [Ok(()); 3]);
    assert_eq!([verdict(0, BLOCKS + 1), verdict(1, BLOCKS)], [Err(ProofError::WrongEpoch); 2]);
    // Nor can it pass for its successor, with which it shares a quorum of keys.
    let mislabelled = history.certify(0, checkpoint(1, BLOCKS + 1));
    assert_eq!(history.epochs.verify(&mislabelled), Err(ProofError::BadSignature));
}

#[test]
fn a_retired_committee_cannot_claim_a_later_envelope_for_its_own_heights() {
    let History { epochs, genesis, .. } = History::new(4, 1);
    let last_expiry = checkpoint(0, BLOCKS).time + genesis.parameters.horizon_ms;
    assert_eq!(epochs.could_have_ordered(Epoch(0), last_expiry), Ok(()));
    assert_eq!(epochs.could_have_ordered(Epoch(0), last_expiry + 1), Err(ProofError::WrongEpoch));
    assert_eq!(epochs.could_have_ordered(Epoch(1), last_expiry + 1), Ok(()));
}

#[test]
fn a_retired_validator_cannot_say_that_a_later_envelope_has_expired() {
    let history = History::new(4, 1);
    let end = checkpoint(0, BLOCKS).time;
    let verdict = |statement| history.epochs.verify_expiry(&statement).map(Committee::epoch);
    assert_eq!(verdict(history.expired(0, Timestamp(end.0 - 1))), Ok(Epoch(0)));
    assert_eq!(verdict(history.expired(0, end)), Err(ProofError::WrongEpoch));
    assert_eq!(verdict(history.expired(1, end)), Ok(Epoch(1)));
    let mislabelled = ExpiryStatement { epoch: Epoch(1), ..history.expired(0, end) };
    assert_eq!(verdict(mislabelled), Err(ProofError::BadSignature));
}

#[test]
fn a_change_counts_only_in_its_turn_and_as_it_was_certified() {
    let history = History::new(4, 2);
    let [first, second] = history.epochs.changes_after(Epoch(0)) else { unreachable!() };
    let rival = history.change(0, 1, &validator_keys(ValidatorId(99)));
    let swapped = EpochChange { next: rival.next.clone(), ..EpochChange::clone(first) };
    let mut unsigned = EpochChange::clone(&rival);
    unsigned.certificate.quorum = first.certificate.quorum.clone();

    let mut epochs = at_genesis(&history.genesis);
    assert_eq!(epochs.extend(second.clone()), Err(ProofError::UnknownEpoch));
    assert_eq!(epochs.extend(swapped.into()), Err(ProofError::WrongSubject));
    assert_eq!(epochs.extend(unsigned.into()), Err(ProofError::BadSignature));
    assert_eq!(epochs.extend(first.clone()), Ok(true));
    assert_eq!(epochs.extend(rival), Ok(false));
    assert_eq!(epochs.latest().record(), &first.next);
}
