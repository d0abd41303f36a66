//! A client does not take its own slow upload for a validator's silence.

use std::{
    sync::{
        Arc,
        atomic::{AtomicUsize, Ordering::Relaxed},
    },
    time::Duration,
};

use tallyrun_client::{
    Verdict,
    policy::{Delivery, Directory, Reply, Role, TICK_MS, Terms},
};
use tallyrun_protocol::{AccountId, Entry, PartyId, Transaction, development};
use tokio::{
    io::{self, AsyncReadExt, AsyncWriteExt},
    net::{TcpSocket, TcpStream},
    time::sleep,
};

use crate::stage::{AMPLE, Act, Stage};

/// Takes 20 KB a second from the client, and acknowledges little more than it has taken.
async fn relay_slowly(mut client: TcpStream, validator: String) -> io::Result<()> {
    let mut validator = TcpStream::connect(validator).await?;
    let (mut requests, mut to_client) = client.split();
    let (mut answers, mut to_validator) = validator.split();
    let upload = async {
        let mut packet = [0; 1_000];
        while let length @ 1.. = requests.read(&mut packet).await? {
            sleep(Duration::from_micros(50) * length as u32).await;
            to_validator.write_all(&packet[..length]).await?;
        }
        Ok(())
    };
    tokio::try_join!(upload, io::copy(&mut answers, &mut to_client)).map(drop)
}

#[cfg(target_os = "linux")]
#[tokio::test]
async fn an_envelope_that_takes_long_to_leave_keeps_its_connection() {
    let mut stage = Stage::new([Act::Honest; 4]).await;
    let socket = TcpSocket::new_v4().unwrap();
    socket.set_recv_buffer_size(4_096).unwrap();
    socket.bind(([127, 0, 0, 1], 0).into()).unwrap();
    let listener = socket.listen(16).unwrap();
    let validator = stage.config.urls[0].replace("http://", "");
    stage.config.urls = vec![format!("http://{}", listener.local_addr().unwrap())];
    let dials = Arc::new(AtomicUsize::new(0));
    let counter = dials.clone();
    tokio::spawn(async move {
        while let Ok((client, _)) = listener.accept().await {
            counter.fetch_add(1, Relaxed);
            tokio::spawn(relay_slowly(client, validator.clone()));
        }
    });

    let client = stage.client();
    let entry = Entry::new(Transaction::Freeze { account: AccountId(1 << 30) });
    let entry = entry.with_reference("a reference that takes some room".parse().unwrap());
    let large = client.sign(vec![entry; 2_500], &[&development::party_key(PartyId(0))]).unwrap();
    let verdict = client.submit(&large, AMPLE / 2).await;
    assert!(matches!(verdict, Verdict::Certified(_)), "{verdict:?}");
    assert_eq!(dials.load(Relaxed), 1);
}

/// How many validators get an envelope in ten seconds, while its lead's only sign of life is that it takes an upload.
fn copies_during_an_upload(bytes: u64) -> usize {
    let directory = &mut Directory::new(0, [20; 10]);
    let terms = Terms {
        bytes,
        max_faulty: 3,
        expires: 60_000,
        gives_up: u64::MAX,
        lot: 0,
        keeps_order: false,
    };
    let mut delivery = Delivery::new(terms, directory, 0);
    let mut copies = 0;
    for now in (0..10_000).step_by(TICK_MS as usize) {
        copies += delivery.poll(directory, now).len();
        let tick = directory.tick(now);
        assert!(!tick.lead_fell_silent);
        for other in tick.pings.into_iter().filter(|&validator| validator != 0) {
            directory.pinged(other, true, now);
        }
        directory.uploading(0, now, now);
    }
    copies
}

#[test]
fn no_further_copy_shares_the_line_with_an_envelope_that_is_still_leaving() {
    assert_eq!(copies_during_an_upload(150_000), 4);
}

#[test]
fn a_lead_that_takes_its_time_over_a_small_envelope_keeps_it_from_nobody() {
    assert!(copies_during_an_upload(500) >= 10);
}

#[test]
fn standbys_that_fail_are_replaced_while_the_lead_takes_its_upload() {
    let directory = &mut Directory::new(0, [20; 10]);
    let terms = Terms {
        bytes: 150_000,
        max_faulty: 3,
        expires: 60_000,
        gives_up: u64::MAX,
        lot: 0,
        keeps_order: false,
    };
    let mut delivery = Delivery::new(terms, directory, 0);
    let first = delivery.poll(directory, 0);
    for standby in first.into_iter().filter(|it| it.role == Role::Standby).take(2) {
        delivery.replied(directory, standby, Reply::Failed, 0);
    }
    let mut copies_at = |now| {
        directory.uploading(0, now, now);
        delivery.poll(directory, now).len()
    };
    assert_eq!([copies_at(2_000), copies_at(4_000)], [2, 0]);
}

#[test]
#[should_panic(expected = "known issue CL30")]
fn a_lead_and_three_standbys_that_all_lie_cannot_hold_a_large_envelope_for_ten_seconds() {
    let directory = &mut Directory::new(0, [20; 13]);
    let terms = Terms {
        bytes: 168_000,
        max_faulty: 4,
        expires: 60_000,
        gives_up: u64::MAX,
        lot: 0,
        keeps_order: false,
    };
    let mut delivery = Delivery::new(terms, directory, 0);
    assert_eq!(delivery.poll(directory, 0).len(), 4);
    let copies_at = |now| {
        directory.uploading(0, now, now);
        delivery.poll(directory, now).len()
    };
    let further: usize = (1_000..=10_000).step_by(1_000).map(copies_at).sum();
    assert!(further > 0, "known issue CL30");
}
