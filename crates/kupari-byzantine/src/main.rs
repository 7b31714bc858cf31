//! Runs a local network in which some members are Byzantine processes. `docs/byzantine.md` is the
//! manual.
//!
//! This is a test tool: the `kupari` binary does not depend on it. It starts itself for every
//! process of the network, and an honest node calls the same entry point as `kupari node run`.

mod evidence;
mod experiment;
mod hosts;
mod member;
mod plan;
mod script;

use std::path::PathBuf;

use clap::Parser;
use tracing_subscriber::filter::Targets;
use tracing_subscriber::prelude::*;

#[global_allocator]
static ALLOCATOR: mimalloc::MiMalloc = mimalloc::MiMalloc;

/// Benchmarks the honest members of a new local network while the others attack it.
#[derive(Parser)]
#[command(args_conflicts_with_subcommands = true)]
struct CommandLine {
    #[command(subcommand)]
    server: Option<Server>,
    #[command(flatten)]
    experiment: experiment::Args,
    /// The events that every process logs.
    #[arg(long, env = "KUPARI_LOG", default_value = "info")]
    log_filter: Targets,
}

/// The processes of a network.
#[derive(clap::Subcommand)]
enum Server {
    #[command(subcommand, hide = true)]
    Node(Run),
    #[command(subcommand, hide = true)]
    Ledger(LedgerCommand),
    #[command(subcommand, hide = true)]
    Member(Run),
    /// Plays members of an existing devnet, with one JSON command per line of standard input.
    Script(script::Args),
    /// Plays a scenario in a devnet that was created with --hosts.
    #[command(subcommand)]
    Hosts(hosts::Command),
}

#[derive(clap::Subcommand)]
enum Run {
    Run {
        #[arg(long)]
        config: PathBuf,
    },
}

#[derive(clap::Subcommand)]
enum LedgerCommand {
    #[command(flatten)]
    Run(Run),
    Mirror {
        #[arg(long)]
        config: PathBuf,
    },
}

fn main() -> anyhow::Result<()> {
    let CommandLine { server, experiment, log_filter } = CommandLine::parse();
    let layer = tracing_subscriber::fmt::layer().with_writer(std::io::stderr).with_ansi(false);
    tracing_subscriber::registry().with(layer).with(log_filter).init();
    match server {
        None => experiment::run_experiment(experiment),
        Some(Server::Node(Run::Run { config })) => kupari_node::run_node(&config),
        Some(Server::Ledger(command)) => run_ledger(command),
        Some(Server::Script(args)) => script::run_script(args),
        Some(Server::Hosts(command)) => hosts::run_command(command),
        Some(Server::Member(Run::Run { config })) => member::run_member(&config),
    }
}

#[tokio::main(worker_threads = 4)]
async fn run_ledger(command: LedgerCommand) -> anyhow::Result<()> {
    match command {
        LedgerCommand::Run(Run::Run { config }) => {
            kupari_ledger::run_ledger(&kupari_ledger::Config::load(&config)?).await
        }
        LedgerCommand::Mirror { config } => {
            kupari_ledger::run_mirror(&kupari_ledger::MirrorConfig::load(&config)?).await
        }
    }
}
