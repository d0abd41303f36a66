//! The members' trades as instructions, which go to both sides.
//!
//! A member's rows then come from every member's trades. So one thread draws them all, somewhat ahead of
//! the member that has got furthest, and hands each its part a slice of time at once.

use std::{
    collections::VecDeque,
    iter::{self, Peekable},
    sync::mpsc,
    thread,
};

use anyhow::Result;
use rand::SeedableRng;
use rand_chacha::ChaCha8Rng;
use tallyrun_protocol::Timestamp;

use super::arrivals::Arrivals;
use crate::{
    matched::{Matched, Message},
    trace::Row,
};

const SLICE_US: u64 = 50_000;
/// So that no member waits for the thread, even if that loses its core for a while.
const SLICES_AHEAD: u64 = 20;

/// Each trade's later instruction is sent when the trade would have been. Validity counts from time 0.
pub(super) fn as_instructions(
    drawn: Vec<Arrivals>,
    matched: Matched,
    seed: u64,
) -> Result<Vec<Arrivals>> {
    let (ask, asked) = mpsc::channel();
    let (members, inboxes): (_, Vec<_>) = drawn.iter().map(|_| mpsc::channel()).unzip();
    let stories = Stories {
        drawn: drawn.into_iter().map(Iterator::peekable).collect(),
        matched,
        rng: ChaCha8Rng::seed_from_u64(seed.rotate_left(32)),
        told: 0,
        until_us: 0,
        handed_out: 0,
        slices: VecDeque::new(),
        members,
    };
    thread::Builder::new().name("stories".into()).spawn(move || stories.serve(asked))?;
    Ok(inboxes.into_iter().map(|inbox| rows(inbox, ask.clone())).collect())
}

fn rows(inbox: mpsc::Receiver<Vec<Message>>, ask: mpsc::Sender<u64>) -> Arrivals {
    let slices = (1..).map_while(move |wanted| {
        // The thread ends once it has handed out everything.
        ask.send(wanted).ok();
        let mut slice = inbox.recv().ok()?;
        slice.sort_by_key(|message| message.at_us);
        Some(slice)
    });
    Box::new(slices.flatten().map(|message| Row {
        at_us: message.at_us,
        transaction: message.transaction(Timestamp(0)),
    }))
}

struct Stories {
    drawn: Vec<Peekable<Arrivals>>,
    matched: Matched,
    rng: ChaCha8Rng,
    told: u64,
    /// All that end before this time have been told.
    until_us: u64,
    /// How many slices the members have been given.
    handed_out: u64,
    /// The later ones, each by member and then in the order of telling.
    slices: VecDeque<Vec<Vec<Message>>>,
    members: Vec<mpsc::Sender<Vec<Message>>>,
}

impl Stories {
    /// How much of the load is told at a time, which decides the order in which its numbers are drawn.
    const STEP_US: u64 = 10_000;

    fn serve(mut self, asked: mpsc::Receiver<u64>) {
        let most_apart_us = (self.matched.most_apart * 1e6) as u64;
        for wanted in iter::once(0).chain(asked) {
            while self.handed_out < wanted + SLICES_AHEAD {
                // A story that is yet to be told then cannot begin in the next slice.
                while self.until_us < (self.handed_out + 1) * SLICE_US + most_apart_us {
                    self.tell_more();
                }
                if self.slices.is_empty() && self.drawn.iter_mut().all(|rows| rows.peek().is_none())
                {
                    return;
                }
                self.hand_out();
            }
        }
    }

    fn tell_more(&mut self) {
        self.until_us += Self::STEP_US;
        for rows in &mut self.drawn {
            while let Some(Row { at_us, transaction }) =
                rows.next_if(|row| row.at_us < self.until_us)
            {
                let story = self.matched.story(transaction, self.told, &mut self.rng);
                self.told += 1;
                for message in story.ending_at(at_us) {
                    let nth = (message.at_us / SLICE_US - self.handed_out) as usize;
                    if nth >= self.slices.len() {
                        self.slices.resize(nth + 1, vec![Vec::new(); self.members.len()]);
                    }
                    self.slices[nth][message.member.0 as usize].push(message);
                }
            }
        }
    }

    fn hand_out(&mut self) {
        let mut parts = self.slices.pop_front().into_iter().flatten();
        for member in &self.members {
            // One that is not on this machine does not listen.
            member.send(parts.next().unwrap_or_default()).ok();
        }
        self.handed_out += 1;
    }
}
