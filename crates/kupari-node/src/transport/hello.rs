//! The plaintext exchange that precedes TLS, so that a refusal costs no cryptography.
//!
//! ```text
//! dialer:   "KUPARI", wire version (u16, big-endian), Hello
//! listener: "KUPARI", wire version (u16, big-endian), 0 and a Welcome, or 1 and a Refusal
//! ```
//!
//! Each side states the active format version that it knows, and the other must support that.
//! The first eight bytes are the same in every version. Nothing here is authenticated, so it can
//! only make a connection fail: the dialer repeats the hello and the welcome inside TLS.

use std::io;

use borsh::{BorshDeserialize, BorshSerialize};
use kupari_types::Digest;
use kupari_types::encoding::{decode, encode};
use kupari_types::ledger::{FORMAT_VERSIONS, FormatVersion};
use tokio::io::{AsyncRead, AsyncReadExt, AsyncWrite, AsyncWriteExt};
use tokio::net::TcpStream;

use super::NodeId;

const MAGIC: &[u8; 6] = b"KUPARI";
const HELLO_BYTES: usize = 48;
const WELCOME_BYTES: usize = 10;
/// How much of another version's hello is read before the connection closes.
const MAX_DISCARDED_BYTES: u64 = 1_024;

/// Who dials whom. The link is a sibling link if both nodes belong to one member.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub(super) struct Hello {
    pub network_id: Digest,
    pub dialer: NodeId,
    pub listener: NodeId,
    /// The number of nodes of the dialer's member. Siblings must agree on it, because they
    /// compute majorities from it.
    pub replica_count: u8,
    pub process: Process,
}

/// One run of a node, at the time of a handshake.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub(super) struct Process {
    /// Random.
    pub id: u64,
    pub is_leading: bool,
}

/// The listener's permission to start TLS.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub(super) struct Welcome {
    pub process: Process,
    /// Another process of the dialing node is connected. A [`Refusal`] follows inside TLS, where
    /// both ends can trust what they learn.
    pub has_conflict: bool,
}

/// Why a listener does not want a connection.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize, thiserror::Error)]
pub(super) enum Refusal {
    #[error("the wire versions differ")]
    WireVersion,
    #[error("the genesis files differ")]
    Network,
    #[error("the address book names the wrong node")]
    WrongNode,
    #[error("the address books list different numbers of nodes for the member")]
    ReplicaCount,
    #[error("the node is in deny_file or lost_replicas, or its firm has left the network")]
    Denied,
    #[error("the node is not its member's leader")]
    NotLeading,
    #[error("a connection in the other direction is in progress")]
    AlreadyDialing,
    #[error("the member or its address connects too often")]
    RateLimited,
    #[error("the link to an earlier process of the node is still open")]
    StillConnected,
    #[error("another process runs with the same identity, so this one is a duplicate")]
    Duplicate,
    #[error("the member's owner has frozen its node key")]
    FrozenKey,
}

/// Why a connection did not become a link.
#[derive(Debug, thiserror::Error)]
pub(super) enum HandshakeError {
    #[error("the remote end is not a Kupari node")]
    Magic,
    #[error("the remote wire version is {0}, but this program supports only {first} to {last}", first = FORMAT_VERSIONS.start(), last = FORMAT_VERSIONS.end())]
    WireVersion(u16),
    #[error("refused: {0}")]
    Refused(#[from] Refusal),
    #[error(
        "the TLS key is not the member's signing_key in the genesis file, or its latest replacement"
    )]
    WrongKey,
    #[error("the hello inside TLS differs from the plaintext hello")]
    AlteredHello,
    #[error("cannot resolve the host: {0}")]
    Unresolved(io::Error),
    #[error(transparent)]
    Io(#[from] io::Error),
}

impl Hello {
    /// Sends the hello and waits for the listener's verdict.
    pub async fn send(
        &self,
        stream: &mut TcpStream,
        version: FormatVersion,
    ) -> Result<Welcome, HandshakeError> {
        stream.write_all(&encode_with_prefix(version, self)).await?;
        read_prefix(stream).await?;
        match stream.read_u8().await? {
            0 => Ok(read_value::<_, WELCOME_BYTES>(stream).await?),
            _ => Err(Refusal::read(stream).await?.into()),
        }
    }

    /// Reads a hello and answers it with the verdict of `admit`.
    pub async fn receive(
        stream: &mut (impl AsyncRead + AsyncWrite + Unpin),
        version: FormatVersion,
        admit: impl FnOnce(&Self) -> Result<Welcome, Refusal>,
    ) -> Result<(Self, Welcome), HandshakeError> {
        let prefix = read_prefix(stream).await;
        if let Err(HandshakeError::WireVersion(_)) = prefix {
            stream.write_all(&encode_verdict(version, Err(Refusal::WireVersion))).await?;
            // Closing with unread input sends a reset, which can destroy the refusal in transit.
            stream.shutdown().await?;
            tokio::io::copy(&mut stream.take(MAX_DISCARDED_BYTES), &mut tokio::io::sink()).await?;
        }
        prefix?;
        let hello = read_value::<_, HELLO_BYTES>(stream).await?;
        let verdict = admit(&hello);
        stream.write_all(&encode_verdict(version, verdict)).await?;
        Ok((hello, verdict?))
    }

    /// Reads the dialer's copy of the plaintext exchange.
    pub async fn read_echo(stream: &mut (impl AsyncRead + Unpin)) -> io::Result<(Self, Welcome)> {
        read_value::<_, { HELLO_BYTES + WELCOME_BYTES }>(stream).await
    }
}

impl Refusal {
    pub async fn read(stream: &mut (impl AsyncRead + Unpin)) -> io::Result<Self> {
        read_value::<_, 1>(stream).await
    }
}

async fn read_value<T: BorshDeserialize, const BYTE_COUNT: usize>(
    stream: &mut (impl AsyncRead + Unpin),
) -> io::Result<T> {
    let mut bytes = [0; BYTE_COUNT];
    stream.read_exact(&mut bytes).await?;
    decode(&bytes)
}

fn encode_verdict(version: FormatVersion, verdict: Result<Welcome, Refusal>) -> Vec<u8> {
    match verdict {
        Ok(welcome) => encode_with_prefix(version, &(0_u8, welcome)),
        Err(refusal) => encode_with_prefix(version, &(1_u8, refusal)),
    }
}

fn encode_with_prefix(version: FormatVersion, body: &impl BorshSerialize) -> Vec<u8> {
    encode(&(MAGIC, version.to_be_bytes(), body))
}

async fn read_prefix(stream: &mut (impl AsyncRead + Unpin)) -> Result<(), HandshakeError> {
    let mut prefix = [0; 8];
    stream.read_exact(&mut prefix).await?;
    let [magic @ .., high, low] = prefix;
    match u16::from_be_bytes([high, low]) {
        _ if magic != *MAGIC => Err(HandshakeError::Magic),
        version if FORMAT_VERSIONS.contains(&version) => Ok(()),
        version => Err(HandshakeError::WireVersion(version)),
    }
}
