//! What goes into one envelope: the caller's groups, and a note that tells them apart again.

use serde::{Deserialize, Serialize};
use serde_json::Value;
use tallyrun_protocol::{Digest, Entry, Envelope, Turn, codec};

use crate::{SeriesId, Signers};

/// What an envelope has for entries beside the most signers, each with a key and a signature.
pub const ENVELOPE_WORK: usize = Envelope::MAX_BYTES - 100 * Envelope::MAX_SIGNERS;
/// However short they are, so that an interrupted run has little in doubt.
pub const ENVELOPE_ENTRIES: usize = 3_500;
/// The most that a part's two lengths take in a note.
const PART_BYTES: usize = 5;
/// More than a turn takes without its note, in bytes or in time.
const TURN_WORK: usize = 1_024;

/// Entries that share an envelope. The last is linked to nothing. There may be none.
#[derive(Default)]
pub struct Group {
    pub entries: Vec<Entry>,
    /// It is public, and comes back with a recovered turn. A group without one continues the group before it.
    pub note: Vec<u8>,
    /// It stays in the journal, and only with a note.
    pub local: Value,
    /// Besides the sender's. Groups share an envelope only if these are the same, since a signature covers it all.
    pub signers: Signers,
}

#[derive(Clone, Default, PartialEq, Serialize, Deserialize)]
pub(crate) struct Note {
    pub is_afresh: bool,
    pub heading: Vec<u8>,
    /// How many entries each has, and its note.
    parts: Vec<(u32, Vec<u8>)>,
}

impl Note {
    /// Whoever has the party's key can write any bytes. Those that do not describe the entries say nothing.
    fn read(bytes: &[u8], entries: usize) -> Self {
        let fits = |note: &Self| {
            note.parts.iter().map(|&(count, _)| u64::from(count)).sum::<u64>() == entries as u64
        };
        let silent = || Self { parts: vec![(entries as u32, Vec::new())], ..Self::default() };
        codec::decode(bytes).ok().filter(fits).unwrap_or_else(silent)
    }
}

/// Groups that have not been signed yet, or must be signed again.
#[derive(Default)]
pub(crate) struct Draft {
    pub entries: Vec<Entry>,
    pub note: Note,
    pub local: Vec<Value>,
    pub signers: Signers,
    work: usize,
    note_bytes: usize,
}

impl Draft {
    pub(crate) fn new(heading: &[u8]) -> Self {
        let note = Note { heading: heading.into(), ..Note::default() };
        let work = heading.len() + TURN_WORK;
        Self { note, work, note_bytes: work, ..Self::default() }
    }

    pub(crate) fn is_empty(&self) -> bool {
        self.note.parts.is_empty()
    }

    /// Gives the group back if it must wait for the next envelope.
    pub(crate) fn add(&mut self, group: Group) -> Option<Group> {
        let entries = group.entries.iter();
        let noted = if group.note.is_empty() { 0 } else { PART_BYTES + group.note.len() };
        // New keys count against an envelope's signers, so a group with one goes alone.
        let work = match entries.clone().any(|entry| !entry.transaction.new_keys().is_empty()) {
            true => ENVELOPE_WORK,
            false => noted + entries.map(|entry| entry.most_work() as usize).sum::<usize>(),
        };
        let [own, theirs] = [&self.signers, &group.signers]
            .map(|signers| signers.iter().map(|signer| signer.public()));
        let fits = own.eq(theirs)
            && self.work + work <= ENVELOPE_WORK
            && self.note_bytes + noted <= Turn::MAX_NOTE_BYTES
            && self.entries.len() + group.entries.len() <= ENVELOPE_ENTRIES;
        if !fits && !self.is_empty() {
            return Some(group);
        }
        let count = group.entries.len() as u32;
        match self.note.parts.last_mut() {
            Some((before, _)) if group.note.is_empty() => *before += count,
            _ => {
                self.note.parts.push((count, group.note));
                self.local.push(group.local);
            }
        }
        self.work += work;
        self.note_bytes += noted;
        self.entries.extend(group.entries);
        self.signers = group.signers;
        None
    }

    /// Puts the turn in front of its entries.
    pub(crate) fn make_turn(&mut self, series: &SeriesId, after: Digest) {
        self.entries.insert(0, series.turn(after, codec::encode(&self.note)));
        self.note = Note::default();
    }

    /// What the journal must keep beside the envelope: the note that a plain one cannot carry, and the local parts.
    pub(crate) fn asides(&self) -> (Vec<u8>, Vec<Value>) {
        let Note { heading, parts, .. } = &self.note;
        let says_something = !heading.is_empty() || parts.iter().any(|(_, note)| !note.is_empty());
        let has_local = self.local.iter().any(|local| !local.is_null());
        (
            if says_something { codec::encode(&self.note) } else { Vec::new() },
            if has_local { self.local.clone() } else { Vec::new() },
        )
    }
}

/// The groups of one envelope.
pub struct Batch {
    /// None if a batch that is no turn has no entries.
    pub(crate) envelope: Option<Envelope>,
    /// For a turn: the head before it, and after it.
    pub(crate) step: Option<(Digest, Digest)>,
    note: Note,
    pub(crate) local: Vec<Value>,
}

/// A group with a note, and those without one that follow it.
pub struct Part<'a> {
    pub note: &'a [u8],
    /// Null if the turn was recovered.
    pub local: &'a Value,
    pub entries: &'a [Entry],
}

impl Batch {
    pub(crate) fn new(envelope: Option<Envelope>, plain_note: &[u8], local: Vec<Value>) -> Self {
        let all = envelope.as_ref().map_or(&[][..], |envelope| &envelope.content().entries);
        let (step, note) = match all.first().and_then(|first| first.transaction.turn()) {
            Some(turn) => {
                (Some((turn.after, Turn::head_after(all))), Note::read(&turn.note.0, all.len() - 1))
            }
            None => (None, Note::read(plain_note, all.len())),
        };
        Self { envelope, step, note, local }
    }

    pub fn envelope(&self) -> Option<&Envelope> {
        self.envelope.as_ref()
    }

    pub fn is_turn(&self) -> bool {
        self.step.is_some()
    }

    pub fn is_afresh(&self) -> bool {
        self.note.is_afresh
    }

    pub fn heading(&self) -> &[u8] {
        &self.note.heading
    }

    /// Without the turn.
    pub fn entries(&self) -> &[Entry] {
        let all = self.envelope().map_or(&[][..], |envelope| &envelope.content().entries);
        &all[usize::from(self.is_turn())..]
    }

    pub fn groups(&self) -> impl Iterator<Item = Part<'_>> {
        let mut rest = self.entries();
        self.note.parts.iter().enumerate().map(move |(nth, (count, note))| {
            let entries = rest.split_off(..*count as usize).expect("the note fits the entries");
            Part { note, local: self.local.get(nth).unwrap_or(&Value::Null), entries }
        })
    }

    pub(crate) fn head(&self) -> Option<Digest> {
        self.step.map(|(_, head)| head)
    }
}

impl From<Envelope> for Batch {
    fn from(envelope: Envelope) -> Self {
        Self::new(Some(envelope), &[], Vec::new())
    }
}
