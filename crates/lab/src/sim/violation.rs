//! What a run can be found guilty of.

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Promise {
    /// All commit the same blocks and certify the true checkpoints.
    Agreement,
    /// A committed block keeps to the limits of the genesis.
    Validity,
    /// A committed block's data is whole, and in order.
    Data,
    /// One validator's submissions keep their order.
    Order,
    /// Once healed, the network commits from every honest lane, and everybody catches up.
    Progress,
    /// A validator that starts answers nobody until it has all that was certified before.
    Freshness,
    /// No peer can make a validator keep more and more.
    Bounds,
    /// Nobody honest is accused or suspected.
    Fairness,
    /// The core keeps its contract with the driver.
    Contract,
    /// An honest validator signs and commits only what the voting rules allow.
    Rules,
    /// No signature leaves before what it promises is on disk.
    Durability,
    /// A client reports no envelope as refused while an honest validator may still order it.
    Refusal,
    /// Once healed, every envelope of a member is certified or refused before it expires.
    Ending,
}

#[derive(Clone, Debug, thiserror::Error)]
#[error("{promise:?}: {detail}")]
pub struct Violation {
    pub promise: Promise,
    pub detail: String,
}

pub(crate) type Checked<T = ()> = Result<T, Violation>;

macro_rules! require {
    ($holds:expr, $promise:ident, $($detail:tt)+) => {
        if !$holds {
            let promise = $crate::sim::Promise::$promise;
            return Err($crate::sim::Violation { promise, detail: format!($($detail)+) });
        }
    };
}
pub(super) use require;
