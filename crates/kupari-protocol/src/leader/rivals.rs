//! The payers that have signed two headers at one index, whether or not that is fraud.
//!
//! A skip and its rival prove nothing, but split the locks like a double spend. A batch at such an
//! index would spoil a round of every aggregator in turn, so each member remembers the rivals that
//! it sees in any role, and bundles those batches apart from the start.

use kupari_types::Header;

/// An honest payer has a rival only after a recovery. Two within this time make its next batches
/// suspect too, for the same time.
const REPEAT_WINDOW_MS: u64 = 60_000;

#[derive(Clone, Default)]
struct Rival {
    index: u64,
    expires_ms: u64,
    is_repeated: bool,
}

pub(super) struct Rivals {
    /// By payer, the latest.
    rivals: Vec<Rival>,
}

impl Rivals {
    pub fn new(member_count: usize) -> Self {
        Self { rivals: vec![Rival::default(); member_count] }
    }

    /// Returns whether a rival of `header` would be later than the recorded one.
    pub fn is_new(&self, header: &Header) -> bool {
        header.index > self.rivals[header.payer.index()].index
    }

    /// Records that the payer of `header` has signed another header at its index.
    pub fn insert(&mut self, header: &Header, now_ms: u64) {
        let rival = &mut self.rivals[header.payer.index()];
        let is_repeated = now_ms < rival.expires_ms;
        *rival = Rival { index: header.index, expires_ms: now_ms + REPEAT_WINDOW_MS, is_repeated };
    }

    /// Returns whether other members are likely to hold a lock on a rival of `header`.
    pub fn is_suspect(&self, header: &Header, now_ms: u64) -> bool {
        let rival = &self.rivals[header.payer.index()];
        header.index == rival.index || rival.is_repeated && now_ms < rival.expires_ms
    }
}

#[cfg(test)]
mod tests {
    use kupari_types::testing::TestNetwork;
    use kupari_types::{Cut, MemberId};

    use super::*;

    #[test]
    fn one_rival_affects_its_index_and_a_repeated_one_the_next_minute() {
        let cut = Cut::new(&TestNetwork::new(4, 0).committee);
        let skip = cut.create_skip_header(MemberId(1), 0, [0; 16]);
        let [first, second, third] = [1, 2, 3].map(|index| Header { index, ..skip.clone() });
        let mut rivals = Rivals::new(4);
        rivals.insert(&first, 0);
        assert!(rivals.is_suspect(&first, 100_000) && !rivals.is_suspect(&second, 0));
        rivals.insert(&second, 1_000);
        assert!(rivals.is_suspect(&third, 60_999) && !rivals.is_suspect(&third, 61_000));
    }
}
