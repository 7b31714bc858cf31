//! Turns a TCP connection into an authenticated [`Connection`], from either end.

use std::collections::HashSet;
use std::io;
use std::net::IpAddr;
use std::sync::{Arc, Mutex, MutexGuard};
use std::time::Duration;

use kupari_files::{Address, DenyList, MAX_REPLICA_COUNT};
use kupari_types::Committee;
use kupari_types::crypto::PublicKey;
use kupari_types::encoding::encode;
use socket2::SockRef;
use tokio::io::{AsyncWriteExt, BufReader};
use tokio::net::TcpStream;
use tokio::time::timeout;

use super::NodeId;
use super::admission::Admission;
use super::hello::{HandshakeError, Hello, Refusal};
use super::limits::{Limits, PEER_LIMITS, SIBLING_LIMITS};
use super::tls::{Socket, Stream, Tls};

/// The time limit for one TCP handshake.
const CONNECT_TIMEOUT: Duration = Duration::from_secs(3);
/// The time limit for the answer to a hello, which a hung node or a proxy may never give.
const HELLO_TIMEOUT: Duration = Duration::from_secs(4);
/// The time limit from name resolution or `accept` to an authenticated connection.
const HANDSHAKE_TIMEOUT: Duration = Duration::from_secs(10);

/// An authenticated connection that is not yet a link.
pub(super) struct Connection {
    pub remote: NodeId,
    pub stream: Stream,
}

/// What the transport shares with its listener and dialers.
pub(super) struct Handshaker {
    pub committee: Arc<Committee>,
    pub local: NodeId,
    pub replica_count: u8,
    pub tls: Tls,
    pub policy: Mutex<Policy>,
}

/// The changing inputs of [`Handshaker::admit_node`].
pub(super) struct Policy {
    pub is_leading: bool,
    pub deny_list: DenyList,
    /// The nodes to which a handshake is in progress.
    dialed_nodes: HashSet<NodeId>,
    admission: Admission,
}

impl Policy {
    /// Returns the policy of a node that does not lead.
    pub fn new(committee: &Committee) -> Self {
        let (deny_list, dialed_nodes) = Default::default();
        let admission = Admission::new(committee.member_count());
        Self { is_leading: false, deny_list, dialed_nodes, admission }
    }
}

/// An entry of [`Policy::dialed_nodes`], which is removed even if the dialer is cancelled.
struct DialGuard<'a>(&'a Handshaker, NodeId);

impl Drop for DialGuard<'_> {
    fn drop(&mut self) {
        self.0.lock_policy().dialed_nodes.remove(&self.1);
    }
}

impl Handshaker {
    pub fn lock_policy(&self) -> MutexGuard<'_, Policy> {
        self.policy.lock().expect("no holder of the lock panics")
    }

    pub fn get_limits(&self, remote: NodeId) -> &'static Limits {
        if remote.member == self.local.member { &SIBLING_LIMITS } else { &PEER_LIMITS }
    }

    /// Decides whether this node may have a link to `remote` now.
    pub fn admit_node(&self, remote: NodeId) -> Result<(), Refusal> {
        let policy = self.lock_policy();
        if policy.deny_list.contains(remote.member, remote.replica) {
            Err(Refusal::Denied)
        } else if remote.member != self.local.member && !policy.is_leading {
            Err(Refusal::NotLeading)
        } else {
            Ok(())
        }
    }

    /// Connects to node `remote` at `address`.
    pub async fn dial(
        &self,
        remote: NodeId,
        address: &Address,
    ) -> Result<Connection, HandshakeError> {
        let handshake = async {
            let mut tcp_stream = connect_tcp(address).await?;
            self.lock_policy().dialed_nodes.insert(remote);
            let _guard = DialGuard(self, remote);
            let hello = Hello {
                network_id: *self.committee.network_id(),
                dialer: self.local,
                listener: remote,
                replica_count: self.replica_count,
            };
            timeout(HELLO_TIMEOUT, hello.send(&mut tcp_stream))
                .await
                .map_err(io::Error::from)??;
            let socket = configure_socket(tcp_stream, self.get_limits(remote))?;
            let mut stream = self.tls.connect(socket, self.get_key(remote)).await?;
            stream.write_all(&encode(&hello)).await?;
            stream.flush().await?;
            Ok(Connection { remote, stream })
        };
        timeout(HANDSHAKE_TIMEOUT, handshake).await.map_err(io::Error::from)?
    }

    /// Authenticates an accepted connection.
    pub async fn accept(&self, mut tcp_stream: TcpStream) -> Result<Connection, HandshakeError> {
        let handshake = async {
            let source = tcp_stream.peer_addr()?.ip();
            let hello = Hello::receive(&mut tcp_stream, |it| self.admit_hello(source, it)).await?;
            let remote = hello.dialer;
            let socket = configure_socket(tcp_stream, self.get_limits(remote))?;
            let mut stream = self.tls.accept(socket, self.get_key(remote)).await?;
            // Siblings share a key, so only this comparison authenticates the two replica indexes.
            if Hello::read_body(&mut stream).await? != hello {
                return Err(HandshakeError::AlteredHello);
            }
            let is_sibling = remote.member == self.local.member;
            if !is_sibling && !self.lock_policy().admission.admit_link(remote.member) {
                return Err(Refusal::RateLimited.into());
            }
            Ok(Connection { remote, stream })
        };
        timeout(HANDSHAKE_TIMEOUT, handshake).await.map_err(io::Error::from)?
    }

    pub fn admit_hello(&self, source: IpAddr, hello: &Hello) -> Result<(), Refusal> {
        let remote = hello.dialer;
        let is_sibling = remote.member == self.local.member;
        let replica_limit = if is_sibling { self.local.replica } else { MAX_REPLICA_COUNT as u8 };
        if hello.network_id != *self.committee.network_id() {
            Err(Refusal::Network)
        } else if hello.listener != self.local
            || !self.committee.contains(remote.member)
            || remote.replica >= replica_limit
        {
            Err(Refusal::WrongNode)
        } else if is_sibling && hello.replica_count != self.replica_count {
            Err(Refusal::ReplicaCount)
        } else if self.local < remote && self.lock_policy().dialed_nodes.contains(&remote) {
            // When two nodes dial each other at once, one TLS handshake is enough.
            Err(Refusal::AlreadyDialing)
        } else {
            self.admit_node(remote)?;
            let is_admitted = self.lock_policy().admission.admit_handshake(source, remote.member);
            is_admitted.then_some(()).ok_or(Refusal::RateLimited)
        }
    }

    fn get_key(&self, remote: NodeId) -> &PublicKey {
        &self.committee.genesis().members[remote.member.index()].signing_key
    }
}

/// Tries each IP address of `address` in turn.
async fn connect_tcp(address: &Address) -> io::Result<TcpStream> {
    let mut last_error = io::ErrorKind::AddrNotAvailable.into();
    for socket_address in tokio::net::lookup_host(address.as_str()).await? {
        match timeout(CONNECT_TIMEOUT, TcpStream::connect(socket_address)).await {
            Ok(Ok(stream)) => return Ok(stream),
            Ok(Err(error)) => last_error = error,
            Err(elapsed) => last_error = elapsed.into(),
        }
    }
    Err(last_error)
}

fn configure_socket(stream: TcpStream, limits: &Limits) -> io::Result<Socket> {
    let socket = SockRef::from(&stream);
    socket.set_tcp_nodelay(true)?;
    #[cfg(target_os = "linux")]
    socket.set_tcp_notsent_lowat(limits.not_sent_low_water_bytes)?;
    Ok(BufReader::with_capacity(limits.read_buffer_bytes, stream))
}
