//! The queue of what Rust has to tell the host. The thread that collects events only passes them on, so the
//! queue stays short.

use std::{
    collections::VecDeque,
    sync::{Condvar, PoisonError},
};

use serde::Serialize;
use tallyrun_client::locks::Mutex;

use crate::objects::Id;

pub struct Event {
    /// Its number in the host.
    pub listener: i64,
    pub json: Vec<u8>,
    /// An answer in the [canonical form](crate::Form::Canonical).
    pub bytes: Vec<u8>,
}

#[derive(Default)]
pub(crate) struct Events {
    queue: Mutex<Queue>,
    changed: Condvar,
}

#[derive(Default)]
struct Queue {
    events: VecDeque<Event>,
    is_closed: bool,
}

impl Events {
    pub(crate) fn send(&self, listener: Id, json: &impl Serialize, bytes: Vec<u8>) {
        let json = serde_json::to_vec(json).expect("an event is JSON");
        self.queue.lock().events.push_back(Event { listener, json, bytes });
        self.changed.notify_one();
    }

    pub(crate) fn next(&self, most: usize) -> Vec<Event> {
        let is_idle = |queue: &mut Queue| queue.events.is_empty() && !queue.is_closed;
        let woken = self.changed.wait_while(self.queue.lock(), is_idle);
        let mut queue = woken.unwrap_or_else(PoisonError::into_inner);
        let count = most.min(queue.events.len());
        queue.events.drain(..count).collect()
    }

    pub(crate) fn close(&self) {
        self.queue.lock().is_closed = true;
        self.changed.notify_one();
    }
}
