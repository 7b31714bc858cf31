//! Structured logs on standard error.

mod queue;

use std::backtrace::{Backtrace, BacktraceStatus};
use std::io::{self, IsTerminal, Write};
use std::sync::Arc;
use std::time::Duration;

use tracing_subscriber::filter::Targets;
use tracing_subscriber::fmt::writer::BoxMakeWriter;
use tracing_subscriber::prelude::*;

use self::queue::LogQueue;

/// The history index's library warns about its cache, which is small on purpose. The certificate
/// verifier repeats, at every retry, the error that the command reports.
const DEFAULT_FILTER: &str = "info,rustls_platform_verifier=off";
/// How long an exiting server waits for its last lines to be written.
const FLUSH_TIMEOUT: Duration = Duration::from_secs(2);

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

/// The process's log. Dropping it writes the lines that are still queued.
pub struct Logger {
    format: Format,
    queue: Option<Arc<LogQueue>>,
}

impl Logger {
    /// Installs the process-wide subscriber. A server drops lines rather than wait for their reader.
    pub fn install(args: Args, is_server: bool) -> Self {
        let queue = is_server.then(LogQueue::start);
        let writer =
            queue.clone().map_or_else(|| BoxMakeWriter::new(io::stderr), BoxMakeWriter::new);
        let layer = tracing_subscriber::fmt::layer().with_writer(writer).log_internal_errors(false);
        let layer = match args.log_format {
            Format::Text => layer.with_ansi(io::stderr().is_terminal()).boxed(),
            Format::Json => layer.json().flatten_event(true).boxed(),
        };
        tracing_subscriber::registry().with(layer).with(args.log_filter).init();
        queue.clone().into_iter().for_each(install_panic_hook);
        Self { format: args.log_format, queue }
    }

    /// Writes the error that ends the process.
    pub fn report_error(&self, error: &anyhow::Error) {
        let line = format!("error: {error:#}\n");
        match (self.queue.as_deref(), self.format) {
            (None, _) => drop(io::stderr().write_all(line.as_bytes())),
            (Some(mut queue), Format::Text) => drop(queue.write_all(line.as_bytes())),
            (Some(_), Format::Json) => tracing::error!(error = format!("{error:#}"), "exiting"),
        }
    }
}

impl Drop for Logger {
    fn drop(&mut self) {
        self.queue.iter().for_each(|queue| queue.wait_until_written(FLUSH_TIMEOUT));
    }
}

/// Replaces the default hook, which would block on standard error and keep the process from aborting.
fn install_panic_hook(queue: Arc<LogQueue>) {
    std::panic::set_hook(Box::new(move |panic| {
        let backtrace = Backtrace::capture();
        let is_captured = backtrace.status() == BacktraceStatus::Captured;
        tracing::error!(
            backtrace = is_captured.then(|| tracing::field::display(&backtrace)),
            "{panic}"
        );
        queue.wait_until_written(FLUSH_TIMEOUT);
    }));
}
