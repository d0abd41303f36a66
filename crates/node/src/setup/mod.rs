//! The files that a validator starts from: its settings, the genesis and its key.

pub mod config;
pub(crate) mod first_start;
pub mod genesis_file;
pub(crate) mod identity;
pub(crate) mod key_file;
pub(crate) mod reload;
