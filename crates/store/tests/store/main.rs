//! The store through its public interface, on real files.

mod backfill;
mod crashes;
mod damage;
mod folder;
mod measuring;
mod model;
mod reading;
mod results;
mod sectors;
mod stranded;
mod traffic;
