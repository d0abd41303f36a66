//! A value that one task fetches for all that want it, and again once it is stale.

use tokio::sync::watch;

use crate::locks::Mutex;

/// Those who wait are woken together. Behind an async lock each would wait for the one before it
/// to be scheduled, and on a busy runtime that queue never drains.
pub(crate) struct Latest<T>(Mutex<Option<watch::Receiver<Option<T>>>>);

impl<T: Clone + Send + Sync + 'static> Latest<T> {
    pub(crate) fn new() -> Self {
        Self(Mutex::default())
    }

    pub(crate) fn peek(&self) -> Option<T> {
        self.0.lock().as_ref()?.borrow().clone()
    }

    /// Whether the last fetch that was begun has brought nothing yet.
    pub(crate) fn is_awaited(&self) -> bool {
        self.0.lock().as_ref().is_some_and(|fetched| fetched.borrow().is_none())
    }

    /// The fetch has a task of its own, so it outlives a call that is shorter, and serves the next. It must
    /// therefore limit its own time. There is no value if that task has panicked, or its runtime has ended.
    pub(crate) async fn get<F: Future<Output = T> + Send + 'static>(
        &self,
        is_fresh: impl FnOnce(&T) -> bool,
        fetch: impl FnOnce() -> F,
    ) -> Option<T> {
        let mut fetched = {
            let mut current = self.0.lock();
            let mut under_way = None;
            if let Some(fetched) = &*current {
                match &*fetched.borrow() {
                    Some(value) if is_fresh(value) => return Some(value.clone()),
                    None if fetched.has_changed().is_ok() => under_way = Some(fetched.clone()),
                    _ => {}
                }
            }
            under_way.unwrap_or_else(|| current.insert(begin(fetch())).clone())
        };
        // Boxed, or every caller's future would have room for what few of them do.
        Box::pin(fetched.wait_for(Option::is_some)).await.ok()?.clone()
    }
}

fn begin<T: Send + Sync + 'static>(
    fetch: impl Future<Output = T> + Send + 'static,
) -> watch::Receiver<Option<T>> {
    let (sender, fetched) = watch::channel(None);
    tokio::spawn(async move {
        tokio::select! {
            value = fetch => drop(sender.send_replace(Some(value))),
            () = sender.closed() => {}
        }
    });
    fetched
}
