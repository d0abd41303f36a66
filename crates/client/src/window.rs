//! How many envelopes a client has on their way at once. The rest wait in line, costing nothing.
//!
//! An overloaded network looks like so many failed validators, and moving every envelope to the
//! next one makes it worse. So, as in TCP, trouble halves the window and each success widens it.
//! Successes also earn the spare copies that let an envelope go to several validators at once.

use std::time::Duration;

use parking_lot::Mutex;
use tokio::{
    sync::{Semaphore, SemaphorePermit},
    time::Instant,
};

/// Far more than a member that gathers its transactions has open, so it never waits, whatever fails.
const NARROWEST: usize = 512;
const FIRST: usize = 16_384;
const WIDEST: usize = 1 << 20;
/// One failure troubles many envelopes, and must count once.
const EPISODE: Duration = Duration::from_secs(1);
/// Enough for a member that gathers its transactions to leave one liar, and be refunded.
const MOST_SPARES: usize = 512;
const SUCCESSES_PER_SPARE: usize = 8;

pub(crate) struct Window {
    free: Semaphore,
    state: Mutex<State>,
}

struct State {
    width: usize,
    /// How many more slots are taken than the window is wide.
    excess: usize,
    narrowed: Option<Instant>,
    /// Those that have not been spent on spare copies.
    successes: usize,
}

pub(crate) struct Slot<'a> {
    window: &'a Window,
    permit: Option<SemaphorePermit<'a>>,
}

impl State {
    fn earn(&mut self, successes: usize) {
        self.successes = (self.successes + successes).min(MOST_SPARES * SUCCESSES_PER_SPARE);
    }
}

impl Window {
    pub fn new() -> Self {
        let successes = MOST_SPARES * SUCCESSES_PER_SPARE;
        let state = State { width: FIRST, excess: 0, narrowed: None, successes };
        Self { free: Semaphore::new(FIRST), state: Mutex::new(state) }
    }

    pub async fn enter(&self) -> Slot<'_> {
        Slot { window: self, permit: self.free.acquire().await.ok() }
    }

    pub fn widen(&self) {
        let mut state = self.state.lock();
        state.earn(1);
        if state.width < WIDEST {
            state.width += 1;
            match state.excess.checked_sub(1) {
                Some(excess) => state.excess = excess,
                None => self.free.add_permits(1),
            }
        }
    }

    /// How many of the spare copies that are `wanted` may be sent: fewer once half are gone.
    pub fn spares(&self, wanted: usize) -> usize {
        let mut state = self.state.lock();
        let left = state.successes / SUCCESSES_PER_SPARE;
        let granted = (wanted * left).div_ceil(MOST_SPARES / 2).min(left).min(wanted);
        state.successes -= granted * SUCCESSES_PER_SPARE;
        granted
    }

    /// Copies that were ordered promptly were needed, and were no burden.
    pub fn refund(&self, spares: usize) {
        self.state.lock().earn(spares * SUCCESSES_PER_SPARE);
    }

    pub fn narrow(&self) {
        let mut state = self.state.lock();
        if state.narrowed.is_none_or(|at| at.elapsed() >= EPISODE) {
            let used = state.width.saturating_sub(self.free.available_permits());
            let cut = state.width - (used / 2).max(NARROWEST);
            state.width -= cut;
            state.excess += cut - self.free.forget_permits(cut);
            state.narrowed = Some(Instant::now());
        }
    }
}

impl Drop for Slot<'_> {
    fn drop(&mut self) {
        let mut state = self.window.state.lock();
        if let Some(permit) = self.permit.take()
            && state.excess > 0
        {
            state.excess -= 1;
            permit.forget();
        }
    }
}

#[cfg(test)]
mod tests {
    use futures::FutureExt;
    use tokio::task::unconstrained;

    use super::*;

    fn fill(window: &Window) -> Vec<Slot<'_>> {
        std::iter::from_fn(|| unconstrained(window.enter()).now_or_never()).collect()
    }

    #[tokio::test]
    async fn one_episode_halves_the_window_and_each_success_widens_it() {
        let window = Window::new();
        let mut slots = fill(&window);
        window.narrow();
        window.narrow();
        slots.truncate(FIRST / 2);
        assert!(fill(&window).is_empty());
        window.widen();
        drop(slots);
        assert_eq!(fill(&window).len(), FIRST / 2 + 1);
    }

    #[test]
    fn spare_copies_run_out_and_have_to_be_earned() {
        let window = Window::new();
        window.widen();
        assert_eq!((window.spares(MOST_SPARES + 1), window.spares(1)), (MOST_SPARES, 0));
        (0..SUCCESSES_PER_SPARE).for_each(|_| window.widen());
        assert_eq!(window.spares(2), 1);
        window.refund(MOST_SPARES / 2);
        assert_eq!(window.spares(5), 5);
    }
}
