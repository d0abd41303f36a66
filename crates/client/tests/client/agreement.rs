//! What has no proof is believed only if f+1 validators say it.

use std::sync::Arc;

use tallyrun_client::{AgreementError, Client, Config};
use tallyrun_protocol::{
    AccountId, AssetId, CertifiedAccount, Digest, DuePlace, Genesis, Height, Line, Mark,
    Obligation, Obligor, PartyId, Reference, Timestamp, ValidatorId,
    api::{ListedObligation, PendingSide, Status, Whose},
    codec, development,
};

use crate::{
    chain::Chain,
    endings::sale,
    simulated::{self, Answer, asked},
    stage::{AMPLE, status_of},
};

const TOP: u64 = 9;

fn genesis() -> Genesis {
    development::genesis(4, 100, Timestamp(0))
}

/// Each host has a seat and a height. `list` is given a host and a path, and is silent by returning nothing.
fn hosts(
    hosts: &[(u16, u64)],
    list: impl Fn(usize, &str) -> Option<Vec<u8>> + Send + Sync + 'static,
) -> Config {
    hosts_on_a_line(hosts, None, list)
}

fn hosts_on_a_line(
    hosts: &[(u16, u64)],
    bytes_per_second: Option<u32>,
    list: impl Fn(usize, &str) -> Option<Vec<u8>> + Send + Sync + 'static,
) -> Config {
    let mut chain = Chain::new(&genesis());
    (1..TOP).for_each(|_| chain.append(Vec::new()));
    let hosts = hosts.to_vec();
    simulated::on_a_line(hosts.len(), bytes_per_second, move |host, path| {
        let (seat, height) = hosts[host];
        if path == "/v1/status" {
            let (validator, committed) = (ValidatorId(seat), Height(height));
            Answer::of(&Status { validator, committed, ..status_of(&chain) })
        } else if asked(path, "min_height") > height {
            Answer::Never
        } else if path.starts_with("/v1/accounts") {
            let proof = chain.blocks[height as usize - 1].proof.clone();
            Answer::of(&CertifiedAccount { proof, ..chain.account(AccountId::NONE) })
        } else if path.starts_with("/v1/lines") {
            Answer::List(Height(height), codec::encode(&Vec::<Line>::new()))
        } else {
            list(host, path).map_or(Answer::Never, |body| Answer::List(Height(height), body))
        }
    })
}

const ALL: [(u16, u64); 4] = [(0, TOP), (1, TOP), (2, TOP), (3, TOP)];

/// Hosts that page through these lists.
fn listing(of: &[(u16, u64)], lists: Vec<Option<Vec<ListedObligation>>>) -> Client {
    let list = move |host: usize, path: &str| {
        let after = path.split_once("&after=").map(|(_, place)| place.parse().unwrap());
        let rest = lists[host].as_ref()?.iter().filter(|listed| Some(listed.place) > after);
        Some(codec::encode(&Vec::from_iter(rest.take(ListedObligation::PAGE))))
    };
    simulated::client(&genesis(), hosts(of, list))
}

fn owed(index: u32, mark: Mark) -> ListedObligation {
    let side =
        |id, mark| Obligor { account: AccountId(id), member: PartyId(id), mark, withheld: false };
    let obligation = Obligation {
        id: Digest::of("test", &index),
        low: side(1, mark),
        high: side(2, Mark::None),
        asset: AssetId(1),
        currency: AssetId::CASH,
        settle_at: Timestamp(1),
        quantity: 10,
        cash: 1_000,
        trades: 1,
        whole: false,
        trade: None,
        due_since: Some(Timestamp(1)),
    };
    let place = DuePlace { time: Timestamp(1), height: Height(1), index };
    let none = Reference::default();
    ListedObligation { place, obligation, low_reference: none, high_reference: none }
}

async fn first(client: &Client) -> Result<Option<ListedObligation>, AgreementError> {
    client.agreed_obligation(owed(0, Mark::None).obligation.id, AMPLE).await
}

async fn due(client: &Client) -> Vec<ListedObligation> {
    let account = client.account(AccountId::NONE, AMPLE).await.unwrap();
    client.agreed_due(account.proof.checkpoint(), AMPLE).await.unwrap()
}

#[tokio::test(start_paused = true)]
async fn a_liar_cannot_feed_the_search_for_fails_endless_pages() {
    let list = |host: usize, path: &str| {
        if path.starts_with("/v1/parties") {
            return Some(b"[]".to_vec());
        }
        let after = path.split_once("&after=").map(|(_, it)| it.parse::<DuePlace>().unwrap());
        let first = after.map_or(0, |place| place.index + 1);
        assert!(first < 100_000, "it has read a hundred pages");
        let rest = (first..if host == 0 { u32::MAX } else { 2_500 }).map(|it| owed(it, Mark::None));
        Some(codec::encode(&Vec::from_iter(rest.take(ListedObligation::PAGE))))
    };
    let client = simulated::client(&genesis(), hosts(&ALL, list));
    client.fails([].into(), Default::default(), None, AMPLE).await.unwrap();
}

#[tokio::test(start_paused = true)]
async fn true_obligations_among_a_liars_inventions_buy_it_no_more_pages() {
    let list = |host: usize, path: &str| {
        if path.starts_with("/v1/parties") {
            return Some(b"[]".to_vec());
        }
        let after = path.split_once("&after=").map(|(_, it)| it.parse::<DuePlace>().unwrap());
        let first = after.map_or(0, |place| place.index + 1);
        assert!(first < 100_000, "it has read a hundred pages");
        let is_true = |index: &u32| index % 16_000 == 15_999;
        let known = (first..200_000).filter(|index| host == 0 || is_true(index));
        let is_asked = |it: &ListedObligation| {
            !path.contains("&id=") || path.contains(&it.obligation.id.to_string())
        };
        let rest = known.map(|it| owed(it, Mark::None)).filter(is_asked);
        Some(codec::encode(&Vec::from_iter(rest.take(ListedObligation::PAGE))))
    };
    let client = simulated::client(&genesis(), hosts(&ALL, list));
    client.fails([].into(), Default::default(), None, AMPLE).await.unwrap();
}

#[tokio::test(start_paused = true)]
async fn a_long_list_is_read_whole_from_one_address_and_from_all_while_its_amounts_change() {
    let list = |cash| {
        let mut list = Vec::from_iter((0..18_500).map(|nth| owed(nth, Mark::None)));
        list[17_000].obligation.cash = cash;
        Some(list)
    };
    for addresses in [1, 4] {
        let (client, mut count) = (listing(&ALL[..addresses], (1..5).map(list).collect()), 0);
        let take = |page: Vec<_>| count += page.len();
        client.page_through_obligations(Default::default(), |_| false, take, AMPLE).await.unwrap();
        assert_eq!(count, 18_500);
    }
}

#[tokio::test(start_paused = true)]
async fn the_amounts_of_a_long_list_are_the_homes_although_another_answers_first() {
    let list = |host: usize, path: &str| {
        let after = path.split_once("&after=").map(|(_, it)| it.parse::<DuePlace>().unwrap());
        let rest = after.map_or(0, |place| place.index + 1)..19_500;
        // The home has not seen one of them yet.
        let rest = rest.filter(|&it| host != 0 || it != 16_500).take(ListedObligation::PAGE);
        let mut page = Vec::from_iter(rest.map(|it| owed(it, Mark::None)));
        page.iter_mut().for_each(|it| it.obligation.cash += host as i128);
        Some(codec::encode(&page))
    };
    let slow = hosts_on_a_line(&ALL, Some(10_000_000), list).connector.unwrap();
    let mut config = hosts(&ALL, list);
    let quick = config.connector.take().unwrap();
    config.connector = Some(Arc::new(move |host| if host == 0 { slow(host) } else { quick(host) }));
    let mut all = Vec::new();
    let take = |page| all.extend(page);
    let client = simulated::client(&genesis(), config);
    client.page_through_obligations(Default::default(), |_| false, take, AMPLE).await.unwrap();
    all.retain(|it: &ListedObligation| it.place.index != 16_500);
    assert_eq!(all.len(), 19_499);
    assert_eq!(all.iter().filter(|it| it.obligation.cash != 1_000).count(), 0);
}

#[tokio::test(start_paused = true)]
async fn a_liar_neither_alters_nor_hides_nor_invents_an_obligation() {
    let (stopped, unmarked) = (Some(owed(0, Mark::Stopped)), Some(owed(0, Mark::None)));
    for (lie, truth) in [(unmarked, stopped), (None, stopped), (stopped, None)] {
        let lists = [lie, truth, truth, truth].map(|found| Some(Vec::from_iter(found)));
        assert_eq!(first(&listing(&ALL, lists.into())).await, Ok(truth));
    }
}

#[tokio::test(start_paused = true)]
async fn a_liar_and_a_validator_that_is_cut_off_do_not_agree_on_the_past() {
    let lists = [Mark::None, Mark::None, Mark::Stopped, Mark::Stopped];
    let lists = lists.map(|mark| Some(vec![owed(0, mark)]));
    // Whom it asks after its home is a matter of chance.
    for _ in 0..20 {
        let client = listing(&[(0, 3), (1, 3), (2, TOP), (3, TOP)], lists.to_vec());
        assert_eq!(first(&client).await, Ok(Some(owed(0, Mark::Stopped))));
    }
}

#[tokio::test(start_paused = true)]
async fn neither_a_second_address_nor_an_observer_seconds_a_validator() {
    for second in [0, 4] {
        let lists = vec![Some(Vec::new()), Some(Vec::new()), None, None, None];
        let client = listing(&[(0, TOP), (second, TOP), (1, TOP), (2, TOP), (3, TOP)], lists);
        let error = first(&client).await.unwrap_err();
        assert!(matches!(error, AgreementError::NotReached { answered: 2, .. }), "{error}");
    }
}

/// A seat is only claimed. Two of six addresses are no more than a third, whatever seats they name.
#[tokio::test(start_paused = true)]
async fn a_liar_with_two_addresses_that_claims_two_seats_counts_once() {
    let truth = Some(owed(0, Mark::Stopped));
    let hosts = [0, 1, 1, 2, 3, 4].map(|seat| (seat, TOP));
    let lists = |honest: Option<Vec<_>>| {
        [vec![Some(vec![owed(0, Mark::None)]); 2], vec![honest; 4]].concat()
    };
    let error = first(&listing(&hosts, lists(None))).await.unwrap_err();
    assert!(matches!(error, AgreementError::NotReached { answered: 2, .. }), "{error}");
    // Whom it asks after its home is a matter of chance.
    for _ in 0..20 {
        assert_eq!(first(&listing(&hosts, lists(Some(Vec::from_iter(truth))))).await, Ok(truth));
    }
}

#[tokio::test(start_paused = true)]
async fn a_client_with_too_few_addresses_is_told_so_and_one_with_just_enough_is_answered() {
    let lists = vec![Some(Vec::new()); 2];
    let too_few = AgreementError::TooFewAddresses { known: 1, needed: 2 };
    assert_eq!(first(&listing(&ALL[..1], lists.clone())).await, Err(too_few));
    assert_eq!(first(&listing(&ALL[..2], lists)).await, Ok(None));
}

#[tokio::test(start_paused = true)]
async fn a_long_list_is_whole_whatever_the_home_makes_of_it() {
    let truth = Vec::from_iter((0..2_500).map(|nth| owed(10_000 + 2 * nth, Mark::None)));
    let invented = Vec::from_iter((0..9_000).map(|nth| owed(nth, Mark::None)));
    let without_one = [&truth[..1_500], &truth[1_501..]].concat();
    for lie in [None, Some(truth[..999].to_vec()), Some(without_one), Some(invented)] {
        let mut lists = vec![Some(truth.clone()); 4];
        lists[0] = lie;
        assert!(due(&listing(&ALL, lists)).await == truth);
    }
}

#[tokio::test(start_paused = true)]
async fn a_list_is_agreed_though_no_two_validators_give_the_same() {
    let truth = Vec::from_iter((0..4).map(|nth| owed(nth, Mark::None)));
    let with_a_mark = |nth: u32| {
        let mut list = truth.clone();
        list[nth as usize] = owed(nth, Mark::Waived);
        Some(list)
    };
    assert_eq!(due(&listing(&ALL, (0..4).map(with_a_mark).collect())).await, truth);
}

#[tokio::test(start_paused = true)]
async fn a_liar_changes_no_pending_amount() {
    let side = |index, cash| {
        let instruction = tallyrun_protocol::Instruction { cash, ..sale() };
        let reference = Reference::default();
        PendingSide { height: Height(1), index, instruction, reference, dated: None }
    };
    let list = move |host, path: &str| {
        let rest = (asked(path, "index") as u32..1_500).take(1_000);
        let cash = if host == 0 { 105 } else { 100 };
        Some(codec::encode(&Vec::from_iter(rest.map(|index| side(index, cash)))))
    };
    let client = simulated::client(&genesis(), hosts(&ALL, list));
    let wanted = |side: &PendingSide| side.index % 1_000 == 7;
    let agreed = client.agreed_pending_sides(sale().member, Whose::Own, wanted, AMPLE).await;
    assert_eq!(agreed, Ok(vec![side(7, 100), side(1_007, 100)]));
}
