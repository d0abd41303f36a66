//! The collaborative scheduler (the paper's Algorithms 4 and 5).

use std::sync::atomic::{AtomicBool, AtomicUsize, Ordering::SeqCst};

use parking_lot::Mutex;

#[derive(Clone, Copy, PartialEq, Eq)]
pub struct Version {
    pub transaction: usize,
    pub incarnation: u32,
}

#[derive(Clone, Copy)]
pub enum Task {
    Execute(Version),
    Validate(Version),
}

#[derive(Clone, Copy, PartialEq, Eq)]
enum Status {
    Ready,
    Executing,
    Executed,
    Aborting,
}

/// On a cache line of its own.
#[derive(Default)]
#[repr(align(128))]
struct Padded<T>(T);

#[derive(Default)]
pub struct Scheduler {
    execution_index: Padded<AtomicUsize>,
    validation_index: Padded<AtomicUsize>,
    decreases: Padded<AtomicUsize>,
    active_tasks: Padded<AtomicUsize>,
    done: Padded<AtomicBool>,
    status: Vec<Mutex<(u32, Status)>>,
    dependents: Vec<Mutex<Vec<usize>>>,
}

impl Scheduler {
    pub fn new(transactions: usize) -> Self {
        Self {
            status: (0..transactions).map(|_| Mutex::new((0, Status::Ready))).collect(),
            dependents: (0..transactions).map(|_| Mutex::default()).collect(),
            ..Self::default()
        }
    }

    pub fn is_done(&self) -> bool {
        self.done.0.load(SeqCst)
    }

    pub fn next_task(&self) -> Option<Task> {
        let validates = self.validation_index.0.load(SeqCst) < self.execution_index.0.load(SeqCst);
        let index = if validates { &self.validation_index.0 } else { &self.execution_index.0 };
        if index.load(SeqCst) >= self.status.len() {
            self.check_done();
            return None;
        }
        self.active_tasks.0.fetch_add(1, SeqCst);
        let transaction = index.fetch_add(1, SeqCst);
        let task = if validates {
            self.try_validate(transaction)
        } else {
            self.try_incarnate(transaction)
        };
        task.or_else(|| self.end_task())
    }

    fn end_task(&self) -> Option<Task> {
        self.active_tasks.0.fetch_sub(1, SeqCst);
        None
    }

    fn check_done(&self) {
        let decreases = self.decreases.0.load(SeqCst);
        let lowest = self.execution_index.0.load(SeqCst).min(self.validation_index.0.load(SeqCst));
        if lowest >= self.status.len()
            && self.active_tasks.0.load(SeqCst) == 0
            && decreases == self.decreases.0.load(SeqCst)
        {
            self.done.0.store(true, SeqCst);
        } else {
            std::thread::yield_now();
        }
    }

    fn decrease(&self, index: &Padded<AtomicUsize>, to: usize) {
        index.0.fetch_min(to, SeqCst);
        self.decreases.0.fetch_add(1, SeqCst);
    }

    fn try_validate(&self, transaction: usize) -> Option<Task> {
        let (incarnation, status) = *self.status.get(transaction)?.lock();
        (status == Status::Executed).then_some(Task::Validate(Version { transaction, incarnation }))
    }

    fn try_incarnate(&self, transaction: usize) -> Option<Task> {
        let mut status = self.status.get(transaction)?.lock();
        (status.1 == Status::Ready).then(|| {
            status.1 = Status::Executing;
            Task::Execute(Version { transaction, incarnation: status.0 })
        })
    }

    fn set_ready(&self, transaction: usize) {
        let mut status = self.status[transaction].lock();
        *status = (status.0 + 1, Status::Ready);
    }

    /// Returns false if the blocker has finished in the meantime.
    pub fn add_dependency(&self, transaction: usize, blocker: usize) -> bool {
        let mut dependents = self.dependents[blocker].lock();
        if self.status[blocker].lock().1 == Status::Executed {
            return false;
        }
        self.status[transaction].lock().1 = Status::Aborting;
        dependents.push(transaction);
        drop(dependents);
        self.end_task();
        true
    }

    pub fn finish_execution(&self, version: Version, wrote_new_key: bool) -> Option<Task> {
        let transaction = version.transaction;
        self.status[transaction].lock().1 = Status::Executed;
        let dependents = std::mem::take(&mut *self.dependents[transaction].lock());
        dependents.iter().for_each(|&dependent| self.set_ready(dependent));
        if let Some(&lowest) = dependents.iter().min() {
            self.decrease(&self.execution_index, lowest);
        }
        if self.validation_index.0.load(SeqCst) > transaction {
            if !wrote_new_key {
                return Some(Task::Validate(version));
            }
            self.decrease(&self.validation_index, transaction);
        }
        self.end_task()
    }

    pub fn try_abort(&self, version: Version) -> bool {
        let mut status = self.status[version.transaction].lock();
        let is_current = *status == (version.incarnation, Status::Executed);
        if is_current {
            status.1 = Status::Aborting;
        }
        is_current
    }

    pub fn finish_validation(&self, transaction: usize, aborted: bool) -> Option<Task> {
        if aborted {
            self.set_ready(transaction);
            self.decrease(&self.validation_index, transaction + 1);
            if self.execution_index.0.load(SeqCst) > transaction {
                return self.try_incarnate(transaction).or_else(|| self.end_task());
            }
        }
        self.end_task()
    }
}
