//! `kupari node`.

use std::fs::File;
use std::path::PathBuf;

use kupari_files::sync_parent;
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
        Args::ConfirmMove { config } => {
            let setup = Setup::load(&config)?;
            confirm_move(&setup.config.data_directory, Identity::from(&setup))?;
            // After a power loss, the previous configuration would start the node on the original's path.
            for path in [&config, &setup.config.data_directory] {
                if let Err(error) =
                    File::open(path).and_then(|it| it.sync_all()).and_then(|()| sync_parent(path))
                {
                    eprintln!("cannot sync {} or its parent: {error}; run sync", path.display());
                }
            }
            println!("confirmed the move to {}", setup.config.data_directory.display());
            Ok(())
        }
    }
}
