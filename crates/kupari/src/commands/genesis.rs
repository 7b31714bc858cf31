//! `kupari genesis`.

mod confirm;
pub(super) mod summary;

use std::fs;
use std::path::{Path, PathBuf};
use std::time::Duration;

use anyhow::{Context, Result, bail, ensure};
use hex::FromHex;
use humantime::parse_duration;
use kupari_files::{
    Address, MAX_REPLICA_COUNT, NetworkTerms, Registration, assemble_network, parse_currency,
    read_json, read_key_file, rewrite_json, write_json,
};
use kupari_types::crypto::{PublicKey, Signature};
use kupari_types::{Currency, Digest, Genesis, MemberRecord, Parameters};

use self::summary::{create_json_summary, format_summary};
use crate::public_key::parse_public_key;

#[derive(clap::Subcommand)]
pub enum Args {
    /// Write a member's signed record, for publication to the other members.
    Register(RegisterArgs),
    /// Verify all members' records, and write genesis.json and addresses.json.
    Assemble(Box<AssembleArgs>),
    /// As the issuer, review the opening deposits and bonds, and sign genesis.json. Works offline.
    Confirm(confirm::Args),
}

#[derive(clap::Args)]
pub struct RegisterArgs {
    /// The name of the network.
    #[arg(long)]
    network: String,
    /// The member's name.
    #[arg(long)]
    member: String,
    /// The member's key file.
    #[arg(long, value_name = "FILE")]
    key_file: PathBuf,
    /// Create that key file, which must not exist.
    #[arg(long)]
    create_key: bool,
    /// Where other members reach one node. Repeat it for each node, in replica order.
    #[arg(long = "address", value_name = "HOST:PORT", required = true)]
    addresses: Vec<Address>,
    /// The opening deposit, in minor units: 125050 is 1250.50.
    #[arg(long, value_name = "AMOUNT_MINOR")]
    deposit: u64,
    /// The bond, which is slashed on fraud, in minor units.
    #[arg(long, value_name = "AMOUNT_MINOR")]
    bond: u64,
    /// The record to write.
    #[arg(long, value_name = "FILE")]
    output: PathBuf,
}

#[derive(clap::Args)]
pub struct AssembleArgs {
    /// The name of the network.
    #[arg(long)]
    network: String,
    /// The ISO 4217 code of every amount. It needs two decimal places, and cannot change later.
    #[arg(long, value_name = "CODE", default_value_t = Currency::DEFAULT, value_parser = parse_currency)]
    currency: Currency,
    /// The ledger's public key, as `kupari keys generate` prints it.
    #[arg(long, value_name = "HEX", value_parser = parse_public_key)]
    ledger_key: PublicKey,
    /// The public key of the issuer, which confirms the genesis and credits wallets. The default is --ledger-key.
    #[arg(long, value_name = "HEX", value_parser = parse_public_key)]
    issuer_key: Option<PublicKey>,
    /// The smallest bond with which a member may join, in minor units. A new network requires it.
    #[arg(long, value_name = "AMOUNT_MINOR", value_parser = clap::value_parser!(u64).range(1..))]
    min_bond: Option<u64>,
    /// The signature that `kupari genesis confirm` printed, to add to genesis.json.
    #[arg(long, value_name = "HEX", value_parser = parse_signature, requires = "min_bond")]
    issuer_signature: Option<Signature>,
    /// Fail unless the network has this id. Without --min-bond, it reproduces a network of genesis version 1.
    #[arg(long, value_name = "HEX", value_parser = parse_network_id)]
    network_id: Option<Digest>,
    /// The time between ledger blocks.
    #[arg(long, default_value = "30s", value_parser = parse_duration)]
    block_interval: Duration,
    /// The time between automatic checkpoints.
    #[arg(long, default_value = "1h", value_parser = parse_duration)]
    settlement_interval: Duration,
    /// The time after which a checkpoint matures, rounded up to whole blocks.
    #[arg(long, default_value = "1h", value_parser = parse_duration)]
    challenge_window: Duration,
    /// The time that closing an account takes, rounded up to whole blocks.
    #[arg(long, default_value = "7d", value_parser = parse_duration)]
    closing_window: Duration,
    /// Where to write the two files. A different genesis.json there is never overwritten.
    #[arg(long, value_name = "DIR")]
    output_directory: PathBuf,
    /// Print the result as JSON.
    #[arg(long)]
    json: bool,
    /// One record per member, in any order.
    #[arg(value_name = "RECORD", required = true)]
    records: Vec<PathBuf>,
}

pub fn run(args: Args) -> Result<()> {
    match args {
        Args::Register(args) => register_member(args),
        Args::Assemble(args) => assemble_genesis(*args),
        Args::Confirm(args) => confirm::run(args),
    }
}

fn parse_network_id(text: &str) -> Result<Digest> {
    FromHex::from_hex(text).map(Digest).context("expected 64 hexadecimal digits")
}

fn parse_signature(text: &str) -> Result<Signature> {
    FromHex::from_hex(text).map(Signature).context("expected 128 hexadecimal digits")
}

fn register_member(args: RegisterArgs) -> Result<()> {
    ensure!(
        args.addresses.len() <= MAX_REPLICA_COUNT,
        "--address is given {} times, but a member has at most {MAX_REPLICA_COUNT} nodes",
        args.addresses.len()
    );
    if args.create_key {
        kupari_files::create_key_file(&args.key_file)?;
    }
    // Replacing a record is routine, but a mistyped path must not destroy the key file.
    ensure!(
        !is_existing_path(&args.output)? || read_json::<Registration>(&args.output).is_ok(),
        "--output {} exists and is not a member record",
        args.output.display()
    );
    let keys = read_key_file(&args.key_file)?;
    let member = keys.create_member_record(args.member, args.deposit, args.bond);
    write_json(&args.output, &Registration::sign(&keys, args.network, member, args.addresses))
}

fn is_existing_path(path: &Path) -> Result<bool> {
    path.try_exists().with_context(|| format!("cannot inspect {}", path.display()))
}

fn assemble_genesis(args: AssembleArgs) -> Result<()> {
    let to_milliseconds =
        |duration: Duration| u64::try_from(duration.as_millis()).context("a duration is too long");
    let block_interval_ms = to_milliseconds(args.block_interval)?;
    ensure!(block_interval_ms > 0, "--block-interval must be at least 1ms");
    let parameters = Parameters {
        block_interval_ms,
        settlement_interval_ms: to_milliseconds(args.settlement_interval)?,
        challenge_window_blocks: to_milliseconds(args.challenge_window)?
            .div_ceil(block_interval_ms),
        closing_window_blocks: to_milliseconds(args.closing_window)?.div_ceil(block_interval_ms),
    };
    let AssembleArgs { network: name, currency, ledger_key, issuer_key, .. } = args;
    let min_bond_minor = args.min_bond;
    let terms = NetworkTerms { name, currency, ledger_key, issuer_key, min_bond_minor, parameters };
    let registrations = args.records.iter().map(|path| read_json(path)).collect::<Result<_>>()?;
    let (mut genesis, address_book) = assemble_network(terms, registrations)?;

    let directory = &args.output_directory;
    let genesis_file = directory.join("genesis.json");
    let existing: Option<Genesis> =
        is_existing_path(&genesis_file)?.then(|| read_json(&genesis_file)).transpose()?;
    // The same records and options reproduce a network that the previous release founded.
    let previous = Genesis { format_version: Genesis::PREVIOUS_FORMAT_VERSION, ..genesis.clone() };
    let is_previous = match &existing {
        Some(existing) => existing.format_version == previous.format_version,
        None => args.network_id == Some(previous.compute_network_id()),
    };
    if is_previous && !genesis.is_legacy() {
        genesis = previous;
    }
    if let Some(existing) = &existing {
        check_unchanged(existing, &genesis)
            .with_context(|| format!("{} defines a different network", genesis_file.display()))?;
        genesis.issuer_signature = existing.issuer_signature;
    } else if genesis.is_devnet() {
        bail!("--network {:?} is reserved for kupari devnet", Genesis::DEVNET_NAME);
    } else if genesis.is_legacy() && args.network_id.is_none() {
        bail!(
            "a new network requires --min-bond; to reproduce a network that was founded without it, \
             pass its --network-id or copy its genesis.json to --output-directory"
        );
    }
    if let Some(network_id) = args.network_id {
        ensure!(
            genesis.compute_network_id() == network_id,
            "these records and options do not produce --network-id {network_id}"
        );
    }
    genesis.issuer_signature = args.issuer_signature.or(genesis.issuer_signature);
    if genesis.issuer_signature.is_some() {
        genesis.verify_confirmation()?;
    }

    fs::create_dir_all(directory)
        .with_context(|| format!("cannot create {}", directory.display()))?;
    if existing.as_ref() != Some(&genesis) {
        write_output_file(&genesis_file, &genesis)?;
    }
    write_output_file(&directory.join("addresses.json"), &address_book)?;

    if args.json {
        println!("{}", create_json_summary(&genesis));
    } else {
        println!("{}", format_summary(&genesis));
        if genesis.issuer_signature.is_some() {
            println!("the issuer has confirmed these amounts");
        } else if !genesis.is_legacy() {
            println!(
                "not confirmed: the issuer must run kupari genesis confirm; then repeat this \
                 command with --issuer-signature"
            );
        }
    }
    Ok(())
}

/// Writes `value` to `path`. An existing file keeps its owner and mode.
fn write_output_file(path: &Path, value: &impl serde::Serialize) -> Result<()> {
    if is_existing_path(path)? { rewrite_json(path, value) } else { write_json(path, value) }
}

/// Fails with the options or records that differ from those of the `existing` genesis file.
fn check_unchanged(existing: &Genesis, new: &Genesis) -> Result<()> {
    let Genesis { name, currency, ledger_key, parameters, members, .. } = existing;
    ensure!(new.name == *name, "its --network is {name:?}");
    ensure!(new.currency == *currency, "its --currency is {currency}");
    ensure!(new.ledger_key == *ledger_key, "its --ledger-key is {}", hex::encode(ledger_key.0));
    let issuer_key = existing.issuer_key.map_or("absent".to_owned(), |key| hex::encode(key.0));
    ensure!(new.issuer_key == existing.issuer_key, "its --issuer-key is {issuer_key}");
    let min_bond = existing.min_bond_minor.map_or("absent".to_owned(), |bond| bond.to_string());
    ensure!(new.min_bond_minor == existing.min_bond_minor, "its --min-bond is {min_bond}");
    ensure!(new.parameters == *parameters, "its intervals and windows are {parameters:?}");
    let is_changed =
        |member: &&MemberRecord| !(members.contains(member) && new.members.contains(member));
    if let Some(MemberRecord { name, .. }) = members.iter().chain(&new.members).find(is_changed) {
        bail!(
            "the record of {name:?} is missing, new or changed; only addresses can change after genesis"
        );
    }
    ensure!(
        new.compute_network_id() == existing.compute_network_id(),
        "its format_version or its order of members differs"
    );
    Ok(())
}
