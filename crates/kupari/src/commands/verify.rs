//! `kupari verify`.

use std::path::PathBuf;

use anyhow::{Context, Result};
use kupari_node::ledger_link::read_stored_cut;
use kupari_node::storage::{Identity, verify_directory, verify_records};
use kupari_node::{NetworkStamp, Setup};
use serde_json::json;

#[derive(clap::Args)]
pub struct Args {
    /// The node's configuration file. The data must belong to its network and member.
    #[arg(long, value_name = "FILE", required_unless_present = "directory")]
    config: Option<PathBuf>,
    /// A backup or a data directory. The default is the data directory of --config.
    #[arg(long, value_name = "DIR")]
    directory: Option<PathBuf>,
    /// Print the result as JSON.
    #[arg(long)]
    json: bool,
}

pub fn run(args: Args) -> Result<()> {
    let setup = args.config.as_deref().map(Setup::load).transpose()?;
    let data_directory = setup.as_ref().map(|setup| &setup.config.data_directory);
    let directory = args.directory.as_ref().or(data_directory).context("--config is required")?;
    let (owner, summary) = verify_directory(directory)?;
    if let Some(setup) = &setup {
        Identity::from(setup).check_owner(&owner, directory)?;
        if Some(directory) == data_directory {
            setup.verify_network()?;
        }
    }
    let membership = setup.as_ref().map(|setup| &*setup.membership);
    verify_records(directory, membership)?;
    read_stored_cut(directory, membership)?;
    NetworkStamp::verify_file(directory, owner.network_id)?;
    let (network_id, member_index) = (owner.network_id, owner.member.0);
    if args.json {
        let result = json!({
            "network_id": network_id,
            "member_index": member_index,
            "last_log_index": summary.last_log_index,
            "history_bytes": summary.history_bytes,
        });
        println!("{result}");
    } else {
        println!("intact: {summary}, of member {member_index} in network {network_id}");
    }
    Ok(())
}
