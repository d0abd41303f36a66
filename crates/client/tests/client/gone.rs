//! A place that is gone, or that repeats a URL, is not counted. The first is never asked either.

use std::{
    collections::BTreeSet,
    sync::{Arc, Mutex},
    time::Duration,
};

use futures::{FutureExt, future::join_all};
use tallyrun_client::{Config, Socket, Verdict};
use tallyrun_protocol::{
    AccountId, Digest, Genesis, Height, PartyId, Timestamp,
    api::{Code, PartyStatus},
    development,
};
use tokio::net::TcpStream;

use crate::{
    chain::Chain,
    simulated::{self, Answer},
    stage::{Act, Stage, envelope},
};

const MINUTE: Duration = Duration::from_secs(60);

fn genesis() -> Genesis {
    development::genesis(4, 100, Timestamp(0))
}

/// Of eight places, 1 and 5 are gone, and 6 and 7 repeat the URL of 0.
fn with_idle_places(mut config: Config) -> Config {
    config.gone = vec![1, 5];
    config.urls[6] = config.urls[0].clone();
    config.urls[7] = config.urls[0].clone();
    config
}

#[tokio::test(start_paused = true)]
async fn they_are_never_dialled_although_all_others_are_silent() {
    let mut config = with_idle_places(simulated::config(8, |_, _| Answer::Never));
    let dialled = Arc::new(Mutex::new(BTreeSet::new()));
    let (record, connect) = (dialled.clone(), config.connector.take().unwrap());
    config.connector = Some(Arc::new(move |place| {
        record.lock().unwrap().insert(place);
        connect(place)
    }));
    let client = simulated::client(&genesis(), Config { home: 7, ..config });
    client.survey().await;
    // A repeated URL has one place, whose later lines are dialled only once its first has failed.
    assert_eq!(*dialled.lock().unwrap(), [0, 2, 3, 4].into());
    assert_eq!(client.places(), [0, 2, 3, 4]);
    client.submit(&envelope(&client), MINUTE).await;
    client.trust(Digest::ZERO, MINUTE).await.unwrap_err();
    client.status(5, MINUTE).await.unwrap_err();
    for places in 0..8 {
        client.elsewhere(places).account(AccountId(0), MINUTE).await.unwrap_err();
    }
    assert_eq!(*dialled.lock().unwrap(), [0, 2, 3, 4, 6, 7].into());
}

#[tokio::test(start_paused = true)]
async fn they_do_not_help_a_liar_to_pass_a_notice_off_as_pruned() {
    let (chain, party) = (Chain::new(&genesis()), genesis().parties.remove(0));
    let listed = serde_json::to_vec(&[PartyStatus {
        name: party.name,
        role: party.role,
        key: party.key,
        recovery_key: None,
        suspended: false,
        quotas: Default::default(),
        used: Default::default(),
        mandates: Vec::new(),
        notices: 1,
    }])
    .unwrap();
    let config = simulated::config(8, move |place, path| match place {
        _ if path.starts_with("/v1/accounts") => Answer::of(&chain.account(AccountId::NONE)),
        _ if path.starts_with("/v1/parties") => Answer::List(Height(1), listed.clone()),
        2..=4 => Answer::Never,
        _ => Answer::Pruned,
    });
    let client = simulated::client(&genesis(), with_idle_places(config));
    client.list::<Vec<PartyStatus>>("/v1/parties", MINUTE).await.unwrap();
    assert!(client.notices_since(PartyId(0), |_| true, MINUTE).await.is_err());
}

#[tokio::test(start_paused = true)]
async fn one_url_in_every_line_gets_several_connections() {
    let chain = Chain::new(&genesis());
    let mut config = simulated::config(4, move |place, _| match place {
        0 => Answer::Never,
        _ => Answer::of(&chain.account(AccountId(0))),
    });
    config.urls = vec![config.urls[0].clone(); 4];
    simulated::client(&genesis(), config).account(AccountId(0), MINUTE).await.unwrap();
}

#[tokio::test(start_paused = true)]
async fn so_do_two_urls_that_share_the_lines() {
    let chain = Chain::new(&genesis());
    let mut config = simulated::config(4, move |place, _| match place {
        0 | 1 => Answer::Never,
        _ => Answer::of(&chain.account(AccountId(0))),
    });
    config.urls.truncate(2);
    config.urls.extend_from_within(..);
    let client = simulated::client(&genesis(), config);
    client.account(AccountId(0), MINUTE).await.unwrap();
}

#[tokio::test]
async fn payments_get_past_validators_that_are_cut_off_behind_two_balancers() {
    let cut_off = Act::Refuse(Code::NoQuorum, Some(100));
    let mut stage = Stage::new([cut_off, cut_off, Act::Honest, Act::Honest]).await;
    let validators = stage.config.urls.clone();
    stage.config.connector = Some(Arc::new(move |line: usize| {
        let address = validators[line].trim_start_matches("http://").to_owned();
        async { Ok(Box::new(TcpStream::connect(address).await?) as Box<dyn Socket>) }.boxed()
    }));
    stage.config.urls.truncate(2);
    stage.config.urls.extend_from_within(..);
    let client = stage.client();
    let envelopes = Vec::from_iter((0..16).map(|_| envelope(&client)));
    let verdicts = join_all(envelopes.iter().map(|it| client.submit(it, MINUTE))).await;
    assert!(verdicts.iter().all(|it| matches!(it, Verdict::Certified(_))), "{verdicts:?}");
    assert_eq!(client.places(), [0, 1]);
}
