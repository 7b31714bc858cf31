//! `kupari token`: edits `[[api.tokens]]` in node configuration files, and keeps their comments.

use std::fs;
use std::os::unix::fs::MetadataExt;
use std::path::{Path, PathBuf};

use anyhow::{Context, Result, ensure};
use hex::FromHex;
use kupari_files::rewrite_file;
use kupari_node::http::{Scope, TokenRecord, TokenSettings, create_token};
use serde_json::json;
use toml_edit::{DocumentMut, Item};

#[derive(clap::Args)]
pub struct Args {
    #[command(subcommand)]
    action: Action,
    /// Print the result as JSON.
    #[arg(long, global = true)]
    json: bool,
}

#[derive(clap::Subcommand)]
enum Action {
    /// Create a token, store its hash, and print the token once.
    Create {
        #[command(flatten)]
        target: Target,
        /// read, pay (also reads) or admin (also pays, withdraws and settles).
        #[arg(long)]
        scope: Scope,
    },
    /// Store the hash of a token that was created on another of the member's machines.
    Add {
        #[command(flatten)]
        target: Target,
        /// read, pay or admin.
        #[arg(long)]
        scope: Scope,
        /// The hash that `kupari token list` prints on that machine.
        #[arg(long, value_name = "HEX", value_parser = |text: &str| <[u8; 32]>::from_hex(text))]
        sha256: [u8; 32],
    },
    /// Remove a token. A running node rejects it within a second.
    Revoke {
        #[command(flatten)]
        target: Target,
    },
    /// Print the name, scope and hash of each token.
    List {
        /// A node's configuration file.
        #[arg(long, value_name = "FILE")]
        config: PathBuf,
    },
}

#[derive(clap::Args)]
struct Target {
    /// A node's configuration file. Repeat it for each of the member's nodes on this machine.
    #[arg(long = "config", value_name = "FILE", required = true)]
    config_files: Vec<PathBuf>,
    /// The name of the token.
    #[arg(long)]
    name: String,
}

pub fn run(args: Args) -> Result<()> {
    match args.action {
        Action::Create { target, scope } => {
            let (token, record) = create_token(&target.name, scope);
            add_record(&target, &record)?;
            if args.json {
                let (name, sha256) = (record.name, hex::encode(record.sha256));
                println!(
                    "{}",
                    json!({"token": token, "name": name, "scope": scope, "sha256": sha256})
                );
            } else {
                println!("{token}");
            }
        }
        Action::Add { target, scope, sha256 } => {
            add_record(&target, &TokenRecord { name: target.name.clone(), scope, sha256 })?;
        }
        Action::Revoke { target } => {
            let mut was_found = false;
            for path in &target.config_files {
                was_found |= contains_token(path, &target.name)?;
            }
            ensure!(was_found, "no --config file has a token named {:?}", target.name);
            for path in &target.config_files {
                edit_records(path, |records| records.retain(|record| record.name != target.name))?;
            }
        }
        Action::List { config } => {
            let records = read_records(&config)?;
            if args.json {
                println!("{}", json!({ "data": records }));
            } else {
                for TokenRecord { name, scope, sha256 } in records {
                    println!("{name}\t{scope}\t{}", hex::encode(sha256));
                }
            }
        }
    }
    Ok(())
}

/// Reads only the file, whose other settings may come from the node's environment.
fn read_records(path: &Path) -> Result<Vec<TokenRecord>> {
    Ok(kupari_files::read_toml::<TokenSettings>(path)?.into_records())
}

fn contains_token(path: &Path, name: &str) -> Result<bool> {
    Ok(read_records(path)?.iter().any(|record| record.name == name))
}

/// Checks every file before it changes the first.
fn add_record(target: &Target, record: &TokenRecord) -> Result<()> {
    for path in &target.config_files {
        let name = &record.name;
        ensure!(
            !contains_token(path, name)?,
            "{} already has a token named {name:?}",
            path.display()
        );
    }
    let mut paths = target.config_files.iter();
    paths.try_for_each(|path| edit_records(path, |records| records.push(record.clone())))
}

pub(super) fn edit_records(path: &Path, edit: impl FnOnce(&mut Vec<TokenRecord>)) -> Result<()> {
    let _lock =
        lock_config_file(path).with_context(|| format!("cannot lock {}", path.display()))?;
    let mut records = read_records(path)?;
    edit(&mut records);
    let tables = records.iter().map(|record| Ok(toml_edit::ser::to_document(record)?.into_table()));
    let tables = Item::ArrayOfTables(tables.collect::<Result<_>>()?);
    let mut document: DocumentMut = fs::read_to_string(path)?.parse()?;
    let section = document.remove("api").and_then(|item| item.into_table().ok());
    let mut section = section.unwrap_or_default();
    section.insert("tokens", tables);
    document.insert("api", section.into());
    rewrite_file(path, document.to_string().as_bytes())
        .with_context(|| format!("cannot write {}", path.display()))
}

/// Waits for the other commands that edit `path`, one of which would write a revoked token back.
fn lock_config_file(path: &Path) -> Result<fs::File> {
    loop {
        let file = fs::File::open(path)?;
        file.lock()?;
        // The previous holder may have replaced the file.
        if file.metadata()?.ino() == path.metadata()?.ino() {
            return Ok(file);
        }
    }
}
