//! Whole validators, with real sockets, signatures and disks, seen through their API.

mod answers;
mod faults;
mod floods;
mod keys;
mod limits;
mod network;
mod refusals;
mod shipped;
mod snapshots;
mod starting;
mod transfer;
