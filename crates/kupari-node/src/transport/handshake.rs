//! Turns a TCP connection into an authenticated [`Connection`], from either end.

use std::collections::{BTreeSet, HashMap};
use std::io;
use std::net::{IpAddr, SocketAddr};
use std::pin::pin;
use std::sync::{Mutex, MutexGuard};
use std::time::Duration;

use kupari_files::{Address, DenyList, MAX_REPLICA_COUNT};
use kupari_types::Membership;
use kupari_types::crypto::PublicKey;
use kupari_types::encoding::encode;
use kupari_types::ledger::{FormatVersion, INITIAL_FORMAT_VERSION, ReplicaId};
use kupari_types::{LatestMembership, MemberSet};
use socket2::SockRef;
use tokio::io::{AsyncWriteExt, BufReader};
use tokio::net::TcpStream;
use tokio::time::{Instant, timeout_at};

use super::NodeId;
use super::address_scope::{AddressScope, find_majority_scope};
use super::admission::Admission;
use super::dual_stack::race_attempts;
use super::hello::{HandshakeError, Hello, Process, Refusal, Welcome};
use super::identity::Identities;
use super::limits::{Limits, PEER_LIMITS, SIBLING_LIMITS};
use super::tls::{Socket, Stream, Tls};

/// The time limit for one TCP handshake.
pub(super) const CONNECT_TIMEOUT: Duration = Duration::from_secs(3);
/// The time limit for the answer to a hello, which a hung node or a proxy may never give.
const HELLO_TIMEOUT: Duration = Duration::from_secs(4);
/// How long a dial takes precedence over one in the other direction. An older one may never finish.
const DIAL_PRECEDENCE: Duration = Duration::from_secs(1);
/// How long a process with a restored log lets its original, if that runs, reach a sibling first. It is
/// three times the original's longest delay between dials.
const RESTORED_HELLO_DELAY: Duration = Duration::from_millis(750);
/// The time limit from name resolution or `accept` to an authenticated connection.
const HANDSHAKE_TIMEOUT: Duration = Duration::from_secs(10);

/// An authenticated connection that is not yet a link.
pub(super) struct Connection {
    pub remote: NodeId,
    /// The key that the remote end has proved, which may be frozen by now.
    pub remote_key: PublicKey,
    pub remote_process: Process,
    /// What the remote end was told.
    pub local_process: Process,
    pub stream: Stream,
}

/// What the transport shares with its listener and dialers.
pub(super) struct Handshaker {
    pub membership: LatestMembership,
    pub local: NodeId,
    pub local_key: PublicKey,
    pub replica_count: u8,
    pub tls: Tls,
    pub policy: Mutex<Policy>,
}

/// The changing inputs of [`Handshaker::admit_node`].
pub(super) struct Policy {
    process_id: u64,
    pub is_leading: bool,
    pub is_standby: bool,
    /// Whether the node keeps [passive links](super::passive_links) while it neither leads nor stands by.
    pub is_far_from_quorum: bool,
    pub is_restored: bool,
    pub active_version: FormatVersion,
    /// The factor by which timeouts and retry delays are longer than normal.
    pub slowdown: u32,
    pub identities: Identities,
    /// The siblings that have refused a TCP connection since the owner last asked.
    pub stopped_siblings: BTreeSet<ReplicaId>,
    pub deny_list: DenyList,
    /// As in [`Routes`](kupari_files::Routes).
    pub public_members: MemberSet,
    /// As in [`Routes`](kupari_files::Routes).
    pub founder_addresses: Vec<Address>,
    /// The scope of most of `founder_addresses`, once that is known.
    pub founder_scope: Option<AddressScope>,
    /// The nodes to which a handshake is in progress, and since when.
    dialed_nodes: HashMap<NodeId, Instant>,
    pub admission: Admission,
}

impl Policy {
    /// Returns the policy of a node that does not lead.
    pub fn new(membership: &Membership) -> Self {
        let (identities, stopped_siblings, deny_list, dialed_nodes) = Default::default();
        let admission = Admission::new(membership.registry.account_count());
        let (process_id, is_leading, is_standby) = (rand::random(), false, false);
        Self {
            process_id,
            is_leading,
            is_standby,
            is_far_from_quorum: false,
            is_restored: false,
            active_version: INITIAL_FORMAT_VERSION,
            slowdown: 1,
            identities,
            stopped_siblings,
            deny_list,
            public_members: MemberSet::default(),
            founder_addresses: Vec::new(),
            founder_scope: None,
            dialed_nodes,
            admission,
        }
    }

    /// Returns whether the node needs its peer links now.
    pub fn is_active(&self) -> bool {
        self.is_leading || self.is_standby
    }

    /// A restored process may be a copy, whose links would keep its original out.
    pub fn admits_peers(&self) -> bool {
        self.is_active() || self.is_far_from_quorum && !self.is_restored
    }

    /// Returns whether a dial of `remote` has connected, and is in its handshake.
    pub fn is_dialing(&self, remote: NodeId) -> bool {
        self.dialed_nodes.contains_key(&remote)
    }

    pub fn get_process(&self) -> Process {
        Process { id: self.process_id, is_leading: self.is_leading }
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
        } else if remote.member != self.local.member && !policy.admits_peers() {
            Err(Refusal::NotLeading)
        } else if remote.member != self.local.member
            && self.membership.get().registry.is_key_frozen(remote.member)
        {
            Err(Refusal::FrozenKey)
        } else {
            Ok(())
        }
    }

    /// Runs `operation` for at most `duration`, times the slowdown that holds by then.
    async fn limit_time<T>(
        &self,
        duration: Duration,
        operation: impl Future<Output = T>,
    ) -> io::Result<T> {
        let (start, mut operation, mut factor) = (Instant::now(), pin!(operation), 1);
        loop {
            match timeout_at(start + duration * factor, &mut operation).await {
                Err(_) if factor < self.lock_policy().slowdown => factor += 1,
                result => return Ok(result?),
            }
        }
    }

    /// Returns the IP addresses of `address` at which `remote` may be dialed.
    async fn resolve_address(
        &self,
        remote: NodeId,
        address: &Address,
    ) -> io::Result<Vec<SocketAddr>> {
        let mut resolved = kupari_client::resolve_address(address.as_str()).await?;
        let get_scope = |address: &SocketAddr| AddressScope::from_address(address.ip());
        let is_restricted = self.lock_policy().public_members.contains(remote.member);
        if is_restricted && resolved.iter().any(|it| get_scope(it) != AddressScope::Public) {
            let scopes = [Some(AddressScope::Public), self.find_founder_scope().await];
            resolved.retain(|address| scopes.contains(&Some(get_scope(address))));
        }
        let error = "the published address is private, and allow_private_addresses is not set";
        if resolved.is_empty() { Err(io::Error::other(error)) } else { Ok(resolved) }
    }

    async fn find_founder_scope(&self) -> Option<AddressScope> {
        let addresses = match &*self.lock_policy() {
            Policy { founder_scope: Some(scope), .. } => return Some(*scope),
            policy => policy.founder_addresses.clone(),
        };
        let scope = find_majority_scope(&addresses).await;
        self.lock_policy().founder_scope = scope;
        scope
    }

    /// Connects to the first IP address of `address` that answers.
    async fn connect_tcp(
        &self,
        remote: NodeId,
        address: &Address,
        connect_timeout: Duration,
    ) -> Result<TcpStream, HandshakeError> {
        let resolved = self.resolve_address(remote, address).await;
        let attempts =
            (resolved.map_err(HandshakeError::Unresolved)?.into_iter()).map(|address| async move {
                self.limit_time(connect_timeout, TcpStream::connect(address)).await.flatten()
            });
        race_attempts(attempts).await.map_err(HandshakeError::Io)
    }

    /// Connects to node `remote` at `address`. `connect_timeout` limits the TCP handshake.
    pub async fn dial(
        &self,
        remote: NodeId,
        address: &Address,
        connect_timeout: Duration,
    ) -> Result<Connection, HandshakeError> {
        let handshake = async {
            let mut tcp_stream = self.connect_tcp(remote, address, connect_timeout).await?;
            self.lock_policy().dialed_nodes.insert(remote, Instant::now());
            let _guard = DialGuard(self, remote);
            let hello = Hello {
                network_id: *self.membership.get().config.network_id(),
                dialer: self.local,
                listener: remote,
                replica_count: self.replica_count,
                process: self.lock_policy().get_process(),
            };
            let version = self.lock_policy().active_version;
            let welcome =
                self.limit_time(HELLO_TIMEOUT, hello.send(&mut tcp_stream, version)).await??;
            // Only the welcome shows that the sibling runs: the kernel accepts connections before that.
            if remote.member == self.local.member && self.lock_policy().is_restored {
                let slowdown = self.lock_policy().slowdown;
                tokio::time::sleep(RESTORED_HELLO_DELAY * slowdown).await;
            }
            let socket = configure_socket(tcp_stream, self.get_limits(remote))?;
            let remote_key = self.find_key(remote)?;
            let mut stream = self.tls.connect(socket, &remote_key).await?;
            stream.write_all(&encode(&(hello, welcome))).await?;
            stream.flush().await?;
            if welcome.has_conflict {
                let refusal = Refusal::read(&mut stream).await?;
                if refusal == Refusal::Duplicate {
                    self.lock_policy().identities.record_refusal(remote.member);
                }
                return Err(refusal.into());
            }
            let (local_process, remote_process) = (hello.process, welcome.process);
            Ok(Connection { remote, remote_key, remote_process, local_process, stream })
        };
        self.limit_time(HANDSHAKE_TIMEOUT, Box::pin(handshake)).await?
    }

    /// Authenticates an accepted connection.
    pub async fn accept(&self, mut tcp_stream: TcpStream) -> Result<Connection, HandshakeError> {
        let handshake = async {
            let (source, version) =
                (tcp_stream.peer_addr()?.ip(), self.lock_policy().active_version);
            let mut received = None;
            let admit = |hello: &Hello| self.admit_hello(source, received.insert(*hello));
            let result = Hello::receive(&mut tcp_stream, version, admit).await;
            if let Some(hello) = received {
                self.answer_roster_query(&hello, &mut tcp_stream).await?;
            }
            let (hello, welcome) = result?;
            let remote = hello.dialer;
            let socket = configure_socket(tcp_stream, self.get_limits(remote))?;
            let remote_key = self.find_key(remote)?;
            let mut stream = self.tls.accept(socket, &remote_key).await?;
            // Siblings share a key, so only this comparison authenticates the two replica indexes.
            if Hello::read_echo(&mut stream).await? != (hello, welcome) {
                return Err(HandshakeError::AlteredHello);
            }
            let is_sibling = remote.member == self.local.member;
            if !is_sibling && !self.lock_policy().admission.admit_link(remote.member) {
                return Err(Refusal::RateLimited.into());
            }
            if welcome.has_conflict {
                let refusal = self.examine_conflict(source, &hello);
                stream.write_all(&encode(&refusal)).await?;
                stream.flush().await?;
                return Err(refusal.into());
            }
            let (local_process, remote_process) = (welcome.process, hello.process);
            Ok(Connection { remote, remote_key, remote_process, local_process, stream })
        };
        self.limit_time(HANDSHAKE_TIMEOUT, Box::pin(handshake)).await?
    }

    /// Returns the refusal for the authenticated `hello` of a node that has another process connected.
    fn examine_conflict(&self, source: IpAddr, hello: &Hello) -> Refusal {
        let (identities, process_id) = (&mut self.lock_policy().identities, hello.process.id);
        let connected = identities.find_conflict(hello.dialer, process_id);
        identities.contested_nodes.insert(hello.dialer);
        if !connected.is_some_and(|connected| connected.confirm_duplicate(process_id)) {
            return Refusal::StillConnected;
        }
        let NodeId { member, replica } = hello.dialer;
        if member == self.local.member {
            identities.record_duplicate_sibling(replica, source);
        }
        let member = self.membership.get().registry.get_name(member).to_owned();
        tracing::warn!(member, replica, %source, "refused a duplicate of a running node");
        Refusal::Duplicate
    }

    pub fn admit_hello(&self, source: IpAddr, hello: &Hello) -> Result<Welcome, Refusal> {
        let remote = hello.dialer;
        let is_sibling = remote.member == self.local.member;
        let has_conflict =
            self.lock_policy().identities.find_conflict(remote, hello.process.id).is_some();
        let dialed_at = self.lock_policy().dialed_nodes.get(&remote).copied();
        let precedence = DIAL_PRECEDENCE * self.lock_policy().slowdown;
        let is_dialing = dialed_at.is_some_and(|time| time.elapsed() < precedence);
        let replica_limit = if is_sibling { self.replica_count } else { MAX_REPLICA_COUNT as u8 };
        if hello.network_id != *self.membership.get().config.network_id() {
            Err(Refusal::Network)
        } else if hello.listener != self.local
            || self.membership.get().registry.find_record(remote.member).is_none()
            || remote.replica >= replica_limit
            || remote == self.local
        {
            Err(Refusal::WrongNode)
        } else if is_sibling && hello.replica_count != self.replica_count {
            Err(Refusal::ReplicaCount)
        } else if !is_sibling && !self.lock_policy().is_active() {
            // A follower opens its passive links itself, at its own pace.
            Err(Refusal::NotLeading)
        } else if self.local < remote && (is_sibling && !has_conflict || is_dialing) {
            // When two nodes dial each other at once, one TLS handshake is enough.
            Err(Refusal::AlreadyDialing)
        } else {
            self.admit_node(remote)?;
            let is_admitted = self.lock_policy().admission.admit_handshake(source, remote.member);
            let welcome = Welcome { process: self.lock_policy().get_process(), has_conflict };
            is_admitted.then_some(welcome).ok_or(Refusal::RateLimited)
        }
    }

    /// Returns the key that `remote` must hold. Siblings share this node's, even if that is frozen.
    pub fn find_key(&self, remote: NodeId) -> Result<PublicKey, Refusal> {
        if remote.member == self.local.member {
            return Ok(self.local_key);
        }
        self.membership
            .get()
            .registry
            .find_signing_key(remote.member)
            .copied()
            .ok_or(Refusal::FrozenKey)
    }
}

fn configure_socket(stream: TcpStream, limits: &Limits) -> io::Result<Socket> {
    let socket = SockRef::from(&stream);
    socket.set_tcp_nodelay(true)?;
    #[cfg(target_os = "linux")]
    socket.set_tcp_notsent_lowat(limits.not_sent_low_water_bytes)?;
    Ok(BufReader::with_capacity(limits.read_buffer_bytes, stream))
}
