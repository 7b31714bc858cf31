//! The connection between a light node and a gateway.
//!
//! Each end sends a hello that names its account and its format versions, and the TLS handshake then proves that it holds that account's key.
//! Each frame has a length of four bytes and one [`LightMessage`].

use std::io;
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use futures_util::{SinkExt, StreamExt};
use kupari_protocol::MAX_PEER_MESSAGE_BYTES;
use kupari_protocol::message::{LightMessage, MAX_UPLOAD_BYTES};
use kupari_types::encoding::{decode, encode};
use kupari_types::ledger::FORMAT_VERSIONS;
use kupari_types::{AccountId, Digest, Membership};
use tokio::io::{AsyncReadExt, AsyncWriteExt, BufReader, ReadHalf, WriteHalf};
use tokio::net::TcpStream;
use tokio::sync::{OwnedSemaphorePermit, Semaphore, mpsc};
use tokio::time::timeout;
use tokio_util::codec::{FramedRead, FramedWrite, LengthDelimitedCodec};

use crate::transport::tls::{Stream, Tls};

pub(super) const HANDSHAKE_TIMEOUT: Duration = Duration::from_secs(5);
/// A light node asks for its status three times as often, and a gateway answers.
const IDLE_TIMEOUT: Duration = Duration::from_secs(60);
const HELLO_MAGIC: [u8; 6] = *b"KPLITE";
const HELLO_BYTES: usize = 46;
/// What a queued message costs beyond its encoding.
const MESSAGE_OVERHEAD_BYTES: usize = 128;

/// An authenticated connection.
pub(super) struct Connection {
    pub remote: AccountId,
    pub reader: MessageReader,
    pub writer: MessageWriter,
    pub queue: MessageQueue,
}

pub(super) struct MessageReader(FramedRead<ReadHalf<Stream>, LengthDelimitedCodec>);

pub(super) struct MessageWriter {
    frames: FramedWrite<WriteHalf<Stream>, LengthDelimitedCodec>,
    queue: mpsc::UnboundedReceiver<(Bytes, OwnedSemaphorePermit)>,
}

/// Feeds a [`MessageWriter`], which ends when this is dropped.
pub(super) struct MessageQueue {
    sender: mpsc::UnboundedSender<(Bytes, OwnedSemaphorePermit)>,
    /// In bytes.
    capacity: Arc<Semaphore>,
}

impl Connection {
    /// Authenticates the remote end of `socket`, which is a member if `local` is a light account, and the reverse.
    pub async fn run_handshake(
        socket: TcpStream,
        tls: &Tls,
        membership: &Membership,
        local: AccountId,
    ) -> io::Result<Self> {
        let network_id = *membership.config.network_id();
        socket.set_nodelay(true)?;
        let (mut socket, mut hello) = (BufReader::new(socket), [0; HELLO_BYTES]);
        let versions = (*FORMAT_VERSIONS.start(), *FORMAT_VERSIONS.end());
        socket.write_all(&encode(&(HELLO_MAGIC, versions, network_id, local.0))).await?;
        socket.read_exact(&mut hello).await?;
        let remote = check_hello(&hello, network_id)?;
        let key = membership.registry.find_signing_key(remote);
        let key = (key.filter(|_| remote.is_light() != local.is_light()))
            .ok_or_else(|| io::Error::other(format!("account {remote} is unknown")))?;
        let (stream, max_read_bytes) = match local.is_light() {
            true => (tls.connect(socket, key).await, MAX_PEER_MESSAGE_BYTES),
            false => (tls.accept(socket, key).await, MAX_UPLOAD_BYTES),
        };
        let (read_half, write_half) = tokio::io::split(stream.map_err(io::Error::other)?);
        let [read_codec, write_codec] = [max_read_bytes, MAX_PEER_MESSAGE_BYTES].map(|max_bytes| {
            LengthDelimitedCodec::builder().max_frame_length(max_bytes).new_codec()
        });
        let (sender, queue) = mpsc::unbounded_channel();
        Ok(Self {
            remote,
            reader: MessageReader(FramedRead::new(read_half, read_codec)),
            writer: MessageWriter { frames: FramedWrite::new(write_half, write_codec), queue },
            queue: MessageQueue { sender, capacity: Semaphore::new(MAX_PEER_MESSAGE_BYTES).into() },
        })
    }
}

/// Returns the account that `hello` claims. Both ends send messages of the ledger's active version, and stop if they
/// lack it, so their ranges only have to overlap.
fn check_hello(hello: &[u8], network_id: Digest) -> io::Result<AccountId> {
    let (magic, (first, last), remote_network_id, remote): ([u8; 6], (_, _), Digest, u32) =
        decode(hello)?;
    let (own_first, own_last) = FORMAT_VERSIONS.into_inner();
    if (magic, remote_network_id) != (HELLO_MAGIC, network_id) {
        Err(io::Error::other("the remote end has another protocol or network id"))
    } else if own_first.max(first) > own_last.min(last) {
        Err(io::Error::other(format!(
            "the remote end supports format versions {first} to {last}, but this program supports \
             {own_first} to {own_last}"
        )))
    } else {
        Ok(AccountId(remote))
    }
}

impl MessageReader {
    /// Returns the next message and the size of its encoding.
    pub async fn read_message(&mut self) -> io::Result<(LightMessage, usize)> {
        let frame = timeout(IDLE_TIMEOUT, self.0.next()).await?;
        let frame = frame.ok_or(io::ErrorKind::UnexpectedEof)??;
        Ok((decode(&frame)?, frame.len()))
    }
}

impl MessageWriter {
    pub async fn write_messages(mut self) -> io::Result<()> {
        while let Some((bytes, _permit)) = self.queue.recv().await {
            timeout(IDLE_TIMEOUT, self.frames.feed(bytes)).await??;
            if self.queue.is_empty() {
                timeout(IDLE_TIMEOUT, SinkExt::<Bytes>::flush(&mut self.frames)).await??;
            }
        }
        Ok(())
    }
}

impl MessageQueue {
    /// Drops `message` if the remote end is not reading.
    pub fn send_message(&self, message: &LightMessage) {
        let bytes = Bytes::from(encode(message));
        let cost = u32::try_from(bytes.len() + MESSAGE_OVERHEAD_BYTES).unwrap_or(u32::MAX);
        if let Ok(permit) = self.capacity.clone().try_acquire_many_owned(cost) {
            // An error means that the connection has ended.
            let _ = self.sender.send((bytes, permit));
        }
    }

    pub fn is_closed(&self) -> bool {
        self.sender.is_closed()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn hello_needs_a_common_format_version() {
        let newest = *FORMAT_VERSIONS.end();
        for (first, is_expected) in [(newest, true), (newest + 1, false)] {
            let hello = encode(&(HELLO_MAGIC, (first, newest + 1), Digest::default(), 3_u32));
            assert_eq!(hello.len(), HELLO_BYTES);
            assert_eq!(check_hello(&hello, Digest::default()).is_ok(), is_expected);
        }
    }
}
