//! The ledger process: the contract of `kupari-contract` with a clock, a disk and an HTTP API.

mod clock;
mod config;
mod first_block;
mod former_members;
mod http;
mod lost_blocks;
mod mirror;
mod producer;
mod rebase;
mod restore;
mod rollback;
mod settlements;
mod shared_body;
mod start_delay;
mod storage;

use std::convert::Infallible;
use std::sync::Arc;

use anyhow::{Context, Result, ensure};
use axum::Router;
use axum::middleware::from_fn_with_state;
use kupari_pool::bind_listener;
use kupari_types::LatestMembership;
use kupari_types::crypto::SecretKeys;
use tokio::net::TcpListener;
use tokio_rustls::TlsAcceptor;

pub use self::config::{Config, MirrorConfig};
pub use self::first_block::mark_new_network;
pub use self::mirror::run_mirror;
use self::producer::Producer;
pub use self::restore::{RestoreOptions, RestoreSummary, restore_directory};

/// Several for each node of the largest network.
const MAX_CONNECTIONS: u64 = 16_384;
/// The descriptors that connections never get: for the producer, and for requests that read files.
const FILE_DESCRIPTOR_COUNT: u64 = 256;

/// Produces blocks and serves the API until a write fails or a rollback is proved. It is safe to
/// stop at any moment.
pub async fn run_ledger(config: &Config) -> Result<()> {
    let (membership, keys) = config.load_identity()?;
    let membership = Arc::new(membership);
    config.get_mirror_address()?;
    restore::finish_legacy_restore(config).await?;
    let producer = Producer::new(membership.clone(), keys.clone(), config).await?;
    let shared = producer.get_shared();
    shared.rollback.check_marker(&shared.get_publication().view)?;
    let endpoint = Endpoint::bind(config, producer.get_shared().membership.clone(), &keys)?;
    let mut router = http::create_router(endpoint.access.clone(), shared.clone());
    let needs_founders = first_block::needs_founders(&shared, &config.data_directory);
    if needs_founders {
        router = router.layer(from_fn_with_state(shared.clone(), first_block::require_block));
    }
    let produce_blocks = async {
        if needs_founders {
            first_block::wait_for_founders(&shared).await;
        }
        producer.run(&config.data_directory).await
    };
    tokio::select! {
        never = endpoint.serve(router) => match never {},
        result = produce_blocks => result,
        Err(error) = first_block::remove_marker(&shared, &config.data_directory) => Err(error),
        Err(error) = shared.store.run_repairs() => Err(error),
        result = shared.rollback.wait_for_rollback() => result,
    }
}

/// The ledger's socket, and the rules for those who connect to it.
struct Endpoint {
    listener: TcpListener,
    tls: TlsAcceptor,
    access: Arc<http::AccessControl>,
    max_connections: usize,
}

impl Endpoint {
    fn bind(config: &Config, latest: LatestMembership, keys: &SecretKeys) -> Result<Self> {
        let membership = latest.get();
        // Every node holds a connection or two.
        let max_node_count = kupari_files::MAX_REPLICA_COUNT * membership.registry.account_count();
        let required_count = FILE_DESCRIPTOR_COUNT + 2 * max_node_count as u64;
        let available_count = kupari_files::raise_open_file_limit(required_count);
        let max_connections =
            available_count.saturating_sub(FILE_DESCRIPTOR_COUNT).min(MAX_CONNECTIONS) as usize;
        ensure!(
            max_connections >= membership.registry.account_count(),
            "the open-file limit is {available_count}; raise the hard limit to at least {required_count}"
        );
        let listener = bind_listener(config.listen_address)
            .with_context(|| format!("cannot listen on {}", config.listen_address))?;
        tracing::info!(address = %listener.local_addr()?, "ledger is listening");
        let access = http::AccessControl::new(latest.clone(), config.allow_plaintext).into();
        Ok(Self { listener, tls: http::create_tls_acceptor(keys)?, access, max_connections })
    }

    async fn serve(self, router: Router) -> Infallible {
        http::accept_connections(self.listener, self.tls, router, self.max_connections).await
    }
}
