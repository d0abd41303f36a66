//! The store through its public interface, on real files.

mod backfill;
mod crashes;
mod folder;
mod model;
mod reading;
mod results;
mod traffic;
