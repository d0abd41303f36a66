//! The series by which the alerts tell that validators are missing.

use crate::{
    dormant::change_validators,
    network::{Network, eventually},
};

async fn shows(network: &Network, node: usize, expected: [u64; 4]) {
    let names = ["peers", "peers_connected", "peers_needed", "observers_connected"];
    eventually(async || {
        let (_, page) = network.exchange(node, "GET /metrics HTTP/1.0", &[]).await;
        let is_shown = |(name, value)| page.contains(&format!("\ntallyrun_{name} {value}\n"));
        names.into_iter().zip(expected).all(is_shown).then_some(())
    })
    .await;
}

#[tokio::test]
async fn the_metrics_of_peers_count_validators_and_observers_apart() {
    let mut network = Network::running(5).await;
    change_validators(&network, &[], &[4]).await;
    shows(&network, 0, [3, 3, 2, 1]).await;
    network.stop(3);
    shows(&network, 0, [3, 2, 2, 1]).await;
    shows(&network, 4, [4, 3, 3, 0]).await;
    network.stop(4);
    shows(&network, 0, [3, 2, 2, 0]).await;
}
