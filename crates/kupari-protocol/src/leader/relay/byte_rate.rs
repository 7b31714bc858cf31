//! The recent rate of a stream of bytes.

const WINDOW_MS: u64 = 1_000;

/// Counts the bytes of the current second and of the one before it.
#[derive(Default)]
pub(in crate::leader) struct ByteRate {
    window_index: u64,
    current_bytes: u64,
    previous_bytes: u64,
}

impl ByteRate {
    pub fn add_bytes(&mut self, now_ms: u64, byte_count: u64) {
        if now_ms / WINDOW_MS != self.window_index {
            let previous_bytes = self.get_previous_bytes(now_ms);
            *self = Self { window_index: now_ms / WINDOW_MS, current_bytes: 0, previous_bytes };
        }
        self.current_bytes += byte_count;
    }

    /// Returns how long the stream takes for `byte_count`, which is `u64::MAX` if it is idle.
    pub fn estimate_duration_ms(&self, now_ms: u64, byte_count: usize) -> u64 {
        (byte_count as u64 * WINDOW_MS)
            .checked_div(self.get_previous_bytes(now_ms))
            .unwrap_or(u64::MAX)
    }

    fn get_previous_bytes(&self, now_ms: u64) -> u64 {
        match now_ms / WINDOW_MS - self.window_index {
            0 => self.previous_bytes,
            1 => self.current_bytes,
            _ => 0,
        }
    }
}
