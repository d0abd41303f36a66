//! A value that one thread writes and others read. The types see to it that there is one writer.

use std::{ops::Deref, sync::Arc};

use parking_lot::{Mutex, MutexGuard};

/// It cannot be cloned.
#[derive(Default)]
pub(crate) struct Writer<T>(Arc<Mutex<T>>);

#[derive(Clone)]
pub(crate) struct Reader<T>(Arc<Mutex<T>>);

impl<T> Writer<T> {
    pub(crate) fn new(value: T) -> Self {
        Self(Arc::new(Mutex::new(value)))
    }

    pub(crate) fn reader(&self) -> Reader<T> {
        Reader(self.0.clone())
    }

    pub(crate) fn lock(&self) -> MutexGuard<'_, T> {
        self.0.lock()
    }
}

impl<T> Reader<T> {
    /// The writer waits until the result is dropped.
    pub(crate) fn lock(&self) -> impl Deref<Target = T> + '_ {
        self.0.lock()
    }
}
