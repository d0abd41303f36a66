//! Picks the executed envelopes out of a block's batches, in which liars may have put forged copies.

use std::collections::HashMap;

use tallyrun_protocol::{Batch, Digest, Envelope, ed25519};

/// So a page ends after about 10,000 signatures.
const SIZE_PER_CHECKED_BYTE: usize = 4;

/// What reading a block took beyond what the reader gets.
#[derive(Default)]
pub(crate) struct Waste {
    skipped_bytes: usize,
    checked_bytes: usize,
}

impl Waste {
    /// What it counts for in a page, which must not take long however little is in it.
    pub(crate) fn size(&self) -> usize {
        self.skipped_bytes + SIZE_PER_CHECKED_BYTE * self.checked_bytes
    }
}

#[derive(Default)]
struct Choice {
    copy: Option<Envelope>,
    is_verified: bool,
}

/// The first well signed copy for each of these ids, which must have been executed. One such copy exists
/// then, so a copy is checked only if another follows that differs from it, and only once.
pub(crate) fn select(
    batches: &[Batch],
    protocol: u32,
    ids: impl Iterator<Item = Digest> + Clone,
) -> Option<(Vec<Envelope>, Waste)> {
    let mut choices: HashMap<_, _> = ids.clone().map(|id| (id, Choice::default())).collect();
    let mut waste = Waste::default();
    for next in batches.iter().flat_map(|batch| batch.open(protocol)) {
        let Some(choice) = choices.get_mut(&next.id()).filter(|it| !it.is_verified) else {
            continue;
        };
        if let Some(copy) = choice.copy.as_ref().filter(|&copy| *copy != next) {
            waste.checked_bytes += copy.bytes().len();
            choice.is_verified =
                ed25519::check_envelopes(&[copy], ed25519::Vectors::Off, rand::random())[0];
        }
        if !choice.is_verified {
            choice.copy = Some(next);
        }
    }
    let chosen: Vec<_> = ids.map(|id| choices.remove(&id)?.copy).collect::<Option<_>>()?;
    let ordered: usize = batches.iter().flat_map(|it| &it.envelopes).map(|it| it.len()).sum();
    waste.skipped_bytes = ordered - chosen.iter().map(|it| it.bytes().len()).sum::<usize>();
    Some((chosen, waste))
}

#[cfg(test)]
mod tests {
    use tallyrun_protocol::{
        AccountId, BatchBody, Committee, Entry, FIRST_PROTOCOL, PartyId, Signature, Timestamp, Tip,
        Transaction, ValidatorId, development,
    };

    use super::*;

    fn envelope(nonce: u64) -> Envelope {
        let entries = vec![Entry::new(Transaction::Freeze { account: AccountId(0) })];
        let key = development::party_key(PartyId(0));
        Envelope::sign(Digest::ZERO, Timestamp(0), nonce, entries, &[&key]).unwrap()
    }

    fn forgeries(nonce: u64) -> Vec<Envelope> {
        let forge =
            |nth| Envelope::new(envelope(nonce).content().clone(), vec![Signature([nth; 64])]);
        (0..20).map(|nth| forge(nth).unwrap()).collect()
    }

    /// Of finding envelope 1 among these, each in a batch of its own.
    fn waste(ordered: &[Vec<Envelope>]) -> Waste {
        let committee = Committee::new(&development::genesis(1, 0, Timestamp(0))).unwrap();
        let key = development::validator_keys(ValidatorId(0)).identity;
        let batches = Vec::from_iter(ordered.iter().flatten().map(|it| {
            BatchBody::seal(&committee, &key, ValidatorId(0), Tip::START, vec![it.bytes().clone()])
        }));
        let (chosen, waste) =
            select(&batches, FIRST_PROTOCOL, [envelope(1).id()].into_iter()).unwrap();
        assert_eq!(chosen, [envelope(1)]);
        waste
    }

    #[test]
    fn copies_of_an_envelope_without_a_result_are_not_checked_but_count_in_the_page() {
        let waste = waste(&[forgeries(2), vec![envelope(1)]]);
        assert_eq!((waste.checked_bytes, waste.size()), (0, 20 * envelope(2).bytes().len()));
    }

    #[test]
    fn a_true_copy_is_checked_once_however_many_forgeries_follow() {
        let waste = waste(&[vec![envelope(1); 2], forgeries(1)]);
        assert_eq!(waste.checked_bytes, envelope(1).bytes().len());
    }

    #[test]
    fn the_checks_of_forgeries_before_the_true_copy_count_in_the_page() {
        let waste = waste(&[forgeries(1), vec![envelope(1)]]);
        assert_eq!(waste.size(), (1 + SIZE_PER_CHECKED_BYTE) * 20 * envelope(1).bytes().len());
    }
}
