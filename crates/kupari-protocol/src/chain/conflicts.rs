//! The payers that have signed two headers at one index, whether or not that is fraud.
//!
//! A skip and a conflicting header prove nothing, but split the locks like a double spend. A batch at such an
//! index would abort a round of every aggregator in turn, so each member remembers the conflicting headers that
//! it sees in any role, and excludes the payer from its bundles. Such a payer collects its own quorum.

use kupari_types::{AccountId, AccountMap, Header};

/// An honest payer has a conflicting header only after a recovery. Two within this time make its next batches
/// suspect too, for the same time.
const REPEAT_WINDOW_MS: u64 = 60_000;

#[derive(Clone, Default)]
struct Conflict {
    index: u64,
    expires_ms: u64,
    is_repeated: bool,
}

pub(crate) struct Conflicts {
    /// By payer, the latest.
    conflicts: AccountMap<Conflict>,
}

impl Conflicts {
    pub fn new(member_count: usize) -> Self {
        Self { conflicts: vec![Conflict::default(); member_count].into() }
    }

    pub fn add_accounts(&mut self, account_count: usize) {
        self.conflicts.members_mut().resize(account_count, Conflict::default());
    }

    /// Returns whether a header that conflicts with `header` would be later than the recorded one.
    pub fn is_new(&self, header: &Header) -> bool {
        header.index > self.conflicts[header.payer].index
    }

    /// Records that the payer of `header` has signed another header at its index.
    pub fn insert(&mut self, header: &Header, now_ms: u64) {
        let conflicting = &mut self.conflicts[header.payer];
        let is_repeated = now_ms < conflicting.expires_ms;
        *conflicting =
            Conflict { index: header.index, expires_ms: now_ms + REPEAT_WINDOW_MS, is_repeated };
    }

    /// Returns whether other members are likely to hold a lock that conflicts with the next batches of
    /// `payer`, whose head has `head_index`.
    pub fn is_suspect(&self, payer: AccountId, head_index: u64, now_ms: u64) -> bool {
        let conflicting = &self.conflicts[payer];
        head_index < conflicting.index || conflicting.is_repeated && now_ms < conflicting.expires_ms
    }
}

#[cfg(test)]
mod tests {
    use kupari_types::Cut;
    use kupari_types::testing::TestNetwork;

    use super::*;

    #[test]
    fn one_conflicting_header_affects_its_index_and_a_repeated_one_the_next_minute() {
        let cut = Cut::new(&TestNetwork::new(4, 0).membership);
        let skip = cut.create_skip_header(AccountId(1), 0, [0; 16]);
        let [first, second] = [1, 2].map(|index| Header { index, ..skip.clone() });
        let mut conflicts = Conflicts::new(4);
        conflicts.insert(&first, 0);
        assert!(
            conflicts.is_suspect(skip.payer, 0, 100_000) && !conflicts.is_suspect(skip.payer, 1, 0)
        );
        conflicts.insert(&second, 1_000);
        assert!(
            conflicts.is_suspect(skip.payer, 2, 60_999)
                && !conflicts.is_suspect(skip.payer, 2, 61_000)
        );
    }
}
