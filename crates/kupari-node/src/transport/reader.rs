//! Reads the frames of one connection, and joins their chunks into messages.

use std::convert::Infallible;
use std::io;
use std::sync::Arc;

use kupari_pool::Lease;
use kupari_protocol::scheduler::{CHUNK_BYTES, Class, FRAME_HEADER_BYTES, FrameHeader};
use kupari_types::AccountId;
use tokio::io::{AsyncRead, AsyncReadExt};
use tokio::sync::Semaphore;
use tokio_util::sync::CancellationToken;

use super::budget::PeerBudget;
use super::limits::Limits;
use super::link::QueuedMessage;

pub(super) enum Received {
    /// A frame has started.
    Header(FrameHeader),
    /// A message is complete.
    Message(QueuedMessage),
}

/// Its memory grows only with the bytes that have arrived, so announcing a message costs nothing.
struct PartialMessage {
    bytes: Vec<u8>,
    message_bytes: usize,
    lease: Option<Lease>,
}

pub(super) async fn read_frames(
    mut reader: impl AsyncRead + Unpin,
    limits: &Limits,
    budget: Option<(PeerBudget, AccountId)>,
    eviction: &CancellationToken,
    deliver: impl Fn(Received),
) -> io::Result<Infallible> {
    let window = Arc::new(Semaphore::new(limits.receive_window_bytes));
    let min_cost = limits.receive_window_bytes / limits.receive_window_messages;
    let mut partial_messages: [Option<PartialMessage>; Class::ALL.len()] = Default::default();
    let admit_frames = async |frame_count, byte_count| {
        if let Some((budget, member)) = &budget {
            budget.admit_frames(*member, frame_count, byte_count).await;
        }
    };
    loop {
        let header = read_header(&mut reader).await?;
        deliver(Received::Header(header));
        let FrameHeader::Chunk { class, remaining_bytes } = header else {
            admit_frames(1, 0).await;
            continue;
        };
        let remaining_bytes = remaining_bytes as usize;
        let mut message = partial_messages[class as usize].take().unwrap_or_else(|| {
            let lease = budget.as_ref().and_then(|(budget, member)| {
                budget.lease_memory(*member, remaining_bytes, eviction)
            });
            PartialMessage { bytes: Vec::new(), message_bytes: remaining_bytes, lease }
        });
        message.check_chunk(remaining_bytes, limits.max_message_bytes)?;
        let (offset, chunk_bytes) = (message.bytes.len(), remaining_bytes.min(CHUNK_BYTES));
        let is_complete = chunk_bytes == remaining_bytes;
        admit_frames(u64::from(is_complete), chunk_bytes).await;
        message.bytes.resize(offset + chunk_bytes, 0);
        reader.read_exact(&mut message.bytes[offset..]).await?;
        message.lease.iter().for_each(|lease| lease.add_units(chunk_bytes));
        if !is_complete {
            partial_messages[class as usize] = Some(message);
            continue;
        }
        let cost = message.message_bytes.clamp(min_cost, limits.receive_window_bytes) as u32;
        let _permit = window.clone().acquire_many_owned(cost).await.map_err(io::Error::other)?;
        let (bytes, _lease) = (message.bytes.into(), message.lease);
        deliver(Received::Message(QueuedMessage { bytes, _permit, _lease }));
    }
}

async fn read_header(reader: &mut (impl AsyncRead + Unpin)) -> io::Result<FrameHeader> {
    let mut bytes = [0; FRAME_HEADER_BYTES];
    reader.read_exact(&mut bytes).await?;
    FrameHeader::from_bytes(bytes)
        .ok_or_else(|| create_framing_error(format!("unknown frame tag {}", bytes[0])))
}

impl PartialMessage {
    fn check_chunk(&self, remaining_bytes: usize, max_message_bytes: usize) -> io::Result<()> {
        let expected_bytes = self.message_bytes - self.bytes.len();
        if remaining_bytes > max_message_bytes {
            Err(create_framing_error(format!(
                "message of {remaining_bytes} bytes exceeds the limit of {max_message_bytes}"
            )))
        } else if remaining_bytes != expected_bytes {
            Err(create_framing_error(format!(
                "chunk announces {remaining_bytes} remaining bytes, expected {expected_bytes}"
            )))
        } else {
            Ok(())
        }
    }
}

fn create_framing_error(message: String) -> io::Error {
    io::Error::new(io::ErrorKind::InvalidData, message)
}
