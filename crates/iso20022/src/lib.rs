//! ISO 20022 for a member's back office. It stands above the client and the export: no validator parses XML.
//!
//! [`incoming`] reads instructions (sese.023) and requests to cancel (sese.020) or hold them (sese.030). [`outgoing`] writes
//! advices (sese.024, sese.025, sese.027, sese.031) and statements (semt.002, semt.017).

mod error;
pub mod identifiers;
pub mod incoming;
mod names;
pub mod note;
pub mod outgoing;
pub mod trade_id;

pub use error::Error;
pub use names::{Aliases, Names};
