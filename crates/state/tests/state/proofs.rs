use rand::SeedableRng;
use rand_chacha::ChaCha8Rng;
use tallyrun_protocol::*;

use crate::chain::*;

fn assert_proves(chain: &Chain, ids: impl IntoIterator<Item = u64>) {
    for id in ids {
        let proof = chain.state.prove(AccountId(id));
        assert_eq!(proof.state_root(), Some(chain.state.checkpoint().state_root), "account {id}");
        assert_eq!(proof.account.is_some(), id < chain.state.summary().accounts);
    }
}

#[test]
fn accounts_and_absences_are_proven_at_every_size() {
    for accounts in [0, 1, 5, 16_384, 16_385, 70_000] {
        let near_the_end = accounts.max(5) - 5..accounts + 2;
        assert_proves(&Chain::new(accounts, 1), near_the_end.chain([0, 17, 16_383, u64::MAX]));
    }
}

#[test]
fn roots_stay_right_and_match_serial_as_portfolios_grow_and_shrink() {
    let (mut serial, mut parallel) = (Chain::new(32_760, 1), Chain::new(32_760, 4));
    let rng = &mut ChaCha8Rng::seed_from_u64(1);
    let traders = || (0..20).map(|n| 16 + n * 7919 % 30_000);
    let mut step = |chain: &mut Chain, envelopes: Vec<Envelope>| {
        assert_eq!(chain.execute(&envelopes).checkpoint, parallel.execute(&envelopes).checkpoint);
        assert_proves(chain, traders().chain([0, 1, chain.state.summary().accounts - 1]));
    };
    for _ in 0..40 {
        let envelopes = serial.traffic(rng, 100);
        step(&mut serial, envelopes);
    }
    assert!(serial.state.summary().accounts > 32_768);
    assert!(serial.state.account(AccountId(16)).unwrap().holdings.len() > 2 * record::PAGE);
    for asset in 0..200 {
        let sweeps = traders()
            .map(|id| serial.envelope(&[key(id % 100)], &[sweep(id, 0, asset)], false))
            .collect();
        step(&mut serial, sweeps);
    }
    assert_eq!(serial.state.account(AccountId(16)).unwrap().holdings, []);
}

#[test]
fn an_account_that_is_taken_back_at_the_edge_of_a_segment_leaves_no_trace() {
    let mut chain = Chain::new(16_384, 1);
    let before = chain.state.summary().accounts_root;
    let undone =
        chain.envelope(&[key(20)], &[open(20), transfer(20, 16_384, 21, 1), open(21)], true);
    chain.execute(&[undone]);
    assert_eq!(chain.state.summary().accounts_root, before);
    let opened = chain.envelope(&[key(20)], &[open(20)], false);
    chain.execute(&[opened]);
    assert_proves(&chain, 16_383..16_386);
    assert_eq!(chain.balance(16_384, 21), 0);
}

#[test]
fn no_forgery_reaches_the_root() {
    let chain = Chain::new(200, 1);
    let forgeries: [fn(&mut AccountProof); 9] = [
        |proof| proof.id.0 += 1,
        |proof| proof.id.0 += 4,
        |proof| proof.account = None,
        |proof| (proof.account, proof.summary.accounts) = (None, 0),
        |proof| proof.account.as_mut().unwrap().frozen = true,
        |proof| proof.account.as_mut().unwrap().member.0 += 1 << 32,
        |proof| proof.account.as_mut().unwrap().holdings[1].amount += 1,
        |proof| {
            proof
                .account
                .as_mut()
                .unwrap()
                .holdings
                .insert(1, Holding { asset: AssetId::CASH, amount: 1 })
        },
        |proof| proof.neighbours.clear(),
    ];
    for (id, forge) in [3, 20].into_iter().flat_map(|id| forgeries.map(|forge| (id, forge))) {
        let mut proof = chain.state.prove(AccountId(id));
        forge(&mut proof);
        assert_ne!(proof.state_root(), Some(chain.state.checkpoint().state_root));
    }
}
