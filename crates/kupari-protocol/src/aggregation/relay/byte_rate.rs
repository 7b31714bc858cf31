//! The recent peak rate of a stream of bytes.

const WINDOW_MS: u64 = 1_000;
/// One lost packet can hold up a stream for more than a window.
const WINDOW_COUNT: u64 = 4;

/// The index and the bytes of each recent window.
#[derive(Default)]
pub(crate) struct ByteRate([(u64, u64); WINDOW_COUNT as usize]);

impl ByteRate {
    pub fn add_bytes(&mut self, now_ms: u64, byte_count: u64) {
        let index = now_ms / WINDOW_MS;
        let window = &mut self.0[(index % WINDOW_COUNT) as usize];
        *window = (index, byte_count + if window.0 == index { window.1 } else { 0 });
    }

    /// Returns how long the stream takes for `byte_count`, which is `u64::MAX` if it is idle.
    pub fn estimate_duration_ms(&self, now_ms: u64, byte_count: usize) -> u64 {
        let recent = self.0.iter().filter(|(index, _)| index + WINDOW_COUNT > now_ms / WINDOW_MS);
        let peak_bytes = recent.map(|&(_, window_bytes)| window_bytes).max().unwrap_or(0);
        (byte_count as u64 * WINDOW_MS).checked_div(peak_bytes).unwrap_or(u64::MAX)
    }
}
