//! The validator: ordering, execution, storage and the HTTP API, wired together.
//!
//! | Thread | Modules | Does |
//! |---|---|---|
//! | `api` | `api`, `door`, `admission` | admits or refuses envelopes, and answers clients |
//! | `ordering` | `ordering` | runs the links and the consensus core, and appends to the log |
//! | `disk` | `disk` | syncs the log |
//! | `queries` | `queries` | gives peers history and snapshots |
//! | `signatures` | `screening` | checks batches between their arrival and their commit |
//! | `execute` | `agenda`, `execution`, `replay` | executes committed blocks, and proves accounts |
//! | `snapshots` | `snapshots::keeper` | writes snapshots, and prunes history |
//! | `transfer` | `snapshots::transfer` | takes a snapshot from peers when far behind |
//!
//! They meet in `shared`. `certification` and `tickets` wake a client when its answer is ready.
//!
//! Every error that leaves this crate is one line, which names the problem and the remedy.

mod address;
mod admission;
mod agenda;
mod api;
mod attention;
mod audit;
mod budget;
mod certification;
mod clock;
pub mod config;
pub mod devnet;
mod disk;
mod door;
mod execution;
pub mod genesis_file;
mod history;
mod hooks;
mod input;
mod key_file;
mod lag;
mod latest;
mod metrics;
mod node;
mod old_blocks;
mod ordering;
mod own_lane;
mod peer_message;
pub mod ports;
mod problem;
mod process;
mod queries;
mod rate;
mod replay;
mod screening;
mod shared;
mod snapshots;
mod stop;
mod strain;
mod tickets;

pub use audit::{Audit, audit};
pub use config::Config;
pub use hooks::{BeforeBlock, Hook, Hooks, Interceptor, Outgoing};
pub use key_file::{KeyFile, Purpose};
pub use node::{Node, init};
pub use peer_message::PeerMessage;
pub use process::run;
pub use snapshots::message as snapshot_message;
