//! The kupari command line.

// First, so that its macros apply to the other modules.
#[macro_use]
mod output;
mod output_file;

mod atomic_request;
mod commands;
mod connection;
mod download;
mod interruption;
mod ledger_session;
mod logging;
mod payment_run;
mod prompt;
mod public_key;
mod sibling_probe;

use std::process::ExitCode;

use clap::Parser;
use kupari_node::transport::DuplicateNodeError;

use self::commands::Command;
use self::logging::Logger;

/// `EX_CONFIG`, after which the node's systemd unit does not restart it. A duplicate that kept retrying would
/// replace the original at that one's next restart.
const DUPLICATE_NODE_STATUS: u8 = 78;

/// A node allocates and frees several small values for every batch of every member.
#[global_allocator]
static ALLOCATOR: mimalloc::MiMalloc = mimalloc::MiMalloc;

/// A Byzantine fault-tolerant payment network.
#[derive(Parser)]
#[command(version = describe_version())]
struct CommandLine {
    #[command(subcommand)]
    command: Command,
    #[command(flatten)]
    logging: logging::Args,
}

fn describe_version() -> &'static str {
    let (first, last) = kupari_types::ledger::FORMAT_VERSIONS.into_inner();
    format!("{} (format versions {first} to {last})", env!("CARGO_PKG_VERSION")).leak()
}

fn main() -> ExitCode {
    let command_line = CommandLine::parse();
    let is_server = matches!(command_line.command, Command::Node(_) | Command::Ledger(_));
    let logger = Logger::install(command_line.logging, is_server);
    match command_line.command.run().and_then(|()| output::finish_stdout()) {
        Ok(()) => ExitCode::SUCCESS,
        Err(error) => {
            logger.report_error(&error);
            match error.is::<DuplicateNodeError>() {
                true => DUPLICATE_NODE_STATUS.into(),
                false => ExitCode::FAILURE,
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use clap::CommandFactory;

    #[test]
    fn command_line_definition_is_consistent() {
        super::CommandLine::command().debug_assert();
    }
}
