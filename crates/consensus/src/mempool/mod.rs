//! The batches that wait to be ordered, in one lane for each validator.

pub(crate) mod acks;
pub(crate) mod assembly;
pub(crate) mod author;
pub(crate) mod distrust;
pub(crate) mod holdings;
pub(crate) mod lanes;
pub(crate) mod limits;
