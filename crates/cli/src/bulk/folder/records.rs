//! What a folder's journal has besides its envelopes.

use anyhow::Result;
use serde::{Deserialize, Serialize};
use tallyrun_protocol::Reference;
use tallyrun_sender::{Batch, Book, Sent};

use super::{Foreign, Message};

pub(super) type Journal = tallyrun_sender::Journal<Records>;

#[derive(Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub(super) enum Event {
    Taken(Vec<Message>),
    /// The files of the requests to cancel at these places were no longer in the folder.
    Gone(Vec<usize>),
    /// The messages at these places have links, which release 0.4.0 did not record.
    Linked(Vec<(usize, Vec<Reference>)>),
    /// The ledger has these sides, which this journal has not signed.
    Found(Vec<Foreign>),
}

#[derive(Default)]
pub(super) struct Records {
    pub messages: Vec<Message>,
    /// How many of them the last line had.
    just_taken: usize,
    pub foreign: Vec<Foreign>,
}

impl Book for Records {
    type Event = Event;

    fn apply(&mut self, event: Event, _: &Sent) -> Result<()> {
        let just_taken = std::mem::take(&mut self.just_taken);
        match event {
            Event::Taken(messages) => {
                self.just_taken = messages.len();
                Message::append(&mut self.messages, messages, just_taken);
            }
            Event::Gone(places) => Message::note_gone(&mut self.messages, &places)?,
            Event::Linked(links) => Message::note_links(&mut self.messages, links)?,
            Event::Found(sides) => Foreign::append(&mut self.foreign, sides, self.messages.len()),
        }
        Ok(())
    }

    fn ran(&mut self, _: &Batch, _: usize) {
        self.just_taken = 0;
    }

    fn dropped(&mut self, kept: usize, count: usize) {
        self.just_taken = 0;
        Message::drop_rows(&mut self.messages, kept, count);
    }
}
