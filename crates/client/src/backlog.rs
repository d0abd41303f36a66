//! Asks about all of a client's expired envelopes, with one request open at each validator.
//!
//! An outage leaves a backlog of them with every member, and each takes the statements of a quorum. Each
//! validator is led through the whole backlog, a group at a time. So a busy one is asked slowly, and a slow or
//! lying one holds up only itself.

use std::{
    collections::BTreeMap,
    mem,
    sync::{Arc, Weak},
    time::Duration,
};

use tallyrun_protocol::{
    Committee, Epoch, Outline,
    api::{
        Code, Fate, Problem,
        group::{MAX_ITEMS, Subject},
    },
    codec,
};
use tokio::{
    sync::Notify,
    task::JoinSet,
    time::{Instant, timeout, timeout_at},
};

use crate::{
    Client, Failure, Question,
    exchange::TRANSFER,
    fates::path_of_fate,
    inquiry::Inquiry,
    link::LAST_ANSWER,
    locks::Mutex,
    reports::{self, Reports},
};

/// The least time for a pass through the backlog. About then a block is certified that is later than an expiry.
const PASS: Duration = Duration::from_millis(500);
/// An envelope whose verdict is not in sight is asked about in one of so many passes.
const LONGEST_STRIDE: u64 = 8;

/// Shared by its inquiries. It stops asking when the last of them has ended.
pub(crate) struct Backlog {
    list: Arc<List>,
    _askers: JoinSet<()>,
}

#[derive(Default)]
struct List {
    state: Mutex<State>,
    grown: Notify,
}

#[derive(Default)]
struct State {
    /// By the order in which they have joined.
    items: BTreeMap<u64, Item>,
    next_number: u64,
}

#[derive(Clone)]
struct Item {
    inquiry: Arc<Inquiry>,
    outline: Outline,
    joined: Instant,
}

/// An inquiry's place in the backlog, until this is dropped.
pub(crate) struct Listed {
    backlog: Arc<Backlog>,
    number: u64,
}

impl Drop for Listed {
    fn drop(&mut self) {
        self.backlog.list.state.lock().items.remove(&self.number);
    }
}

impl Backlog {
    pub(crate) fn join(client: &Client, inquiry: Arc<Inquiry>, outline: Outline) -> Listed {
        let mut current = client.0.backlog.lock();
        let backlog = Weak::upgrade(&current).unwrap_or_else(|| {
            let list = Arc::<List>::default();
            let asker = |validator| keep_asking(client.clone(), list.clone(), validator);
            Arc::new(Self { _askers: client.places().into_iter().map(asker).collect(), list })
        });
        *current = Arc::downgrade(&backlog);
        let mut state = backlog.list.state.lock();
        let number = state.next_number;
        state.next_number += 1;
        state.items.insert(number, Item { inquiry, outline, joined: Instant::now() });
        drop(state);
        backlog.list.grown.notify_waiters();
        Listed { backlog, number }
    }
}

impl Item {
    fn is_due_again(&self, validator: usize, pass: u64, latest: &Committee) -> bool {
        let stated = self.inquiry.epoch_of_statement(validator);
        let is_in_sight = self.inquiry.statements() > latest.max_faulty();
        pass.is_multiple_of(stride(stated, latest.epoch(), is_in_sight, self.joined.elapsed()))
    }
}

/// In one of how many passes a validator is asked. `stated` is the epoch of its last statement of the expiry.
///
/// While the chain stands still, a backlog only grows, so it is asked about ever more rarely. But once an honest
/// validator has stated the expiry, a quorum's statements must be had before the epoch ends. One that has given its
/// own is asked again only because it may have news of a later epoch.
fn stride(stated: Option<Epoch>, latest: Epoch, is_in_sight: bool, age: Duration) -> u64 {
    match stated {
        Some(epoch) if epoch < latest => 1,
        Some(_) => LONGEST_STRIDE,
        None if is_in_sight => 1,
        None => (age.as_secs() / 2).next_power_of_two().min(LONGEST_STRIDE),
    }
}

async fn keep_asking(client: Client, list: Arc<List>, validator: usize) {
    let mut first_unasked = 0;
    for pass in 0.. {
        let earliest_end = Instant::now() + PASS;
        let last_number = list.state.lock().next_number;
        let mut next = 0;
        while next < last_number || Instant::now() < earliest_end {
            let grown = list.grown.notified();
            let latest = client.committee();
            let is_due = |&(&number, item): &(&u64, &Item)| {
                number >= first_unasked || item.is_due_again(validator, pass, &latest)
            };
            let mut group = Vec::new();
            {
                let state = list.state.lock();
                for (number, item) in state.items.range(next..).filter(is_due).take(MAX_ITEMS) {
                    group.push(item.clone());
                    next = number + 1;
                }
                if group.len() < MAX_ITEMS {
                    next = state.next_number;
                }
            }
            first_unasked = first_unasked.max(next);
            match &group[..] {
                [] => _ = timeout_at(earliest_end, grown).await,
                [only] => hear(&client, validator, only, None).await,
                _ => ask_about_group(&client, validator, &group).await,
            }
        }
    }
}

async fn ask_about_group(client: &Client, validator: usize, group: &[Item]) {
    let link = &client.0.links[validator];
    let subject = |item: &Item| Subject { expiry: item.outline.expiry, body: item.outline.body };
    let asking = async {
        client.keep_confirmed()?;
        Reports::on(link, "/v1/inquiries", group.iter().map(subject).collect(), true).await
    };
    let mut reports = timeout(TRANSFER, asking).await.unwrap_or_else(|_| Err(link.timed_out()));
    let mut has_met_an_end = false;
    for item in group {
        let report = match &mut reports {
            Ok(reports) => {
                timeout(TRANSFER, reports.next()).await.unwrap_or_else(|_| Err(link.timed_out()))
            }
            Err(failure) => Err(failure.clone()),
        };
        if let Err(failure) = &report {
            reports = Err(failure.clone());
        }
        let body = report.and_then(reports::body_of);
        // Each would be asked about alone, after a pause. The first is, and the rest wait for a later pass.
        let is_stale = body.as_ref().is_ok_and(|body| rests_on_retired_keys(client, body));
        if !(is_stale && mem::replace(&mut has_met_an_end, true)) {
            hear(client, validator, item, Some(body)).await;
        }
    }
    // An answer that is read to its end leaves its connection fit for the next.
    if let Ok(mut reports) = reports {
        timeout(LAST_ANSWER, reports.next()).await.ok();
    }
}

fn rests_on_retired_keys(client: &Client, report: &[u8]) -> bool {
    let epochs = client.verifier().epochs();
    match codec::decode(report) {
        Ok(Fate::Certified(result)) => epochs.newer_basis(&result.proof).is_some(),
        Ok(Fate::Expired(statement)) => epochs.end_of(statement.epoch).is_some(),
        _ => false,
    }
}

async fn hear(
    client: &Client,
    validator: usize,
    Item { inquiry, outline, .. }: &Item,
    heard: Option<Result<bytes::Bytes, Failure>>,
) {
    if !inquiry.is_over() {
        let path = path_of_fate(inquiry.id, Some(*outline), "none");
        let ask = |question, heard| {
            client.ask_fate(validator, question, heard, inquiry.id, Some(outline.expiry))
        };
        let fate = match (ask(Question::Get(&path), heard).await, &inquiry.submitted) {
            // Where reads are closed, one who sends the envelope is still told its result.
            (
                Err(closed @ Failure::Refused(Problem { code: Code::Forbidden, .. })),
                Some(envelope),
            ) => {
                match ask(Question::Submit(envelope), None).await {
                    // Only a read brings a statement of expiry, so the want of a pass is the reason.
                    Err(Failure::Refused(Problem { code: Code::Expired, .. })) => Err(closed),
                    fate => fate,
                }
            }
            (fate, _) => fate,
        };
        inquiry.hear(client, validator, fate);
        // A group's signatures take milliseconds to check.
        tokio::task::yield_now().await;
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn whoever_a_proof_of_expiry_waits_for_is_asked_in_every_pass() {
        let stride = |stated, is_in_sight| stride(stated, Epoch(5), is_in_sight, PASS * 100);
        assert_eq!([stride(Some(Epoch(4)), false), stride(None, true)], [1, 1]);
        assert_eq!([stride(Some(Epoch(5)), true), stride(None, false)], [LONGEST_STRIDE; 2]);
    }
}
