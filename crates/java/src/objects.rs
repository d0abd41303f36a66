//! Everything that Java has a hold of, by number.
//!
//! Using a number after its release is an error like any other, where a pointer would corrupt the
//! JVM's memory.

use std::{any::Any, collections::BTreeMap, sync::Arc};

use parking_lot::Mutex;

use crate::error::Error;

/// Java picks the positive numbers, and Rust the negative ones. None is used twice.
pub(crate) type Id = i64;

static OBJECTS: Mutex<BTreeMap<Id, Arc<dyn Any + Send + Sync>>> = Mutex::new(BTreeMap::new());

pub(crate) fn keep(id: Id, object: impl Any + Send + Sync) {
    OBJECTS.lock().insert(id, Arc::new(object));
}

pub(crate) fn get<T: Any + Send + Sync>(id: Id) -> Result<Arc<T>, Error> {
    let object = OBJECTS.lock().get(&id).cloned();
    let object = object.and_then(|object| object.downcast().ok());
    object.ok_or_else(|| Error::Closed("it has been closed".into()))
}

/// The object ends when the last operation that uses it does.
pub(crate) fn release(id: Id) {
    let object = OBJECTS.lock().remove(&id);
    // Outside the lock, because ending one object can release others.
    drop(object);
}
