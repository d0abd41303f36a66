//! The list of the latest transactions is that of the state, however the validator came by that state.

use serde_json::Value;
use tallyrun_protocol::{Height, api::Code, development};

use crate::{
    network::{Network, PAYER},
    pending::settled_in_a_gap,
    snapshots::{frequent, restart, snapshot_above},
};

async fn latest(network: &Network, validator: usize, height: Height) -> Result<Vec<Value>, Code> {
    network.get(validator, &format!("/v1/latest?min_height={height}")).await
}

async fn pay(network: &Network, times: usize) -> Height {
    let payment = network.payment(1, 0).content().entries[0].transaction.clone();
    let key = development::party_key(development::member_of(PAYER));
    network.settle(0, &network.sign(vec![payment; times], &key)).await.height()
}

#[tokio::test]
async fn the_latest_transactions_outlast_a_restart_from_a_snapshot() {
    let mut network = Network::lay_out(1);
    network.config(0).history = frequent();
    network.start_the_rest().await;
    for (payments, listed) in [(2, 3), (9, 12)] {
        pay(&network, 1).await;
        let height = pay(&network, payments).await;
        let before = latest(&network, 0, height).await.unwrap();
        assert_eq!(before.len(), listed);
        snapshot_above(&mut network, 0, height + 2).await;
        network.stop(0);
        assert!(restart(&mut network, 0).await > height);
        assert_eq!(latest(&network, 0, height).await, Ok(before));
    }
}

#[tokio::test]
async fn a_validator_that_lacks_the_latest_transactions_refuses_to_list_them() {
    let (network, _) = settled_in_a_gap().await;
    assert_eq!(latest(&network, 3, Height(0)).await, Err(Code::Pruned));
    let height = pay(&network, 12).await;
    assert_eq!(latest(&network, 3, height).await, Ok(latest(&network, 0, height).await.unwrap()));
}
