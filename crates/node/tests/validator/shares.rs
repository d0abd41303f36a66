//! A member's share reaches its counterparties, whichever validators the two ask.

use std::{collections::BTreeMap, sync::Arc};

use tallyrun_client::{Client, Config, Shares, Verifier, now};
use tallyrun_protocol::{
    PartyId,
    api::{
        Code,
        share::{Exchange, Share},
    },
    codec,
    development::party_key,
};
use tokio::io::AsyncReadExt;

use crate::network::{Network, eventually, parse};

fn member(network: &Network, party: u64, home: usize) -> Shares {
    let urls = network.layout.validators.iter().map(|site| site.api_url());
    let verifier = Verifier::new(&network.layout.genesis).unwrap();
    let shares = Shares::new(Client::new(verifier, Config { home, ..Config::new(urls) }).unwrap());
    let exchanging = shares.clone();
    tokio::spawn(
        async move { exchanging.exchange(Some(Arc::new(party_key(PartyId(party))))).await },
    );
    shares
}

async fn post(network: &Network, validator: usize, own: Option<Share>) -> Vec<Share> {
    let body = codec::encode(&Exchange { own, ..Exchange::default() });
    let mut socket = network.send(validator, "POST /v1/shares HTTP/1.0", &body).await;
    let mut answer = Vec::new();
    socket.read_to_end(&mut answer).await.unwrap();
    let head = answer.windows(4).position(|bytes| bytes == b"\r\n\r\n").unwrap();
    codec::decode(&answer[head + 4..]).unwrap()
}

#[tokio::test]
async fn counterparties_hear_of_a_share_and_of_its_end_also_without_their_homes() {
    let mut network = Network::running(4).await;
    network.stop(0);
    let [held_back, other] = [(1, 1), (2, 0)].map(|(party, home)| member(&network, party, home));
    for (part, heard) in [(1_000, [(PartyId(1), 1_000)].into()), (Share::WHOLE, BTreeMap::new())] {
        eventually(async || {
            held_back.swap(part, true);
            (other.swap(Share::WHOLE, true) == heard).then_some(())
        })
        .await;
    }
}

#[tokio::test]
async fn validators_pass_on_only_the_shares_that_their_parties_have_signed() {
    let network = Network::running(4).await;
    let share = |party, signer| {
        let (party, time) = (PartyId(party), now());
        let claim = Share::claim(network.layout.genesis.network(), party, time, 7);
        Some(Share { party, time, part: 7, signature: party_key(PartyId(signer)).sign(&claim) })
    };
    let heard = eventually(async || {
        for own in [share(2, 1), share(1 << 40, 1), share(1, 1)] {
            post(&network, 0, own).await;
        }
        Some(post(&network, 3, None).await).filter(|heard| !heard.is_empty())
    });
    assert!(matches!(heard.await[..], [Share { party: PartyId(1), part: 7, .. }]));

    for (bytes, code) in [(1, Code::BadRequest), (Exchange::MAX_BYTES + 1, Code::Oversized)] {
        let answer = network.exchange(0, "POST /v1/shares HTTP/1.0", &vec![9; bytes]).await;
        assert_eq!(parse::<()>(answer), Err(code));
    }
}
