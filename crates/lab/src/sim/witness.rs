//! Watches, from outside, whether honest validators count the signatures that reach them.
//!
//! A validator that has been given a quorum's votes or timeouts must leave their view, and one that
//! has been given a quorum's endorsements must have their certificate. Whoever has sent only what an
//! honest validator would cannot be told from one, and so belongs to that quorum.

use std::collections::{BTreeSet, HashMap};

use tallyrun_consensus::Message;
use tallyrun_protocol::{Digest, Height, ValidatorId, View};

use super::timeline::Timeline;

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
enum Subject {
    Votes(View, Digest),
    Timeouts(View),
    Endorsements(Height, Digest),
}

pub(super) struct Witness {
    quorum: usize,
    signers: HashMap<(ValidatorId, Subject), Vec<ValidatorId>>,
    /// What has had a quorum's signatures since the last judgement.
    due: Vec<(ValidatorId, Subject)>,
    pub timeline: Timeline,
    /// The first sign that a signature was ignored.
    pub complaint: Option<String>,
    /// The honest validators that have ignored one.
    pub deaf: BTreeSet<ValidatorId>,
}

impl Witness {
    pub(super) fn new(quorum: usize, timeline: Timeline) -> Self {
        let (signers, due, complaint, deaf) = Default::default();
        Self { quorum, signers, due, timeline, complaint, deaf }
    }

    /// Also for a validator's own messages, as they leave.
    pub(super) fn given(&mut self, to: ValidatorId, from: ValidatorId, message: &Message) {
        let subject = match message {
            Message::Vote(vote) => Subject::Votes(vote.view, vote.block),
            Message::Timeout(timeout) => Subject::Timeouts(timeout.view),
            Message::Endorsement(it) => {
                Subject::Endorsements(it.checkpoint.height, it.checkpoint.block)
            }
            _ => return,
        };
        let signers = self.signers.entry((to, subject)).or_default();
        if !signers.contains(&from) {
            signers.push(from);
            self.due.extend((signers.len() >= self.quorum).then_some((to, subject)));
        }
    }

    /// At the end of the wake-up in which `id` was given them, or of the search that this began.
    pub(super) fn judge(
        &mut self,
        id: ValidatorId,
        (view, certified): (View, Height),
        has_forged: impl Fn(ValidatorId) -> bool,
    ) {
        for (_, subject) in Vec::from_iter(self.due.extract_if(.., |(to, _)| *to == id)) {
            let (counted, what, number) = match subject {
                Subject::Votes(of, _) => (view > of, "votes in view", of.0),
                Subject::Timeouts(of) => (view > of, "timeouts in view", of.0),
                Subject::Endorsements(of, _) => (certified >= of, "endorsements at height", of.0),
            };
            let signers = self.signers[&(id, subject)].iter();
            if !counted && signers.filter(|&&it| !has_forged(it)).count() >= self.quorum {
                self.complain(id, format!("{id} does not count a quorum's {what} {number}"));
            }
        }
    }

    fn complain(&mut self, of: ValidatorId, complaint: String) {
        self.deaf.insert(of);
        self.complaint.get_or_insert(complaint);
    }
}

#[cfg(test)]
mod tests {
    use tallyrun_consensus::Vote;
    use tallyrun_protocol::bls;

    use super::*;

    #[test]
    fn a_quorum_of_votes_must_end_the_view_unless_a_forger_is_among_them() {
        let vote = Vote { view: View(7), block: Digest::ZERO, signature: bls::Signature([0; 96]) };
        let complains = |view, forger| {
            let (mut witness, me) = (Witness::new(3, Timeline::default()), ValidatorId(0));
            (0..3).for_each(|from| witness.given(me, ValidatorId(from), &Message::Vote(vote)));
            witness.judge(me, (View(view), Height(0)), |id| id.0 == forger);
            witness.complaint.is_some()
        };
        assert_eq!([complains(7, 3), complains(8, 3), complains(7, 2)], [true, false, false]);
    }
}
