//! `kupari member init`.

use std::fs;
use std::net::SocketAddr;
use std::path::{Path, PathBuf};

use anyhow::{Context, Result, ensure};
use kupari_files::{AddressBook, read_key_file, write_roster_file};
use kupari_node::Setup;
use kupari_node::http::{Scope, create_token};
use kupari_node::roster::RosterSources;
use toml_edit::{DocumentMut, value};

use crate::commands::genesis::summary::format_summary;
use crate::ledger_session::load_membership;
use crate::prompt::ask_confirmation;

#[derive(clap::Args)]
pub struct Args {
    /// The genesis file that the issuer has confirmed.
    #[arg(long, value_name = "FILE")]
    genesis: PathBuf,
    /// The network's address book.
    #[arg(long, value_name = "FILE")]
    address_book: PathBuf,
    /// The member's node key.
    #[arg(long, value_name = "FILE")]
    key_file: PathBuf,
    /// The ledger.
    #[arg(long, value_name = "URL")]
    ledger_url: String,
    /// The data directory on each node's machine.
    #[arg(long, value_name = "DIR", default_value = "/var/lib/kupari")]
    data_directory: String,
    /// Where each node serves its API.
    #[arg(long, value_name = "IP:PORT", default_value = "127.0.0.1:7001")]
    api_address: SocketAddr,
    /// A new directory, in which node-N has the contents of /etc/kupari for node N.
    #[arg(long, value_name = "DIR")]
    output_directory: PathBuf,
    /// Agree to the amounts without asking.
    #[arg(long)]
    yes: bool,
}

pub(super) fn write_node_directories(args: Args) -> Result<()> {
    let membership = load_membership(&args.genesis)?;
    let keys = std::sync::Arc::new(read_key_file(&args.key_file)?);
    let key = keys.get_public_key();
    let has_key = |membership: &kupari_types::Membership| {
        let registry = &membership.registry;
        registry.accounts().any(|member| registry.find_signing_key(member) == Some(&key))
    };
    let (ledger_url, address_book_file) = (&args.ledger_url, &args.address_book);
    let sources = RosterSources { ledger_url, address_book_file, member: None, keys: &keys };
    let membership = match has_key(&membership) {
        true => membership,
        false => sources.fetch_membership(&membership, has_key).with_context(|| {
            format!(
                "no member has the key in {}, and no later roster is available",
                args.key_file.display()
            )
        })?,
    };
    let (genesis, registry) = (membership.config.genesis(), &membership.registry);
    let mut firms = registry.iter_firms();
    let (member, record) = firms
        .find(|&(member, _)| registry.find_signing_key(member) == Some(&key))
        .with_context(|| format!("no member has the key in {}", args.key_file.display()))?;
    let addresses = AddressBook::load(&args.address_book, &membership)?.swap_remove(member.index());
    ensure!(
        !addresses.is_empty(),
        "the address book lacks {}; run kupari member join",
        record.name
    );
    eprintln!("{}", format_summary(genesis));
    eprintln!("this member is {}", record.name);
    if genesis.is_legacy() {
        eprintln!(
            "warning: the genesis file has format_version 1, which has no signature of the issuer; \
             compare the network id with the one that the issuer states"
        );
    }
    let question = "Does the issuer state this network id, and do you agree to these amounts?";
    ensure!(args.yes || ask_confirmation(question, "write")?, "nothing was written");

    let root = &args.output_directory;
    fs::create_dir(root).with_context(|| format!("cannot create {}", root.display()))?;
    let (token, token_record) = create_token("admin", Scope::Admin);
    for (replica, address) in addresses.iter().enumerate() {
        let directory = root.join(format!("node-{replica}"));
        fs::create_dir(&directory)?;
        // A copy keeps the mode of the key file.
        let copy_file = |source: &Path, name: &str| {
            fs::copy(source, directory.join(name))
                .with_context(|| format!("cannot copy {}", source.display()))
                .map(|_| value(name))
        };
        let (_, port) = address.as_str().rsplit_once(':').context("an address has a port")?;
        let mut config = DocumentMut::new();
        config["genesis_file"] = copy_file(&args.genesis, "genesis.json")?;
        config["address_book_file"] = copy_file(&args.address_book, "addresses.json")?;
        config["key_file"] = copy_file(&args.key_file, "member.key")?;
        config["member"] = value(&record.name);
        config["replica"] = value(replica as i64);
        config["data_directory"] = value(&args.data_directory);
        config["peer_listen_address"] = value(format!("0.0.0.0:{port}"));
        config["ledger_url"] = value(&args.ledger_url);
        config["api"] = toml_edit::table();
        config["api"]["listen_address"] = value(args.api_address.to_string());
        if **membership.roster() != Default::default() {
            write_roster_file(&directory.join("genesis.json"), &membership)?;
        }
        let path = directory.join("node.toml");
        fs::write(&path, config.to_string())?;
        crate::commands::token::edit_records(&path, |records| records.push(token_record.clone()))?;
        Setup::load(&path)?;
        eprintln!("copy {} to /etc/kupari on {address}", directory.display());
    }
    eprintln!("the nodes' admin token, which is shown only once:");
    println!("{token}");
    Ok(())
}
