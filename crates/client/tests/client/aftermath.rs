//! New envelopes, while a client finds out what became of those that an outage has left behind.

use std::{sync::Arc, time::Duration};

use futures::future::join_all;
use http::{Method, Response};
use tallyrun_client::{Client, Verdict};
use tallyrun_protocol::{
    Entry, Envelope, PartyId, Timestamp, Transaction, api::Fate, codec, development,
};
use tokio::{
    io::DuplexStream,
    sync::{Mutex, watch},
    time::{Instant, sleep},
};

use crate::{
    chain::Chain,
    simulated::{self, Answer, client, confirmed_client},
    stage::{AMPLE, envelope, expired},
};

const VALIDATORS: usize = 16;
const PROMISED: Duration = Duration::from_secs(2);
/// A request takes so many turns on the processor, of this length. That makes 22 a second, which was a
/// member's part when 16 validators and 100 members shared five cores.
const TURNS: usize = 5;
const TURN: Duration = Duration::from_millis(9);

/// Validators that take turns on one processor. They certify `new`, and state that any other has expired.
struct Machine {
    processor: Mutex<()>,
    chain: Chain,
    new: Envelope,
}

impl Machine {
    async fn serve(self: Arc<Self>, validator: usize, socket: DuplexStream) -> Option<()> {
        let mut connection = h2::server::handshake(socket).await.ok()?;
        loop {
            let (request, mut respond) = connection.accept().await?.ok()?;
            let machine = self.clone();
            tokio::spawn(async move {
                tokio::select! {
                    biased;
                    _ = std::future::poll_fn(|context| respond.poll_reset(context)) => return None,
                    () = machine.work() => {}
                }
                let fate = if request.method() == Method::POST {
                    Fate::Certified(machine.chain.result(machine.new.id())?.into())
                } else {
                    let id = request.uri().path().strip_prefix("/v1/envelopes/")?.parse().ok()?;
                    let expiry = Timestamp(simulated::asked(request.uri().query()?, "expiry"));
                    expired(&machine.chain, validator as u16, id, expiry)
                };
                let mut stream = respond.send_response(Response::new(()), false).ok()?;
                stream.send_data(codec::encode(&fate).into(), true).ok()
            });
        }
    }

    async fn work(&self) {
        for _ in 0..TURNS {
            let _turn = self.processor.lock().await;
            sleep(TURN).await;
        }
    }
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

/// The longer the backlog, the more rounds are open whatever the answers are like.
#[tokio::test(start_paused = true)]
#[should_panic(expected = "known issue K21")]
async fn a_new_envelope_does_not_wait_behind_a_very_long_backlog_either() {
    let (new, _) = beside_a_backlog(1_000, Duration::ZERO).await;
    assert!(matches!(new, Verdict::Certified(_)), "known issue K21");
}

/// The first rounds end without a statement after 6 s, and then all validators are asked about the rest.
#[tokio::test(start_paused = true)]
#[should_panic(expected = "known issue K24")]
async fn an_overload_that_passes_for_a_stalled_chain_is_not_prolonged() {
    let (new, _) = beside_a_backlog(60, Duration::from_secs(7)).await;
    assert!(matches!(new, Verdict::Certified(_)), "known issue K24");
}

/// The verdicts on a new envelope, and on so many that have expired. Before the new one is sent, the processor
/// is `busy` with other things.
async fn beside_a_backlog(length: usize, busy: Duration) -> (Verdict, Vec<Verdict>) {
    let genesis = development::genesis(VALIDATORS as _, 100, Timestamp(0));
    let new = envelope(&client(&genesis, simulated::over(VALIDATORS, |_, _| ())));
    let mut chain = Chain::new(&genesis);
    chain.commit(&new);
    let machine = Arc::new(Machine { processor: Mutex::new(()), chain, new: new.clone() });
    let shared = machine.clone();
    let serve = move |validator, socket| _ = tokio::spawn(shared.clone().serve(validator, socket));
    let client = confirmed_client(&genesis, simulated::over(VALIDATORS, serve)).await;
    assert!(matches!(client.submit(&new, PROMISED).await, Verdict::Certified(_)));
    assert!(matches!(client.submit(&long_expired(&client), AMPLE).await, Verdict::Expired(_)));

    let backlog = Vec::from_iter((0..length).map(|_| long_expired(&client)));
    let mut inquiries = join_all(backlog.iter().map(|old| client.submit(old, AMPLE)));
    let delivery = async {
        if !busy.is_zero() {
            let _all_of_it = machine.processor.lock().await;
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

/// How long 100 verdicts take, if each validator's answers take as long as `delay_ms` says.
async fn time_for_a_backlog(delay_ms: fn(usize) -> u64) -> Duration {
    let genesis = development::genesis(VALIDATORS as _, 100, Timestamp(0));
    let chain = Arc::new(Chain::new(&genesis));
    let serve = move |chain: Arc<Chain>, validator, socket: DuplexStream| async move {
        let mut connection = h2::server::handshake(socket).await.unwrap();
        while let Some(Ok((request, mut respond))) = connection.accept().await {
            let fate = statement(&chain, validator, &request.uri().to_string());
            tokio::spawn(async move {
                sleep(Duration::from_millis(delay_ms(validator))).await;
                let mut stream = respond.send_response(Response::new(()), false).ok()?;
                stream.send_data(codec::encode(&fate).into(), true).ok()
            });
        }
    };
    let accept = move |validator, socket| _ = tokio::spawn(serve(chain.clone(), validator, socket));
    let client = confirmed_client(&genesis, simulated::over(VALIDATORS, accept)).await;
    let (backlog, began) =
        (Vec::from_iter((0..100).map(|_| long_expired(&client))), Instant::now());
    let verdicts = join_all(backlog.iter().map(|old| client.lookup(old, 10 * AMPLE))).await;
    assert!(verdicts.iter().all(|verdict| matches!(verdict, Verdict::Expired(_))));
    began.elapsed()
}

fn statement(chain: &Chain, validator: usize, path: &str) -> Fate {
    let (_, id) = path.split_once('?').unwrap().0.rsplit_once('/').unwrap();
    let expiry = Timestamp(simulated::asked(path, "expiry"));
    expired(chain, validator as u16, id.parse().unwrap(), expiry)
}

/// A round takes eleven answers at most, one after the other. At the slowest pace there are 25 in a row.
#[tokio::test(start_paused = true)]
async fn slow_liars_do_not_hold_down_the_pace_of_inquiries() {
    let took = time_for_a_backlog(|validator| if validator < 5 { 60_000 } else { 100 }).await;
    assert!(took < Duration::from_millis(6 * 1_100), "{took:?}");
}

/// A round takes two answers in a row, and no backlog of this size more than 32 rounds.
#[tokio::test(start_paused = true)]
async fn a_backlog_gets_its_verdicts_although_no_answer_is_prompt() {
    let took = time_for_a_backlog(|_| 500).await;
    assert!(took < Duration::from_secs(32), "{took:?}");
}

#[tokio::test(start_paused = true)]
async fn a_result_does_not_wait_behind_expiries_that_a_stalled_chain_cannot_prove() {
    let genesis = development::genesis(4, 100, Timestamp(0));
    let settled = long_expired(&client(&genesis, simulated::over(4, |_, _| ())));
    let (id, result) = (settled.id().to_string(), Chain::new(&genesis).commit(&settled));
    let config = simulated::config(4, move |_, path| match path {
        _ if path.contains(&id) => Answer::of(&Fate::Certified(result.clone().into())),
        _ if path.contains("wait=none") => Answer::of(&Fate::Unknown),
        _ => Answer::Never,
    });
    let client = client(&genesis, config);
    let backlog = Vec::from_iter((0..20).map(|_| long_expired(&client)));
    let inquiries = join_all(backlog.iter().map(|old| client.lookup(old, PROMISED)));
    let (_, verdict) = tokio::join!(biased; inquiries, client.lookup(&settled, PROMISED));
    assert!(matches!(verdict, Verdict::Certified(_)), "{verdict:?}");
}

/// The first round takes 4 s to show that the chain stands still. All twenty in a row would take 80 s.
#[tokio::test(start_paused = true)]
async fn nor_does_it_if_the_home_denies_it_or_is_silent() {
    for is_silent in [false, true] {
        let genesis = development::genesis(4, 100, Timestamp(0));
        let settled = long_expired(&client(&genesis, simulated::over(4, |_, _| ())));
        let (id, result) = (settled.id().to_string(), Chain::new(&genesis).commit(&settled));
        let config = simulated::config(4, move |validator, path| match path {
            _ if validator == 0 && is_silent => Answer::Never,
            _ if validator != 0 && path.contains(&id) => {
                Answer::of(&Fate::Certified(result.clone().into()))
            }
            _ if path.contains("wait=none") => Answer::of(&Fate::Unknown),
            _ => Answer::Never,
        });
        let (client, within) = (client(&genesis, config), 4 * PROMISED);
        let backlog = Vec::from_iter((0..20).map(|_| long_expired(&client)));
        let inquiries = join_all(backlog.iter().map(|old| client.lookup(old, AMPLE)));
        let (_, verdict) = tokio::join!(biased; inquiries, client.lookup(&settled, within));
        assert!(matches!(verdict, Verdict::Certified(_)), "{verdict:?}");
    }
}

#[tokio::test(start_paused = true)]
async fn inquiries_that_are_given_up_leave_no_turn_taken() {
    let genesis = development::genesis(4, 100, Timestamp(0));
    let provable = long_expired(&client(&genesis, simulated::over(4, |_, _| ())));
    let (id, chain) = (provable.id().to_string(), Chain::new(&genesis));
    let config = simulated::config(4, move |validator, path| match path {
        _ if path.contains(&id) => Answer::of(&statement(&chain, validator, path)),
        _ => Answer::Never,
    });
    let client = client(&genesis, config);
    // They end in a round, at the front of the line, behind it, and in a glance.
    let backlog = Vec::from_iter((0..100).map(|nth| (long_expired(&client), nth * 37 % 100)));
    let after = |tenths: u64| Duration::from_millis(100 * tenths);
    join_all(backlog.iter().map(|(old, tenths)| client.lookup(old, after(*tenths)))).await;
    assert!(matches!(client.lookup(&provable, after(1)).await, Verdict::Expired(_)));
}

/// Only validator 1 and the home can be reached. Both state the backlog's expiries, after half a second. The
/// home also states that of the envelope which has settled.
#[tokio::test(start_paused = true)]
#[should_panic(expected = "known issue K25")]
async fn a_result_does_not_wait_behind_expiries_that_too_few_can_state() {
    let genesis = development::genesis(4, 100, Timestamp(0));
    let settled = long_expired(&client(&genesis, simulated::over(4, |_, _| ())));
    let mut chain = Chain::new(&genesis);
    chain.commit(&settled);
    let (id, chain) = (settled.id(), Arc::new(chain));
    let serve = move |chain: Arc<Chain>, validator, socket: DuplexStream| async move {
        let mut connection = h2::server::handshake(socket).await.unwrap();
        while let Some(Ok((request, mut respond))) = connection.accept().await {
            let path = request.uri().to_string();
            let fate = match validator == 1 && path.contains(&id.to_string()) {
                true => Fate::Certified(chain.result(id).unwrap().into()),
                false => statement(&chain, validator, &path),
            };
            tokio::spawn(async move {
                sleep(if validator < 2 { PROMISED / 4 } else { AMPLE }).await;
                let mut stream = respond.send_response(Response::new(()), false).ok()?;
                stream.send_data(codec::encode(&fate).into(), true).ok()
            });
        }
    };
    let accept = move |validator, socket| _ = tokio::spawn(serve(chain.clone(), validator, socket));
    let client = confirmed_client(&genesis, simulated::over(4, accept)).await;
    let within = 10 * PROMISED;
    let backlog = Vec::from_iter((0..20).map(|_| long_expired(&client)));
    let inquiries = join_all(backlog.iter().map(|old| client.lookup(old, 2 * within)));
    let (_, verdict) = tokio::join!(biased; inquiries, client.lookup(&settled, within));
    assert!(!matches!(verdict, Verdict::Expired(_)), "{verdict:?}");
    assert!(matches!(client.lookup(&settled, within).await, Verdict::Certified(_)));
    assert!(matches!(verdict, Verdict::Certified(_)), "known issue K25");
}

/// The answers are another envelope's result, a result that was changed, and statements of expiry, which
/// nobody has asked for.
#[tokio::test(start_paused = true)]
async fn lies_give_no_verdict_to_one_who_asks_all_validators_from_its_place_in_line() {
    let genesis = development::genesis(4, 100, Timestamp(0));
    let signer = client(&genesis, simulated::over(4, |_, _| ()));
    let (lost, mut chain) = (long_expired(&signer), Chain::new(&genesis));
    let (id, other) = (lost.id(), chain.commit(&long_expired(&signer)));
    let (asked, who) = watch::channel([false; 4]);
    let config = simulated::config(4, move |validator, path| {
        if !path.contains("wait=none") || !path.contains(&id.to_string()) {
            return Answer::Never;
        }
        asked.send_modify(|asked| asked[validator] = true);
        let mut result = other.clone();
        match validator {
            0 => {}
            1 => result.result.envelope = id,
            _ => return Answer::of(&statement(&chain, validator, path)),
        }
        Answer::of(&Fate::Certified(result.into()))
    });
    let (client, within) = (client(&genesis, config), 5 * PROMISED);
    let backlog = Vec::from_iter((0..20).map(|_| long_expired(&client)));
    let inquiries = join_all(backlog.iter().map(|old| client.lookup(old, 2 * within)));
    let (_, verdict) = tokio::join!(biased; inquiries, client.lookup(&lost, within));
    assert_eq!(*who.borrow(), [true; 4]);
    assert!(matches!(verdict, Verdict::Unknown { .. }), "{verdict:?}");
}
