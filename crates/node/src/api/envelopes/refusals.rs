//! What a submission is told once something has turned it down. That is one table, without I/O.
//!
//! A refusal stands only if the envelope is neither in this validator's lane nor in its chain: it may have been
//! refused for the very room or quota that it has taken itself, by another request. And a validator can fall
//! behind after it has taken an envelope. It then says nothing of its chain, which may be false, but may not
//! refuse what this request may have got ordered, nor deny a result that it may have given.

use tallyrun_protocol::api::{Code, Fate, Problem};

use crate::clients::problem::RETRY_MS;

/// What a search of the lane and the chain has come to, after the refusal.
#[derive(Clone, Copy, Debug)]
pub(super) enum Finding {
    Present,
    /// `is_lasting` if no later state, no clock and no history that is missing here can change the refusal.
    Absent {
        is_lasting: bool,
    },
    /// The validator may not search, or not say what it has found. The refusal is then the reason for that.
    Withheld,
}

/// What this validator has done with the envelope, which it knows without its chain.
#[derive(Clone, Copy, Debug)]
pub(super) enum Custody {
    NeverTaken,
    Pending,
    /// It may still be in the lane, from before a start or the loss of the vote.
    Dormant,
    /// It has left the lane without a result.
    Dropped,
    ExecutedBeforeRequest,
    ExecutedSinceRequest,
}

#[derive(Debug, PartialEq, Eq)]
pub(super) enum Answer {
    /// Wait for the envelope as if there had been no refusal.
    Follow,
    /// Search again when the validator has caught up, or the time is up.
    AwaitCatchingUp,
    Say(Fate),
    Refuse {
        retry_after_ms: Option<u64>,
    },
}

pub(super) fn answer(
    refusal: &Problem,
    finding: Finding,
    custody: Custody,
    may_wait: bool,
) -> Answer {
    use Code::CatchingUp;
    use Custody::{Dormant, Dropped, ExecutedBeforeRequest, ExecutedSinceRequest, Pending};
    use Finding::{Absent, Present, Withheld};
    let retry_after_ms = refusal.retry_after_ms;
    match (finding, refusal.code, custody) {
        (Present, _, _) => Answer::Follow,
        (_, CatchingUp, Pending) => Answer::Say(Fate::Pending),
        (_, CatchingUp, ExecutedBeforeRequest | ExecutedSinceRequest) if may_wait => {
            Answer::AwaitCatchingUp
        }
        (_, CatchingUp, ExecutedSinceRequest | Dropped) => Answer::Say(Fate::Unknown),
        (_, CatchingUp, Dormant) | (Absent { is_lasting: false }, _, Dormant) => {
            Answer::Say(Fate::Unknown)
        }
        (Withheld, _, _) => Answer::Refuse { retry_after_ms },
        (Absent { is_lasting: true }, _, _) => Answer::Refuse { retry_after_ms: None },
        (Absent { .. }, _, _) => {
            Answer::Refuse { retry_after_ms: retry_after_ms.or(Some(RETRY_MS)) }
        }
    }
}

#[cfg(test)]
mod tests {
    use tallyrun_protocol::api::Code::{BadSignature, CatchingUp, Diverged, Expired, QueueFull};

    use super::{Answer::*, Custody::*, Finding::*, *};

    #[test]
    fn each_case_has_its_answer() {
        let for_now = Absent { is_lasting: false };
        let for_good = Absent { is_lasting: true };
        let refuse = |retry_after_ms| Refuse { retry_after_ms };
        #[rustfmt::skip]
        let table = [
            (QueueFull,    Some(100), Present,  Pending,               true,  Follow),
            (Expired,      Some(100), Present,  NeverTaken,            true,  Follow),
            (QueueFull,    Some(100), for_now,  NeverTaken,            true,  refuse(Some(100))),
            (QueueFull,    Some(100), for_now,  Dropped,               true,  refuse(Some(100))),
            (BadSignature, None,      for_now,  NeverTaken,            true,  refuse(Some(RETRY_MS))),
            (BadSignature, None,      for_good, NeverTaken,            true,  refuse(None)),
            (Expired,      Some(100), for_good, NeverTaken,            true,  refuse(None)),
            (CatchingUp,   Some(100), Withheld, NeverTaken,            true,  refuse(Some(100))),
            (CatchingUp,   Some(100), Withheld, Pending,               true,  Say(Fate::Pending)),
            (CatchingUp,   Some(100), Withheld, Dropped,               true,  Say(Fate::Unknown)),
            (CatchingUp,   Some(100), for_now,  Dropped,               true,  Say(Fate::Unknown)),
            (CatchingUp,   Some(100), Withheld, ExecutedBeforeRequest, true,  AwaitCatchingUp),
            (CatchingUp,   Some(100), Withheld, ExecutedSinceRequest,  true,  AwaitCatchingUp),
            (CatchingUp,   Some(100), Withheld, ExecutedBeforeRequest, false, refuse(Some(100))),
            (CatchingUp,   Some(100), Withheld, ExecutedSinceRequest,  false, Say(Fate::Unknown)),
            (CatchingUp,   Some(100), Withheld, Dormant,               true,  Say(Fate::Unknown)),
            (QueueFull,    Some(100), for_now,  Dormant,               true,  Say(Fate::Unknown)),
            (Expired,      Some(100), for_good, Dormant,               true,  refuse(None)),
            (Diverged,     Some(100), Withheld, ExecutedSinceRequest,  true,  refuse(Some(100))),
        ];
        for (code, retry_after_ms, finding, custody, may_wait, expected) in table {
            let refusal = Problem { code, message: String::new(), retry_after_ms };
            let given = answer(&refusal, finding, custody, may_wait);
            assert_eq!(given, expected, "{code:?}, {finding:?}, {custody:?}");
        }
    }
}
