//! A value that one task fetches for all that want it, and again once it is stale.

use std::sync::Arc;

use parking_lot::Mutex;
use tokio::sync::OnceCell;

/// Those who wait are woken together. Behind an async lock each would wait for the one before it
/// to be scheduled, and on a busy runtime that queue never drains.
pub(crate) struct Latest<T>(Mutex<Option<Arc<OnceCell<T>>>>);

impl<T: Clone> Latest<T> {
    pub(crate) fn new() -> Self {
        Self(Mutex::default())
    }

    pub(crate) fn peek(&self) -> Option<T> {
        self.0.lock().as_ref()?.get().cloned()
    }

    /// Whether the last fetch that was begun has brought nothing yet.
    pub(crate) fn is_awaited(&self) -> bool {
        self.0.lock().as_ref().is_some_and(|cell| !cell.initialized())
    }

    pub(crate) async fn get<F: Future<Output = T>>(
        &self,
        is_fresh: impl FnOnce(&T) -> bool,
        fetch: impl FnOnce() -> F,
    ) -> T {
        let cell = {
            let mut current = self.0.lock();
            let cell = current.get_or_insert_default();
            match cell.get() {
                Some(value) if is_fresh(value) => return value.clone(),
                Some(_) => *cell = Arc::default(),
                None => {}
            }
            cell.clone()
        };
        // Boxed, or every caller's future would have room for what only one of them does.
        Box::pin(async { cell.get_or_init(fetch).await.clone() }).await
    }
}
