//! Real links over loopback.

mod delivery;
mod faults;
mod mesh;
mod roster;
mod strangers;
