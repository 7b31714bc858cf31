//! `kupari genesis`.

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
use kupari_types::crypto::PublicKey;
use kupari_types::{Currency, Genesis, MemberRecord, Parameters};

#[derive(clap::Subcommand)]
pub enum Args {
    /// Write a member's signed record, for publication to the other members.
    Register(RegisterArgs),
    /// Verify all members' records, and write genesis.json and addresses.json.
    Assemble(AssembleArgs),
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
    /// The public key of the issuer, which credits wallets. The default is --ledger-key.
    #[arg(long, value_name = "HEX", value_parser = parse_public_key)]
    issuer_key: Option<PublicKey>,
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
        Args::Assemble(args) => assemble_genesis(args),
    }
}

fn parse_public_key(text: &str) -> Result<PublicKey> {
    FromHex::from_hex(text).map(PublicKey).context("expected 64 hexadecimal digits")
}

fn register_member(args: RegisterArgs) -> Result<()> {
    ensure!(
        args.addresses.len() <= MAX_REPLICA_COUNT,
        "--address is given {} times, but a member has at most {MAX_REPLICA_COUNT} nodes",
        args.addresses.len()
    );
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
    let AssembleArgs { currency, ledger_key, issuer_key, .. } = args;
    let terms = NetworkTerms { name: args.network, currency, ledger_key, issuer_key, parameters };
    let registrations = args.records.iter().map(|path| read_json(path)).collect::<Result<_>>()?;
    let (committee, address_book) = assemble_network(terms, registrations)?;

    let directory = &args.output_directory;
    fs::create_dir_all(directory)
        .with_context(|| format!("cannot create {}", directory.display()))?;
    let genesis_file = directory.join("genesis.json");
    if is_existing_path(&genesis_file)? {
        check_unchanged(&read_json(&genesis_file)?, committee.genesis())
            .with_context(|| format!("{} defines a different network", genesis_file.display()))?;
    } else if committee.genesis().is_devnet() {
        bail!("--network {:?} is reserved for kupari devnet", Genesis::DEVNET_NAME);
    } else {
        write_json(&genesis_file, committee.genesis())?;
    }
    let addresses_file = directory.join("addresses.json");
    if is_existing_path(&addresses_file)? {
        rewrite_json(&addresses_file, &address_book)?;
    } else {
        write_json(&addresses_file, &address_book)?;
    }

    let (network_id, member_count) = (committee.network_id(), committee.member_count());
    if args.json {
        let result = serde_json::json!({ "network_id": network_id, "member_count": member_count, "currency": currency });
        println!("{result}");
    } else {
        println!("network {network_id} has {member_count} members and the currency {currency}");
    }
    Ok(())
}

/// Fails with the options or records that differ from those of the `existing` genesis file.
fn check_unchanged(existing: &Genesis, new: &Genesis) -> Result<()> {
    let Genesis { name, currency, ledger_key, parameters, members, .. } = existing;
    ensure!(new.name == *name, "its --network is {name:?}");
    ensure!(new.currency == *currency, "its --currency is {currency}");
    ensure!(new.ledger_key == *ledger_key, "its --ledger-key is {}", hex::encode(ledger_key.0));
    let issuer_key = existing.issuer_key.map_or("absent".to_owned(), |key| hex::encode(key.0));
    ensure!(new.issuer_key == existing.issuer_key, "its --issuer-key is {issuer_key}");
    ensure!(new.parameters == *parameters, "its intervals and windows are {parameters:?}");
    let is_changed =
        |member: &&MemberRecord| !(members.contains(member) && new.members.contains(member));
    if let Some(MemberRecord { name, .. }) = members.iter().chain(&new.members).find(is_changed) {
        bail!(
            "the record of {name:?} is missing, new or changed; only addresses can change after genesis"
        );
    }
    ensure!(new == existing, "its format_version or its order of members differs");
    Ok(())
}
