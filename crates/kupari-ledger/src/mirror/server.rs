//! The mirror process.

use std::io;
use std::sync::Arc;

use anyhow::{Context, Result, anyhow};
use borsh::{BorshDeserialize, BorshSerialize};
use kupari_mirror::Mirror;
use kupari_pool::{Pool, bind_listener};
use kupari_types::Membership;
use kupari_types::crypto::SecretKeys;
use kupari_types::encoding::decode;
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::{TcpListener, TcpStream};
use tokio::sync::{Mutex, SetOnce, watch};
use tokio::task::{JoinSet, spawn_blocking};
use tokio::time::timeout;
use tokio_rustls::TlsAcceptor;
use tokio_util::sync::CancellationToken;

use super::link::{Hello, IO_TIMEOUT, check_length, encode_message};
use super::tls::create_tls_configs;
use crate::MirrorConfig;
use crate::http::accept_socket;
use crate::storage::{DataDirectory, Storage, open_storage};

/// Anyone may start a handshake, so the oldest is closed to make room for a new one.
const MAX_HANDSHAKE_COUNT: usize = 256;

type Stream = tokio_rustls::server::TlsStream<TcpStream>;

/// Stores what the ledger sends, until a write fails. It is safe to stop at any moment.
pub async fn run_mirror(config: &MirrorConfig) -> Result<()> {
    let (membership, keys) = config.load_identity()?;
    let (membership, address) = (Arc::new(membership), config.mirror_listen_address);
    let storage = open_storage(config.get_paths(), &membership, &keys)?;
    let listener = bind_listener(address).with_context(|| format!("cannot listen on {address}"))?;
    tracing::info!(%address, height = storage.head().height, "the mirror is listening");
    serve_mirror(listener, storage, membership, keys).await
}

pub(crate) async fn serve_mirror(
    listener: TcpListener,
    storage: Storage,
    membership: Arc<Membership>,
    keys: Arc<SecretKeys>,
) -> Result<()> {
    let server = Arc::new(Server {
        acceptor: Arc::new(create_tls_configs(&keys)?.1).into(),
        hello: Hello::new(*membership.config.network_id()),
        handshakes: Pool::new(MAX_HANDSHAKE_COUNT),
        mirror: Arc::new(Mutex::new(Some(Mirror::new(storage)))),
        session_starts: watch::Sender::new(()),
        failure: SetOnce::new(),
    });
    let mut tasks = JoinSet::new();
    loop {
        let socket = tokio::select! {
            socket = accept_socket(&listener) => socket,
            error = server.failure.wait() => return Err(anyhow!("{error}")),
        };
        while tasks.try_join_next().is_some() {}
        let server = server.clone();
        tasks.spawn(async move {
            if let Err(error) = server.serve_connection(socket).await {
                tracing::debug!(%error, "connection failed");
            }
        });
    }
}

struct Server {
    acceptor: TlsAcceptor,
    hello: Hello,
    handshakes: Pool,
    /// `None` after a failed write.
    mirror: Arc<Mutex<Option<Mirror<DataDirectory>>>>,
    /// Each start closes the previous session's connection.
    session_starts: watch::Sender<()>,
    failure: SetOnce<io::Error>,
}

impl Server {
    async fn serve_connection(self: Arc<Self>, socket: TcpStream) -> Result<()> {
        let eviction = CancellationToken::new();
        let lease = self.handshakes.acquire_lease(1, &eviction);
        let handshake =
            eviction.run_until_cancelled(timeout(IO_TIMEOUT, self.run_handshake(socket)));
        let mut stream = handshake.await.context("too many handshakes are in progress")???;
        drop(lease);

        let mut mirror = self.mirror.lock().await;
        let session = mirror.as_mut().context("a write has failed")?.start_session();
        self.session_starts.send_replace(());
        let mut session_starts = self.session_starts.subscribe();
        drop(mirror);
        tracing::info!(address = %stream.get_ref().0.peer_addr()?, "the ledger has connected");
        let answer_requests = async {
            loop {
                let request = read_message(&mut stream).await?;
                let (mut slot, server) = (self.mirror.clone().lock_owned().await, self.clone());
                let response = spawn_blocking(move || {
                    let mut mirror = slot.take()?;
                    let result = mirror.handle_request(session, request);
                    *slot = result.is_ok().then_some(mirror);
                    result.map_err(|error| server.failure.set(error)).ok()
                });
                write_message(&mut stream, &response.await?.context("a write has failed")?).await?;
            }
        };
        tokio::select! {
            result = answer_requests => result,
            _ = session_starts.changed() => Ok(()),
        }
    }

    async fn run_handshake(&self, socket: TcpStream) -> io::Result<Stream> {
        socket.set_nodelay(true)?;
        let mut stream = self.acceptor.accept(socket).await?;
        let remote_hello = read_message(&mut stream).await?;
        write_message(&mut stream, &self.hello).await?;
        self.hello.negotiate_version(remote_hello).map(|_| stream)
    }
}

async fn read_message<T: BorshDeserialize>(stream: &mut Stream) -> io::Result<T> {
    let mut body = vec![0; check_length(stream.read_u32().await? as usize)?];
    stream.read_exact(&mut body).await?;
    decode(&body)
}

async fn write_message(stream: &mut Stream, message: &impl BorshSerialize) -> io::Result<()> {
    stream.write_all(&encode_message(message)?).await?;
    stream.flush().await
}
