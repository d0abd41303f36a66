//! Reads get past silent validators and slow lines, on a simulated clock.

use std::{sync::Arc, time::Duration};

use parking_lot::Mutex;
use tallyrun_protocol::{
    AccountId, Digest, Entry, Genesis, Height, PartyId, Timestamp, Transaction, development,
};
use tokio::{
    io::{AsyncReadExt, AsyncWriteExt},
    time::{sleep, timeout},
};

use crate::{
    chain::Chain,
    simulated::{self, Answer, client},
    stage::AMPLE,
};

const SECOND: Duration = Duration::from_secs(1);

fn genesis() -> Genesis {
    development::genesis(4, 100, Timestamp(0))
}

/// The first so many never answer.
fn beside_the_silent(silent: usize, validators: usize) -> tallyrun_client::Config {
    let account = Chain::new(&genesis()).account(AccountId(7));
    simulated::config(validators, move |validator, _| {
        if validator < silent { Answer::Never } else { Answer::of(&account) }
    })
}

#[tokio::test(start_paused = true)]
async fn a_short_read_gets_past_a_home_that_never_answers() {
    client(&genesis(), beside_the_silent(1, 4)).account(AccountId(7), SECOND).await.unwrap();
}

#[tokio::test(start_paused = true)]
async fn reads_that_are_cancelled_early_get_past_a_home_that_never_answers() {
    let client = client(&genesis(), beside_the_silent(1, 4));
    let read = || timeout(SECOND / 2, client.account(AccountId(7), AMPLE));
    assert!(read().await.is_ok() || read().await.is_ok());
}

#[tokio::test(start_paused = true)]
async fn reads_get_past_nine_near_liars_that_never_answer() {
    let mut config = beside_the_silent(9, 28);
    let connect = config.connector.take().unwrap();
    config.connector = Some(Arc::new(move |validator| {
        let socket = connect(validator);
        Box::pin(async move {
            sleep(Duration::from_millis(if validator < 9 { 0 } else { 150 })).await;
            socket.await
        })
    }));
    let client = client(&genesis(), config);
    client.survey().await;
    // Each draws eight of the 27 others, and one draw in two million has only the liars.
    for _ in 0..5 {
        if client.account(AccountId(7), 10 * SECOND).await.is_ok() {
            return;
        }
    }
    panic!("five reads of ten seconds each asked none of the 19 honest validators");
}

#[tokio::test(start_paused = true)]
async fn a_follower_of_notices_that_polls_asks_more_than_its_home() {
    for is_cancelled in [false, true] {
        let asked = Arc::new(Mutex::new(Vec::new()));
        let log = asked.clone();
        let config = simulated::config(4, move |validator, _| {
            log.lock().push(validator);
            Answer::Never
        });
        let mut notices = client(&genesis(), config).notices(PartyId(0), 0);
        for _ in 0..10 {
            timeout(SECOND, notices.next(if is_cancelled { AMPLE } else { SECOND / 2 })).await.ok();
        }
        assert!(asked.lock().iter().any(|&validator| validator != 0));
    }
}

#[tokio::test(start_paused = true)]
async fn a_block_that_takes_minutes_arrives_over_a_slow_line() {
    let (mut chain, signer) = (Chain::new(&genesis()), client(&genesis(), beside_the_silent(1, 1)));
    let entry = Entry::new(Transaction::Freeze { account: AccountId(1 << 30) });
    let entry = entry.with_reference("a reference that takes some room".parse().unwrap());
    let sign = |_| signer.sign(vec![entry.clone(); 1_000], &[&development::party_key(PartyId(0))]);
    chain.append((0..100).map(sign).collect::<Result<_, _>>().unwrap());
    let block = chain.blocks[1].clone();
    // Alone on the line it takes two minutes, and a pong waits for seconds behind it.
    let (page, rate) = (vec![block.clone()], 32_000);
    let config = simulated::on_a_line(4, Some(rate), move |_, _| Answer::of(&page));
    let followed = client(&genesis(), config).follow(Height(2), 0).next(3_600 * SECOND).await;
    assert!(followed.unwrap() == block);
}

#[tokio::test(start_paused = true)]
async fn headers_that_never_end_are_not_kept() {
    fn frame(kind: u8, stream: u8, payload: &[u8]) -> Vec<u8> {
        [&(payload.len() as u32).to_be_bytes()[1..], &[kind, 0, 0, 0, 0, stream], payload].concat()
    }
    const HEADERS: u8 = 1;
    const SETTINGS: u8 = 4;
    const CONTINUATION: u8 = 9;
    let most_taken = Arc::new(Mutex::new(0));
    let record = most_taken.clone();
    let config = simulated::over(1, move |_, mut socket| {
        let record = record.clone();
        tokio::spawn(async move {
            socket.write_all(&frame(SETTINGS, 0, &[])).await?;
            sleep(SECOND / 10).await;
            socket.read_buf(&mut Vec::with_capacity(4096)).await?;
            // The status, and the beginning of a header whose value has 30 MB.
            socket.write_all(&frame(HEADERS, 1, b"\x88\x00\x01b\x7f\x81\x86\xa7\x0e")).await?;
            for taken in (0..8 << 20).step_by(16_384) {
                socket.write_all(&frame(CONTINUATION, 1, &[b'x'; 16_384])).await?;
                let mut most = record.lock();
                *most = taken.max(*most);
            }
            std::io::Result::Ok(())
        });
    });
    client(&genesis(), config).account(AccountId(7), SECOND).await.unwrap_err();
    assert!((1..1 << 20).contains(&*most_taken.lock()), "it took {most_taken:?} bytes");
}

#[tokio::test(start_paused = true)]
async fn trust_asks_everybody_at_once_and_hangs_up_on_nobody() {
    let open = Arc::new(Mutex::new(0));
    let count = open.clone();
    let config = simulated::over(12, move |_, socket| {
        let count = count.clone();
        tokio::spawn(async move {
            let mut connection = h2::server::handshake(socket).await.unwrap();
            let (_request, mut respond) = connection.accept().await.unwrap().unwrap();
            *count.lock() += 1;
            tokio::select! {
                _ = connection.accept() => {}
                _ = std::future::poll_fn(|context| respond.poll_reset(context)) => {}
            }
            *count.lock() -= 1;
        });
    });
    let client = client(&genesis(), config);
    tokio::select! {
        trusted = client.trust(Digest::ZERO, AMPLE) => panic!("{trusted:?}"),
        () = sleep(20 * SECOND) => assert_eq!(*open.lock(), 12),
    }
}
