//! New envelopes, while a client finds out what became of those that an outage has left behind.

use std::{sync::Arc, time::Duration};

use futures::future::join_all;
use http::{Method, Response};
use tallyrun_client::{Client, Verdict};
use tallyrun_protocol::{
    Entry, Envelope, PartyId, Timestamp, Transaction, api::Fate, codec, development,
};
use tokio::{io::DuplexStream, sync::Mutex, time::sleep};

use crate::{
    chain::Chain,
    simulated::{self, client},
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
#[should_panic(expected = "known issue K21")]
async fn a_new_envelope_does_not_wait_behind_the_inquiries_about_expired_ones() {
    let genesis = development::genesis(VALIDATORS as _, 100, Timestamp(0));
    let new = envelope(&client(&genesis, simulated::over(VALIDATORS, |_, _| ())));
    let mut chain = Chain::new(&genesis);
    chain.commit(&new);
    let machine = Arc::new(Machine { processor: Mutex::new(()), chain, new: new.clone() });
    let serve = move |validator, socket| _ = tokio::spawn(machine.clone().serve(validator, socket));
    let client = client(&genesis, simulated::over(VALIDATORS, serve));
    assert!(matches!(client.submit(&new, PROMISED).await, Verdict::Certified(_)));
    assert!(matches!(client.submit(&long_expired(&client), AMPLE).await, Verdict::Expired(_)));

    let backlog = Vec::from_iter((0..50).map(|_| long_expired(&client)));
    let inquiries = join_all(backlog.iter().map(|old| client.submit(old, AMPLE)));
    let delivery = async {
        sleep(PROMISED / 4).await;
        client.submit(&new, PROMISED).await
    };
    let verdict = tokio::select! {
        verdict = delivery => verdict,
        _ = inquiries => panic!("the processor is too slow for that"),
    };
    assert!(matches!(verdict, Verdict::Certified(_)), "known issue K21");
}
