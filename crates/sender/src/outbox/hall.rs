//! Where an outbox's calls wait unsigned. It goes on turning them back while the desk waits for the network.

use std::{
    collections::HashMap,
    sync::Arc,
    task::{Context, Poll, Waker},
};

use tallyrun_client::{Client, Signer, locks::Mutex};
use tokio::{sync::mpsc, time::sleep};

use super::{Job, Keys, OutboxError};
use crate::{
    Patience,
    queue::{Queue, REVIEW},
};

/// So many calls are let in at a time.
const AT_ONCE: usize = 4_096;

pub(super) struct Hall(Mutex<State>);

struct State {
    queue: Queue<Job>,
    /// A call is told that nothing has left only if that holds for its key. So a key that has run, or for which
    /// another call waits or may have been signed, is never turned back. These count those calls.
    ran: Keys,
    open: HashMap<[u8; 16], u64>,
    turns_back: bool,
    has_ended: bool,
    desk: Option<Waker>,
}

impl Hall {
    pub(super) fn new(client: Client, patience: Patience, ran: Keys) -> Self {
        Self(Mutex::new(State {
            queue: Queue::new(client, patience),
            ran,
            open: HashMap::new(),
            turns_back: patience != Patience::default(),
            has_ended: false,
            desk: None,
        }))
    }

    /// Never ends. The `signer` announces the member's share.
    pub(super) async fn keep(
        &self,
        mut calls: mpsc::UnboundedReceiver<Job>,
        signer: Option<Arc<dyn Signer>>,
    ) {
        let exchange = self.0.lock().queue.exchange_shares(signer);
        let door = async {
            loop {
                let (is_open, has_reviews) = {
                    let state = self.0.lock();
                    (!state.has_ended, state.turns_back && state.queue.first().is_some())
                };
                let mut jobs = Vec::new();
                tokio::select! {
                    count = calls.recv_many(&mut jobs, AT_ONCE), if is_open => {
                        self.0.lock().has_ended = count == 0;
                    }
                    () = sleep(REVIEW), if has_reviews => {}
                    else => std::future::pending().await,
                }
                self.0.lock().let_in(jobs);
            }
        };
        tokio::join!(exchange, door);
    }

    /// Nothing once the outbox has been dropped, and no call is left.
    pub(super) fn poll_next(&self, context: &mut Context) -> Poll<Option<Job>> {
        let mut state = self.0.lock();
        match state.queue.pop() {
            Some((job, _)) => Poll::Ready(Some(job)),
            None if state.has_ended => Poll::Ready(None),
            None => {
                state.desk = Some(context.waker().clone());
                Poll::Pending
            }
        }
    }

    pub(super) fn take_all(&self) -> Vec<Job> {
        let mut state = self.0.lock();
        std::iter::from_fn(|| Some(state.queue.pop()?.0)).collect()
    }

    pub(super) fn has_run(&self, id: &[u8; 16]) {
        self.0.lock().open.remove(id);
    }
}

impl State {
    fn let_in(&mut self, jobs: Vec<Job>) {
        let Self { queue, ran, open, turns_back, .. } = self;
        let is_new = |job: &Job| {
            *turns_back && {
                let calls = open.entry(job.id).or_default();
                *calls += 1;
                *calls == 1 && !ran.lock().contains_key(&job.id)
            }
        };
        queue.extend(jobs, is_new);
        for (job, why) in queue.turned_back() {
            let calls = open.remove(&job.id).unwrap_or(0);
            if calls > 1 {
                open.insert(job.id, calls - 1);
            }
            // Another copy's turn with this key may have been recovered meanwhile.
            if ran.lock().contains_key(&job.id) {
                queue.extend([job], |_| false);
            } else {
                job.answer.send(Err(OutboxError::TurnedBack(why))).ok();
            }
        }
        self.desk.take().inspect(|desk| desk.wake_by_ref());
    }
}
