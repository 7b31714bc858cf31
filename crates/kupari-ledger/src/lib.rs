//! The ledger process: the contract of `kupari-contract` with a clock, a disk and an HTTP API.

mod config;
mod http;
mod producer;
mod rollback;
mod settlements;
mod storage;

use std::net::SocketAddr;
use std::sync::Arc;

use anyhow::{Context, Result};
use tokio::net::{TcpListener, TcpSocket};

pub use self::config::Config;
use self::producer::Producer;
use self::rollback::RollbackDetector;
use self::storage::Storage;

/// Every node may connect at the same instant.
const LISTEN_BACKLOG: u32 = 4_096;
/// Several for each node of the largest network.
const MAX_CONNECTIONS: u64 = 16_384;

/// A ledger that has recovered its state and bound its socket.
pub struct Ledger {
    producer: Producer,
    listener: TcpListener,
    max_connections: usize,
}

impl Ledger {
    /// Opens the files and the socket of `config`. Call it inside a Tokio runtime.
    pub fn open(config: &Config) -> Result<Self> {
        let (committee, keys) = config.load_identity()?;
        // Every node holds a connection or two.
        let max_node_count = kupari_files::MAX_REPLICA_COUNT * committee.member_count();
        let required_count = 2 * max_node_count as u64;
        // A request may also open a file, and the producer must always be able to.
        let spare_count = kupari_files::raise_open_file_limit(required_count) / 5 * 2;
        let max_connections = spare_count.clamp(required_count, MAX_CONNECTIONS) as usize;
        let mut storage = Storage::open(&config.data_directory, *committee.network_id())?;
        config
            .settlement_directory
            .iter()
            .try_for_each(|it| storage.set_settlement_directory(it))?;
        let rollback = RollbackDetector::new(config, storage.blocks.clone());
        let producer = Producer::new(Arc::new(committee), keys, storage, rollback)?;
        let listener = bind_listener(config.listen_address)
            .with_context(|| format!("cannot listen on {}", config.listen_address))?;
        Ok(Self { producer, listener, max_connections })
    }

    /// Returns the bound address.
    pub fn get_local_address(&self) -> Result<SocketAddr> {
        Ok(self.listener.local_addr()?)
    }

    /// Produces blocks and serves the API until a write fails or a rollback is proved. It is safe
    /// to stop at any moment.
    pub async fn run(self) -> Result<()> {
        tracing::info!(address = %self.get_local_address()?, "ledger is listening");
        let shared = self.producer.get_shared();
        let router = http::create_router(shared.clone());
        tokio::select! {
            never = http::accept_connections(self.listener, router, self.max_connections) => match never {},
            result = self.producer.run() => result,
            result = shared.rollback.wait_for_rollback() => result,
        }
    }
}

fn bind_listener(address: SocketAddr) -> std::io::Result<TcpListener> {
    let socket = if address.is_ipv4() { TcpSocket::new_v4() } else { TcpSocket::new_v6() }?;
    socket.set_reuseaddr(true)?;
    socket.bind(address)?;
    socket.listen(LISTEN_BACKLOG)
}
