//! What must hold of the block tree between any two steps. The rules do not rely on it, but a path that
//! breaks it has got half of the way to a fork, so the simulator asks after every poll.

use crate::safety::{
    block_tree::{BlockTree, Node, Payload},
    rules::Rules,
};

/// Says what is wrong, if anything is.
pub(crate) fn broken(chain: &BlockTree, rules: &Rules) -> Option<&'static str> {
    let committed = chain.committed();
    if !chain.has_qc(committed.id()) {
        return Some("the committed block is not in the tree, or has no QC");
    }
    if chain.within_epoch(committed) != committed {
        return Some("a block after the closing one is committed");
    }
    chain.nodes_at(committed.height + 1..).find_map(|node| broken_by(node, chain, rules))
}

fn broken_by(node: &Node, chain: &BlockTree, rules: &Rules) -> Option<&'static str> {
    if node.is_logged() && !matches!(node.payload, Payload::Whole(_)) {
        return Some("a block counts as logged without its batches");
    }
    let block = node.qc_certified()?;
    if block.view > rules.high_qc() {
        return Some("a block counts as having a QC that is higher than the highest");
    }
    (!chain.has_qc(block.parent))
        .then_some("a block counts as having a QC, and its parent does not")
}
