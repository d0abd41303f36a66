//! How soon a message between validators must leave.

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Urgency {
    /// At once and ahead of everything else: votes, proposals, certificates.
    Urgent,
    /// Data that somebody is waiting for.
    Prompt,
    /// Data that may wait briefly for another write to the same peer. Keeps its order with
    /// [`Urgency::Prompt`].
    Lazy,
    /// History and snapshots, which use what room is left.
    Bulk,
}
