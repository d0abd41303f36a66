//! The `tallyrun` command.

// All is printed through `output`.
#![deny(clippy::print_stdout, clippy::print_stderr)]

mod assets;
mod bulk;
mod ceremony;
mod clearing;
mod confirmation;
mod cover;
mod dates;
mod devnet;
mod draft;
mod entitlements;
mod epoch;
mod export;
mod files;
mod govern;
mod guards;
mod instructions;
mod iso;
mod key;
mod keys;
mod memory;
mod monitor;
mod network;
mod notices;
mod obligations;
mod once;
mod output;
mod parties;
mod pass;
mod premises;
mod principal;
mod problems;
mod query;
mod receiver;
mod registry;
mod report;
mod review;
mod secrets;
mod send;
mod service;
mod session;
mod settler;
mod signers;
mod statement;
mod table;
mod tolerance;
mod transact;
mod unique_keys;
mod validator;
mod verify;

use std::{process::ExitCode, sync::LazyLock};

use anyhow::{Result, anyhow};
use clap::{CommandFactory, Parser, Subcommand};
use tallyrun_protocol::Release;

use crate::output::{Exit, Output};

/// A validator frees on one thread what it allocates on another, which glibc is slow at.
#[global_allocator]
static ALLOCATOR: mimalloc::MiMalloc = mimalloc::MiMalloc;

static VERSION: LazyLock<String> = LazyLock::new(|| {
    let Release { software, newest_protocol } = Release::current();
    format!("{software} (protocol versions up to {newest_protocol})")
});

const EPILOGUE: &str = "\
Start with `tallyrun devnet`, which prints what to try next.

Exit status: 0 done, 1 error (nothing was sent), 2 bad usage, 3 certified but not settled, 5 expired,
6 not known yet, 7 a saved proof that must be renewed. After 6 a payment may have settled, or may still,
even if validators refuse it; only after 3 or 5 is it safe to repeat.";

/// Settlement among parties that do not trust each other.
#[derive(Parser)]
#[command(name = "tallyrun", version = VERSION.as_str(), after_help = EPILOGUE)]
struct Cli {
    /// Print JSON instead of text
    #[arg(long, global = true, display_order = 100)]
    json: bool,
    #[command(subcommand)]
    command: Command,
}

#[derive(Subcommand)]
enum Command {
    Devnet(devnet::Args),
    #[command(flatten)]
    Transact(Box<transact::Command>),
    #[command(flatten)]
    Cover(Box<cover::Command>),
    Submit(bulk::Args),
    Recover(bulk::recover::Args),
    Sign(draft::Args),
    #[command(flatten)]
    Query(query::Command),
    Verify(verify::Args),
    Export(export::Args),
    Entitlements(entitlements::Args),
    /// Write ISO 20022 advices and statements from the export. `submit` takes instructions
    #[command(subcommand)]
    Iso(iso::Command),
    Settler(settler::Args),
    Monitor(monitor::Args),
    Pass(pass::Args),
    /// Make and inspect secret keys
    #[command(subcommand)]
    Keys(keys::Command),
    /// Found a network with parties that do not trust each other
    #[command(subcommand)]
    Genesis(ceremony::Command),
    #[command(flatten)]
    Validator(validator::Command),
    /// Print completions for a shell
    #[command(after_help = "Example:\n  source <(tallyrun completions bash)")]
    Completions {
        /// Which shell
        shell: clap_complete::Shell,
    },
}

fn main() -> ExitCode {
    let Cli { json, command } = match Cli::try_parse() {
        Ok(parsed) => parsed,
        Err(error) => return explain_usage(&error),
    };
    let output = Output { json };
    let tells_a_fate = command.tells_a_fate();
    let mut exit = run(command, output).unwrap_or_else(|error| {
        output.error(&error);
        Exit::Error
    });
    if let Some(error) = output::failed_write() {
        output.error(&anyhow!("cannot write to the standard output: {error}"));
        exit = if tells_a_fate { Exit::NotKnown } else { Exit::Error };
        if tells_a_fate {
            output::note(
                "It may have settled, so do not pay again. Ask with `tallyrun result`, or run `submit`, \
                 `sign` or `ending` again.",
            );
        }
    }
    ExitCode::from(exit as u8)
}

/// Also prints the help or the version, if that was asked for.
fn explain_usage(error: &clap::Error) -> ExitCode {
    let text = error.render().to_string();
    let shown = secrets::hide(&text);
    if shown == text {
        error.exit();
    }
    output::note(shown.trim_end());
    ExitCode::from(error.exit_code() as u8)
}

impl Command {
    /// Whether what it prints says what became of something that may have been sent.
    fn tells_a_fate(&self) -> bool {
        use query::Command::{Ending, Result};
        matches!(
            self,
            Self::Transact(_)
                | Self::Cover(_)
                | Self::Submit(_)
                | Self::Sign(_)
                | Self::Query(Result { .. } | Ending { .. })
        )
    }
}

fn run(command: Command, output: Output) -> Result<Exit> {
    match command {
        Command::Devnet(args) => block_on(devnet::run(args, output)),
        Command::Transact(command) => block_on(transact::run(*command, output)),
        Command::Cover(command) => block_on(cover::run(*command, output)),
        Command::Submit(args) => block_on(bulk::run(args, output)),
        Command::Recover(args) => block_on(bulk::recover::run(args, output)),
        Command::Sign(args) => block_on(draft::run(args, output)),
        Command::Query(command) => block_on(query::run(command, output)),
        Command::Verify(args) => block_on(verify::run(args, output)),
        Command::Entitlements(args) => block_on(entitlements::run(args, output)),
        Command::Export(args) => block_on(export::run(args, output)),
        Command::Iso(command) => block_on(iso::run(command, output)),
        Command::Settler(args) => block_on(settler::run(args, output)),
        Command::Monitor(args) => block_on(monitor::run(args)),
        Command::Pass(args) => pass::run(args, output),
        Command::Keys(command) => keys::run(command, output),
        Command::Genesis(command) => ceremony::run(command, output),
        Command::Validator(command) => validator::run(command, output),
        Command::Completions { shell } => {
            let mut script = Vec::new();
            clap_complete::generate(shell, &mut Cli::command(), "tallyrun", &mut script);
            output::line(String::from_utf8(script)?);
            Ok(Exit::Done)
        }
    }
}

fn block_on(command: impl Future<Output = Result<Exit>>) -> Result<Exit> {
    let mut runtime = tokio::runtime::Builder::new_multi_thread();
    runtime.worker_threads(2).enable_all().build()?.block_on(command)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn every_command_and_argument_has_help() {
        fn check(command: &clap::Command) {
            assert!(command.get_about().is_some(), "{command}");
            for argument in command.get_arguments() {
                assert!(argument.get_help().is_some(), "{command} {}", argument.get_id());
            }
            command.get_subcommands().for_each(check);
        }
        check(&Cli::command());
        Cli::command().debug_assert();
    }
}
