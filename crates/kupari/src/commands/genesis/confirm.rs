//! `kupari genesis confirm`.

use std::path::PathBuf;

use anyhow::{Context, Result, ensure};
use kupari_files::{read_json, read_key_file, rewrite_json};
use kupari_types::{Genesis, Membership};

use super::summary::{create_json_summary, format_summary};
use crate::prompt::ask_confirmation;

#[derive(clap::Args)]
pub struct Args {
    /// The file that `kupari genesis assemble` wrote. The signature is added to it.
    #[arg(long, value_name = "FILE")]
    genesis: PathBuf,
    /// The issuer's key file, which is the ledger's if the network has no --issuer-key.
    #[arg(long, value_name = "FILE")]
    key_file: PathBuf,
    /// Sign without asking.
    #[arg(long)]
    yes: bool,
    /// Print the result as JSON.
    #[arg(long, requires = "yes")]
    json: bool,
}

pub fn run(args: Args) -> Result<()> {
    let genesis_name = args.genesis.display();
    let mut genesis: Genesis = read_json(&args.genesis)?;
    Membership::from_unconfirmed(genesis.clone())
        .with_context(|| format!("invalid genesis file {genesis_name}"))?;
    ensure!(
        !genesis.is_legacy(),
        "{genesis_name} has format_version 1, which cannot be confirmed; assemble a new network \
         with --min-bond"
    );
    let keys = read_key_file(&args.key_file)?;
    ensure!(
        keys.get_public_key() == genesis.get_issuer_key(),
        "key file {} is not that of the issuer in {genesis_name}",
        args.key_file.display()
    );
    if !args.json {
        println!("{}", format_summary(&genesis));
    }
    ensure!(
        args.yes || ask_confirmation("Has every member paid in its deposit and bond?", "sign")?,
        "nothing was signed"
    );
    let signature = genesis.confirm(&keys);
    rewrite_json(&args.genesis, &genesis)?;
    if args.json {
        println!("{}", create_json_summary(&genesis));
    } else {
        println!("issuer signature: {}", hex::encode(signature.0));
    }
    Ok(())
}
