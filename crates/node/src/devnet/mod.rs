//! Development networks, whose validators all run on one machine.

mod layout;
pub mod ports;

pub use self::layout::*;
