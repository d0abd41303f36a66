//! Everything that the host has a hold of, by number.
//!
//! Using a number after its release is an error like any other, where a pointer would corrupt the
//! host's memory.

use std::{any::Any, collections::BTreeMap, sync::Arc};

use tallyrun_client::locks::Mutex;

use crate::error::{Error, Kind};

/// The host picks the positive numbers, and Rust the negative ones. None is used twice.
pub(crate) type Id = i64;

#[derive(Default)]
pub(crate) struct Objects(Mutex<BTreeMap<Id, Arc<dyn Any + Send + Sync>>>);

impl Objects {
    pub(crate) fn keep(&self, id: Id, object: impl Any + Send + Sync) {
        self.0.lock().insert(id, Arc::new(object));
    }

    pub(crate) fn get<T: Any + Send + Sync>(&self, id: Id) -> Result<Arc<T>, Error> {
        let object = self.0.lock().get(&id).cloned();
        let object = object.and_then(|object| object.downcast().ok());
        object.ok_or_else(|| Kind::Closed.because("it has been closed"))
    }

    /// The object ends when the last operation that uses it does.
    pub(crate) fn release(&self, id: Id) {
        let object = self.0.lock().remove(&id);
        // Outside the lock, because ending one object can release others.
        drop(object);
    }
}
