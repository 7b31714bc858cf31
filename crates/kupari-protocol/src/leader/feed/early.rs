//! Remittances that arrived before their batch was applied, as most do.
//!
//! They cannot be verified yet, so they expire, and a payer is charged for their memory until they
//! prove genuine. When the memory is full, the payer with the highest charge loses its own. Whatever
//! is dropped can be fetched again, unless the payer has lost its disks.
//!
//! A seal may execute the locked batch of such a payer minutes later. Its payees then have the only
//! copy of the ids, without which it holds every payment. So the remittances of a batch that stays
//! locked do not expire, and go into the member's state, where they outlast its leader.

use std::collections::BTreeMap;

use kupari_types::encoding::get_encoded_size;
use kupari_types::{MAX_BATCH_PAYMENTS, MemberId, Remittance, RemittanceProof, Usage};
use rand::seq::IndexedRandom;

use crate::leader::context::Context;
use crate::leader::fetch_queue::FetchReason;
use crate::state::Record;

/// How many batches beyond its head a payer's remittances are kept for.
const INDEX_WINDOW: u64 = 32;
const MAX_MEMORY_BYTES: usize = 32 << 20;
const LIFETIME_MS: u64 = 20_000;
/// Above the usual time to a certificate, so that the log seldom has remittances twice, and below the
/// time after which a partitioned leader hands over.
const STORE_DELAY_MS: u64 = 2_000;
/// For each payer. It bounds what 99 Byzantine payers add to the state to 6 MiB.
const MAX_STORED_BYTES: usize = 64 << 10;
/// The least time before a member looks for the certificate of a payer that it has no link to.
const MIN_POLL_DELAY_MS: u64 = 50;

struct Entry {
    proof: RemittanceProof,
    memory_bytes: usize,
    /// When the payer is asked for the certificate, if it has not arrived.
    fetch_ms: u64,
    received_ms: u64,
    /// When the proof is stored, if the member has locked its batch.
    store_ms: u64,
}

pub(super) struct EarlyRemittances {
    /// By payer and batch index.
    entries: BTreeMap<(MemberId, u64), Entry>,
    memory_bytes: usize,
    unverified_bytes: Usage,
}

impl EarlyRemittances {
    pub fn new(context: &Context) -> Self {
        let mut early = Self {
            entries: BTreeMap::new(),
            memory_bytes: 0,
            unverified_bytes: Usage::new(context.committee.member_count()),
        };
        for (&payer, proof) in context.state().stored_remittances() {
            let index = context.state().cut().get_index(payer) + 1;
            early.insert_proof(context, (payer, index), proof.clone(), u64::MAX);
        }
        early
    }

    pub fn insert_proof(
        &mut self,
        context: &Context,
        key: (MemberId, u64),
        proof: RemittanceProof,
        fetch_ms: u64,
    ) {
        let ((payer, index), now_ms) = (key, context.now_ms());
        let memory_bytes = estimate_memory_bytes(&proof);
        if index > context.state().cut().get_index(payer) + INDEX_WINDOW
            || proof.group.remittances.len() > MAX_BATCH_PAYMENTS
        {
            return;
        }
        self.remove_entry(key);
        let store_ms = now_ms + STORE_DELAY_MS;
        let entry = Entry { proof, memory_bytes, fetch_ms, received_ms: now_ms, store_ms };
        self.entries.insert(key, entry);
        self.memory_bytes += memory_bytes;
        self.unverified_bytes.add_units(now_ms, payer, memory_bytes as i64);
        while self.memory_bytes > MAX_MEMORY_BYTES
            && let Some(&key) = self
                .entries
                .keys()
                .max_by_key(|(payer, _)| self.unverified_bytes.get_units(now_ms, *payer))
        {
            self.remove_entry(key);
        }
    }

    /// Passes the proofs of applied batches to `attach`, which returns whether a proof is genuine.
    pub fn attach_proofs(
        &mut self,
        context: &Context,
        mut attach: impl FnMut((MemberId, u64), RemittanceProof) -> bool,
    ) {
        let cut = context.state().cut();
        for (key, entry) in
            self.entries.extract_if(.., |&(payer, index), _| index <= cut.get_index(payer))
        {
            self.memory_bytes -= entry.memory_bytes;
            if attach(key, entry.proof) {
                self.unverified_bytes.add_units(
                    context.now_ms(),
                    key.0,
                    -(entry.memory_bytes as i64),
                );
            }
        }
    }

    /// Asks for the certificates that are overdue, and drops expired proofs. Returns the next deadline.
    pub fn advance(&mut self, context: &mut Context) -> u64 {
        let mut deadline_ms = u64::MAX;
        self.entries.retain(|&(payer, index), entry| {
            if context.state().get_lock(payer).is_some_and(|lock| lock.header().index == index) {
                entry.received_ms = context.now_ms();
                if entry.store_ms <= context.now_ms() {
                    entry.store_proof(context, payer);
                }
            }
            if entry.store_ms > context.now_ms() {
                deadline_ms = deadline_ms.min(entry.store_ms);
            }
            let expires_at_ms = entry.received_ms + LIFETIME_MS;
            if expires_at_ms <= context.now_ms() {
                self.memory_bytes -= entry.memory_bytes;
                return false;
            }
            if entry.fetch_ms <= context.now_ms() {
                entry.fetch_certificate(context, payer, index);
            }
            deadline_ms = deadline_ms.min(entry.fetch_ms).min(expires_at_ms);
            true
        });
        context.wake_at(deadline_ms);
        deadline_ms
    }

    fn remove_entry(&mut self, key: (MemberId, u64)) {
        self.memory_bytes -= self.entries.remove(&key).map_or(0, |entry| entry.memory_bytes);
    }
}

/// Returns how long a member waits for the certificate that follows the remittances of `payer`.
pub(super) fn limit_fetch_delay_ms(context: &Context, payer: MemberId, timeout_ms: u64) -> u64 {
    if context.peers.is_reachable(payer, context.now_ms()) {
        return timeout_ms;
    }
    timeout_ms.min(MIN_POLL_DELAY_MS.max(3 * context.cadence.get_round_ms()))
}

impl Entry {
    fn store_proof(&mut self, context: &mut Context, payer: MemberId) {
        self.store_ms = u64::MAX;
        if get_encoded_size(&self.proof) <= MAX_STORED_BYTES
            && !context.state().stored_remittances().contains_key(&payer)
        {
            context.record_lazily(Record::StoreRemittances(payer, self.proof.clone()));
        }
    }

    /// A member without a link to the payer may lack one to the aggregator too. It polls other
    /// members, at doubling intervals.
    fn fetch_certificate(&mut self, context: &mut Context, payer: MemberId, index: u64) {
        let (now_ms, reason) = (context.now_ms(), FetchReason::Heads(vec![(payer, index)]));
        self.fetch_ms = u64::MAX;
        if context.peers.is_reachable(payer, now_ms) {
            context.fetch_queue.push(payer, reason);
        } else if let Some(&peer) = context.list_reachable_peers().choose(&mut context.rng) {
            self.fetch_ms = now_ms + MIN_POLL_DELAY_MS.max(now_ms - self.received_ms);
            context.fetch_queue.push(peer, reason);
        }
    }
}

/// A short remittance is several times larger in memory than encoded.
pub(super) fn estimate_memory_bytes(proof: &RemittanceProof) -> usize {
    let item_bytes = size_of::<Remittance>() + size_of::<[String; 4]>();
    size_of::<Entry>() + get_encoded_size(proof) + item_bytes * proof.group.remittances.len()
}

#[cfg(test)]
mod tests {
    use kupari_types::RemittanceSet;
    use kupari_types::testing::TestNetwork;

    use super::*;

    fn create_proof(remittance_count: usize) -> RemittanceProof {
        let remittance = Remittance::default();
        let remittances = std::iter::repeat_n((MemberId(0), &remittance), remittance_count);
        RemittanceSet::new(&[0; 16], remittances).into_proofs().next().unwrap().1
    }

    #[test]
    fn only_small_proofs_of_overdue_locks_are_stored_until_the_head_advances() {
        let network = TestNetwork::new(4, 0);
        let mut context = Context::from_test_network(&network);
        let (mut early, mut cut) = (EarlyRemittances::new(&context), context.state().cut().clone());
        let [payer, large_payer, unlocked_payer] = [1, 2, 3].map(MemberId);
        for (payer, remittance_count) in
            [(payer, 1), (large_payer, MAX_BATCH_PAYMENTS), (unlocked_payer, 1)]
        {
            early.insert_proof(&context, (payer, 1), create_proof(remittance_count), u64::MAX);
        }
        // Remittances usually precede their lock, which triggers no scan.
        let deadline_ms = early.advance(&mut context);
        assert_eq!(deadline_ms, context.now_ms() + STORE_DELAY_MS);
        let locks = [payer, large_payer].map(|payer| network.pay(&mut cut, payer, &[]).into());
        context.record(Record::create_lock(locks));
        for (now_ms, expected) in [(deadline_ms - 1, vec![]), (deadline_ms, vec![&payer])] {
            context.now.monotonic_ms = now_ms;
            early.advance(&mut context);
            assert_eq!(Vec::from_iter(context.state().stored_remittances().keys()), expected);
        }
        let entries = Vec::from_iter(cut.get_entry(payer));
        context.record(Record::Advance { entries, batches: Vec::new() });
        assert!(context.state().stored_remittances().is_empty());
    }

    #[test]
    fn unverified_remittances_are_bounded_expire_and_do_not_displace_another_payers() {
        let mut context = Context::from_test_network(&TestNetwork::new(300, 0));
        let (mut early, honest_key) = (EarlyRemittances::new(&context), (MemberId(299), 1));
        let filler = create_proof(75);
        let fill_memory = |early: &mut EarlyRemittances, context: &Context| {
            for key in (1..100)
                .flat_map(|payer| (1..=2 * INDEX_WINDOW).map(move |index| (MemberId(payer), index)))
            {
                early.insert_proof(context, key, filler.clone(), u64::MAX);
                assert!(early.memory_bytes <= MAX_MEMORY_BYTES);
            }
            assert!(early.memory_bytes > MAX_MEMORY_BYTES * 99 / 100);
        };
        for _ in 0..5 {
            fill_memory(&mut early, &context);
            context.now.monotonic_ms += LIFETIME_MS / 2;
        }
        early.insert_proof(&context, honest_key, create_proof(10_000), u64::MAX);
        early.insert_proof(
            &context,
            (MemberId(100), 1),
            create_proof(MAX_BATCH_PAYMENTS + 1),
            u64::MAX,
        );
        fill_memory(&mut early, &context);
        assert!(
            early.entries.contains_key(&honest_key)
                && !early.entries.contains_key(&(MemberId(100), 1))
        );

        context.now.monotonic_ms += LIFETIME_MS;
        assert_eq!(early.advance(&mut context), u64::MAX);
        assert_eq!((early.entries.len(), early.memory_bytes), (0, 0));
    }
}
