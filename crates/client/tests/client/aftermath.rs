//! New envelopes, while a client finds out what became of those that an outage has left behind.

use std::{
    future::{pending, poll_fn},
    sync::Arc,
    time::Duration,
};

use futures::future::join_all;
use http::Response;
use tallyrun_client::{Client, Verdict};
use tallyrun_protocol::{
    Digest, Entry, Envelope, Genesis, Outline, PartyId, Timestamp, Transaction,
    api::{
        Fate,
        group::{Group, Offer, Report, Subject},
    },
    codec, development,
};
use tokio::{
    io::DuplexStream,
    sync::{Barrier, Mutex, watch},
    time::{Instant, sleep},
};

use crate::{
    chain::Chain,
    simulated::{self, client, confirmed_client},
    stage::{AMPLE, envelope, expired},
};

const VALIDATORS: usize = 16;
const PROMISED: Duration = Duration::from_secs(2);
/// Each envelope of a request takes so many turns on the processor, of this length. That makes 22 a second, which was a
/// member's part when 16 validators and 100 members shared five cores.
const TURNS: usize = 5;
const TURN: Duration = Duration::from_millis(9);

/// What a validator is asked about one envelope, alone or in a group.
#[derive(Clone, Copy)]
struct Asked {
    validator: usize,
    /// In its request.
    place: u8,
    id: Digest,
    expiry: Timestamp,
    /// Whether the request lets the validator wait for the envelope's fate.
    may_wait: bool,
}

impl Asked {
    fn statement(self, chain: &Chain) -> Fate {
        expired(chain, self.validator as u16, self.id, self.expiry)
    }
}

/// Its validators take the envelopes of a request one after the other, and stop when it hangs up.
async fn client_of<F: Future<Output = Fate> + Send>(
    genesis: &Genesis,
    answer: impl Fn(Asked) -> F + Clone + Send + Sync + 'static,
) -> Client {
    let network = genesis.network();
    let serve = move |validator, socket: DuplexStream| {
        let answer = answer.clone();
        tokio::spawn(async move {
            let mut connection = h2::server::handshake(socket).await.unwrap();
            while let Some(Ok((request, mut respond))) = connection.accept().await {
                let answer = answer.clone();
                tokio::spawn(async move {
                    let is_group = !request.uri().path().starts_with("/v1/envelopes");
                    let may_wait = request.uri().path() != "/v1/inquiries"
                        && !request.uri().query().is_some_and(|query| query.contains("wait=none"));
                    let subjects = subjects_of(request, network).await?;
                    let mut stream = respond.send_response(Response::new(()), false).ok()?;
                    for ((id, expiry), place) in subjects.into_iter().zip(0..=u8::MAX) {
                        let fate = tokio::select! {
                            biased;
                            _ = poll_fn(|context| stream.poll_reset(context)) => return None,
                            fate = answer(Asked { validator, place, id, expiry, may_wait }) => fate,
                        };
                        let mut bytes = Vec::new();
                        match is_group {
                            true => Report::last(place, &Ok(fate)).append_to(&mut bytes),
                            false => bytes = codec::encode(&fate),
                        }
                        stream.send_data(bytes.into(), false).ok()?;
                    }
                    stream.send_data("".into(), true).ok()
                });
            }
        });
    };
    confirmed_client(genesis, simulated::over(genesis.validators.len(), serve)).await
}

async fn subjects_of(
    mut request: http::Request<h2::RecvStream>,
    network: Digest,
) -> Option<Vec<(Digest, Timestamp)>> {
    let mut body = Vec::new();
    while let Some(chunk) = request.body_mut().data().await {
        body.extend(chunk.ok()?);
    }
    let sent = |bytes| Envelope::parse(bytes).unwrap().outline();
    let outlines = match request.uri().path().rsplit('/').next()? {
        "envelopes" => vec![sent(body.into())],
        "submissions" => {
            let Group::<Offer>(offers) = codec::decode(&body).unwrap();
            offers.into_iter().map(|offer| sent(offer.envelope)).collect()
        }
        "inquiries" => {
            let outline = |Subject { expiry, body }| Outline { network, expiry, body };
            codec::decode::<Group<_>>(&body).unwrap().0.into_iter().map(outline).collect()
        }
        id => {
            let expiry = Timestamp(simulated::asked(request.uri().query()?, "expiry"));
            return Some(vec![(id.parse().ok()?, expiry)]);
        }
    };
    Some(outlines.iter().map(|outline| (outline.id(), outline.expiry)).collect())
}

/// A network, and an expired envelope that has settled in its chain.
fn network(validators: usize) -> (Genesis, Arc<Chain>, Envelope) {
    let genesis = development::genesis(validators as _, 100, Timestamp(0));
    let settled = long_expired(&client(&genesis, simulated::over(1, |_, _| ())));
    let mut chain = Chain::new(&genesis);
    chain.commit(&settled);
    (genesis, chain.into(), settled)
}

fn result_in(chain: &Chain, asked: Asked) -> Option<Fate> {
    chain.result(asked.id).map(|result| Fate::Certified(result.into()))
}

/// While the chain stands still, whoever waits for a fate waits for ever.
async fn while_stalled(asked: Asked, result: Option<Fate>) -> Fate {
    match result {
        None if asked.may_wait => pending().await,
        result => result.unwrap_or(Fate::Unknown),
    }
}

async fn after(delay: Duration, fate: Fate) -> Fate {
    sleep(delay).await;
    fate
}

fn long_expired(client: &Client) -> Envelope {
    let entries = vec![Entry::new(Transaction::OpenAccount { member: PartyId(0) })];
    let signed = Timestamp(client.now().0 - 300_000);
    client.sign_at(signed, entries, &[&development::party_key(PartyId(0))]).unwrap()
}

#[tokio::test(start_paused = true)]
async fn a_new_envelope_does_not_wait_behind_the_inquiries_about_expired_ones() {
    let (new, backlog) = beside_a_backlog(50, Duration::ZERO).await;
    assert!(matches!(new, Verdict::Certified(_)), "{new:?}");
    assert!(backlog.iter().all(|verdict| matches!(verdict, Verdict::Expired(_))));
}

#[tokio::test(start_paused = true)]
async fn a_new_envelope_does_not_wait_behind_a_very_long_backlog_either() {
    let (new, _) = beside_a_backlog(1_000, Duration::ZERO).await;
    assert!(matches!(new, Verdict::Certified(_)), "{new:?}");
}

#[tokio::test(start_paused = true)]
async fn an_overload_that_passes_for_a_stalled_chain_is_not_prolonged() {
    let (new, _) = beside_a_backlog(60, Duration::from_secs(7)).await;
    assert!(matches!(new, Verdict::Certified(_)), "{new:?}");
}

/// The verdicts on a new envelope, and on so many that have expired. The validators take turns on one
/// processor. Before the new one is sent, that is `busy` with other things.
async fn beside_a_backlog(length: usize, busy: Duration) -> (Verdict, Vec<Verdict>) {
    let genesis = development::genesis(VALIDATORS as _, 100, Timestamp(0));
    let new = envelope(&client(&genesis, simulated::over(VALIDATORS, |_, _| ())));
    let mut chain = Chain::new(&genesis);
    chain.commit(&new);
    let chain = Arc::new(chain);
    let processor = Arc::new(Mutex::new(()));
    let shared = processor.clone();
    let client = client_of(&genesis, move |asked| {
        let fate = result_in(&chain, asked).unwrap_or_else(|| asked.statement(&chain));
        let processor = shared.clone();
        async move {
            for _ in 0..TURNS {
                let _turn = processor.lock().await;
                sleep(TURN).await;
            }
            fate
        }
    })
    .await;
    assert!(matches!(client.submit(&new, PROMISED).await, Verdict::Certified(_)));
    assert!(matches!(client.submit(&long_expired(&client), AMPLE).await, Verdict::Expired(_)));

    let backlog = Vec::from_iter((0..length).map(|_| long_expired(&client)));
    let mut inquiries = join_all(backlog.iter().map(|old| client.submit(old, AMPLE)));
    let delivery = async {
        if !busy.is_zero() {
            let _all_of_it = processor.lock().await;
            sleep(busy).await;
        }
        sleep(PROMISED / 4).await;
        client.submit(&new, PROMISED).await
    };
    let verdict = tokio::select! {
        verdict = delivery => verdict,
        _ = &mut inquiries => panic!("the processor is too slow for that"),
    };
    (verdict, inquiries.await)
}

/// How long 100 verdicts take, if each validator's answers take as long to begin as `delay_ms` says.
async fn time_for_a_backlog(delay_ms: fn(usize) -> u64) -> Duration {
    let (genesis, chain, _) = network(VALIDATORS);
    let began = Instant::now();
    let client = client_of(&genesis, move |asked| {
        let delay = Duration::from_millis(delay_ms(asked.validator));
        after(if asked.place == 0 { delay } else { Duration::ZERO }, asked.statement(&chain))
    })
    .await;
    let backlog = Vec::from_iter((0..100).map(|_| long_expired(&client)));
    for verdict in join_all(backlog.iter().map(|old| client.lookup(old, 10 * AMPLE))).await {
        assert!(matches!(verdict, Verdict::Expired(proof) if proof.len() == 11));
    }
    began.elapsed()
}

#[tokio::test(start_paused = true)]
async fn slow_liars_do_not_hold_down_the_pace_of_inquiries() {
    let took = time_for_a_backlog(|validator| if validator < 5 { 60_000 } else { 100 }).await;
    assert!(took < Duration::from_millis(500), "{took:?}");
}

#[tokio::test(start_paused = true)]
async fn a_backlog_gets_its_verdicts_although_no_answer_is_prompt() {
    let took = time_for_a_backlog(|_| 500).await;
    assert!(took < Duration::from_secs(1), "{took:?}");
}

/// The envelopes join the backlog together, or one by one while earlier requests are open.
#[tokio::test(start_paused = true)]
async fn a_busy_validator_has_only_one_request_about_expired_envelopes_at_a_time() {
    for apart_ms in [0, 30] {
        let (genesis, chain, _) = network(4);
        let desks = Arc::new([(); 4].map(Mutex::new));
        let (count, collisions) = watch::channel(0);
        let client = client_of(&genesis, move |asked| {
            let statement = asked.statement(&chain);
            let desks = desks.clone();
            let count = count.clone();
            async move {
                let desk = desks[asked.validator].try_lock();
                count.send_modify(|count| *count += u32::from(desk.is_err()));
                after(if asked.place == 0 { PROMISED / 4 } else { TURN }, statement).await
            }
        })
        .await;
        let lookup = async |nth: u64| {
            let delay = Duration::from_millis(nth * apart_ms);
            sleep(delay).await;
            client.lookup(&long_expired(&client), 16 * PROMISED - delay).await
        };
        let verdicts = join_all((0..100).map(lookup)).await;
        assert!(verdicts.iter().all(|verdict| matches!(verdict, Verdict::Expired(_))));
        assert_eq!(*collisions.borrow(), 0);
    }
}

/// A third are silent, and the others answer only once they have all been asked.
#[tokio::test(start_paused = true)]
async fn an_expiry_is_asked_of_more_validators_at_once_than_can_be_silent() {
    let (genesis, chain, _) = network(100);
    let all_wait = Arc::new(Barrier::new(67));
    let client = client_of(&genesis, move |asked| {
        let statement = asked.statement(&chain);
        let all_wait = all_wait.clone();
        async move {
            if asked.validator % 3 == 1 {
                pending::<()>().await;
            }
            all_wait.wait().await;
            statement
        }
    })
    .await;
    assert!(matches!(client.lookup(&long_expired(&client), PROMISED).await, Verdict::Expired(_)));
}

/// The verdict on an envelope that is looked up after twenty others, which have expired.
async fn behind_a_backlog(client: &Client, envelope: &Envelope) -> Verdict {
    let backlog = Vec::from_iter((0..20).map(|_| long_expired(client)));
    let inquiries = join_all(backlog.iter().map(|old| client.lookup(old, AMPLE)));
    tokio::join!(biased; inquiries, client.lookup(envelope, PROMISED)).1
}

#[tokio::test(start_paused = true)]
async fn a_result_does_not_wait_behind_expiries_that_a_stalled_chain_cannot_prove() {
    let (genesis, chain, settled) = network(4);
    let answer = move |asked| while_stalled(asked, result_in(&chain, asked));
    let verdict = behind_a_backlog(&client_of(&genesis, answer).await, &settled).await;
    assert!(matches!(verdict, Verdict::Certified(_)), "{verdict:?}");
}

#[tokio::test(start_paused = true)]
async fn nor_does_it_if_the_home_denies_it_or_is_silent() {
    for is_silent in [false, true] {
        let (genesis, chain, settled) = network(4);
        let answer = move |asked: Asked| {
            let is_home = asked.validator == 0;
            let result = result_in(&chain, asked).filter(|_| !is_home);
            async move {
                if is_home && is_silent {
                    pending::<()>().await;
                }
                while_stalled(asked, result).await
            }
        };
        let verdict = behind_a_backlog(&client_of(&genesis, answer).await, &settled).await;
        assert!(matches!(verdict, Verdict::Certified(_)), "{verdict:?}");
    }
}

#[tokio::test(start_paused = true)]
async fn a_backlog_is_asked_about_ever_more_rarely_while_the_chain_stands_still() {
    let (genesis, chain, _) = network(4);
    let resumes = Instant::now() + AMPLE;
    let (count, questions) = watch::channel(0);
    let client = client_of(&genesis, move |asked| {
        count.send_modify(|count| *count += 1);
        let fate = if Instant::now() < resumes { Fate::Unknown } else { asked.statement(&chain) };
        async { fate }
    })
    .await;
    let backlog = Vec::from_iter((0..300).map(|_| long_expired(&client)));
    let lookup = |old| client.lookup(old, AMPLE + 3 * PROMISED);
    let verdicts = join_all(backlog.iter().map(lookup)).await;
    assert!(verdicts.iter().all(|verdict| matches!(verdict, Verdict::Expired(_))));
    assert!(*questions.borrow() < 300 * 4 * 30, "{}", *questions.borrow());
}

#[tokio::test(start_paused = true)]
async fn inquiries_that_are_given_up_leave_no_request_in_the_way() {
    let (genesis, chain, provable) = network(4);
    let id = provable.id();
    let client = client_of(&genesis, move |asked| {
        after(if asked.id == id { Duration::ZERO } else { 10 * AMPLE }, asked.statement(&chain))
    })
    .await;
    let backlog = Vec::from_iter((0..100).map(|nth| (long_expired(&client), nth * 37 % 100)));
    let within = |tenths: u64| Duration::from_millis(100 * tenths);
    join_all(backlog.iter().map(|(old, tenths)| client.lookup(old, within(*tenths)))).await;
    assert!(matches!(client.lookup(&provable, within(1)).await, Verdict::Expired(_)));
}

/// Only validator 1 and the home can be reached. Both take half a second to state each of the backlog's expiries.
/// The home also states that of the envelope which has settled.
#[tokio::test(start_paused = true)]
async fn a_result_does_not_wait_behind_expiries_that_too_few_can_state() {
    let (genesis, chain, settled) = network(4);
    let client = client_of(&genesis, move |asked| {
        let result = result_in(&chain, asked).filter(|_| asked.validator == 1);
        let delay = if asked.validator < 2 { PROMISED / 4 } else { AMPLE };
        after(delay, result.unwrap_or_else(|| asked.statement(&chain)))
    })
    .await;
    let within = 10 * PROMISED;
    let backlog = Vec::from_iter((0..20).map(|_| long_expired(&client)));
    let inquiries = join_all(backlog.iter().map(|old| client.lookup(old, 2 * within)));
    let (_, verdict) = tokio::join!(biased; inquiries, client.lookup(&settled, within));
    assert!(matches!(verdict, Verdict::Certified(_)), "{verdict:?}");
}

#[derive(Clone, Copy, Debug)]
enum Lie {
    AnothersResult,
    ChangedResult,
    AnothersStatement,
    /// The true one of validator 3, which gives it too.
    BorrowedStatement,
}

/// Validators 2 and 3 give true statements. Those are f+1, and one short of a quorum.
#[tokio::test(start_paused = true)]
async fn lies_in_a_group_give_no_verdict() {
    for lies in [
        [Lie::AnothersResult, Lie::ChangedResult],
        [Lie::AnothersStatement; 2],
        [Lie::BorrowedStatement; 2],
    ] {
        let (genesis, chain, settled) = network(4);
        let other = chain.result(settled.id()).unwrap();
        let lost = long_expired(&client(&genesis, simulated::over(1, |_, _| ())));
        let id = lost.id();
        let (note, who) = watch::channel([false; 4]);
        let client = client_of(&genesis, move |asked| {
            note.send_modify(|who| who[asked.validator] |= asked.id == id);
            let mut result = other.clone();
            let answer = match lies.get(asked.validator) {
                Some(Lie::AnothersResult) => Fate::Certified(result.into()),
                Some(Lie::ChangedResult) => {
                    result.result.envelope = asked.id;
                    Fate::Certified(result.into())
                }
                Some(Lie::AnothersStatement) => {
                    Asked { id: result.result.envelope, ..asked }.statement(&chain)
                }
                Some(Lie::BorrowedStatement) => Asked { validator: 3, ..asked }.statement(&chain),
                None => asked.statement(&chain),
            };
            async { answer }
        })
        .await;
        let backlog = Vec::from_iter((0..20).map(|_| long_expired(&client)));
        let inquiries = join_all(backlog.iter().map(|old| client.lookup(old, 10 * PROMISED)));
        let (_, verdict) = tokio::join!(biased; inquiries, client.lookup(&lost, 5 * PROMISED));
        assert_eq!(*who.borrow(), [true; 4]);
        assert!(matches!(verdict, Verdict::Unknown { .. }), "{lies:?}: {verdict:?}");
    }
}

#[tokio::test(start_paused = true)]
async fn expired_envelopes_leave_their_turns_to_new_ones() {
    const TURNS_OF_A_CLIENT: usize = 16_384;
    let genesis = development::genesis(1, 100, Timestamp(0));
    let new = envelope(&client(&genesis, simulated::over(1, |_, _| ())));
    let mut chain = Chain::new(&genesis);
    chain.commit(&new);
    let chain = Arc::new(chain);
    let client =
        client_of(&genesis, move |asked| while_stalled(asked, result_in(&chain, asked))).await;
    let old = long_expired(&client);
    sleep(TURN).await;
    for _ in 0..=TURNS_OF_A_CLIENT {
        let (client, old) = (client.clone(), old.clone());
        tokio::spawn(async move { client.submit(&old, AMPLE).await });
    }
    sleep(TURN).await;
    let verdict = client.submit(&new, PROMISED).await;
    assert!(matches!(verdict, Verdict::Certified(_)), "{verdict:?}");
}
