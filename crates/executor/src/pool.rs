//! The scheduler: sleeping threads that help their caller through a list of tasks.
//!
//! The caller never waits for a helper to wake, only for those that have joined in. On a busy
//! machine it simply does more of the tasks itself.

use std::sync::PoisonError;
use std::sync::atomic::Ordering;

use super::sync::{Arc, AtomicUsize, Condvar, Mutex, thread};

type Job<'a> = &'a (dyn Fn() + Sync);

#[derive(Default)]
struct Board {
    job: Option<Job<'static>>,
    /// How many more helpers may join the job.
    seats: usize,
    /// How many helpers are inside the job.
    working: usize,
    stopping: bool,
}

#[derive(Default)]
struct Shared {
    board: Mutex<Board>,
    posted: Condvar,
    vacated: Condvar,
}

pub(crate) struct Pool {
    shared: Arc<Shared>,
    helpers: Vec<thread::JoinHandle<()>>,
}

impl Pool {
    pub fn new(helpers: usize) -> Self {
        let shared = Arc::new(Shared::default());
        let spawn = |number| {
            let shared = shared.clone();
            let builder = thread::Builder::new().name(format!("execute-{number}"));
            // Fewer helpers only make for slower blocks.
            builder.spawn(move || shared.help()).ok()
        };
        Self { helpers: (1..=helpers).map_while(spawn).collect(), shared }
    }

    pub fn helpers(&self) -> usize {
        self.helpers.len()
    }

    pub fn map<I: Send, O: Send>(
        &self,
        helpers: usize,
        items: impl IntoIterator<Item = I>,
        task: impl Fn(I) -> O + Sync,
    ) -> Vec<O> {
        if helpers == 0 {
            return items.into_iter().map(task).collect();
        }
        let slots: Vec<_> =
            items.into_iter().map(|item| Slot(Mutex::new((Some(item), None)))).collect();
        let next = AtomicUsize::new(0);
        self.run(helpers.min(slots.len().saturating_sub(1)), &|| {
            while let Some(slot) = slots.get(next.fetch_add(1, Ordering::Relaxed)) {
                let mut slot = ignore_poison(slot.0.lock());
                slot.1 = Some(task(slot.0.take().expect("a task is claimed once")));
            }
        });
        slots
            .into_iter()
            .map(|slot| ignore_poison(slot.0.into_inner()).1.expect("a task panicked"))
            .collect()
    }

    /// Runs `job` here and on up to `helpers` other threads, and returns once all have left it.
    fn run(&self, helpers: usize, job: Job<'_>) {
        let mut board = ignore_poison(self.shared.board.lock());
        if helpers == 0 || board.job.is_some() {
            drop(board);
            return job();
        }
        #[expect(
            unsafe_code,
            reason = "starting scoped threads for every step costs more than the step"
        )]
        // SAFETY: Only the lifetime changes. A helper copies the reference from the board only while
        // there are seats, and counts itself in `working` under the same lock until it is done with
        // it. `Posting` removes the seats, waits for `working` to reach zero and takes the reference
        // off the board before this function returns or unwinds.
        let lent = unsafe { std::mem::transmute::<Job<'_>, Job<'static>>(job) };
        board.job = Some(lent);
        board.seats = helpers;
        drop(board);
        let _posting = Posting(&self.shared);
        if helpers >= self.helpers() {
            self.shared.posted.notify_all();
        } else {
            (0..helpers).for_each(|_| self.shared.posted.notify_one());
        }
        job();
    }
}

impl Drop for Pool {
    fn drop(&mut self) {
        ignore_poison(self.shared.board.lock()).stopping = true;
        self.shared.posted.notify_all();
        for helper in self.helpers.drain(..) {
            // A helper's panic has already been passed on by `map`.
            let _ = helper.join();
        }
    }
}

impl Shared {
    fn help(&self) {
        let mut board = ignore_poison(self.board.lock());
        while !board.stopping {
            let Some(job) = board.job.filter(|_| board.seats > 0) else {
                board = ignore_poison(self.posted.wait(board));
                continue;
            };
            board.seats -= 1;
            board.working += 1;
            drop(board);
            let seat = Seat(self);
            job();
            drop(seat);
            board = ignore_poison(self.board.lock());
        }
    }
}

/// A task's input and then its output, on a cache line that no other task shares.
#[repr(align(64))]
struct Slot<I, O>(Mutex<(Option<I>, Option<O>)>);

/// A helper's presence in a job, which ends even if the job panics.
struct Seat<'a>(&'a Shared);

impl Drop for Seat<'_> {
    fn drop(&mut self) {
        let mut board = ignore_poison(self.0.board.lock());
        // Whoever leaves has found no task left, so nobody else need come.
        board.seats = 0;
        board.working -= 1;
        if board.working == 0 {
            self.0.vacated.notify_one();
        }
    }
}

/// A job's presence on the board, which ends even if the job panics.
struct Posting<'a>(&'a Shared);

impl Drop for Posting<'_> {
    fn drop(&mut self) {
        let mut board = ignore_poison(self.0.board.lock());
        board.seats = 0;
        while board.working > 0 {
            board = ignore_poison(self.0.vacated.wait(board));
        }
        board.job = None;
    }
}

fn ignore_poison<T>(result: Result<T, PoisonError<T>>) -> T {
    result.unwrap_or_else(PoisonError::into_inner)
}
