//! Structured logs on standard error.

use std::io::{self, IsTerminal};

use tracing_subscriber::filter::Targets;
use tracing_subscriber::prelude::*;

/// The history index's library warns about its cache, which is small on purpose. The certificate
/// verifier repeats, at every retry, the error that the command reports.
const DEFAULT_FILTER: &str = "info,lsm_tree=error,rustls_platform_verifier=off";

/// The logging options of every command.
#[derive(clap::Args)]
#[group(skip)]
#[command(next_help_heading = "Logging")]
pub struct Args {
    /// The events to log: a level, or a list such as `info,kupari_node::transport=debug`.
    #[arg(long, global = true, env = "KUPARI_LOG", default_value = DEFAULT_FILTER)]
    log_filter: Targets,
    /// The format of log lines.
    #[arg(long, global = true, env = "KUPARI_LOG_FORMAT", default_value = "text")]
    log_format: Format,
}

#[derive(Clone, Copy, clap::ValueEnum)]
enum Format {
    Text,
    Json,
}

/// Installs the process-wide subscriber.
pub fn install_subscriber(args: Args) {
    // A failed write, such as on a full disk, loses the line instead of stopping the process.
    let layer = tracing_subscriber::fmt::layer().with_writer(io::stderr).log_internal_errors(false);
    let layer = match args.log_format {
        Format::Text => layer.with_ansi(io::stderr().is_terminal()).boxed(),
        Format::Json => layer.json().flatten_event(true).boxed(),
    };
    tracing_subscriber::registry().with(layer).with(args.log_filter).init();
}
