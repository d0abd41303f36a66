//! Which blocks to ask for, and when. None of this sends, verifies or stores anything.

pub(crate) mod blocks;
pub(crate) mod walk;
