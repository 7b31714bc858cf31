//! The signed headers that the member's locks no longer hold, until every member has been shown them.

use std::collections::{BTreeMap, VecDeque};
use std::ops::Range;

use borsh::{BorshDeserialize, BorshSerialize};
use kupari_types::ledger::LIGHT_WINDOW;
use kupari_types::{AccountId, MAX_LOCKED_HEADERS, Membership, SignedHeader};

/// The headers of all payers, in equal shares. Each has about 250 bytes.
const TOTAL_CAPACITY: usize = 8_192;

/// Returns the number of one payer's headers beyond which its oldest is evicted.
fn get_payer_capacity(member_count: usize, payer: AccountId) -> usize {
    if payer.is_light() {
        return 2 * LIGHT_WINDOW;
    }
    (TOTAL_CAPACITY / member_count).clamp(2 * MAX_LOCKED_HEADERS, 16 * MAX_LOCKED_HEADERS)
}

#[derive(Clone, Debug, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub(crate) struct ReleasedHeaders {
    /// By payer, oldest first, with their serial numbers. The signatures are verified.
    headers: BTreeMap<AccountId, VecDeque<(u64, SignedHeader)>>,
    next_serial: u64,
    /// By member, the serial number below which its audit is finished.
    audited_serials: BTreeMap<AccountId, u64>,
}

impl ReleasedHeaders {
    pub fn is_empty(&self) -> bool {
        self.headers.is_empty()
    }

    pub fn next_serial(&self) -> u64 {
        self.next_serial
    }

    pub fn get_audited_serial(&self, peer: AccountId) -> u64 {
        self.audited_serials.get(&peer).copied().unwrap_or(0)
    }

    fn iter_entries(&self, payer: AccountId) -> impl Iterator<Item = &(u64, SignedHeader)> {
        self.headers.get(&payer).into_iter().flatten()
    }

    pub fn iter_headers(&self, payer: AccountId) -> impl Iterator<Item = &SignedHeader> {
        self.iter_entries(payer).map(|(_, signed)| signed)
    }

    /// Returns the first `limit` headers in `serials`, and the serial number to continue from. `evicted`
    /// has the first `limit + 1` evicted headers in `serials`.
    pub fn list_page(
        &self,
        evicted: &[(u64, SignedHeader)],
        serials: Range<u64>,
        limit: usize,
    ) -> (Vec<SignedHeader>, u64) {
        let entries = self.headers.values().flatten().chain(evicted);
        let mut entries = Vec::from_iter(entries.filter(|(serial, _)| serials.contains(serial)));
        entries.sort_unstable_by_key(|(serial, _)| *serial);
        let next_serial = entries.get(limit).map_or(serials.end, |(serial, _)| *serial);
        (entries.iter().take(limit).map(|(_, signed)| signed.clone()).collect(), next_serial)
    }

    /// Returns whether the `lock_count` locks on `payer` and its headers that no quorum has been shown fill half of
    /// its capacity.
    pub fn has_audit_backlog(
        &self,
        membership: &Membership,
        payer: AccountId,
        lock_count: usize,
    ) -> bool {
        let count = (get_payer_capacity(membership.registry.account_count(), payer) / 2)
            .saturating_sub(lock_count);
        let entry = self.headers.get(&payer).and_then(|entries| entries.iter().nth_back(count));
        entry.is_some_and(|(serial, _)| {
            let auditors = membership.committee.members();
            let auditors = auditors.filter(|&member| self.get_audited_serial(member) > *serial);
            auditors.count() < membership.committee.quorum_size()
        })
    }

    /// Returns the released headers that keeping the new `headers` evicts, with their serial numbers.
    pub fn list_evictions(
        &self,
        member_count: usize,
        headers: &[SignedHeader],
    ) -> Vec<(u64, SignedHeader)> {
        let mut new_counts = BTreeMap::<AccountId, usize>::new();
        headers.iter().for_each(|signed| *new_counts.entry(signed.header.payer).or_default() += 1);
        // A step releases at most one window of a payer, so no new header is evicted.
        let evictions = new_counts.into_iter().flat_map(|(payer, new_count)| {
            let excess_count = (self.iter_entries(payer).count() + new_count)
                .saturating_sub(get_payer_capacity(member_count, payer));
            self.iter_entries(payer).take(excess_count)
        });
        evictions.cloned().collect()
    }

    pub fn push_headers(&mut self, member_count: usize, headers: &[SignedHeader]) {
        for signed in headers {
            let entries = self.headers.entry(signed.header.payer).or_default();
            // An admission lowers the capacity.
            while entries.len() >= get_payer_capacity(member_count, signed.header.payer) {
                entries.pop_front();
            }
            entries.push_back((self.next_serial, signed.clone()));
            self.next_serial += 1;
        }
    }

    pub fn finish_peer_audit(&mut self, member_count: usize, peer: AccountId, next_serial: u64) {
        self.audited_serials.insert(peer, next_serial);
        let members = (0..).map(AccountId).take(member_count);
        let first_serial = members.map(|member| self.get_audited_serial(member)).min();
        self.headers.retain(|_, entries| {
            entries.retain(|&(serial, _)| Some(serial) >= first_serial);
            !entries.is_empty()
        });
    }
}
