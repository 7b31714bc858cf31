//! Simulated time.

use std::collections::{BTreeMap, VecDeque};

/// Events in time order, and in scheduling order within one millisecond.
pub(crate) struct EventQueue<E> {
    now_ms: u64,
    /// By time. No queue is empty.
    events: BTreeMap<u64, VecDeque<E>>,
}

impl<E> EventQueue<E> {
    pub fn new() -> Self {
        Self { now_ms: 0, events: BTreeMap::new() }
    }

    pub fn now_ms(&self) -> u64 {
        self.now_ms
    }

    /// Returns the time of the next event, or `u64::MAX`.
    pub fn get_next_ms(&self) -> u64 {
        self.events.keys().next().copied().unwrap_or(u64::MAX)
    }

    pub fn schedule(&mut self, delay_ms: u64, event: E) {
        self.events.entry(self.now_ms + delay_ms).or_default().push_back(event);
    }

    /// Advances to the next event and returns it, or advances to `end_ms` if that is earlier.
    pub fn pop_until(&mut self, end_ms: u64) -> Option<E> {
        let Some(mut entry) = self.events.first_entry().filter(|entry| *entry.key() <= end_ms)
        else {
            self.now_ms = self.now_ms.max(end_ms);
            return None;
        };
        self.now_ms = *entry.key();
        let event = entry.get_mut().pop_front();
        if entry.get().is_empty() {
            entry.remove();
        }
        event
    }
}
