//! Changing who is linked, and by which keys, while the links are up.

use bytes::Bytes;
use tallyrun_net::Config;
use tallyrun_protocol::{Urgency, ValidatorId};

use crate::mesh::{Node, any_port, connected, key, until};

async fn three() -> ([Node; 3], Config) {
    let mut kept = None;
    let nodes = connected(|config| kept = Some(config.clone())).await;
    (nodes, kept.unwrap())
}

fn update(nodes: &[Node], config: &Config) {
    (0..).zip(nodes).for_each(|(id, node)| node.sender.update(config.clone(), key(id)));
}

#[tokio::test]
async fn a_new_seat_gets_links_and_the_others_keep_theirs() {
    let ((nodes, mut config), port) = (three().await, any_port());
    config.validators.push(Some((key(3).public(), port.local_addr().to_string())));
    let mut newcomer = Node::start(port, &config, &key(3));
    update(&nodes, &config);
    until(|| nodes.iter().all(|node| node.link(ValidatorId(3)).connected)).await;
    nodes[1].sender.broadcast(Bytes::from("hello"), Urgency::Urgent);
    assert_eq!(newcomer.next().await, (ValidatorId(1), Bytes::from("hello")));
    assert_eq!(nodes[0].link(ValidatorId(1)).connections, 1);
}

#[tokio::test]
async fn a_replaced_key_loses_its_links_and_the_new_one_gets_them() {
    let (nodes, mut config) = three().await;
    config.validators[2].as_mut().unwrap().0 = key(9).public();
    update(&nodes[..2], &config);
    let links = || [0, 1].map(|id| nodes[id].link(ValidatorId(2)));
    until(|| links().iter().all(|link| !link.connected && link.trouble.is_some())).await;
    nodes[2].sender.update(config, key(9));
    until(|| links().iter().all(|link| link.connected)).await;
}

#[tokio::test]
async fn a_vacant_seat_has_no_links() {
    let (nodes, mut config) = three().await;
    config.validators[2] = None;
    update(&nodes[..2], &config);
    let links = || nodes[2].sender.links();
    until(|| links().iter().all(|(_, link)| !link.connected && link.trouble.is_some())).await;
    assert_eq!(nodes[0].sender.links().len(), 1);
}
