//! Each envelope of a group fares as it would alone.

use bytes::BytesMut;
use futures::future::join_all;
use serde::Serialize;
use tallyrun_client::Verdict;
use tallyrun_protocol::{
    Envelope, Signature,
    api::{
        Code, Fate, Problem,
        group::{Group, MAX_ITEMS, Offer, Report, ReportKind, Subject},
    },
    codec,
    timing::{OLDEST_HOLD_MS, SHORTEST_HOLD_MS},
};
use tokio::io::AsyncReadExt;

use crate::network::{Network, PATIENCE, eventually};

type Said = Vec<Result<Fate, Code>>;

/// All that the validator reports on each item.
pub(crate) async fn reports<T: Serialize, const N: usize>(
    network: &Network,
    validator: usize,
    path: &str,
    items: [T; N],
) -> [Said; N] {
    let body = codec::encode(&Group(items.into()));
    let mut socket = network.send(validator, &format!("POST /v1/{path} HTTP/1.0"), &body).await;
    let mut answer = Vec::new();
    socket.read_to_end(&mut answer).await.unwrap();
    let head = answer.windows(4).position(|bytes| bytes == b"\r\n\r\n").unwrap();
    let mut stream = BytesMut::from(&answer[head + 4..]);
    let mut said = [const { Vec::new() }; N];
    while let Some(Report { place, kind, body }) = Report::take(&mut stream).unwrap() {
        said[usize::from(place)].push(match kind {
            ReportKind::Refusal => Err(serde_json::from_slice::<Problem>(&body).unwrap().code),
            ReportKind::Interim | ReportKind::Last => Ok(codec::decode(&body).unwrap()),
        });
    }
    said
}

pub(crate) fn offer(envelope: &Envelope, age_ms: u64) -> Offer {
    Offer { age_ms, envelope: envelope.bytes().clone() }
}

fn ends_with_result_of(said: &Said, envelope: &Envelope) -> bool {
    matches!(said.last(), Some(Ok(Fate::Certified(proven))) if proven.result.envelope == envelope.id())
}

#[tokio::test]
async fn a_bad_envelope_spoils_no_other_in_its_group() {
    let network = Network::running(4).await;
    let [good, other] = [1, 2].map(|quantity| network.payment(quantity, 100_000));
    let forged = Envelope::new(other.content().clone(), vec![Signature([1; 64])]).unwrap();
    let junk = Offer { age_ms: 0, envelope: "junk".into() };
    let offers = [junk.clone(), offer(&forged, 0), offer(&good, 0), offer(&good, 0)];
    let [first, second, third, repeat] = reports(&network, 1, "submissions", offers).await;
    assert_eq!([first, second], [[Err(Code::Malformed)], [Err(Code::BadSignature)]]);
    assert!(ends_with_result_of(&third, &good) && ends_with_result_of(&repeat, &good));

    let too_many = codec::encode(&Group(vec![junk; MAX_ITEMS + 1]));
    let (succeeded, body) = network.exchange(1, "POST /v1/submissions HTTP/1.0", &too_many).await;
    assert!(!succeeded && body.contains("bad_request"), "{body}");
}

#[tokio::test]
async fn a_group_of_holds_reports_a_rescue_and_then_its_result() {
    let network = Network::running(4).await;
    let [ordered, left_out] = [1, 2].map(|quantity| network.payment(quantity, 100_000));
    network.settle(0, &ordered).await;
    let offers = [offer(&ordered, 200), offer(&left_out, 200)];
    let [first, second] =
        reports(&network, 1, "submissions?hold=true&timeout_ms=60000", offers).await;
    assert!(ends_with_result_of(&first, &ordered) && !first.contains(&Ok(Fate::Pending)));
    assert!(ends_with_result_of(&second, &left_out) && second[0] == Ok(Fate::Pending));
}

#[tokio::test]
async fn the_holds_of_a_group_end_one_by_one_as_their_lead_orders_them() {
    let network = Network::running(4).await;
    let [first, left_out, second] = [1, 2, 3].map(|quantity| network.payment(quantity, 100_000));
    let offers = [&first, &left_out, &second].map(|envelope| offer(envelope, 0));
    let holding = reports(&network, 1, "submissions?hold=true&timeout_ms=60000", offers);
    let leading = async {
        for envelope in [&second, &first] {
            let [said] = reports(&network, 0, "submissions", [offer(envelope, 0)]).await;
            assert!(ends_with_result_of(&said, envelope));
        }
    };
    let (said, ()) = tokio::join!(holding, leading);
    assert!(ends_with_result_of(&said[0], &first) && ends_with_result_of(&said[2], &second));
    assert!(ends_with_result_of(&said[1], &left_out) && said[1][0] == Ok(Fate::Pending));
    assert!(!said.iter().flatten().any(|fate| matches!(fate, Ok(Fate::Committed(_)))));
}

#[tokio::test]
async fn a_group_that_is_taken_but_not_ordered_in_its_time_is_pending() {
    let mut network = Network::lay_out(4);
    network.config(1).admission.max_commit_gap_ms = 60_000;
    network.start_the_rest().await;
    network.stop(2);
    network.stop(3);
    let offers = [1, 2].map(|quantity| offer(&network.payment(quantity, 100_000), 0));
    for said in reports(&network, 1, "submissions?timeout_ms=200", offers).await {
        assert_eq!(said, [Ok(Fate::Pending)]);
    }
}

#[tokio::test]
async fn no_age_makes_a_standby_admit_an_envelope_at_once() {
    let network = Network::running(4).await;
    let path =
        format!("submissions?hold=true&timeout_ms={}", (SHORTEST_HOLD_MS - OLDEST_HOLD_MS) / 4);
    let [said] = reports(&network, 1, &path, [offer(&network.payment(1, 100_000), u64::MAX)]).await;
    assert_eq!(said, [Err(Code::HoldEnded)]);
}

#[tokio::test]
async fn an_inquiry_gives_each_envelope_its_result_a_statement_or_nothing() {
    let network = Network::running(4).await;
    let envelopes = [100_000, 1, 100_000].map(|lifetime_ms| network.payment(1, lifetime_ms));
    network.settle(1, &envelopes[0]).await;
    let outlines = envelopes.each_ref().map(Envelope::outline);
    let subjects = outlines.map(|outline| Subject { expiry: outline.expiry, body: outline.body });
    eventually(async || {
        let [settled, expired, unsent] = reports(&network, 1, "inquiries", subjects).await;
        assert!(ends_with_result_of(&settled, &envelopes[0]));
        assert_eq!(unsent, [Ok(Fate::Unknown)]);
        matches!(expired[..], [Ok(Fate::Expired(stated))] if stated.envelope == envelopes[1].id())
            .then_some(())
    })
    .await;
}

#[tokio::test]
async fn a_client_with_more_than_a_group_of_each_gets_every_verdict() {
    let network = Network::running(1).await;
    let client = network.client(0);
    let lifetimes = [100_000, 0].into_iter().cycle().take(3 * MAX_ITEMS);
    let envelopes = Vec::from_iter(lifetimes.map(|lifetime_ms| network.payment(1, lifetime_ms)));
    network.settle(0, &envelopes[0]).await;
    let verdicts = join_all(envelopes.iter().map(|sent| client.submit(sent, PATIENCE))).await;
    for pair in verdicts.chunks(2) {
        assert!(matches!(pair, [Verdict::Certified(_), Verdict::Expired(_)]), "{pair:?}");
    }
}

#[tokio::test]
async fn holds_that_have_no_memory_to_go_alone_in_take_turns() {
    let mut network = Network::lay_out(1);
    network.config(0).api.limits.memory_mib = 1.try_into().unwrap();
    network.start_the_rest().await;
    let envelopes = [(); 200].map(|()| network.payment(1, 100_000));
    let offers = envelopes.each_ref().map(|envelope| offer(envelope, 0));
    let said = reports(&network, 0, "submissions?hold=true&timeout_ms=60000", offers).await;
    let mut taken = Vec::from_iter(said.iter().zip(&envelopes));
    taken.retain(|(said, _)| **said != [Err(Code::RateLimited)]);
    assert!(taken.len() > 100);
    assert!(taken.iter().all(|(said, envelope)| ends_with_result_of(said, envelope)));
}
