//! The scheduler: sleeping threads that help their caller through a list of tasks.
//!
//! Each thread starts on the tasks that are its own, which are the same from step to step so that a
//! shard stays in one core's cache, and then takes what the others have not reached. The caller never
//! waits for a helper to wake, only for those that have joined in. On a busy machine it simply does
//! more of the tasks itself.

use std::sync::atomic::Ordering::{Acquire, Relaxed, Release};
use std::sync::{Arc, PoisonError, TryLockError};

use super::sync::{AtomicBool, Mutex, RwLock, linger, thread};

/// Takes the number of the thread that runs it. The caller's is 0.
type Job<'a> = &'a (dyn Fn(usize) + Sync);

struct Shared {
    /// A helper holds this for reading while it is in the job.
    job: RwLock<Option<Job<'static>>>,
    /// Whether each helper has been called since it last looked.
    called: Vec<OwnLine<AtomicBool>>,
    /// Whether the latest job is so short that a wake-up would count beside it.
    is_brief: AtomicBool,
    stopping: AtomicBool,
}

#[repr(align(128))]
struct OwnLine<T>(T);

pub(crate) struct Pool {
    shared: Arc<Shared>,
    helpers: Vec<thread::JoinHandle<()>>,
    /// Held by the caller whose job is posted. Any other caller works alone.
    turn: Mutex<()>,
}

struct Task<I, O> {
    claimed: AtomicBool,
    /// The input, and then the output.
    data: Mutex<(Option<I>, Option<O>)>,
}

impl Pool {
    pub(crate) fn new(helpers: usize) -> Self {
        let shared = Arc::new(Shared {
            job: RwLock::new(None),
            called: (0..helpers).map(|_| OwnLine(AtomicBool::new(false))).collect(),
            is_brief: AtomicBool::new(false),
            stopping: AtomicBool::new(false),
        });
        let spawn = |number| {
            let shared = shared.clone();
            let builder = thread::Builder::new().name(format!("execute-{number}"));
            // Fewer helpers only make for slower blocks.
            builder.spawn(move || shared.help(number)).ok()
        };
        Self { helpers: (1..=helpers).map_while(spawn).collect(), shared, turn: Mutex::new(()) }
    }

    pub(crate) fn helpers(&self) -> usize {
        self.helpers.len()
    }

    /// If it `is_brief`, threads stay awake for the next step.
    pub(crate) fn map<I: Send, O: Send>(
        &self,
        (helpers, is_brief): (usize, bool),
        items: impl IntoIterator<Item = I>,
        work: impl Fn(I) -> O + Sync,
    ) -> Vec<O> {
        if helpers == 0 {
            return items.into_iter().map(work).collect();
        }
        let task = |item| {
            OwnLine(Task { claimed: AtomicBool::new(false), data: Mutex::new((Some(item), None)) })
        };
        let tasks: Vec<_> = items.into_iter().map(task).collect();
        let threads = tasks.len().clamp(1, helpers + 1);
        self.run((threads - 1, is_brief), &|number| {
            let own = tasks.iter().skip(number).step_by(threads);
            for OwnLine(task) in own.chain(&tasks) {
                if !task.claimed.load(Relaxed) && !task.claimed.swap(true, Relaxed) {
                    let mut data = ignore_poison(task.data.lock());
                    data.1 = Some(work(data.0.take().expect("a task is claimed once")));
                }
            }
        });
        let output = |OwnLine(task): OwnLine<Task<I, O>>| ignore_poison(task.data.into_inner()).1;
        tasks.into_iter().map(|task| output(task).expect("a task panicked")).collect()
    }

    /// Runs `job` here and on up to `helpers` other threads, and returns once all have left it.
    fn run(&self, (helpers, is_brief): (usize, bool), job: Job<'_>) {
        // A lock that an earlier caller's panic has poisoned is taken all the same.
        let turn = self.turn.try_lock();
        if matches!(turn, Err(TryLockError::WouldBlock)) {
            return job(0);
        }
        #[expect(
            unsafe_code,
            reason = "starting scoped threads for every step costs more than the step"
        )]
        // SAFETY: Only the lifetime changes. Helpers use the reference under the read lock alone,
        // and `Posting` removes it under the write lock before this function returns or unwinds.
        let lent = unsafe { std::mem::transmute::<Job<'_>, Job<'static>>(job) };
        self.shared.is_brief.store(is_brief, Relaxed);
        let _posting = Posting(&self.shared);
        *ignore_poison(self.shared.job.write()) = Some(lent);
        self.call(helpers);
        job(0);
    }

    fn call(&self, helpers: usize) {
        for (OwnLine(called), helper) in self.shared.called.iter().zip(&self.helpers).take(helpers)
        {
            // A store would do, but loom cannot order one against the helper's swap.
            called.swap(true, Release);
            helper.thread().unpark();
        }
    }
}

impl Drop for Pool {
    fn drop(&mut self) {
        self.shared.stopping.store(true, Relaxed);
        self.call(self.helpers());
        for helper in self.helpers.drain(..) {
            // A helper's panic has already been passed on by `map`.
            let _ = helper.join();
        }
    }
}

impl Shared {
    fn help(&self, number: usize) {
        let OwnLine(called) = &self.called[number - 1];
        loop {
            linger(|| !self.is_brief.load(Relaxed) || called.load(Relaxed));
            while !called.swap(false, Acquire) {
                thread::park();
            }
            if self.stopping.load(Relaxed) {
                return;
            }
            if let Some(job) = &*ignore_poison(self.job.read()) {
                job(number);
            }
        }
    }
}

/// A job's presence in [`Shared::job`], which ends even if the job panics.
struct Posting<'a>(&'a Shared);

impl Drop for Posting<'_> {
    fn drop(&mut self) {
        linger(|| !self.0.is_brief.load(Relaxed) || self.0.job.try_write().is_ok());
        *ignore_poison(self.0.job.write()) = None;
    }
}

fn ignore_poison<T>(result: Result<T, PoisonError<T>>) -> T {
    result.unwrap_or_else(PoisonError::into_inner)
}
