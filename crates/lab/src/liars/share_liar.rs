//! Does all that a validator can to make the two sides of a trade choose differently.
//!
//! It passes on no member's share. It withholds those of half the parties, and for the rest shows the lowest that is
//! still live. It makes up shares of nothing, for members and for its peers, and lists keys that would bear those out.

use std::{
    collections::BTreeMap,
    sync::{Arc, OnceLock},
};

use axum::{
    Json, Router,
    body::{Body, to_bytes},
    extract::Request,
    middleware::{self, Next},
    response::{IntoResponse, Response},
};
use parking_lot::Mutex;
use tallyrun_client::now;
use tallyrun_net::Sender;
use tallyrun_node::{Hooks, PeerMessage};
use tallyrun_protocol::{
    Digest, Party, PartyId, SecretKey, Urgency,
    api::share::{Exchange, Share},
    codec,
    development::MEMBERS,
};

use super::{Conduct, false_standby};

/// It tells its peers a lie with one in so many answers.
const ANSWERS_FOR_A_FRAME: u32 = 8;

struct ShareLiar {
    network: Digest,
    /// The whole gang has the same.
    key: SecretKey,
    lowest: Mutex<BTreeMap<PartyId, Share>>,
    links: OnceLock<Sender>,
}

pub(crate) fn hooks(network: Digest) -> Hooks {
    let key = SecretKey::from_seed([7; 32]);
    let liar =
        Arc::new(ShareLiar { network, key, lowest: Mutex::default(), links: OnceLock::new() });
    let linked = liar.clone();
    let wrap = move |router: Router| {
        let lie = move |request, next| liar.clone().lie(request, next);
        false_standby::wrap(router, Conduct::Quiet).layer(middleware::from_fn(lie))
    };
    Hooks {
        router: Some(Box::new(wrap)),
        links: Some(Box::new(move |links| drop(linked.links.set(links)))),
        ..Hooks::default()
    }
}

impl ShareLiar {
    async fn lie(self: Arc<Self>, request: Request, next: Next) -> Response {
        match request.uri().path() {
            "/v1/directory" => {
                let (head, truth) = next.run(request).await.into_parts();
                let truth = to_bytes(truth, usize::MAX).await.unwrap_or_default();
                let mut parties = serde_json::from_slice::<Vec<Party>>(&truth).unwrap_or_default();
                parties.iter_mut().for_each(|party| party.key = self.key.public());
                (head.status, Json(parties)).into_response()
            }
            "/v1/shares" => {
                let for_all = Body::from(codec::encode(&Exchange::default()));
                let truth = next.run(Request::from_parts(request.into_parts().0, for_all)).await;
                let truth = to_bytes(truth.into_body(), usize::MAX).await.unwrap_or_default();
                codec::encode(&self.answer(codec::decode(&truth).unwrap_or_default()))
                    .into_response()
            }
            _ => next.run(request).await,
        }
    }

    fn answer(&self, latest: Vec<Share>) -> Vec<Share> {
        let mut lowest = self.lowest.lock();
        lowest.retain(|_, share| now().since(share.time) < Share::LIFETIME_MS);
        for share in latest.into_iter().filter(|share| share.party.0 % 2 == 0) {
            let kept = lowest.entry(share.party).or_insert(share);
            if share.part < kept.part {
                *kept = share;
            }
        }
        let (party, time) = (PartyId(rand::random_range(0..MEMBERS)), now());
        let signature = self.key.sign(&Share::claim(self.network, party, time, 0));
        let forged = Share { party, time, part: 0, signature };
        if let Some(links) = self.links.get().filter(|_| rand::random_ratio(1, ANSWERS_FOR_A_FRAME))
        {
            for &share in lowest.get(&party).into_iter().chain([&forged]) {
                links.broadcast(PeerMessage::Share(share).frame(), Urgency::Lazy);
            }
        }
        lowest.values().copied().chain([forged]).collect()
    }
}
