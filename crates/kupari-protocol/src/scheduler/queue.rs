//! The unsent messages of one class on one link.

use std::collections::{BTreeMap, VecDeque};

use super::frame::{CHUNK_BYTES, Frame, Traffic};

/// What became of the messages of one type.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct SendCounters {
    /// The messages whose last chunk has left.
    pub sent_messages: u64,
    /// The bytes of all chunks that have left, without frame headers.
    pub sent_bytes: u64,
    /// The messages that were dropped at the end of their lifetime.
    pub expired_messages: u64,
}

/// By [`Traffic::name`].
pub type SendCountersByType = BTreeMap<&'static str, SendCounters>;

struct QueuedMessage<Payload> {
    traffic: Traffic,
    expires_at_ms: u64,
    byte_count: usize,
    payload: Payload,
}

pub(super) struct MessageQueue<Payload> {
    messages: VecDeque<QueuedMessage<Payload>>,
    /// The bytes of the first message that have left.
    offset: usize,
    unsent_bytes: usize,
}

impl<Payload> Default for MessageQueue<Payload> {
    fn default() -> Self {
        Self { messages: VecDeque::new(), offset: 0, unsent_bytes: 0 }
    }
}

impl<Payload: Clone + PartialEq> MessageQueue<Payload> {
    pub fn is_empty(&self) -> bool {
        self.messages.is_empty()
    }

    pub fn get_unsent_bytes(&self) -> usize {
        self.unsent_bytes
    }

    pub fn contains_message(&self, byte_count: usize, payload: &Payload) -> bool {
        self.messages
            .iter()
            .any(|queued| queued.byte_count == byte_count && queued.payload == *payload)
    }

    pub fn push_message(
        &mut self,
        now_ms: u64,
        traffic: Traffic,
        byte_count: usize,
        payload: Payload,
    ) {
        let expires_at_ms = now_ms.saturating_add(traffic.lifetime_ms);
        self.messages.push_back(QueuedMessage { traffic, expires_at_ms, byte_count, payload });
        self.unsent_bytes += byte_count;
    }

    /// Drops the expired messages that would start next. A message that has started is finished.
    pub fn drop_expired(&mut self, now_ms: u64, counters: &mut SendCountersByType) {
        let index = usize::from(self.offset > 0);
        while self.messages.get(index).is_some_and(|message| message.expires_at_ms <= now_ms)
            && let Some(message) = self.messages.remove(index)
        {
            self.unsent_bytes -= message.byte_count;
            counters.entry(message.traffic.name).or_default().expired_messages += 1;
        }
    }

    pub fn pop_chunk(&mut self, counters: &mut SendCountersByType) -> Option<Frame<Payload>> {
        let &QueuedMessage { traffic, byte_count, .. } = self.messages.front()?;
        let range = self.offset..byte_count.min(self.offset + CHUNK_BYTES);
        let counters = counters.entry(traffic.name).or_default();
        counters.sent_bytes += range.len() as u64;
        self.unsent_bytes -= range.len();
        let payload = if range.end == byte_count {
            counters.sent_messages += 1;
            self.offset = 0;
            self.messages.pop_front()?.payload
        } else {
            self.offset = range.end;
            self.messages[0].payload.clone()
        };
        Some(Frame::Chunk { class: traffic.class, payload, range, message_bytes: byte_count })
    }
}
