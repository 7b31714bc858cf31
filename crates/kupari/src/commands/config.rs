//! `kupari config`.

use std::collections::HashMap;
use std::path::{Path, PathBuf};

use anyhow::{Result, ensure};
use kupari_node::Setup;
use serde::de::IgnoredAny;

#[derive(clap::Subcommand)]
pub enum Args {
    /// Check a node's or the ledger's configuration and the files that it names. Opens no socket, writes nothing.
    Check {
        /// The configuration file.
        #[arg(long, value_name = "FILE")]
        config: PathBuf,
        /// Print the result as JSON.
        #[arg(long)]
        json: bool,
    },
}

pub fn run(Args::Check { config, json }: Args) -> Result<()> {
    let fields: HashMap<String, IgnoredAny> = kupari_files::read_config(&config)?;
    if fields.contains_key("listen_address") && !fields.contains_key("member") {
        check_ledger_config(&config, json)
    } else {
        check_node_config(&config, json)
    }
}

fn check_ledger_config(path: &Path, json: bool) -> Result<()> {
    let config = kupari_ledger::Config::load(path)?;
    let (committee, _) = config.load_identity()?;
    if let Some(directory) = &config.settlement_directory {
        ensure!(directory.is_dir(), "settlement_directory {} does not exist", directory.display());
    }
    let network_id = committee.network_id();
    if json {
        println!("{}", serde_json::json!({ "network_id": network_id }));
    } else {
        println!("valid: the ledger of network {network_id}");
    }
    Ok(())
}

fn check_node_config(path: &Path, json: bool) -> Result<()> {
    let setup = Setup::load(path)?;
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
