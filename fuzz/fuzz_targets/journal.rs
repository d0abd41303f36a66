//! The sending engine's journal, and the notes of a turn and of a folder, which anybody with the party's key can write.

#![no_main]

use libfuzzer_sys::fuzz_target;
use tallyrun_iso20022::note;
use tallyrun_protocol::{
    AccountId, Digest, Entry, Envelope, Note, PartyId, Timestamp, Transaction, Turn, codec,
    development,
};
use tallyrun_sender::{Batch, Journal, Keyed, Subject};

fuzz_target!(|input: &[u8]| {
    let Some((&count, bytes)) = input.split_first() else { return };
    let (party, name) = (PartyId(0), "fuzz".parse().unwrap());
    let turn = Turn { party, name, after: Digest::ZERO, note: Note(bytes.into()) };
    let mut entries = vec![turn.entry()];
    entries
        .resize(1 + usize::from(count), Entry::new(Transaction::Freeze { account: AccountId(1) }));
    let key = development::party_key(party);
    if let Ok(envelope) = Envelope::sign(Digest::ZERO, Timestamp(1), 0, entries, &[&key]) {
        let batch = Batch::from(envelope);
        assert_eq!(
            batch.groups().map(|part| part.entries.len()).sum::<usize>(),
            usize::from(count)
        );
    }

    assert!(codec::decode::<note::Note>(bytes).iter().all(|it| codec::encode(it) == bytes));
    assert!(codec::decode::<note::Heading>(bytes).iter().all(|it| codec::encode(it) == bytes));

    let file = tempfile::NamedTempFile::new().unwrap();
    std::fs::write(&file, bytes).unwrap();
    if let Ok(Journal { sent, .. }) =
        Journal::<Keyed>::open(file.path(), Digest::ZERO, Subject::default())
    {
        sent.fates().take(sent.entries() + 1).for_each(drop);
    }
});
