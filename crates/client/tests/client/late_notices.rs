//! A follower of notices whose home executes more slowly than the other validators.

use std::time::Duration;

use tallyrun_client::now;
use tallyrun_protocol::*;
use tokio::time::Instant;

use crate::{
    chain::Chain,
    endings::sale,
    simulated::{self, Answer, asked, client},
    stage::AMPLE,
};

const NOTICES: u64 = 40;
const BLOCK_MS: u64 = 200;

/// The longest that any notice came after the other validators had it. The home is so late with each.
async fn longest_delay_ms(home_is_late_ms: fn(u64) -> u64) -> u128 {
    let genesis = development::genesis(4, 100, Timestamp(0));
    let (chain, first_time) = (Chain::new(&genesis), now());
    let notices = Vec::from_iter((0..NOTICES).map(|number| {
        let endings = vec![Ending { instruction: sale(), reference: 7.into(), end: End::Expired }];
        let notices = [Notice { member: PartyId(0), number, endings, events: Vec::new() }];
        let tree = results_tree(&[], &notices);
        let checkpoint = Checkpoint {
            height: Height(number + 1),
            time: first_time + number * BLOCK_MS,
            results_root: tree.root(),
            ..Default::default()
        };
        let ([notice], proof) = (notices, chain.certify(checkpoint, 3));
        CertifiedNotice { notice, path: tree.path(0), proof }
    }));
    let began = Instant::now();
    let due =
        move |number, late_ms| began + Duration::from_millis(700 + number * BLOCK_MS + late_ms);
    let config = simulated::config(4, move |validator, path| {
        let first = asked(path, "from");
        let due = |number| due(number, if validator == 0 { home_is_late_ms(number) } else { 50 });
        let at_hand = (first + 1..NOTICES).take_while(|&later| due(later) <= Instant::now());
        let page = &notices[first as usize..][..=at_hand.count()];
        Answer::At(due(first), codec::encode(&page))
    });
    let (mut follower, mut longest) = (client(&genesis, config).notices(PartyId(0), 0), 0);
    for number in 0..NOTICES {
        assert_eq!(follower.next(AMPLE).await.unwrap().notice.number, number);
        longest = longest.max(due(number, 50).elapsed().as_millis());
    }
    longest
}

#[tokio::test(start_paused = true)]
async fn a_home_that_falls_behind_little_by_little_is_left() {
    let longest = longest_delay_ms(|number| 100 * number).await;
    assert!(longest <= 500, "{longest} ms");
}

#[tokio::test(start_paused = true)]
async fn a_home_that_pauses_is_left() {
    let longest = longest_delay_ms(|number| if number < 10 { 0 } else { 3_000 }).await;
    assert!(longest <= 500, "{longest} ms");
}
