//! A page that is filled with items from history, each of which may take long to load.

use std::time::Duration;

use tallyrun_protocol::api::Problem;
use tokio::time::{Instant, timeout_at};

/// A page leaves so long after its first item was found. A client may hang up long before the time that it has
/// named, and would otherwise never get anything. This is about what a further request would cost it.
const FILLING: Duration = Duration::from_millis(200);

pub(super) struct Filling<T> {
    pub items: Vec<T>,
    deadline: Instant,
}

impl<T> Filling<T> {
    pub(super) fn until(deadline: Instant) -> Self {
        Self { items: Vec::new(), deadline }
    }

    /// Returns whether to go on. What was found before a gap in history, or before the time was up, is still a page.
    pub(super) async fn add(
        &mut self,
        next: impl Future<Output = Result<Option<T>, Problem>>,
    ) -> Result<bool, Problem> {
        match timeout_at(self.deadline, next).await {
            Ok(Ok(Some(item))) => {
                self.items.push(item);
                self.deadline = self.deadline.min(Instant::now() + FILLING);
                Ok(true)
            }
            Ok(Err(problem)) if self.items.is_empty() => Err(problem),
            _ => Ok(false),
        }
    }
}

#[cfg(test)]
mod tests {
    use futures::FutureExt;
    use tokio::time::sleep;

    use super::*;

    #[tokio::test(start_paused = true)]
    async fn a_page_waits_long_for_its_first_item_and_then_leaves_soon() {
        let began = Instant::now();
        let mut page = Filling::until(began + Duration::from_secs(5));
        let item_after = |ms| sleep(Duration::from_millis(ms)).map(|()| Ok(Some(())));
        assert_eq!(page.add(item_after(1_000)).await, Ok(true));
        while page.add(item_after(30)).await.unwrap() {}
        assert_eq!((page.items.len(), began.elapsed().as_millis()), (7, 1_200));
    }
}
