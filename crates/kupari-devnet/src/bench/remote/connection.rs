//! An authenticated TCP connection between a coordinator and a worker.
//!
//! Each side proves that it has the API tokens of all members, by an HMAC over two fresh nonces.
//! Whoever has those can offer load without a worker, so a worker grants nothing new. Until then,
//! only fixed-size data is read. Like the devnet's API, the connection is not encrypted.

use std::time::Duration;

use anyhow::{Context, ensure};
use borsh::{BorshDeserialize, BorshSerialize};
use ring::hmac;
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::TcpStream;
use tokio::time::timeout;

use super::messages::Request;
use crate::Devnet;

/// Precedes each side's nonce. Its last byte is the version of the messages.
const PREAMBLE: [u8; 8] = *b"kpbench1";
const HANDSHAKE_TIMEOUT: Duration = Duration::from_secs(10);
/// The time to send or receive one message. A worker whose coordinator is silent for this long
/// ends its load.
const MESSAGE_TIMEOUT: Duration = Duration::from_secs(120);

/// The side of a connection. It is part of each proof, so a proof cannot be reflected.
#[derive(Clone, Copy)]
pub(super) enum Role {
    Coordinator,
    Worker,
}

pub(super) struct Connection(TcpStream);

/// Returns the key of the handshake, which depends on every member's token.
pub(super) fn derive_key(devnet: &Devnet) -> anyhow::Result<hmac::Key> {
    devnet.check_all_tokens()?;
    let tokens: Vec<_> =
        (0..devnet.account_count() as u16).map(|member| devnet.get_token(member)).collect();
    Ok(hmac::Key::new(hmac::HMAC_SHA256, tokens.join(" ").as_bytes()))
}

impl Connection {
    /// Authenticates both ends of `stream`, of which this one is `role`.
    pub async fn open(mut stream: TcpStream, key: &hmac::Key, role: Role) -> anyhow::Result<Self> {
        stream.set_nodelay(true)?;
        let handshake = timeout(HANDSHAKE_TIMEOUT, exchange_proofs(&mut stream, key, role));
        handshake.await.with_context(|| format!("no handshake in {HANDSHAKE_TIMEOUT:?}"))??;
        Ok(Self(stream))
    }

    /// Sends `message`, after its length.
    pub async fn send(&mut self, message: &impl BorshSerialize) -> anyhow::Result<()> {
        let byte_count = borsh::object_length(message)?;
        let mut frame = Vec::with_capacity(size_of::<u32>() + byte_count);
        let length = u32::try_from(byte_count).context("a message exceeds 4 GiB")?;
        (length, message).serialize(&mut frame)?;
        let write = timeout(MESSAGE_TIMEOUT, self.0.write_all(&frame)).await;
        Ok(write.with_context(|| format!("cannot send a message in {MESSAGE_TIMEOUT:?}"))??)
    }

    /// Returns the next message, or `None` if the peer has closed the connection.
    pub async fn receive<T: BorshDeserialize>(&mut self) -> anyhow::Result<Option<T>> {
        let read_message = async {
            if self.0.peek(&mut [0]).await? == 0 {
                return Ok(None);
            }
            let (length, mut frame) = (self.0.read_u32_le().await?, Vec::new());
            // The buffer grows with the bytes that arrive, not with the announced length.
            (&mut self.0).take(length.into()).read_to_end(&mut frame).await?;
            anyhow::Ok(Some(borsh::from_slice(&frame).context("a message is malformed")?))
        };
        let message = timeout(MESSAGE_TIMEOUT, read_message).await;
        message.with_context(|| format!("no message in {MESSAGE_TIMEOUT:?}"))?
    }

    /// Sends `request`, and returns its response.
    pub async fn call<T: BorshDeserialize>(&mut self, request: &Request) -> anyhow::Result<T> {
        self.send(request).await?;
        self.receive().await?.context("the worker closed the connection; see its log")
    }
}

async fn exchange_proofs(
    stream: &mut TcpStream,
    key: &hmac::Key,
    role: Role,
) -> anyhow::Result<()> {
    let own_nonce: [u8; 32] = rand::random();
    stream.write_all(&[&PREAMBLE[..], &own_nonce].concat()).await?;
    let (mut preamble, mut peer_nonce, mut proof) = ([0; PREAMBLE.len()], [0; 32], [0; 32]);
    stream.read_exact(&mut preamble).await?;
    ensure!(preamble == PREAMBLE, "the peer is not a kupari benchmark of this version");
    stream.read_exact(&mut peer_nonce).await?;
    let own_transcript = [&[role as u8][..], &own_nonce, &peer_nonce].concat();
    let peer_transcript = [&[role as u8 ^ 1][..], &peer_nonce, &own_nonce].concat();
    stream.write_all(hmac::sign(key, &own_transcript).as_ref()).await?;
    stream.read_exact(&mut proof).await?;
    ensure!(
        hmac::verify(key, &peer_transcript, &proof).is_ok(),
        "the peer does not have the API tokens of this devnet"
    );
    Ok(())
}

#[cfg(test)]
mod tests {
    use tokio::net::TcpListener;

    use super::*;

    /// Returns whether each side accepts the other.
    async fn run_handshake(sides: [(&str, Role); 2]) -> [bool; 2] {
        let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
        let client = TcpStream::connect(listener.local_addr().unwrap()).await.unwrap();
        let server = listener.accept().await.unwrap().0;
        let open_side = async |stream, (secret, role): (&str, Role)| {
            let key = hmac::Key::new(hmac::HMAC_SHA256, secret.as_bytes());
            Connection::open(stream, &key, role).await.is_ok()
        };
        tokio::join!(open_side(client, sides[0]), open_side(server, sides[1])).into()
    }

    #[tokio::test]
    async fn handshake_needs_the_same_key_and_opposite_roles() {
        use Role::*;
        assert_eq!(run_handshake([("a", Coordinator), ("a", Worker)]).await, [true; 2]);
        assert_eq!(run_handshake([("a", Coordinator), ("b", Worker)]).await, [false; 2]);
        assert_eq!(run_handshake([("a", Worker), ("a", Worker)]).await, [false; 2]);
    }
}
