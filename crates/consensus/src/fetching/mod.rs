//! Which blocks to ask for, and when. None of this sends, verifies or stores anything.

pub(crate) mod blocks;
pub(crate) mod later_epochs;
pub(crate) mod walk;
