//! `kupari config`.

use std::collections::HashMap;
use std::net::IpAddr;
use std::path::{Path, PathBuf};

use anyhow::{Context, Result, ensure};
use kupari_client::LedgerClient;
use kupari_node::Setup;
use kupari_node::storage::{Identity, check_directory_owner};
use rustix::fs::{Access, access};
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
    if fields.contains_key("mirror_listen_address") {
        let config = kupari_ledger::MirrorConfig::load(&config)?;
        check_directory_path(&config.data_directory)?;
        print_ledger_result("the ledger's mirror", &config.validate()?, json)
    } else if fields.contains_key("listen_address") && !fields.contains_key("member") {
        let config = kupari_ledger::Config::load(&config)?;
        check_directory_path(&config.data_directory)?;
        print_ledger_result("the ledger", &config.validate()?, json)
    } else {
        check_node_config(&config, json)
    }
}

fn print_ledger_result(
    subject: &str,
    membership: &kupari_types::Membership,
    json: bool,
) -> Result<()> {
    let network_id = membership.config.network_id();
    if json {
        println!("{}", serde_json::json!({ "network_id": network_id }));
    } else {
        println!("valid: {subject} of network {network_id}");
    }
    Ok(())
}

fn check_node_config(path: &Path, json: bool) -> Result<()> {
    let setup = Setup::load(path)?;
    setup.load_routes()?;
    if setup.membership.roster().find_key_version(setup.member) != Some(setup.key_version) {
        eprintln!(
            "warning: the key in key_file is frozen; the member pays only with the key of kupari member rotate-keys"
        );
    }
    check_directory_path(&setup.config.data_directory)?;
    check_directory_owner(&setup.config.data_directory, Identity::from(&setup))?;
    setup.verify_network()?;
    LedgerClient::new(&setup.config.ledger_url, setup.membership.clone())
        .context("invalid ledger_url")?;
    check_listen_addresses(&setup.config)?;
    setup.config.api.load_tls_acceptor()?;
    setup.config.api.tls.iter().try_for_each(|tls| tls.check_validity_period())?;
    if let Some(archive) = &setup.config.archive {
        for (name, path) in
            [("directory", &*archive.directory), ("index_directory", archive.get_index_directory())]
        {
            ensure!(path.is_dir(), "archive.{name} {} does not exist", path.display());
        }
    }
    let (member, replica) = (&setup.config.member, setup.config.replica);
    let (network_id, replica_count) = (setup.membership.config.network_id(), setup.replica_count);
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

/// Checks that `path` is a directory, or can become one.
fn check_directory_path(path: &Path) -> Result<()> {
    let path = std::path::absolute(path)?;
    let existing_path = path.ancestors().find(|ancestor| ancestor.exists()).unwrap_or(&path);
    let name = existing_path.display();
    ensure!(existing_path.is_dir(), "invalid data_directory: {name} is not a directory");
    // The service may run as another user, and systemd creates its directory.
    let is_state_directory =
        existing_path == Path::new("/var/lib") && path.parent() == Some(existing_path);
    if !is_state_directory && let Err(error) = access(existing_path, Access::WRITE_OK) {
        eprintln!("warning: this user cannot write to data_directory: {name}: {error}");
    }
    Ok(())
}

fn check_listen_addresses(config: &kupari_node::Config) -> Result<()> {
    let mut addresses = vec![config.peer_listen_address, config.api.listen_address];
    addresses.extend(config.api.monitoring_listen_address);
    while let Some(address) = addresses.pop() {
        for other in addresses.iter().filter(|other| other.port() == address.port()) {
            let ips = [address.ip(), other.ip()];
            let is_overlapping = ips[0] == ips[1] || ips.iter().any(IpAddr::is_unspecified);
            ensure!(
                !is_overlapping || address.port() == 0,
                "the listen addresses {other} and {address} use the same port"
            );
        }
    }
    Ok(())
}
