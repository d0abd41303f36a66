//! The `tallyrun` binary, used as its users do, against real validator processes.

#[cfg(feature = "postgres-tests")]
mod absences;
mod bulk;
mod ceremony;
mod cut_off;
mod devnet;
mod drafts;
mod epochs;
#[cfg(feature = "postgres-tests")]
mod export;
#[cfg(feature = "postgres-tests")]
mod export_parts;
mod governance;
mod instructions;
mod once;
mod outbox;
mod payments;
#[cfg(feature = "postgres-tests")]
mod postgres;
mod reordering;
mod shell;
mod terminal;
