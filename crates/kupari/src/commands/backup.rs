//! `kupari backup`.

use std::path::PathBuf;

use anyhow::{Result, bail};
use kupari_node::Setup;
use kupari_node::storage::{
    BackupOptions, Identity, SYNC_TIMEOUT, StorageError, check_directory_owner, create_backup,
    wait_for_heartbeats,
};

use crate::interruption::run_interruptible;
use crate::sibling_probe::{find_running_sibling, is_own_node_running};

#[derive(clap::Args)]
pub struct Args {
    /// The node's configuration file.
    #[arg(long, value_name = "FILE")]
    config: PathBuf,
    /// The directory to create, in an existing parent. It holds no keys and no configuration.
    #[arg(long, value_name = "DIR")]
    output_directory: PathBuf,
    /// Write an incremental backup, which needs this earlier one and its own bases to be restored.
    #[arg(long, value_name = "PREVIOUS")]
    base: Option<PathBuf>,
    /// Copy the newest readable state even if the node is not in sync or its log is damaged.
    #[arg(long)]
    allow_incomplete: bool,
    /// Print the result as JSON.
    #[arg(long)]
    json: bool,
}

pub fn run(args: Args) -> Result<()> {
    let setup = Setup::load(&args.config)?;
    let (identity, output_directory) = (Identity::from(&setup), args.output_directory.clone());
    let summary = run_interruptible(move |cancellation| {
        let options = BackupOptions {
            allow_incomplete: args.allow_incomplete,
            base: args.base,
            cancellation: cancellation.clone(),
        };
        let directory = &setup.config.data_directory;
        let mut sync_result = Ok(());
        if !options.allow_incomplete {
            sync_result = wait_for_heartbeats(directory, SYNC_TIMEOUT, cancellation);
            reject_stopped_node(&setup)?;
        }
        match sync_result.and_then(|()| {
            create_backup(directory, identity, &setup.membership, &output_directory, &options)
        }) {
            Err(error @ (StorageError::NotInSync { .. } | StorageError::Damaged { .. })) => {
                bail!("{error}; back up another node, or pass --allow-incomplete")
            }
            result => Ok(result?),
        }
    })?;
    if args.json {
        println!("{}", serde_json::to_string(&summary)?);
    } else {
        println!("backed up {summary} to {}", args.output_directory.display());
    }
    Ok(())
}

/// Fails if the node has siblings and is stopped. Nothing on its disk shows whether they have written since.
fn reject_stopped_node(setup: &Setup) -> Result<()> {
    if setup.list_replicas().len() == 1 || is_own_node_running(setup)? {
        return Ok(());
    }
    check_directory_owner(&setup.config.data_directory, setup.into())?;
    match find_running_sibling(setup)? {
        Some(sibling) => bail!(
            "this node is stopped while node {sibling} runs, so it is not in sync with its member; \
             back up another node, or pass --allow-incomplete"
        ),
        None => bail!(
            "this node is stopped, so it may lack writes that its siblings have acknowledged; \
             back up a running node, or pass --allow-incomplete"
        ),
    }
}
