//! The queue of what Rust has to tell Java.
//!
//! An event is the number of a listener in Java, in eight big-endian bytes, and then JSON. The
//! thread that collects events only passes them on, so the queue stays short.

use std::collections::VecDeque;

use parking_lot::{Condvar, Mutex};
use serde::Serialize;

use crate::objects::Id;

static QUEUE: Mutex<VecDeque<Vec<u8>>> = Mutex::new(VecDeque::new());
static ARRIVED: Condvar = Condvar::new();

pub(crate) fn send(listener: Id, event: &impl Serialize) {
    let mut bytes = listener.to_be_bytes().to_vec();
    serde_json::to_writer(&mut bytes, event).expect("an event is JSON");
    QUEUE.lock().push_back(bytes);
    ARRIVED.notify_one();
}

/// Waits for the next event.
pub(crate) fn next() -> Vec<u8> {
    let mut queue = QUEUE.lock();
    ARRIVED.wait_while(&mut queue, |queue| queue.is_empty());
    queue.pop_front().expect("the wait ended with an event")
}
