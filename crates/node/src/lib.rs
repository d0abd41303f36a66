//! The validator: ordering, execution, storage and the HTTP API, wired together.
//!
//! Every error that leaves this crate is one line, which names the problem and the remedy.

mod clock;
pub mod config;
pub mod devnet;
pub mod genesis_file;
mod hooks;
mod key_file;

pub use config::Config;
pub use hooks::{Hook, Hooks, Interceptor, Outgoing};
pub use key_file::{KeyFile, Purpose};

/// Creates a validator's first state. Do it once, before the network's first start.
pub fn init(config: &Config) -> anyhow::Result<()> {
    Ok(std::fs::create_dir_all(&config.data)?)
}

/// Runs a validator until SIGTERM or SIGINT. It blocks, so call it outside any async runtime.
pub fn run(_config: Config, _hooks: Hooks) -> anyhow::Result<()> {
    anyhow::bail!("this build has no consensus core")
}
