//! The Rust client for a *host*, which is the Java or the Python SDK.
//!
//! The host makes a `Request` in JSON and gets its answer at once. Whatever comes later, such as a verdict
//! or the wish for a signature, is an [`Event`], which one of the host's threads collects. So no Rust thread
//! ever enters the JVM or waits for the GIL, the host holds numbers and never pointers, and a new field in
//! the protocol's types passes through without a change here.

mod batcher;
mod envelope_files;
mod error;
mod events;
mod feed;
mod form;
mod hex_text;
mod memory_file;
mod objects;
mod operation;
mod outbox;
mod request;
mod settings;
mod signer;
mod threads;
mod views;

use std::{mem, sync::Arc};

use crate::{error::Error, events::Events, objects::Objects, request::Request, threads::Threads};
pub use crate::{events::Event, feed::unpack, form::Form};

pub struct Bridge {
    host: Arc<Host>,
    threads: Threads,
}

/// All that tasks share with the host.
struct Host {
    form: Form,
    objects: Objects,
    events: Events,
}

impl Bridge {
    /// It starts its threads with its first operation.
    pub fn new(form: Form, most_threads: usize) -> Self {
        let host = Host { form, objects: Objects::default(), events: Events::default() };
        Self { host: host.into(), threads: Threads::new(most_threads) }
    }

    /// The answer is a `Result` in JSON.
    pub fn call(&self, request: &[u8]) -> Vec<u8> {
        let request = serde_json::from_slice::<Request>(request).map_err(Error::invalid);
        let answer = request.and_then(|request| request.answer(self));
        serde_json::to_vec(&answer).expect("an answer is JSON")
    }

    /// Waits for events, and takes up to `most`. There are none once the bridge is closed.
    pub fn next_events(&self, most: usize) -> Vec<Event> {
        self.host.events.next(most)
    }

    /// Ends all operations and connections. Requests that start nothing are still answered.
    pub fn close(&self) {
        if self.threads.are_inherited() {
            // The sockets are the parent's, and its threads may have held any of the locks.
            return mem::forget(self.host.clone());
        }
        self.threads.stop();
        self.host.events.close();
    }
}

impl Drop for Bridge {
    fn drop(&mut self) {
        self.close();
    }
}
