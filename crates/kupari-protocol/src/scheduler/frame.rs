//! Message classes, and the frames that a connection carries.
//!
//! A frame starts with a tag byte and a big-endian `u32`:
//!
//! | Tag | Frame | The `u32` | Then |
//! |---|---|---|---|
//! | 0, 1, 2 | A chunk of that [`Class`] | The unsent bytes of its message | At most [`CHUNK_BYTES`] of them |
//! | 3 | A ping | A random token. Only the release of format version 8 uses more than 20 bits. | |
//! | 4 | An acknowledgement | The token of the latest ping | |
//! | 5 | The same, from version 9 on | 12 bits for the milliseconds for which that ping has waited at its receiver, and its token | |

use std::ops::Range;

/// The size of an encoded [`FrameHeader`].
pub const FRAME_HEADER_BYTES: usize = 5;
/// The size of each chunk of a message but its last. It takes 4 ms at 15 Mbit/s.
pub const CHUNK_BYTES: usize = (8 << 10) - FRAME_HEADER_BYTES;
const PING_TAG: u8 = 3;
const ACK_TAG: u8 = 4;
const DELAYED_ACK_TAG: u8 = 5;
const TOKEN_BITS: u32 = 20;
pub(super) const TOKEN_MASK: u32 = (1 << TOKEN_BITS) - 1;

/// The priority of a message, most urgent first.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Class {
    /// Small messages, such as endorsements and requests.
    Control,
    /// Live payments: batches, bundles and their certificates.
    Bundles,
    /// Data for a member that has missed something.
    Repair,
}

impl Class {
    /// In order of priority.
    pub const ALL: [Self; 3] = [Self::Control, Self::Bundles, Self::Repair];

    /// Returns the label of the class in metrics.
    pub fn get_name(self) -> &'static str {
        match self {
            Self::Control => "control",
            Self::Bundles => "bundles",
            Self::Repair => "repair",
        }
    }
}

/// How one type of message is sent.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Traffic {
    /// The label of the type in metrics.
    pub name: &'static str,
    /// Its priority.
    pub class: Class,
    /// A message whose first chunk has not left after this long is dropped.
    pub lifetime_ms: u64,
}

impl Traffic {
    /// Messages that keep their order and never expire.
    pub const ORDERED: Self =
        Self { name: "ordered", class: Class::Bundles, lifetime_ms: u64::MAX };
}

/// The unit that is written to a connection.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Frame<Payload> {
    /// A part of a message.
    Chunk {
        /// The class of the message. A connection has one incomplete message per class.
        class: Class,
        /// The whole message.
        payload: Payload,
        /// The bytes to write. The message is complete if the range ends at `message_bytes`.
        range: Range<usize>,
        /// The size of the whole message.
        message_bytes: usize,
    },
    /// Asks for an acknowledgement with this token.
    Ping(u32),
    /// Says that everything up to the ping with this token has arrived.
    Ack(u32),
}

/// The start of an encoded [`Frame`].
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
#[allow(missing_docs, reason = "the variants match those of `Frame`")]
pub enum FrameHeader {
    Chunk { class: Class, remaining_bytes: u32 },
    Ping(u32),
    Ack { token: u32, wait_ms: u64 },
}

impl<Payload> Frame<Payload> {
    /// Returns the header of the frame. That of an acknowledgement has a `wait_ms` of 0.
    pub fn get_header(&self) -> FrameHeader {
        match *self {
            Self::Chunk { class, ref range, message_bytes, .. } => {
                FrameHeader::Chunk { class, remaining_bytes: (message_bytes - range.start) as u32 }
            }
            Self::Ping(token) => FrameHeader::Ping(token),
            Self::Ack(token) => FrameHeader::Ack { token, wait_ms: 0 },
        }
    }

    /// Returns the encoded size of the frame.
    pub fn get_wire_bytes(&self) -> usize {
        match self {
            Self::Chunk { range, .. } => FRAME_HEADER_BYTES + range.len(),
            Self::Ping(_) | Self::Ack(_) => FRAME_HEADER_BYTES,
        }
    }
}

impl FrameHeader {
    /// Encodes the header.
    pub fn to_bytes(self) -> [u8; FRAME_HEADER_BYTES] {
        let (tag, value) = match self {
            Self::Chunk { class, remaining_bytes } => (class as u8, remaining_bytes),
            Self::Ping(token) => (PING_TAG, token),
            Self::Ack { token, wait_ms } if wait_ms == 0 || token > TOKEN_MASK => (ACK_TAG, token),
            Self::Ack { token, wait_ms } => {
                let wait_ms = wait_ms.min((u32::MAX >> TOKEN_BITS).into()) as u32;
                (DELAYED_ACK_TAG, wait_ms << TOKEN_BITS | token)
            }
        };
        let mut bytes = [tag; FRAME_HEADER_BYTES];
        bytes[1..].copy_from_slice(&value.to_be_bytes());
        bytes
    }

    /// Decodes a header. Returns `None` if its tag is unknown.
    pub fn from_bytes([tag, value @ ..]: [u8; FRAME_HEADER_BYTES]) -> Option<Self> {
        let value = u32::from_be_bytes(value);
        Some(match tag {
            PING_TAG => Self::Ping(value),
            ACK_TAG => Self::Ack { token: value, wait_ms: 0 },
            DELAYED_ACK_TAG if value > TOKEN_MASK => {
                Self::Ack { token: value & TOKEN_MASK, wait_ms: (value >> TOKEN_BITS).into() }
            }
            _ => Self::Chunk { class: *Class::ALL.get(usize::from(tag))?, remaining_bytes: value },
        })
    }
}
