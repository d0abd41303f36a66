use tallyrun_protocol::{AccountId, AssetId, Entry, PartyId, Timestamp, Transaction, development};

use super::*;
use crate::{ENVELOPE_ENTRIES, Fate, Group, Keyed, batch::Draft};

fn open(path: &Path, file: Digest) -> Result<Journal<Keyed>> {
    Journal::open(path, Digest::ZERO, Subject { file, rows: None })
}

fn series() -> SeriesId {
    SeriesId { party: PartyId(0), name: "test".parse().unwrap() }
}

fn group(note: &str, entries: usize) -> Group {
    let entries = vec![Entry::new(Transaction::Freeze { account: AccountId(1) }); entries];
    Group { entries, note: note.into(), ..Group::default() }
}

fn sign(entries: Vec<Entry>, nonce: u64) -> Envelope {
    let key = development::party_key(PartyId(0));
    Envelope::sign(Digest::ZERO, Timestamp(1), nonce, entries, &[&key]).unwrap()
}

fn turn(after: Digest, groups: impl IntoIterator<Item = Group>, nonce: u64) -> Batch {
    let mut draft = Draft::new(b"heading");
    groups.into_iter().for_each(|group| assert!(draft.add(group).is_none()));
    draft.make_turn(&series(), after);
    sign(draft.entries, nonce).into()
}

fn signed(batch: &Batch) -> Event {
    Event::Signed(batch.envelope().unwrap().bytes().to_vec())
}

#[test]
fn whatever_a_crash_leaves_holds_the_whole_envelope_or_none_of_it() {
    let folder = tempfile::tempdir().unwrap();
    let path = folder.path().join("journal");
    let open = || open(&path, Digest::ZERO).unwrap();
    let in_doubt = || Vec::from_iter(open().sent.in_doubt().map(|batch| batch.envelope.clone()));
    let batch = Batch::from(sign(group("", 1).entries, 1));
    open().write(signed(&batch)).unwrap();

    let whole = fs::read(&path).unwrap();
    for kept in (0..whole.len()).rev().step_by(37) {
        fs::write(&path, &whole[..kept]).unwrap();
        assert_eq!(in_doubt(), []);
        open().write(signed(&batch)).unwrap();
        assert_eq!(in_doubt(), std::slice::from_ref(&batch.envelope));
    }
}

#[test]
fn a_journal_serves_one_process_and_one_file() {
    let folder = tempfile::tempdir().unwrap();
    let open = |file| open(&folder.path().join("journal"), file);
    let first = open(Digest::ZERO).unwrap();
    assert!(open(Digest::ZERO).is_err());
    drop(first);
    assert!(open(Digest([1; 32])).is_err());
}

#[test]
fn a_turn_that_was_given_up_can_still_run_and_its_rivals_then_cannot() {
    let folder = tempfile::tempdir().unwrap();
    let path = folder.path().join("journal");
    let mut journal = open(&path, Digest::ZERO).unwrap();
    journal.join(series()).unwrap();
    let first = turn(Digest::ZERO, [group("a", 2)], 1);
    let second = turn(first.head().unwrap(), [group("b", 1)], 2);
    let rival = turn(Digest::ZERO, [group("c", 1)], 3);
    for event in [signed(&first), signed(&second), Event::Void, signed(&rival)] {
        journal.write(event).unwrap();
    }
    let rivals_fate = Fate::Unknown(rival.envelope().unwrap().id());
    assert_eq!([0, 1].map(|position| journal.sent.fate(position)), [rivals_fate, Fate::Unsent]);

    journal.write(Event::Lost(first.head().unwrap(), Height(7))).unwrap();
    drop(journal);
    let Journal { sent, .. } = open(&path, Digest::ZERO).unwrap();
    assert_eq!(Vec::from_iter(sent.fates().take(3)), [Fate::Lost, Fate::Lost, Fate::Unsent]);
    assert!(
        sent.own(second.head().unwrap()).is_some() && sent.own(rival.head().unwrap()).is_none()
    );
}

#[test]
fn a_turn_tells_its_groups_apart_again() {
    let groups = [group("", 1), group("a", 2), group("", 3), group("b", 0), group("c", 1)];
    let batch = turn(Digest::ZERO, groups, 1);
    let parts = Vec::from_iter(batch.groups().map(|part| (part.note, part.entries.len())));
    assert_eq!(parts, [(&b""[..], 1), (b"a", 5), (b"b", 0), (b"c", 1)]);
    assert_eq!(batch.heading(), b"heading");
}

#[test]
fn a_note_that_does_not_fit_its_entries_says_nothing() {
    let mut entries =
        turn(Digest::ZERO, [group("a", 2)], 1).envelope.unwrap().content().entries.clone();
    entries.pop();
    let batch = Batch::from(sign(entries, 1));
    let parts = Vec::from_iter(batch.groups().map(|part| (part.note, part.entries.len())));
    assert_eq!((batch.heading(), parts), (&b""[..], vec![(&b""[..], 1)]));
}

#[test]
fn a_full_turn_can_be_signed() {
    for (note, entries) in [("", 1), (&*"k".repeat(255), 1), (&*"k".repeat(60), 0), ("k", 100)] {
        let mut draft = Draft::new(&[7; 300]);
        while draft.add(group(note, entries)).is_none() {}
        draft.make_turn(&series(), Digest::ZERO);
        assert!(Batch::from(sign(draft.entries, 1)).entries().len() <= ENVELOPE_ENTRIES);
    }
}

#[test]
fn a_group_never_gets_the_signature_of_anothers_signer() {
    let by = |party| Group {
        signers: vec![Arc::new(development::party_key(PartyId(party)))],
        ..group("a", 1)
    };
    let mut draft = Draft::new(b"");
    assert!(draft.add(by(1)).is_none() && draft.add(by(1)).is_none());
    assert!(draft.add(by(2)).is_some() && draft.add(group("a", 1)).is_some());
}

#[test]
fn the_fullest_turn_splits_no_group_and_has_room_for_the_most_signers() {
    let (from, to, asset) = (AccountId(u64::MAX), AccountId(u64::MAX - 1), AssetId(u64::MAX));
    let transaction = Transaction::Trade { from, to, asset, quantity: !0, cash: !0 };
    let entry = Entry::new(transaction).with_reference(u64::MAX.into());
    let single = || Group { entries: vec![entry.clone()], ..Group::default() };
    let mut draft = Draft::new(&[7; 300]);
    while draft.add(single()).is_none() {}

    let most = draft.entries.len();
    let mut nearly_full = Draft::new(&[7; 300]);
    (1..most).for_each(|_| assert!(nearly_full.add(single()).is_none()));
    let pair = vec![Entry { linked: true, ..entry.clone() }, entry.clone()];
    let returned = nearly_full.add(Group { entries: pair.clone(), ..Group::default() });
    assert_eq!(returned.map(|group| group.entries), Some(pair));
    assert_eq!(nearly_full.entries.len(), most - 1);

    draft.make_turn(&series(), Digest::ZERO);
    let parties = (0..Envelope::MAX_SIGNERS as u64).map(PartyId);
    let keys = Vec::from_iter(parties.map(development::party_key));
    Envelope::sign(Digest::ZERO, Timestamp(!0), !0, draft.entries, &Vec::from_iter(&keys)).unwrap();
}
