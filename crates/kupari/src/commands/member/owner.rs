//! How a command builds an owner's request. It needs no node key, which may be frozen, stolen or lost.

use std::path::PathBuf;
use std::sync::Arc;

use anyhow::{Context, Result, ensure};
use kupari_client::LedgerError;
use kupari_files::read_key_file;
use kupari_node::ledger_link::ViewStore;
use kupari_node::roster::{RosterSources, load_latest_membership};
use kupari_node::{Config, Setup};
use kupari_types::crypto::SecretKeys;
use kupari_types::ledger::api::Problem;
use kupari_types::ledger::{
    LedgerView, OwnerAction, OwnerRequest, SignedOwnerRequest, Transaction,
};
use kupari_types::{AccountId, KeyProof, Membership};

use super::request_file::{RequestFile, describe_request};
use crate::commands::close::{submit_own_locks, submit_stored_cut};
use crate::ledger_session::{LedgerArgs, LedgerSession, find_devnet_config, load_membership};

/// The options of a command that needs the owner key.
#[derive(clap::Args)]
pub struct OwnerArgs {
    /// The owner's key file, unless that is still the node key.
    #[arg(long, value_name = "FILE", conflicts_with = "output")]
    owner_key: Option<PathBuf>,
    /// Write the unsigned request to this new file, for kupari member sign, instead of sending it.
    #[arg(long, value_name = "FILE")]
    output: Option<PathBuf>,
    #[command(flatten)]
    account: AccountArgs,
}

/// The options that name an account and its ledger, without any key.
#[derive(clap::Args)]
pub struct AccountArgs {
    /// The configuration file of one of the member's nodes, which need not run.
    #[arg(long, value_name = "FILE", required_unless_present_any = ["directory", "genesis"])]
    config: Option<PathBuf>,
    /// The network's genesis file, instead of --config.
    #[arg(long, value_name = "FILE", requires_all = ["member", "ledger_url"])]
    #[arg(conflicts_with_all = ["config", "directory"])]
    genesis: Option<PathBuf>,
    /// A devnet's directory, instead of --config.
    #[arg(long, value_name = "DIR", requires = "member", conflicts_with = "config")]
    directory: Option<PathBuf>,
    /// The member's name for --genesis, or its index for --directory.
    #[arg(long, value_name = "MEMBER", conflicts_with = "config")]
    member: Option<String>,
    #[command(flatten)]
    pub(super) ledger: LedgerArgs,
}

impl From<AccountArgs> for OwnerArgs {
    fn from(account: AccountArgs) -> Self {
        Self { owner_key: None, output: None, account }
    }
}

/// An account, and the ledger to which its owner sends a request.
pub(super) struct OwnerSession<'a> {
    args: &'a OwnerArgs,
    config_file: Option<PathBuf>,
    config: Option<Config>,
    pub ledger: LedgerSession<'a>,
    /// With the ledger's latest roster if `has_latest_roster`, and otherwise with this machine's.
    pub membership: Arc<Membership>,
    pub has_latest_roster: bool,
    pub account: AccountId,
}

impl OwnerArgs {
    /// Executes or writes the account's next request, whose action depends on the present membership.
    pub(super) async fn send_request(
        &self,
        create_action: impl FnOnce(&Membership) -> Result<OwnerAction>,
    ) -> Result<()> {
        let session = self.connect(None).await?;
        session.send_action(create_action(&session.membership)?, None).await
    }

    /// The ledger of an earlier release needs a node key for its roster: `reader_keys`, or the configured one.
    pub(super) async fn connect(
        &self,
        reader_keys: Option<Arc<SecretKeys>>,
    ) -> Result<OwnerSession<'_>> {
        let config_file = match self.account.directory.as_ref().zip(self.account.member.as_ref()) {
            Some((directory, index)) => {
                let index = index.parse().context("--member must be an index for --directory")?;
                Some(find_devnet_config(directory, index)?)
            }
            None => self.account.config.clone(),
        };
        let config = config_file.as_deref().map(Config::load).transpose()?;
        let (ledger, name) =
            match (&config, self.account.genesis.as_ref().zip(self.account.member.as_ref())) {
                (Some(config), _) => {
                    let known =
                        load_latest_membership(config, &load_membership(&config.genesis_file)?)?;
                    let store = ViewStore::from_directory(known.clone(), &config.data_directory);
                    let url = self.account.ledger.ledger_url.as_ref().unwrap_or(&config.ledger_url);
                    let keys = read_key_file(&config.key_file).ok().map(Arc::new);
                    let ledger = LedgerSession::connect(&self.account.ledger, url, known)?;
                    (ledger.with_stored_view(&store).with_reader(keys), &config.member)
                }
                (None, options) => {
                    let (genesis, name) = options.context("--config or --genesis is required")?;
                    (
                        LedgerSession::for_outsider(
                            &self.account.ledger,
                            load_membership(genesis)?,
                        )?,
                        name,
                    )
                }
            };
        let ledger = ledger.with_reader(reader_keys);
        let (has_latest_roster, membership) = match ledger.find_membership().await? {
            Some(membership) => (true, membership),
            None => (false, ledger.get_membership().await?),
        };
        let account = membership.registry.find_account(name);
        let account = account.with_context(|| match has_latest_roster {
            true => format!("{name:?} is not a member"),
            false => format!("{name:?} is not in this machine's roster, and the ledger runs an earlier release that shows its own only to a current node key; pass --config"),
        })?;
        Ok(OwnerSession {
            args: self,
            config_file,
            config,
            ledger,
            membership,
            has_latest_roster,
            account,
        })
    }
}

impl OwnerSession<'_> {
    /// Returns the key that the configuration names, which may be an old one.
    pub fn read_node_keys(&self) -> Result<SecretKeys> {
        read_key_file(&self.config.as_ref().context("there is no --config")?.key_file)
    }

    /// Returns whether requests are written to a file instead of executed.
    pub fn is_offline(&self) -> bool {
        self.args.output.is_some()
    }

    /// Returns the configuration, whose key may be any.
    pub fn config(&self) -> Option<&Config> {
        self.config.as_ref()
    }

    /// Adopts a node's roster in which the account has a later key than in `membership`, if there is one.
    pub async fn fetch_later_keys(&mut self) {
        let Some((config, keys)) = self.config.as_ref().zip(self.read_node_keys().ok()) else {
            return;
        };
        let sources = RosterSources {
            ledger_url: &config.ledger_url,
            address_book_file: &config.address_book_file,
            member: Some(&config.member),
            keys: &Arc::new(keys),
        };
        let count_keys = |it: &Membership| it.registry.iter_signing_keys(self.account).count();
        let has_later_key = |it: &Membership| count_keys(it) > count_keys(&self.membership);
        if let Some(membership) = sources.fetch_from_nodes(&self.membership, has_later_key).await {
            self.membership = membership;
        }
    }

    /// Executes or writes the account's next request. New node keys in `action` need a `key_proof`.
    pub async fn send_action(
        &self,
        action: OwnerAction,
        key_proof: Option<KeyProof>,
    ) -> Result<()> {
        let (membership, args) = (&self.membership, self.args);
        let (status, signed_status) = self.ledger.get_owner_status(self.account).await?;
        if action == OwnerAction::Leave
            && self
                .find_view()
                .await?
                .is_some_and(|it| it.governance.get_owner(self.account).key.is_none())
        {
            eprintln!(
                "warning: the node key is still the owner key, and alone redeems the balance and the bond. \
                 Keep it until then, or run kupari member set-owner-key"
            );
        }
        let request = OwnerRequest::from_status(membership, status, action);
        let Some(path) = &args.output else { return self.sign_request(request, key_proof).await };
        if let Some(setup) = self.load_leaving_node(&request)? {
            submit_stored_cut(&LedgerSession::for_member(&args.account.ledger, &setup)?, &setup)
                .await?;
        }
        let mut file = RequestFile::new(membership, request, key_proof, &signed_status);
        if let Some(view) = self.find_view().await? {
            file.add_details(membership, &view.governance);
        }
        file.write_new(path)
    }

    /// Returns the ledger's view, unless the ledger refuses this session's key or its lack of one.
    pub async fn find_view(&self) -> Result<Option<LedgerView>> {
        self.ledger.get_view().await.map(Some).or_else(|error| match error.downcast_ref() {
            Some(LedgerError::Refused(problem)) if !problem.retryable => Ok(None),
            _ => Err(error),
        })
    }

    /// Signs and executes `request`.
    async fn sign_request(&self, request: OwnerRequest, key_proof: Option<KeyProof>) -> Result<()> {
        let (membership, args) = (&self.membership, self.args);
        let owner_keys = match &args.owner_key {
            Some(path) => read_key_file(path)?,
            None => self
                .read_node_keys()
                .context("pass --owner-key FILE, or --output FILE to sign offline")?,
        };
        let (setup, signed) =
            (self.load_leaving_node(&request)?, request.sign(membership, &owner_keys));
        let execute =
            execute_request(&self.ledger, membership, signed, key_proof, args.account.ledger.json);
        let Some(setup) = setup else { return execute.await };
        let node_session = LedgerSession::for_member(&args.account.ledger, &setup)?;
        let state = submit_stored_cut(&node_session, &setup).await?;
        execute.await?;
        let Some(state) = state else { return Ok(()) };
        let result = submit_own_locks(&node_session, &setup, &state).await;
        result.context("the member has left, but its seal may lack the pending batch")
    }

    /// Returns the configured node, if `request` closes the account and the node's key can submit its checkpoint.
    fn load_leaving_node(&self, request: &OwnerRequest) -> Result<Option<Setup>> {
        let config_file =
            self.config_file.as_ref().filter(|_| request.action == OwnerAction::Leave);
        let Some(config_file) = config_file else { return Ok(None) };
        let result = self.read_node_keys().and_then(|keys| {
            let current_key = self.membership.registry.find_signing_key(self.account);
            ensure!(current_key == Some(&keys.get_public_key()), "the node key is frozen");
            Ok(())
        });
        let result = result.inspect_err(|error| {
            tracing::warn!("leaving without this node's checkpoint: {error:#}");
        });
        result.ok().map(|()| Setup::load(config_file)).transpose()
    }
}

/// Sends `signed`, and prints its result.
pub(super) async fn execute_request(
    session: &LedgerSession<'_>,
    membership: &Membership,
    signed: SignedOwnerRequest,
    key_proof: Option<KeyProof>,
    is_json: bool,
) -> Result<()> {
    let description = describe_request(membership, &signed.request);
    let name = membership.registry.get_name(signed.request.account);
    let transaction =
        Transaction::create_owner_request(signed, key_proof, session.get_active_version().await?);
    let height = session.execute_transaction(&transaction).await.map_err(|error| match error.downcast_ref() {
        Some(LedgerError::Refused(problem)) if problem.code == Problem::INVALID_SIGNATURE => error.context(format!(
            "this is not the owner key of {name}; pass --owner-key FILE, or --output FILE to sign offline"
        )),
        _ => error,
    })?;
    match is_json {
        true => println!("{}", serde_json::json!({ "height": height, "request": description })),
        false => println!("executed by block {height}: {description}"),
    }
    Ok(())
}
