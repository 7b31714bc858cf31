//! The ledger's connection to its mirror.
//!
//! After the TLS handshake, each side sends a [`Hello`]. Then requests and responses alternate. Each
//! message is its length as a big-endian `u32`, and its Borsh encoding.

use std::io::{self, Read, Write};
use std::net::{TcpStream, ToSocketAddrs};
use std::sync::Arc;
use std::sync::atomic::{AtomicU16, Ordering};
use std::time::Duration;

use borsh::{BorshDeserialize, BorshSerialize};
use kupari_files::Address;
use kupari_mirror::{Link, Request, Response};
use kupari_types::Digest;
use kupari_types::crypto::SecretKeys;
use kupari_types::encoding::{decode, encode};
use kupari_types::ledger::{FORMAT_VERSIONS, FormatVersion, INITIAL_FORMAT_VERSION};
use rustls::{ClientConfig, ClientConnection, StreamOwned};

use super::tls::{SERVER_NAME, create_tls_configs};

/// Far above the state and one block of the largest network.
const MAX_MESSAGE_BYTES: usize = 1 << 30;
const CONNECT_TIMEOUT: Duration = Duration::from_secs(3);
/// How long a read or write may make no progress. It includes the mirror's disk syncs.
pub(super) const IO_TIMEOUT: Duration = Duration::from_secs(30);

/// The two sides must have the same network, and a format version in common.
#[derive(Clone, Copy, BorshSerialize, BorshDeserialize)]
pub(super) struct Hello {
    versions: (FormatVersion, FormatVersion),
    network_id: Digest,
}

impl Hello {
    pub(super) fn new(network_id: Digest) -> Self {
        Self { versions: FORMAT_VERSIONS.into_inner(), network_id }
    }

    /// Returns the latest version that both sides support.
    pub(super) fn negotiate_version(self, remote: Self) -> io::Result<FormatVersion> {
        let ((first, last), (remote_first, remote_last)) = (self.versions, remote.versions);
        let version = last.min(remote_last);
        if remote.network_id == self.network_id && version >= first.max(remote_first) {
            return Ok(version);
        }
        Err(io::Error::other(format!(
            "the remote process has versions {remote_first} to {remote_last} and network {}, but this one has versions {first} to {last} and network {}",
            remote.network_id, self.network_id
        )))
    }
}

pub(super) fn encode_message(message: &impl BorshSerialize) -> io::Result<Vec<u8>> {
    let body = encode(message);
    Ok([&(check_length(body.len())? as u32).to_be_bytes(), &body[..]].concat())
}

pub(super) fn check_length(length: usize) -> io::Result<usize> {
    if length > MAX_MESSAGE_BYTES {
        let message = format!("a message has {length} bytes, but the limit is {MAX_MESSAGE_BYTES}");
        return Err(io::Error::other(message));
    }
    Ok(length)
}

fn describe_read_error(error: io::Error) -> io::Error {
    match error.kind() {
        io::ErrorKind::UnexpectedEof => io::Error::other("it closed the connection"),
        io::ErrorKind::WouldBlock => {
            io::Error::other(format!("it did not answer within {IO_TIMEOUT:?}"))
        }
        _ => error,
    }
}

pub(crate) struct TlsLink {
    address: Address,
    config: Arc<ClientConfig>,
    hello: Hello,
    /// The result of the latest negotiation.
    pub(super) common_version: Arc<AtomicU16>,
    stream: Option<StreamOwned<ClientConnection, TcpStream>>,
}

impl TlsLink {
    pub(super) fn new(
        address: Address,
        keys: &SecretKeys,
        network_id: Digest,
    ) -> anyhow::Result<Self> {
        let config = Arc::new(create_tls_configs(keys)?.0);
        let common_version = Arc::new(INITIAL_FORMAT_VERSION.into());
        Ok(Self { address, config, hello: Hello::new(network_id), common_version, stream: None })
    }

    fn connect_socket(&self) -> io::Result<TcpStream> {
        let mut result = Err(io::ErrorKind::AddrNotAvailable.into());
        for address in self.address.as_str().to_socket_addrs()? {
            result = result
                .or_else(|_: io::Error| TcpStream::connect_timeout(&address, CONNECT_TIMEOUT));
        }
        let socket = result?;
        socket.set_nodelay(true)?;
        socket.set_read_timeout(Some(IO_TIMEOUT))?;
        socket.set_write_timeout(Some(IO_TIMEOUT))?;
        Ok(socket)
    }

    /// An error closes the connection, so a late response never answers another request.
    fn exchange_messages<T: BorshDeserialize>(
        &mut self,
        message: &impl BorshSerialize,
    ) -> io::Result<T> {
        let (mut stream, mut length) =
            (self.stream.take().ok_or(io::ErrorKind::NotConnected)?, [0; 4]);
        stream.write_all(&encode_message(message)?)?;
        stream.flush()?;
        stream.read_exact(&mut length).map_err(describe_read_error)?;
        let mut body = vec![0; check_length(u32::from_be_bytes(length) as usize)?];
        stream.read_exact(&mut body)?;
        decode(&body).inspect(|_| self.stream = Some(stream))
    }
}

impl Link for TlsLink {
    fn reconnect(&mut self) -> io::Result<()> {
        self.stream = None;
        let name = SERVER_NAME.try_into().map_err(io::Error::other)?;
        let connection =
            ClientConnection::new(self.config.clone(), name).map_err(io::Error::other)?;
        self.stream = Some(StreamOwned::new(connection, self.connect_socket()?));
        let hello = self.hello;
        let version = hello.negotiate_version(self.exchange_messages(&hello)?)?;
        self.common_version.store(version, Ordering::Relaxed);
        Ok(())
    }

    fn send_request(&mut self, request: &Request) -> io::Result<Response> {
        self.exchange_messages(request)
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::producer::tests::TestMachines;

    #[tokio::test(flavor = "multi_thread", worker_threads = 1)]
    async fn wrong_key_or_network_starts_no_session() {
        let machines = TestMachines::new();
        let (address, network) = (machines.start_mirror("mirror").await, &machines.network);
        let connect = |keys: &SecretKeys, network_id| {
            let mut link = TlsLink::new(address.into(), keys, network_id).unwrap();
            link.reconnect().map(|()| link).map_err(|error| error.to_string())
        };
        let network_id = *network.membership.config.network_id();
        let mut link = connect(&network.ledger_keys, network_id).unwrap();
        assert!(connect(&network.keys[0], network_id).err().unwrap().contains("certificate"));
        assert!(
            connect(&network.ledger_keys, Digest::default()).err().unwrap().contains("network")
        );

        // This client accepts the mirror's certificate, but presents a member's key.
        let mut config = create_tls_configs(&network.ledger_keys).unwrap().0;
        config.client_auth_cert_resolver =
            create_tls_configs(&network.keys[0]).unwrap().0.client_auth_cert_resolver;
        let mut member_link = TlsLink::new(address.into(), &network.keys[0], network_id).unwrap();
        member_link.config = config.into();
        assert!(member_link.reconnect().is_err());
        assert!(matches!(link.send_request(&Request::GetHead), Ok(Response::Head(..))));
    }
}
