//! How much the size of the latest bundles lengthens the interval.
//!
//! Each bundle costs every member its headers, and each row costs its payer and its payee two messages. Both
//! grow more slowly than the payments in a bundle. So at a high rate, a longer interval frees the machines of the
//! busiest members. Rounds do not show their overload, because a quorum does not wait for them.

use crate::message::Bundle;

/// The intervals, in percent of the shortest. They are few, because each change costs the payers their phase. The
/// last one bounds how far dishonest payers can lengthen the timeouts with rows.
const INTERVAL_PERCENTS: [u64; 4] = [100, 160, 240, 320];
/// The largest payload for the shortest interval. Each longer one takes proportionally more.
const MAX_PAYLOAD_BYTES: u64 = 33_000;
/// The typical size of a header in a bundle's compact form.
const HEADER_BYTES: u64 = 104;
/// A row has about 4 bytes there. It counts for more because of its messages.
const ROW_BYTES: u64 = 6;

#[derive(Default)]
pub(super) struct LoadLevel {
    /// Of the latest bundles, latest first.
    payload_bytes: [u64; 3],
    /// An index of `INTERVAL_PERCENTS`.
    level: usize,
}

/// Counts one batch per payer. After a stall or a handover a payer has several, but that load does not last.
pub(super) fn estimate_payload_bytes(bundle: &Bundle) -> u64 {
    let latest = bundle.iter_chains().filter_map(<[_]>::last);
    latest.map(|batch| HEADER_BYTES + ROW_BYTES * batch.payments().iter().len() as u64).sum()
}

/// Returns the lowest level that takes `byte_count`, or else the highest.
fn find_level(byte_count: u64) -> usize {
    let is_exceeded = |percent: &u64| byte_count > MAX_PAYLOAD_BYTES * percent / 100;
    INTERVAL_PERCENTS.partition_point(is_exceeded).min(INTERVAL_PERCENTS.len() - 1)
}

impl LoadLevel {
    /// The level rises with two of the latest three bundles, and falls with all of them. A stall or a handover makes
    /// one bundle small and the next one large. A longer interval makes the bundles larger, so the level is stable.
    pub fn add_payload(&mut self, byte_count: u64) {
        self.payload_bytes.rotate_right(1);
        self.payload_bytes[0] = byte_count;
        let mut levels = self.payload_bytes.map(find_level);
        levels.sort_unstable();
        self.level = self.level.clamp(levels[1], levels[2]);
    }

    pub fn is_heavy(&self) -> bool {
        self.level > 0
    }

    pub fn get_interval_percent(&self) -> u64 {
        INTERVAL_PERCENTS[self.level]
    }
}

#[cfg(test)]
mod tests {
    use kupari_types::testing::TestNetwork;
    use kupari_types::{AccountId, Cut};

    use super::*;

    #[test]
    fn several_batches_of_each_payer_do_not_make_bundles_large() {
        let network = TestNetwork::new(4, 10_000);
        let (mut cut, payer) = (Cut::new(&network.membership), AccountId(1));
        let payments: [&[_]; 3] =
            [&[], &[(AccountId(2), 1)], &[(AccountId(2), 1), (AccountId(3), 1)]];
        let batches = payments.map(|payments| network.pay(&mut cut, payer, payments).into());
        let byte_count = estimate_payload_bytes(&Bundle { batches: batches.into() });
        assert_eq!(byte_count, HEADER_BYTES + 2 * ROW_BYTES);
    }

    #[test]
    fn interval_follows_sustained_payloads_up_to_its_limit_and_ignores_one_backlog() {
        let mut load = LoadLevel::default();
        let percents =
            [20, 900, 20, 20, 60, 60, 900, 900, 900, 40, 40, 40, 20, 20, 20].map(|kilobytes| {
                load.add_payload(kilobytes * 1_000);
                load.get_interval_percent()
            });
        let expected = [100, 100, 100, 100, 100, 240, 240, 320, 320, 320, 320, 160, 160, 160, 100];
        assert_eq!(percents, expected);
    }
}
