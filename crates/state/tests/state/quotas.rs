//! Each quota stops the party that has used it up, names itself, and hinders nobody else.

use rand::SeedableRng;
use rand_chacha::ChaCha8Rng;
use tallyrun_protocol::Outcome::*;
use tallyrun_protocol::*;

use crate::chain::*;

const VENUE: u64 = development::VENUE.0;
const ISSUER: u64 = development::ISSUER.0;
const AMPLE: Quotas = Quotas::STANDARD;

fn set_quotas(chain: &mut Chain, party: u64, quotas: Quotas) {
    let decision = Decision::SetQuotas { party: PartyId(party), quotas };
    assert_eq!(chain.run(&[governor()], &[propose(decision)]).outcomes, [Settled]);
}

fn used(chain: &Chain, party: u64) -> Quotas {
    let mut parties = chain.state.registry().parties(chain.state.checkpoint().time);
    parties.nth(party as usize).unwrap().used
}

fn issue(to: u64, asset: u64) -> Transaction {
    Transaction::Issue { to: AccountId(to), asset: AssetId(asset), quantity: 1 }
}

fn work(envelope: &Envelope) -> u64 {
    envelope.work()
}

#[test]
fn accounts_and_assets_count_from_the_genesis_and_end_exactly_at_the_quota() {
    let quotas = Quotas { accounts: 3, assets: 1_002, ..AMPLE };
    let mut chain = Chain::begin(Genesis { quotas, ..genesis(200) }, 2);
    let create = |symbol: &str| Transaction::CreateAsset {
        issuer: PartyId(ISSUER),
        symbol: symbol.parse().unwrap(),
        decimals: 0,
    };
    assert_eq!(chain.run(&[key(20)], &[open(20), open(20)]).outcomes, [Settled, AccountsQuota]);
    assert_eq!(chain.run(&[key(21)], &[open(21)]).outcomes, [Settled]);
    let created = chain.run(&[key(ISSUER)], &[create("A"), create("B")]);
    assert_eq!(created.outcomes, [Settled, AssetsQuota]);

    set_quotas(&mut chain, 20, Quotas { accounts: 4, ..quotas });
    assert_eq!(chain.run(&[key(20)], &[open(20), open(20)]).outcomes, [Settled, AccountsQuota]);
}

#[test]
fn whoever_opens_a_holding_pays_for_it_and_its_member_gets_the_room_back() {
    for threads in [1, 4] {
        // Members 20 and 21 each open with two holdings.
        let mut chain = Chain::new(200, threads);
        let mut step = |signer, transactions: &[Transaction], expected: [u64; 3]| {
            let result = chain.run(&[key(signer)], transactions);
            assert!(result.outcomes.iter().all(|&outcome| outcome == Settled));
            assert_eq!([20, 21, ISSUER].map(|party| used(&chain, party).holdings), expected);
        };
        step(20, &[transfer(20, 21, 21, 1), transfer(20, 21, 21, 1)], [3, 2, 0]);
        step(20, &[transfer(20, 21, 21, 1), transfer(20, 21, 0, 1)], [3, 2, 0]);
        step(ISSUER, &[issue(21, 5), issue(21, 21)], [3, 2, 1]);
        step(VENUE, &[trade(0, 21, 6, 1, 1)], [3, 3, 1]);
        step(VENUE, &[trade(0, 21, 7, 1, 1), trade(21, 0, 7, 1, 1)], [3, 3, 1]);
        step(21, &[sweep(21, 121, 6)], [3, 3, 1]);
        step(21, &[sweep(21, 20, 21), sweep(21, 20, 9)], [3, 2, 1]);
    }
}

#[test]
fn a_party_without_room_opens_no_holding_but_does_all_else() {
    for threads in [1, 4] {
        let mut chain = Chain::new(200, threads);
        set_quotas(&mut chain, 20, Quotas { holdings: 2, ..AMPLE });
        set_quotas(&mut chain, ISSUER, Quotas { holdings: 0, ..AMPLE });
        let rows = [
            (20, transfer(20, 21, 21, 1_001), InsufficientSecurities),
            (20, transfer(20, 21, 21, 1), HoldingsQuota),
            (20, sweep(20, 21, 21), HoldingsQuota),
            (20, sweep(20, 21, 9), Settled),
            (20, transfer(20, 0, 21, 1), Settled),
            (20, transfer(20, 21, 0, 1), Settled),
            (ISSUER, issue(21, 5), HoldingsQuota),
            (ISSUER, issue(21, 22), Settled),
            (VENUE, trade(21, 20, 22, 1, 1), HoldingsQuota),
            (21, transfer(21, 20, 22, 1), Settled),
            (VENUE, trade(21, 20, 22, 1, 1), Settled),
            // It cannot take on what the buyer has opened, by adding to it.
            (VENUE, trade(20, 21, 21, 1, 1), Settled),
            (20, transfer(20, 21, 21, 1), Settled),
        ];
        let block =
            rows.clone().map(|(signer, it, _)| chain.envelope(&[key(signer)], &[it], false));
        let outcomes = chain.execute(&block).results.into_iter().map(|result| result.outcomes[0]);
        assert_eq!(Vec::from_iter(outcomes), rows.map(|row| row.2));
        assert_eq!([20, 21].map(|party| used(&chain, party).holdings), [2, 4]);

        chain.run(&[key(20)], &[sweep(20, 0, 22)]);
        assert_eq!(chain.run(&[key(VENUE)], &[trade(0, 20, 3, 1, 1)]).outcomes, [Settled]);
    }
}

#[test]
fn the_counts_always_cover_the_holdings_that_there_are() {
    let (mut chain, rng) = (Chain::new(2_000, 4), &mut ChaCha8Rng::seed_from_u64(1));
    for _ in 0..30 {
        let block = chain.traffic(rng, 300);
        chain.execute(&block);
        let accounts = (0..).map_while(|id| chain.state.account(AccountId(id)));
        let holdings = accounts.flat_map(|it| it.holdings).filter(|it| it.asset != AssetId::CASH);
        let counted: u64 = (0..=ISSUER).map(|party| used(&chain, party).holdings).sum();
        assert_eq!(counted, holdings.count() as u64);
    }
}

#[test]
fn the_first_signer_pays_once_for_an_envelope_whatever_becomes_of_it() {
    let mut chain = Chain::new(200, 1);
    let failing = chain.envelope(&[key(20), key(VENUE)], &[trade(999, 21, 1, 1, 1)], false);
    let strangers = chain.envelope(&[new_key(7), key(21)], &[transfer(21, 20, 0, 1)], false);
    let block = [failing.clone(), strangers, failing.clone()];
    assert_eq!(chain.execute(&block).kept, [0]);
    assert!(chain.execute(&block).kept.is_empty());
    let paid = [20, 21, VENUE].map(|party| used(&chain, party).work_per_day);
    assert_eq!(paid, [work(&failing), 0, 0]);
}

/// As when the party's own validator orders whatever it likes.
#[test]
fn beyond_its_bytes_a_party_is_told_so_and_beyond_its_overdraft_it_leaves_no_trace() {
    let mut genesis = genesis(200);
    (genesis.parameters.max_lane_work, genesis.parameters.max_uncertified_work) = (300, 200);
    let mut chain = Chain::begin(genesis, 2);
    let pay =
        |chain: &mut Chain, from| chain.envelope(&[key(from)], &[transfer(from, 0, 0, 1)], false);
    let one = work(&pay(&mut chain, 20));
    assert_eq!(500 / one, 2);
    set_quotas(&mut chain, 20, Quotas { work_per_day: 3 * one, ..AMPLE });
    chain.run(&[key(22)], &[transfer(22, 0, 0, 1)]);

    let block = [20, 20, 20, 20, 20, 20, 21].map(|from| pay(&mut chain, from));
    let executed = chain.execute(&block);
    let outcomes = Vec::from_iter(executed.results.iter().map(|result| result.outcomes[0]));
    assert_eq!(outcomes, [Settled, Settled, Settled, WorkQuota, WorkQuota, Settled]);
    assert_eq!(executed.kept, [0, 1, 2, 3, 4, 6]);
    assert_eq!(chain.balance(20, 0), 100_000_000 - 3);
    let before = chain.state.summary();
    chain.execute(&block[5..6]);
    assert_eq!(chain.state.summary(), before);

    // The overdraft comes out of the next day's bytes.
    chain.wait(Timestamp::DAY_MS);
    assert_eq!(used(&chain, 20).work_per_day, 2 * one);
    chain.wait(Timestamp::DAY_MS);
    assert_eq!(chain.run(&[key(20)], &[transfer(20, 0, 0, 1)]).outcomes, [Settled]);
}

#[test]
fn a_thief_who_spends_the_bytes_does_not_stop_the_recovery_key() {
    let mut chain = Chain::new(200, 1);
    chain.run(&[key(20)], &[name_recovery_key(20, new_key(1))]);
    set_quotas(&mut chain, 20, Quotas { work_per_day: 0, ..AMPLE });
    assert_eq!(chain.run(&[key(20)], &[open(20)]).outcomes, [WorkQuota]);
    assert_eq!(chain.run(&[new_key(1)], &[rotate(20, new_key(2))]).outcomes, [Settled]);
}

#[test]
fn only_the_lane_that_carried_the_paid_copy_earns_by_it() {
    let mut chain = Chain::new(200, 1);
    let [first, second] =
        [20, 21].map(|member| chain.envelope(&[key(member)], &[open(member)], false));
    let strangers = chain.envelope(&[new_key(7)], &[open(20)], false);
    let forged = Envelope::new(second.content().clone(), vec![Signature([1; 64])]).unwrap();
    let batch = |lane, envelopes: &[&Envelope]| {
        Batch::new(BatchBody {
            epoch: Epoch(0),
            lane: ValidatorId(lane),
            parent: Tip::START,
            envelopes: envelopes.iter().map(|envelope| envelope.bytes().clone()).collect(),
            surcharge: 0,
            signature: Signature([0; 64]),
        })
    };
    let batches =
        [batch(0, &[&first, &forged]), batch(1, &[&second]), batch(2, &[&first, &strangers])];
    let well_signed = [&first, &second, &first, &strangers].map(Envelope::clone);
    let cut = batches.iter().map(Batch::tip).chain([Tip::START]).collect();
    let block = Block::new(BlockBody { cut, ..BlockBody::clone(&chain.block_after(1)) });
    let paid = chain.state.execute(&block, &batches, &well_signed, &chain.executor).paid;
    assert_eq!(paid, [batches[0].work() - work(&forged), batches[1].work(), 0, 0]);
    let limits = [0, 1, 2].map(|lane| chain.state.registry().lane_limits.of(ValidatorId(lane)));
    assert!(limits[0] > limits[2] && limits[1] > limits[2]);
}

#[test]
fn a_sweep_of_nothing_does_not_pay_for_a_holding_that_a_trade_opens() {
    let mut chain = Chain::new(1_000, 1);
    let before = [50, 51].map(|party| used(&chain, party).holdings);
    chain.run(&[key(51), key(100)], &[sweep(51, 50, 900), trade(0, 50, 900, 10, 1)]);
    assert_eq!([50, 51].map(|party| used(&chain, party).holdings), [before[0] + 1, before[1]]);
}

#[test]
fn a_share_that_another_adds_raises_no_count_and_a_sweep_frees_the_room_that_it_keeps() {
    let mut chain = Chain::new(1_000, 1);
    chain.run(&[key(100)], &[trade(0, 50, 200, 10, 1)]);
    let bought = used(&chain, 50).holdings;
    assert_eq!(chain.run(&[key(1)], &[transfer(1, 50, 200, 1)]).outcomes, [Settled]);
    chain.run(&[key(100)], &[trade(50, 0, 200, 10, 1)]);
    assert_eq!(used(&chain, 50).holdings, bought);
    chain.run(&[key(50)], &[sweep(50, 1, 200)]);
    assert_eq!(used(&chain, 50).holdings, bought - 1);
}

#[test]
fn ordinary_instructions_take_no_more_quota_than_their_bytes_and_16_for_each_ending() {
    let mut chain = Chain::new(200, 1);
    let valid_until = chain.state.checkpoint().time + 60_000;
    let instruct = |number: u64| {
        Transaction::Instruct(Box::new(Instruction {
            member: PartyId(20),
            side: Side::Deliver,
            account: AccountId(20),
            counterparty: PartyId(21),
            asset: AssetId(21),
            quantity: 1,
            cash: 1,
            trade: format!("{number:028}").parse().unwrap(),
            valid_until,
            hold: false,
        }))
    };
    let envelope = chain.envelope(&[key(20)], &Vec::from_iter((0..500).map(instruct)), false);
    let size = BatchBody::least_work(envelope.bytes()) + 16 * 500;
    assert!(envelope.work() > size);
    chain.execute(&[envelope]);
    assert_eq!(used(&chain, 20).work_per_day, size);
}

#[test]
fn a_member_that_sells_all_that_it_bought_has_its_room_back_whatever_another_adds() {
    let mut chain = Chain::new(1_000, 1);
    let before = used(&chain, 50).holdings;
    let rule = ConsentRule { account: AccountId(50), on: true };
    chain.run(&[key(50)], &[Transaction::RequireConsent(rule)]);
    chain.run(&[key(100)], &[trade(0, 50, 200, 10, 1)]);
    let issue = Transaction::Issue { to: AccountId(50), asset: AssetId(200), quantity: 1 };
    let gifts = [transfer(1, 50, 200, 1), sweep(1, 50, 200), issue];
    assert_eq!(chain.run(&[key(1), key(development::ISSUER.0)], &gifts).outcomes, [NoConsent; 3]);
    assert_eq!(chain.run(&[key(100)], &[trade(50, 0, 200, 10, 1)]).outcomes, [Settled]);
    assert_eq!(used(&chain, 50).holdings, before);
}
