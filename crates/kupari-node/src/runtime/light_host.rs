//! Runs the light nodes of many accounts in one process, so that a devnet can have tens of thousands.
//!
//! Each node has its own key, data directory, disk syncs and connection to a gateway. The nodes share the threads,
//! the API's listener, the connections to the ledger, the directory of accounts and the verified certificates.

use std::num::{NonZeroU16, NonZeroUsize};
use std::path::{Path, PathBuf};
use std::sync::Arc;

use anyhow::{Context, Result, ensure};
use kupari_client::LedgerClient;
use kupari_files::{Address, Routes, raise_open_file_limit, read_config, read_json};
use kupari_types::crypto::SecretKeys;
use kupari_types::ledger::{LightQuery, MAX_LOOKUP_COUNT};
use kupari_types::{AccountId, Membership};
use rand::seq::IndexedRandom;
use serde::{Deserialize, Serialize};
use tokio::runtime::{Builder, Handle};
use tokio::signal::unix::{SignalKind, signal};
use tokio::sync::watch;
use tokio::task::JoinSet;
use tokio::time::sleep;
use tokio_util::sync::CancellationToken;
use tracing::{Instrument, info, info_span, warn};

use super::tasks::{PoolHandles, TaskPools};
use super::{Host, SETUP_BACKOFF, SHUTDOWN_TIMEOUT, list_volumes};
use crate::handle::NodeHandle;
use crate::http::{self, ApiConfig, Environment, LedgerAccess, TokenRecord};
use crate::{Config, Setup};

/// A node's storage, its gateway and two API connections.
const DESCRIPTORS_PER_ACCOUNT: usize = 10;
const SPARE_DESCRIPTOR_COUNT: usize = 2_048;
/// The most disk syncs in progress. The file system commits concurrent ones together.
const MAX_BLOCKING_THREAD_COUNT: usize = 64;
const DEFAULT_WORKER_THREAD_COUNT: usize = 4;
const MAX_NODE_GATEWAY_COUNT: usize = 32;

/// The contents of a light host's TOML file. Relative paths are resolved against its directory.
#[derive(Clone, Debug, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct LightHostConfig {
    /// The genesis file of a devnet.
    pub genesis_file: PathBuf,
    /// A JSON list of [`HostedAccount`].
    pub accounts_file: PathBuf,
    /// Each node's data is in the subdirectory with its account's name.
    pub data_directory: PathBuf,
    /// The base URL of the ledger.
    pub ledger_url: String,
    /// Each node uses a random sample of these.
    pub gateways: Vec<Address>,
    /// The number of threads for all nodes and their APIs. `None` means one per core, up to four.
    pub worker_threads: Option<NonZeroUsize>,
    /// The shared listener. A node's API is under the path `/NAME`, and takes only its account's tokens.
    pub api: ApiConfig,
}

/// One account of a light host.
#[derive(Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct HostedAccount {
    /// Its name on the ledger.
    pub name: String,
    /// The seed of its node key.
    #[serde(with = "hex")]
    pub seed: [u8; 32],
    /// The tokens of its API. They are not reloaded.
    pub tokens: Vec<TokenRecord>,
}

/// Runs the light nodes that `config_file` describes until SIGTERM or SIGINT.
pub fn run_light_host(config_file: &Path) -> Result<()> {
    let mut config: LightHostConfig = read_config(config_file)?;
    let directory = config_file.parent().unwrap_or(config_file);
    for path in [&mut config.genesis_file, &mut config.accounts_file, &mut config.data_directory] {
        *path = directory.join(&path);
    }
    let core_count = std::thread::available_parallelism().map_or(1, NonZeroUsize::get);
    let default_count = core_count.min(DEFAULT_WORKER_THREAD_COUNT);
    let runtime = Builder::new_multi_thread()
        .worker_threads(config.worker_threads.map_or(default_count, NonZeroUsize::get))
        .max_blocking_threads(MAX_BLOCKING_THREAD_COUNT)
        .thread_name("light-host")
        .enable_all()
        .build()?;
    let task_pools = TaskPools::new()?;
    let result = runtime.block_on(async {
        let _hangups = signal(SignalKind::hangup())?;
        let mut terminations = signal(SignalKind::terminate())?;
        let mut interrupts = signal(SignalKind::interrupt())?;
        tokio::select! {
            result = serve_accounts(config, task_pools.get_handles()) => result,
            _ = terminations.recv() => Ok(()),
            _ = interrupts.recv() => Ok(()),
        }
    });
    runtime.shutdown_timeout(SHUTDOWN_TIMEOUT);
    result
}

/// Returns only an error that an operator must fix.
async fn serve_accounts(config: LightHostConfig, task_pools: PoolHandles) -> Result<()> {
    let accounts: Vec<HostedAccount> = read_json(&config.accounts_file)?;
    ensure!(!accounts.is_empty(), "{} lists no account", config.accounts_file.display());
    ensure!(!config.gateways.is_empty(), "gateways must not be empty");
    let required_count = (DESCRIPTORS_PER_ACCOUNT * accounts.len() + SPARE_DESCRIPTOR_COUNT) as u64;
    let available_count = raise_open_file_limit(required_count);
    ensure!(
        available_count >= required_count,
        "the open-file limit is {available_count}, but {} accounts need {required_count}",
        accounts.len()
    );
    let membership = Membership::new(read_json(&config.genesis_file)?)
        .with_context(|| format!("invalid genesis file {}", config.genesis_file.display()))?;
    ensure!(membership.config.genesis().is_devnet(), "a light host runs only on a devnet");
    let membership = Arc::new(membership.with_shared_certificates());
    let ledger = LedgerClient::new(&config.ledger_url, membership.clone())?;
    let keys = Vec::from_iter(accounts.iter().map(|it| Arc::new(SecretKeys::from_seed(&it.seed))));
    let ids = wait_for_account_ids(&ledger, &keys).await;

    let (_route_sender, routes) = watch::channel(Routes::default());
    let (mut cores, mut apis, shutdown) = (JoinSet::new(), Vec::new(), CancellationToken::new());
    for ((account, keys), member) in accounts.into_iter().zip(keys).zip(ids) {
        let (name, registered_name) = (account.name.clone(), membership.registry.get_name(member));
        ensure!(name == registered_name, "the key of {name:?} is that of {registered_name:?}");
        let (config, ledger) =
            (config.create_node_config(account), ledger.clone().with_keys(keys.clone()));
        let (handle, backend) = NodeHandle::new(membership.clone(), member, config.replica);
        let membership = membership.clone();
        let setup =
            Arc::new(Setup { config, membership, member, keys, key_version: 0, replica_count: 1 });
        let environment = Environment {
            volumes: list_volumes(&setup.config),
            ledger: Some(LedgerAccess { setup: setup.clone(), client: ledger.clone() }),
            shutdown: shutdown.clone(),
        };
        apis.push((name.clone(), setup.config.api.clone(), handle.clone(), environment));
        let host = Host {
            setup,
            listener: None,
            gateway_listener: None,
            api_runtime: Handle::current(),
            log_runtime: Some(Handle::current()),
            ledger,
            routes: routes.clone(),
            handle,
            backend,
            task_pools: task_pools.clone(),
            directory_lock: None,
            lag_reporter: None,
        };
        cores.spawn(host.supervise_core(None).instrument(info_span!("node", name)));
    }
    info!(account_count = apis.len(), api_address = %config.api.listen_address, "starting");
    let max_connections = u16::try_from(2 * apis.len()).ok().and_then(NonZeroU16::new);
    let max_connections =
        config.api.max_connections.max(max_connections.unwrap_or(NonZeroU16::MAX));
    tokio::select! {
        result = http::serve_nodes(ApiConfig { max_connections, ..config.api }, apis) => result,
        Some(error) = cores.join_next() => Err(error?),
    }
}

/// Waits until the ledger has opened an account for each of `keys`, and returns their ids in that order.
async fn wait_for_account_ids(ledger: &LedgerClient, keys: &[Arc<SecretKeys>]) -> Vec<AccountId> {
    let (mut ids, mut backoff) = (Vec::new(), SETUP_BACKOFF);
    while let Some(chunk) = keys[ids.len()..].chunks(MAX_LOOKUP_COUNT).next() {
        let query = LightQuery::Keys(chunk.iter().map(|keys| keys.get_public_key()).collect());
        match ledger.find_light_accounts(query).await {
            Ok(found) if found.len() == chunk.len() => ids.extend(found.iter().map(|it| it.0)),
            result => {
                let error = result.err().map(tracing::field::display);
                warn!(error, "waiting for the ledger to open the accounts");
                sleep(backoff.take_delay()).await;
            }
        }
    }
    ids
}

impl LightHostConfig {
    fn create_node_config(&self, HostedAccount { name, tokens, .. }: HostedAccount) -> Config {
        let gateways = self.gateways.sample(&mut rand::rng(), MAX_NODE_GATEWAY_COUNT);
        Config {
            genesis_file: self.genesis_file.clone(),
            key_file: self.accounts_file.clone(),
            data_directory: self.data_directory.join(&name),
            api: ApiConfig { tokens, ..self.api.clone() },
            ..Config::for_light_node(name, self.ledger_url.clone(), gateways.cloned().collect())
        }
    }
}
