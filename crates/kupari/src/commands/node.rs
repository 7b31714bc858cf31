//! `kupari node`.

use std::path::PathBuf;

use kupari_node::Setup;
use kupari_node::storage::{Identity, confirm_move};

#[derive(clap::Subcommand)]
pub enum Args {
    /// Run one node until SIGTERM. SIGHUP reloads the address book and the deny file.
    Run {
        /// The node's configuration file.
        #[arg(long, value_name = "FILE")]
        config: PathBuf,
    },
    /// Run the light nodes of many accounts of a devnet in one process, until SIGTERM.
    Host {
        /// The light host's configuration file, which kupari devnet writes.
        #[arg(long, value_name = "FILE")]
        config: PathBuf,
    },
    /// Declare that a copied data directory is the node's latest data, so that its start is no rollback.
    ///
    /// Only for a copy that was taken after the node stopped for the last time. With an older copy,
    /// the member may endorse a double spend or pay a cancelled payment.
    ConfirmMove {
        /// The node's configuration file, with the new data directory.
        #[arg(long, value_name = "FILE")]
        config: PathBuf,
    },
}

pub fn run(args: Args) -> anyhow::Result<()> {
    match args {
        Args::Run { config } => kupari_node::run_node(&config),
        Args::Host { config } => kupari_node::run_light_host(&config),
        Args::ConfirmMove { config } => {
            let setup = Setup::load(&config)?;
            confirm_move(&setup.config.data_directory, Identity::from(&setup))?;
            println!("confirmed the move to {}", setup.config.data_directory.display());
            Ok(())
        }
    }
}
