//! One of a run's validators, as the next release would be: it also speaks the next protocol version.
//!
//! It is a binary of its own so that building it does not replace the lab that asked for it.

use clap::Parser;
use tallyrun_lab::run::validator;

#[global_allocator]
static ALLOCATOR: mimalloc::MiMalloc = mimalloc::MiMalloc;

#[derive(Parser)]
enum Command {
    Validator(validator::Args),
}

fn main() -> anyhow::Result<()> {
    let Command::Validator(args) = Command::parse();
    validator::main(args)
}
