//! Tries to close an honest lane with copies of members' envelopes, which nobody will pay for.
//!
//! It sees envelopes in others' batches before they commit, and sooner still as a lead or a standby. It
//! hands them to an honest validator's API under three names: none, its own, and that of a member who is
//! in league with it. Each of the gang has one victim, since the rules refill the lanes' credit as soon
//! as more than f are short of it.

use std::{sync::Arc, time::Duration};

use anyhow::{Context, Result};
use axum::{
    Router,
    body::{Body, to_bytes},
    extract::Request,
    http::Method,
    middleware::{self, Next},
};
use bytes::Bytes;
use tallyrun_client::{Client, Config, Signer, Verifier};
use tallyrun_consensus::{Message, Now};
use tallyrun_node::{Hooks, Interceptor, Outgoing};
use tallyrun_protocol::{Envelope, Genesis, PartyId, ValidatorId, development};
use tokio::sync::{Semaphore, mpsc};

use super::{Conduct, false_standby, groups};

/// A copy is of use only while it is fresh, so few are kept.
const WAITING: usize = 64;
/// With these, each name hands over up to 320 copies a second, and needs no answer.
const AT_ONCE: usize = 32;
const HANG_UP: Duration = Duration::from_millis(100);

struct Eavesdropper(mpsc::Sender<Bytes>);

impl Interceptor for Eavesdropper {
    fn received(&mut self, _: Now, _: ValidatorId, message: &Message) {
        if let Message::Batch(batch) = message {
            batch.envelopes.iter().for_each(|envelope| drop(self.0.try_send(envelope.clone())));
        }
    }

    fn send(&mut self, _: Now, outgoing: Vec<Outgoing>) -> Vec<Outgoing> {
        outgoing
    }

    fn deadline(&self) -> Option<u64> {
        None
    }
}

pub(crate) fn hooks(
    me: ValidatorId,
    genesis: &Genesis,
    gang: &[ValidatorId],
    apis: &[String],
) -> Result<Hooks> {
    let rank = gang.iter().filter(|&&accomplice| accomplice < me).count();
    let mut honest = (0..).zip(apis).filter(|(seat, _)| !gang.contains(&ValidatorId(*seat)));
    let (_, victim) = honest.nth(rank).context("a copier needs a victim")?;
    let member = development::party_key(PartyId(u64::from(me.0) % development::MEMBERS));
    let names: [Option<Arc<dyn Signer>>; 3] =
        [None, Some(Arc::new(development::validator_keys(me).identity)), Some(Arc::new(member))];
    let verifier = Verifier::new(genesis)?;
    let client = |reader| Client::new(verifier.clone(), Config { reader, ..Config::new([victim]) });
    let clients = names.into_iter().map(client).collect::<Result<_, _>>()?;

    let (seen, copies) = mpsc::channel(WAITING);
    let eavesdropper = Eavesdropper(seen.clone());
    let wrap = move |router: Router| {
        tokio::spawn(hand_over(copies, clients));
        let note = move |request, next| note(seen.clone(), request, next);
        false_standby::wrap(router, Conduct::Quiet).layer(middleware::from_fn(note))
    };
    Ok(Hooks {
        messages: Some(Box::new(eavesdropper)),
        router: Some(Box::new(wrap)),
        ..Hooks::default()
    })
}

async fn note(seen: mpsc::Sender<Bytes>, request: Request, next: Next) -> axum::response::Response {
    if request.method() != Method::POST {
        return next.run(request).await;
    }
    let (head, body) = request.into_parts();
    let sent = to_bytes(body, usize::MAX).await.unwrap_or_default();
    if head.uri.path() == groups::SUBMISSIONS {
        groups::envelopes_in(&sent).for_each(|envelope| drop(seen.try_send(envelope)));
    } else {
        drop(seen.try_send(sent.clone()));
    }
    next.run(Request::from_parts(head, Body::from(sent))).await
}

async fn hand_over(mut copies: mpsc::Receiver<Bytes>, clients: Vec<Client>) {
    let names =
        Vec::from_iter(clients.into_iter().map(|at| (at, Arc::new(Semaphore::new(AT_ONCE)))));
    for (client, turns) in names.iter().cycle() {
        let Some(copy) = copies.recv().await else { return };
        if let Ok(turn) = turns.clone().try_acquire_owned()
            && let Ok(envelope) = Envelope::parse(copy)
        {
            let client = client.clone();
            tokio::spawn(async move {
                client.submit(&envelope, HANG_UP).await;
                drop(turn);
            });
        }
    }
}
