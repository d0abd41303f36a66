//! The batches that wait to be ordered, in one lane for each validator.

pub mod assembly;
pub mod author;
pub mod lanes;
pub mod limits;
