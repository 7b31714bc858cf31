//! The steps of `kupari member` by which a firm joins, and publishes its addresses.

use std::path::PathBuf;
use std::sync::Arc;

use anyhow::{Context, Result, bail, ensure};
use kupari_client::amount::format_decimal;
use kupari_files::{Address, read_json, read_key_file, write_json, write_roster_file};
use kupari_node::Setup;
use kupari_types::crypto::PublicKey;
use kupari_types::ledger::{AddressRecord, Application, ApplicationTerms, Motion, Transaction};
use kupari_types::{Digest, Membership};

use super::parse_public_key;
use crate::ledger_session::{LedgerArgs, LedgerSession, load_membership};

#[derive(clap::Args)]
pub struct ApplyArgs {
    /// The network's genesis file.
    #[arg(long, value_name = "FILE")]
    genesis: PathBuf,
    /// The firm's name in the network.
    #[arg(long, value_name = "NAME")]
    member: String,
    /// The firm's node key.
    #[arg(long, value_name = "FILE")]
    key_file: PathBuf,
    /// The public key of its owner key. The default is the node key.
    #[arg(long, value_name = "PUBLIC_KEY", value_parser = parse_public_key)]
    owner_public_key: Option<PublicKey>,
    /// The peer address of each of its nodes, in replica order.
    #[arg(long = "address", value_name = "HOST:PORT", required = true)]
    addresses: Vec<Address>,
    /// The opening deposit, in minor units.
    #[arg(long, value_name = "AMOUNT_MINOR")]
    deposit: u64,
    /// The bond, in minor units.
    #[arg(long, value_name = "AMOUNT_MINOR")]
    bond: u64,
    /// The new file for the application, which goes to the issuer.
    #[arg(long, value_name = "FILE")]
    output: PathBuf,
}

#[derive(clap::Args)]
pub struct ConfirmArgs {
    /// The application.
    #[arg(value_name = "FILE")]
    application: PathBuf,
    /// The network's genesis file.
    #[arg(long, value_name = "FILE")]
    genesis: PathBuf,
    /// The issuer's key file.
    #[arg(long, value_name = "FILE")]
    key_file: PathBuf,
    /// Confirm that the firm has paid in its deposit and its bond. Without this, they are only printed.
    #[arg(long)]
    yes: bool,
    #[command(flatten)]
    ledger: LedgerArgs,
}

#[derive(clap::Args)]
pub struct JoinArgs {
    /// The network's genesis file. The roster is written beside it.
    #[arg(long, value_name = "FILE")]
    genesis: PathBuf,
    /// The firm's node key.
    #[arg(long, value_name = "FILE")]
    key_file: PathBuf,
    /// The founders' address book, to which the firm's own addresses are added.
    #[arg(long, value_name = "FILE")]
    address_book: PathBuf,
    #[command(flatten)]
    ledger: LedgerArgs,
}

pub(super) fn write_application(args: ApplyArgs) -> Result<()> {
    let (membership, keys) = (load_membership(&args.genesis)?, read_key_file(&args.key_file)?);
    ensure!(!args.output.exists(), "{} exists already", args.output.display());
    let terms = ApplicationTerms {
        member: keys.create_member_record(args.member, args.deposit, args.bond),
        owner_key: args.owner_public_key,
        addresses: args.addresses.iter().map(Address::to_string).collect(),
    };
    let application = terms.sign(&membership, &keys);
    application.verify(&membership)?;
    write_json(&args.output, &application)?;
    println!("{}", describe_terms(&membership, &application.terms));
    Ok(())
}

pub(super) async fn confirm_application(args: ConfirmArgs) -> Result<()> {
    let (membership, keys) =
        (load_membership(&args.genesis)?, Arc::new(read_key_file(&args.key_file)?));
    let application: Application = read_json(&args.application)?;
    application.verify(&membership)?;
    println!("{}", describe_terms(&membership, &application.terms));
    ensure!(args.yes, "pass --yes if the firm has paid in that deposit and bond");
    let session = LedgerSession::for_key_holder(&args.ledger, membership, &keys)?;
    let height = session
        .execute_transaction(&Transaction::ConfirmApplication(Box::new(application)))
        .await?;
    println!("confirmed by block {height}; the members have one closing window to approve it");
    Ok(())
}

pub(super) async fn join_network(args: JoinArgs) -> Result<()> {
    let (genesis, keys) =
        (load_membership(&args.genesis)?, Arc::new(read_key_file(&args.key_file)?));
    let session = LedgerSession::for_key_holder(&args.ledger, genesis.clone(), &keys)?;
    let view = session.get_view().await.context("only an admitted firm can read the ledger")?;
    let membership = genesis.with_roster(&view.governance.roster);
    let mut firms = membership.registry.iter_firms();
    let Some((account, record)) = firms.find(|(_, it)| it.signing_key == keys.get_public_key())
    else {
        bail!("the key in {} is not admitted yet", args.key_file.display());
    };
    let published = view.governance.addresses.get(&account).context("the member is a founder")?;
    kupari_files::add_addresses(&args.address_book, &record.name, &published.addresses)?;
    let path = write_roster_file(&args.genesis, &membership)?;
    println!(
        "{} is admitted; copy {} and the address book to its nodes, and start them",
        record.name,
        path.display()
    );
    Ok(())
}

pub(super) async fn publish_addresses(
    setup: &Setup,
    ledger: &LedgerArgs,
    addresses: &[Address],
    may_change_count: bool,
) -> Result<()> {
    let (found, expected) = (addresses.len(), setup.replica_count);
    ensure!(
        found == expected || may_change_count,
        "there are {found} addresses, but the member has {expected} nodes; pass --change-node-count to change that"
    );
    kupari_node::check_node_count_change(expected, found)?;
    let session = LedgerSession::for_member(ledger, setup)?;
    let published = session.get_view().await?.governance.addresses.get(&setup.member).cloned();
    let serial = published.map_or(1, |record| record.serial + 1);
    let record =
        AddressRecord { serial, addresses: addresses.iter().map(Address::to_string).collect() };
    let height = session.execute_transaction(&Transaction::SetAddresses(record.clone())).await?;
    if found != expected {
        let path = &setup.config.address_book_file;
        kupari_files::add_addresses(path, &setup.config.member, &record.addresses)?;
        eprintln!("copy {} to all {found} nodes, and restart them", path.display());
    }
    match ledger.json {
        true => println!("{}", serde_json::json!({ "height": height })),
        false => println!("published by block {height}"),
    }
    Ok(())
}

/// Returns the motion for the open application whose name or digest is `text`.
pub(super) fn find_admission<'a>(
    applications: impl Iterator<Item = (&'a Digest, &'a ApplicationTerms)>,
    text: &str,
) -> Result<Motion> {
    let matches = applications
        .filter(|(digest, terms)| terms.member.name == text || digest.to_string() == text);
    match Vec::from_iter(matches)[..] {
        [(&digest, _)] => Ok(Motion::Admit(digest)),
        [] => bail!(
            "the issuer has confirmed no open application {text:?}; kupari member status lists them"
        ),
        _ => bail!("several applications have the name {text:?}; pass the digest of one"),
    }
}

pub(super) fn describe_terms(membership: &Membership, terms: &ApplicationTerms) -> String {
    let ApplicationTerms { member, addresses, .. } = terms;
    let [deposit, bond] = [member.deposit_minor, member.bond_minor].map(format_decimal);
    let (currency, key) = (membership.config.currency(), hex::encode(member.signing_key.0));
    format!(
        "application {} of {}: deposit {deposit} {currency}, bond {bond} {currency}, node key {key}, addresses {addresses:?}",
        terms.compute_digest(membership),
        member.name
    )
}
