//! `kupari restore`.

use std::path::PathBuf;

use anyhow::{Result, bail};
use kupari_node::Setup;
use kupari_node::storage::{
    ExistingData, Identity, StorageError, is_backup_abandoned, restore_backup,
};

use crate::interruption::run_interruptible;
use crate::sibling_probe::find_running_sibling;

#[derive(clap::Args)]
pub struct Args {
    /// The node's configuration file.
    #[arg(long, value_name = "FILE")]
    config: PathBuf,
    /// A backup of any node of the same member, or a copy of its data directory.
    #[arg(long, value_name = "DIR")]
    backup_directory: PathBuf,
    /// Move existing data into a subdirectory of the data directory, instead of refusing.
    #[arg(long)]
    replace: bool,
    /// Print the result as JSON.
    #[arg(long)]
    json: bool,
}

pub fn run(args: Args) -> Result<()> {
    let setup = Setup::load(&args.config)?;
    // The restore keeps `network.json`, so the node would refuse to start afterwards.
    setup.verify_network()?;
    let running_sibling = find_running_sibling(&setup)?;
    let (identity, data_directory) = (Identity::from(&setup), setup.config.data_directory.clone());
    if let Some(sibling) = running_sibling
        && is_backup_abandoned(&args.backup_directory, &data_directory)
    {
        bail!(
            "node {sibling} is running and would erase this backup's queue and metadata, which the \
             member has lost; stop all of the member's nodes, restore the backup on each, and only \
             then start them"
        );
    }
    let existing_data = if args.replace { ExistingData::MoveAside } else { ExistingData::Refuse };
    let summary = run_interruptible(move |cancellation| {
        let (source, destination) = (&args.backup_directory, &setup.config.data_directory);
        match restore_backup(
            source,
            identity,
            &setup.membership,
            destination,
            existing_data,
            cancellation,
        ) {
            Err(error @ StorageError::NotEmpty { .. }) => {
                bail!("{error}; --replace moves it aside")
            }
            result => Ok(result?),
        }
    })?;
    if let Some(sibling) = running_sibling {
        eprintln!(
            "warning: node {sibling} is running, and its data replaces this backup; to go back to \
             the backup, stop all of the member's nodes and restore it on each"
        );
    }
    if args.json {
        println!("{}", serde_json::to_string(&summary)?);
        return Ok(());
    }
    println!("restored {} to {}", summary.backup, data_directory.display());
    if let Some(replaced_directory) = summary.replaced_directory {
        println!("the previous data is in {}", replaced_directory.display());
    }
    Ok(())
}
