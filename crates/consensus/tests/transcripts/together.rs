//! A QC and a state certificate that the same messages complete.

use tallyrun_consensus::{Action, Endorsement, Message, Vote};
use tallyrun_protocol::Statement;

use crate::stage::{Stage, checkpoint};

/// All three others vote for one block and endorse its parent. The `liar` swaps its two signatures, which
/// leaves their plain sum right. Returns the view after that, and whether the parent is certified.
fn hear_both(s: &mut Stage, liar: Option<u16>) -> (u64, bool) {
    let b10 = s.block(&s.tip, 10);
    let (view, block, checkpoint) = (b10.view, b10.id(), checkpoint(&s.tip));
    let messages = (1..4).flat_map(|from| {
        let mut statements = [Statement::Vote { view, block }, checkpoint.statement()];
        statements.rotate_left(usize::from(liar == Some(from)));
        let [voted, endorsed] = statements.map(|statement| s.sign(from, statement));
        let vote = Message::Vote(Vote { view, block, signature: voted });
        let endorsement = Message::Endorsement(Endorsement { checkpoint, signature: endorsed });
        [vote, endorsement].map(|message| Stage::message(from, message))
    });
    let messages = Vec::from_iter(messages);
    s.pairings();
    s.handle_all(messages);
    let certifies = |action: &Action| matches!(action, Action::Certified(state) if state.checkpoint == checkpoint);
    (s.view(), s.actions.iter().any(certifies))
}

#[test]
fn both_take_one_check() {
    let mut s = Stage::new();
    assert_eq!(hear_both(&mut s, None), (11, true));
    assert_eq!(s.pairings(), 1);
}

#[test]
fn forgeries_that_cancel_out_make_neither_and_their_signer_is_found() {
    let mut s = Stage::new();
    assert_eq!(hear_both(&mut s, Some(3)), (10, false));
    s.wait(5);
    assert_eq!((s.view(), s.suspects()), (10, vec![3]));
}
