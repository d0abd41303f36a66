//! The scheduler's own source, compiled against loom, which tries its interleavings one by one.
//! The planted race swaps one primitive for a subtly broken one.

#![expect(clippy::duplicate_mod, reason = "the same source is built on different primitives")]

use loom::cell::UnsafeCell;
use loom::sync::atomic::{AtomicBool, Ordering};

/// Memory that tasks write without a lock, so that loom reports any access the pool fails to order.
struct Unlocked(UnsafeCell<usize>);

// SAFETY: loom checks every access, and fails the test instead of letting two of them race.
#[expect(unsafe_code)]
unsafe impl Sync for Unlocked {}

#[expect(unsafe_code)]
impl Unlocked {
    fn increment(&self) -> usize {
        // SAFETY: as above.
        self.0.with_mut(|value| unsafe {
            *value += 1;
            *value
        })
    }
}

macro_rules! scheduler_on {
    ($name:ident, $flag:ty) => {
        #[path = "../src"]
        mod $name {
            mod sync {
                pub(crate) use loom::sync::{Mutex, RwLock};
                pub(crate) use loom::thread;
                pub(crate) type AtomicBool = $flag;

                pub(crate) fn linger(_is_ready: impl Fn() -> bool) {}
            }

            mod pool;

            /// Two steps in a row, of which the second depends on the first, and then a shutdown.
            pub(crate) fn explore(helpers: usize, wanted: usize, preemptions: usize) {
                let mut model = loom::model::Builder::new();
                model.preemption_bound = Some(preemptions);
                model.check(move || {
                    let pool = std::mem::ManuallyDrop::new(pool::Pool::new(helpers));
                    let cells = [0; 3].map(|zero| super::Unlocked(super::UnsafeCell::new(zero)));
                    assert_eq!(
                        pool.map((wanted, false), &cells, super::Unlocked::increment),
                        [1, 1, 1]
                    );
                    assert_eq!(
                        pool.map((wanted, false), &cells[1..], super::Unlocked::increment),
                        [2, 2]
                    );
                    drop(std::mem::ManuallyDrop::into_inner(pool));
                });
            }
        }
    };
}

/// A flag whose swap is a load and then a store.
struct TornFlag(loom::sync::Mutex<bool>);

impl TornFlag {
    fn new(value: bool) -> Self {
        Self(value.into())
    }

    fn load(&self, _order: Ordering) -> bool {
        *self.0.lock().unwrap()
    }

    fn store(&self, value: bool, _order: Ordering) {
        *self.0.lock().unwrap() = value;
    }

    fn swap(&self, value: bool, order: Ordering) -> bool {
        let old = self.load(order);
        self.store(value, order);
        old
    }
}

scheduler_on!(sound, crate::AtomicBool);
scheduler_on!(torn, crate::TornFlag);

#[test]
fn every_task_runs_once_and_steps_never_overlap() {
    sound::explore(1, 1, 5);
    sound::explore(2, 2, 2);
    sound::explore(2, 1, 2);
}

#[test]
#[should_panic]
fn a_planted_race_on_the_flags_is_caught() {
    torn::explore(1, 1, 2);
}
