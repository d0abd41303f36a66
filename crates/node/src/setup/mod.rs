//! The files that a validator starts from: its settings, the genesis and its key.

pub mod config;
pub mod first_start;
pub mod genesis_file;
pub mod identity;
pub mod key_file;
pub mod reload;
