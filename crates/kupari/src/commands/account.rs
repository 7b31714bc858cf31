//! `kupari account`.

use std::net::SocketAddr;
use std::path::PathBuf;
use std::sync::Arc;

use anyhow::{Context, Result, ensure};
use kupari_client::amount::format_decimal;
use kupari_files::{Address, create_key_file, read_json, read_key_file, write_json, write_toml};
use kupari_node::Config;
use kupari_node::http::{Scope, create_token};
use kupari_types::Membership;
use kupari_types::ledger::{
    LedgerView, LightApplication, LightRecord, OwnerAction, OwnerRequest, Transaction,
    get_min_light_bond,
};

use crate::ledger_session::{LedgerArgs, LedgerSession, MemberArgs, load_membership};

#[derive(clap::Subcommand)]
pub enum Args {
    /// Create the keys, the node's configuration and the application of a new light account.
    Open(OpenArgs),
    /// As the issuer, open the account of an application.
    Confirm(ConfirmArgs),
    /// Close the account with its owner key. The ledger then releases its funds to its wallet.
    Close(CloseArgs),
}

#[derive(clap::Args)]
pub struct OpenArgs {
    /// The new directory for the account's files.
    #[arg(long, value_name = "DIR")]
    directory: PathBuf,
    /// The network's genesis file.
    #[arg(long, value_name = "FILE")]
    genesis: PathBuf,
    /// The firm's name in the network.
    #[arg(long, value_name = "NAME")]
    name: String,
    /// The base URL of the ledger.
    #[arg(long, value_name = "URL")]
    ledger_url: String,
    /// A member's gateway. Name those of several members, because the node uses any that works.
    #[arg(long = "gateway", value_name = "HOST:PORT", required = true, value_delimiter = ',')]
    gateways: Vec<Address>,
    /// The opening deposit, in minor units.
    #[arg(long, value_name = "AMOUNT_MINOR", default_value_t = 0)]
    deposit: u64,
    /// The bond, in minor units [default: the minimum, which permits 1,024 payees].
    #[arg(long, value_name = "AMOUNT_MINOR")]
    bond: Option<u64>,
    /// Where the node serves its API and console.
    #[arg(long, value_name = "ADDRESS")]
    listen_address: Option<SocketAddr>,
    /// Print the result as JSON.
    #[arg(long)]
    json: bool,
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
pub struct CloseArgs {
    /// The account's owner key.
    #[arg(long, value_name = "FILE")]
    owner_key: PathBuf,
    /// Confirm that the account can never pay again.
    #[arg(long)]
    yes: bool,
    #[command(flatten)]
    account: MemberArgs,
    #[command(flatten)]
    ledger: LedgerArgs,
}

pub fn run(args: Args) -> Result<()> {
    match args {
        Args::Open(args) => create_account_files(args),
        Args::Confirm(args) => confirm_application(args),
        Args::Close(args) => close_account(args),
    }
}

/// Members cannot yet bound what hostile light accounts cost them.
fn load_devnet_membership(genesis_file: &std::path::Path) -> Result<Arc<Membership>> {
    let membership = load_membership(genesis_file)?;
    ensure!(membership.config.genesis().is_devnet(), "only a devnet can have light accounts");
    Ok(membership)
}

fn create_account_files(args: OpenArgs) -> Result<()> {
    let membership = load_devnet_membership(&args.genesis)?;
    let (directory, name) = (&args.directory, args.directory.display());
    std::fs::create_dir(directory).with_context(|| format!("cannot create {name}"))?;
    let result = write_account_files(&args, &membership);
    // Nobody has seen these keys, so a repeated command can replace them.
    let (record, token) = result.inspect_err(|_| drop(std::fs::remove_dir_all(directory)))?;
    let [application, config] = ["application.json", "node.toml"].map(|it| directory.join(it));
    if args.json {
        let result = serde_json::json!({ "application_file": application, "config_file": config, "token": token });
        println!("{result}");
    } else {
        println!("{}", describe_record(&membership, &record));
        println!("API token, shown only now: {token}");
        println!("send {} to the issuer, and move {name}/owner.key offline", application.display());
        println!("then run: kupari node run --config {}", config.display());
    }
    Ok(())
}

/// Returns the account's record and its API token.
fn write_account_files(args: &OpenArgs, membership: &Membership) -> Result<(LightRecord, String)> {
    let directory = &args.directory;
    let node_keys = create_key_file(&directory.join("node.key"))?;
    let owner_keys = create_key_file(&directory.join("owner.key"))?;
    let record = LightRecord {
        name: args.name.clone(),
        signing_key: node_keys.get_public_key(),
        owner_key: owner_keys.get_public_key(),
        deposit_minor: args.deposit,
        bond_minor: args.bond.unwrap_or(get_min_light_bond(membership.config.genesis())),
    };
    let application = record.sign(membership, &node_keys, &owner_keys);
    application.verify(membership)?;
    write_json(&directory.join("application.json"), &application)?;
    write_json(&directory.join("genesis.json"), membership.config.genesis())?;
    let (token, token_record) = create_token("admin", Scope::Admin);
    let (ledger_url, gateways) = (args.ledger_url.clone(), args.gateways.clone());
    let mut config = Config::for_light_node(args.name.clone(), ledger_url, gateways);
    config.api.listen_address = args.listen_address.unwrap_or(config.api.listen_address);
    config.api.tokens.push(token_record);
    write_toml(&directory.join("node.toml"), &config)?;
    Ok((application.record, token))
}

#[tokio::main(flavor = "current_thread")]
async fn confirm_application(args: ConfirmArgs) -> Result<()> {
    let (membership, keys) =
        (load_devnet_membership(&args.genesis)?, Arc::new(read_key_file(&args.key_file)?));
    let application: LightApplication = read_json(&args.application)?;
    application.verify(&membership)?;
    eprintln!("{}", describe_record(&membership, &application.record));
    ensure!(args.yes, "pass --yes if the firm has paid in that deposit and bond");
    let session = LedgerSession::for_key_holder(&args.ledger, membership, &keys)?;
    let height =
        session.execute_transaction(&Transaction::OpenLightAccounts(vec![application])).await?;
    match args.ledger.json {
        true => println!("{}", serde_json::json!({ "height": height })),
        false => println!("opened by block {height}"),
    }
    Ok(())
}

#[tokio::main(flavor = "current_thread")]
async fn close_account(args: CloseArgs) -> Result<()> {
    let (setup, owner_keys) = (args.account.load_setup()?, read_key_file(&args.owner_key)?);
    let (name, membership) = (&setup.config.member, &setup.membership);
    let record = membership.registry.light().get(setup.member);
    let record = record.with_context(|| format!("{name} is a member; use kupari member leave"))?;
    let key_file = args.owner_key.display();
    ensure!(
        record.owner_key == owner_keys.get_public_key(),
        "{key_file} is not the owner key of {name}"
    );
    ensure!(args.yes, "closing the account of {name} cannot be undone; pass --yes to confirm");
    let session = LedgerSession::for_member(&args.ledger, &setup)?;
    let view =
        LedgerView::from_light_view(membership, &session.get_light_view(setup.member).await?);
    let request = OwnerRequest::new(membership, &view, setup.member, OwnerAction::Leave);
    let transaction = Transaction::Owner(request.sign(membership, &owner_keys));
    let height = session.execute_transaction(&transaction).await?;
    match args.ledger.json {
        true => println!("{}", serde_json::json!({ "height": height })),
        false => println!(
            "closing since block {height}; the ledger releases the funds of {name} after its seal"
        ),
    }
    Ok(())
}

fn describe_record(membership: &Membership, record: &LightRecord) -> String {
    let [deposit, bond] = [record.deposit_minor, record.bond_minor].map(format_decimal);
    let (currency, key) = (membership.config.currency(), hex::encode(record.signing_key.0));
    format!(
        "light account {}: deposit {deposit} {currency}, bond {bond} {currency}, node key {key}",
        record.name
    )
}
