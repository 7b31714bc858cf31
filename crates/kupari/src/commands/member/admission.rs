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

use crate::ledger_session::{LedgerArgs, LedgerSession, load_membership};
use crate::public_key::parse_signed_key;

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
    /// Its owner key, as kupari keys generate prints it. The default is the node key.
    #[arg(long, value_name = "PUBLIC_KEY", value_parser = parse_signed_key)]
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
    // The roster may have this very firm, which makes the confirmation a repeat.
    application.verify(&membership.to_genesis())?;
    println!("{}", describe_terms(&membership, &application.terms));
    ensure!(args.yes, "pass --yes if the firm has paid in that deposit and bond");
    let session = LedgerSession::for_key_holder(&args.ledger, membership, &keys)?;
    let member = application.terms.member.clone();
    let transaction =
        Transaction::create_confirmation(application, session.get_active_version().await?);
    let height = session.execute_transaction(&transaction).await?;
    match session.get_membership().await?.roster().admitted().contains(&member) {
        true => {
            println!("{} is admitted already; this confirmation has added no funds", member.name)
        }
        false => println!(
            "confirmed by block {height}; the members have one closing window to approve it"
        ),
    }
    Ok(())
}

pub(super) async fn join_network(args: JoinArgs) -> Result<()> {
    let (genesis, keys) =
        (load_membership(&args.genesis)?, Arc::new(read_key_file(&args.key_file)?));
    let session = LedgerSession::for_key_holder(&args.ledger, genesis, &keys)?;
    let membership = session.get_membership().await?;
    let (registry, key, key_file) =
        (&membership.registry, keys.get_public_key(), args.key_file.display());
    let mut firms = registry.iter_firms();
    let Some((account, record)) =
        firms.find(|&(id, _)| registry.iter_signing_keys(id).any(|it| *it == key))
    else {
        bail!("the key in {key_file} is not admitted yet");
    };
    let path = write_roster_file(&args.genesis, &membership)?;
    ensure!(
        registry.find_signing_key(account) == Some(&key),
        "wrote {}, but the key in {key_file} is frozen; repeat this with the key of kupari member rotate-keys",
        path.display()
    );
    if let Some(published) =
        session.get_last_visible_view().await?.governance.addresses.get(&account)
    {
        kupari_files::add_addresses(&args.address_book, &record.name, &published.addresses)?;
    }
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
    if let Some(started_count) = setup.read_started_node_count() {
        kupari_node::check_node_count_change(started_count, found).with_context(|| {
            format!("this node last started as one of {started_count}; restart the member's {expected} nodes first")
        })?;
    }
    let session = LedgerSession::for_member(ledger, setup)?;
    let governance = session.get_view().await?.governance.clone();
    let mut serial = governance.addresses.get(&setup.member).map_or(1, |record| record.serial + 1);
    if found == 1 && expected > 1 && governance.upgrade.is_version_9_active() {
        serial |= AddressRecord::REDUCTION_FLAG;
    }
    let record =
        AddressRecord { serial, addresses: addresses.iter().map(Address::to_string).collect() };
    let height = session.execute_transaction(&Transaction::SetAddresses(record.clone())).await?;
    if found != expected {
        let path = &setup.config.address_book_file;
        kupari_files::add_addresses(path, &setup.config.member, &record.addresses).with_context(|| {
            format!("block {height} has published the addresses, but {} lacks them; make it writable and repeat this command", path.display())
        })?;
        eprintln!("copy {} to all {found} nodes, and restart them", path.display());
    }
    match ledger.json {
        true => println!("{}", serde_json::json!({ "height": height })),
        false => println!("published by block {height}"),
    }
    Ok(())
}

/// Returns the motions for the open applications with the names or digests in `texts`. Only a name needs a node key.
pub(super) async fn find_admissions(
    session: &LedgerSession<'_>,
    texts: &[String],
) -> Result<Vec<Motion>> {
    let parse_digest =
        |text| hex::FromHex::from_hex(text).map(|bytes| Motion::Admit(Digest(bytes)));
    if let Ok(motions) = texts.iter().map(parse_digest).collect() {
        return Ok(motions);
    }
    let view = session
        .get_view()
        .await
        .context("cannot list the applications; pass their digests instead")?;
    let open = view.governance.applications.iter().map(|(digest, (terms, _))| (digest, terms));
    texts.iter().map(|text| find_admission(open.clone(), text)).collect()
}

/// Returns the motion for the open application whose name or digest is `text`.
fn find_admission<'a>(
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
    let ApplicationTerms { member, owner_key, addresses } = terms;
    let owner_key = hex::encode(owner_key.unwrap_or(member.signing_key).0);
    let [deposit, bond] = [member.deposit_minor, member.bond_minor].map(format_decimal);
    let (currency, key) = (membership.config.currency(), hex::encode(member.signing_key.0));
    format!(
        "application {} of {}: deposit {deposit} {currency}, bond {bond} {currency}, node key {key}, owner key {owner_key}, addresses {addresses:?}",
        terms.compute_digest(membership),
        member.name.escape_debug()
    )
}
