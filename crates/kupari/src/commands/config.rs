//! `kupari config`.

use std::path::PathBuf;

use anyhow::{Result, ensure};
use kupari_node::Setup;

#[derive(clap::Subcommand)]
pub enum Args {
    /// Check a node's configuration and the files that it names. Opens no socket, writes nothing.
    Check {
        /// The node's configuration file.
        #[arg(long, value_name = "FILE")]
        config: PathBuf,
        /// Print the result as JSON.
        #[arg(long)]
        json: bool,
    },
}

pub fn run(Args::Check { config, json }: Args) -> Result<()> {
    let setup = Setup::load(&config)?;
    setup.load_routes()?;
    setup.verify_network()?;
    setup.config.api.load_tls_acceptor()?;
    if let Some(archive) = &setup.config.archive {
        for (name, path) in
            [("directory", &*archive.directory), ("index_directory", archive.get_index_directory())]
        {
            ensure!(path.is_dir(), "archive.{name} {} does not exist", path.display());
        }
    }
    let (member, replica) = (&setup.config.member, setup.config.replica);
    let (network_id, replica_count) = (setup.committee.network_id(), setup.replica_count);
    if json {
        let result = serde_json::json!({
            "network_id": network_id,
            "member": member,
            "replica": replica,
            "replica_count": replica_count,
        });
        println!("{result}");
    } else {
        println!(
            "valid: replica {replica} of member {member} ({replica_count} nodes) in network \
             {network_id}"
        );
    }
    Ok(())
}
