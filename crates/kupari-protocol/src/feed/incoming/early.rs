//! Remittances that arrived before their batch was applied, as most do.
//!
//! They cannot be verified yet, so they expire, and a payer is charged for their memory until they
//! prove genuine. When the memory is full, the payer with the highest charge loses its own. Whatever
//! is dropped can be fetched again, unless the payer has lost its disks.
//!
//! A seal may execute the locked batch of such a payer minutes later. Its payees then have the only
//! copy of the ids, without which it holds every payment. So remittances also go into the member's
//! state, where they outlast its leader: on arrival, or with the lock if they are large. Those that are
//! stored or locked do not expire, and neither do those of a payer that is disconnected or being sealed.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::RangeInclusive;
use std::sync::Arc;

use kupari_types::encoding::get_encoded_size;
use kupari_types::{
    AccountId, Batch, MAX_BATCH_PAYMENTS, Remittance, RemittanceProof, Usage, get_generation,
};
use rand::seq::IndexedRandom;

use crate::chain::fetch_queue::{FetchQueue, FetchReason};
use crate::chain::record::ChainRecord;
use crate::feed::record::FeedRecord;
use crate::feed::state::unmatched::MAX_UNMATCHED_BYTES;
use crate::message::ChainMessage;
use crate::message::Direction::Incoming;
use crate::step::Step;

/// How many batches beyond its head a payer's remittances are kept for.
const INDEX_WINDOW: u64 = 32;
const MAX_MEMORY_BYTES: usize = 32 << 20;
/// While a payer's charge exceeds this, its remittances are dropped on arrival. The charge halves in a minute, so this
/// bounds the hashing and the log writes for remittances that never prove genuine to 1.5 MiB per second.
const MAX_UNVERIFIED_BYTES: u64 = 128 << 20;
const LIFETIME_MS: u64 = 20_000;
/// For each payer. It bounds what 99 Byzantine payers add to the state to 6 MiB.
const MAX_STORED_BYTES: usize = 64 << 10;
/// Larger remittances are stored while those of all payers stay within this.
const MAX_TOTAL_STORED_BYTES: usize = 24 << 20;
/// Above the longest encoded remittance. A payer must have a large batch locked to store much.
const MAX_STORED_BYTES_PER_PAYMENT: usize = 2 << 10;
/// The least time before a member looks for the certificate of a payer that it has no link to.
const MIN_POLL_DELAY_MS: u64 = 50;
/// The payer is first queried after this fraction of the time until the fetch.
const QUERY_DELAY_DIVISOR: u64 = 4;

struct Entry {
    proof: RemittanceProof,
    memory_bytes: usize,
    /// When the member looks for the certificate, if it has not arrived.
    fetch_ms: u64,
    /// When the payer is next asked whether there is one, and the time from that query to the next.
    query_ms: u64,
    query_delay_ms: u64,
    received_ms: u64,
    encoded_bytes: usize,
    /// Whether `proof` is the one that was last stored for its index.
    is_stored: bool,
}

/// What became of a proof whose index the cut has reached.
pub(super) enum Attachment {
    Attached,
    /// The batch has remittances already, or commits to others.
    Rejected,
    /// No undelivered batch has the index.
    UnknownBatch(RemittanceProof),
}

pub(super) struct EarlyRemittances {
    /// By payer and batch index.
    entries: BTreeMap<(AccountId, u64), Entry>,
    memory_bytes: usize,
    unverified_bytes: Usage,
    /// The payers that may have an entry that is not in the member's state.
    unstored_payers: BTreeSet<AccountId>,
    /// The encoded size of each stored proof, and of some that were stored earlier.
    stored_bytes: BTreeMap<(AccountId, u64), usize>,
}

impl EarlyRemittances {
    pub fn new(step: &Step) -> Self {
        let mut early = Self {
            entries: BTreeMap::new(),
            memory_bytes: 0,
            unverified_bytes: Usage::new(step.membership.registry.account_count()),
            unstored_payers: BTreeSet::new(),
            stored_bytes: BTreeMap::new(),
        };
        for (&key, proof) in step.state().stored_remittances() {
            early.stored_bytes.insert(key, get_encoded_size(proof));
            early.insert_proof(step, key, proof.clone(), u64::MAX);
        }
        early
    }

    pub fn add_accounts(&mut self, account_count: usize) {
        self.unverified_bytes.add_accounts(account_count);
    }

    /// Returns the entry's first deadline.
    pub fn insert_proof(
        &mut self,
        step: &Step,
        key: (AccountId, u64),
        proof: RemittanceProof,
        fetch_ms: u64,
    ) -> u64 {
        let ((payer, index), now_ms) = (key, step.now_ms());
        let memory_bytes = estimate_memory_bytes(&proof);
        if index > step.state().cut().get_index(payer) + INDEX_WINDOW
            || proof.payment_count() > MAX_BATCH_PAYMENTS
            || self.unverified_bytes.get_units(now_ms, payer) > MAX_UNVERIFIED_BYTES
        {
            return u64::MAX;
        }
        self.remove_entry(key);
        self.unstored_payers.insert(payer);
        let encoded_bytes = get_encoded_size(&proof);
        let query_delay_ms =
            (fetch_ms.saturating_sub(now_ms) / QUERY_DELAY_DIVISOR).max(MIN_POLL_DELAY_MS);
        let query_ms = now_ms + query_delay_ms;
        let entry = Entry {
            is_stored: step.state().stored_remittances().get(&key) == Some(&proof),
            proof,
            memory_bytes,
            fetch_ms,
            query_ms,
            query_delay_ms: query_delay_ms / 2,
            received_ms: now_ms,
            encoded_bytes,
        };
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
        query_ms.min(fetch_ms)
    }

    /// Passes the proofs of applied batches to `attach`, and keeps those whose batches a merge may have skipped.
    pub fn attach_proofs(
        &mut self,
        step: &mut Step,
        mut attach: impl FnMut((AccountId, u64), RemittanceProof) -> Attachment,
    ) {
        let (cut, mut unmatched) = (step.state().cut(), Vec::new());
        for (key, entry) in
            self.entries.extract_if(.., |&(payer, index), _| index <= cut.get_index(payer))
        {
            self.memory_bytes -= entry.memory_bytes;
            match attach(key, entry.proof) {
                Attachment::Attached => {
                    let units = -(entry.memory_bytes as i64);
                    self.unverified_bytes.add_units(step.now_ms(), key.0, units);
                }
                // A member that is merely behind would write every large proof to its log once more.
                Attachment::UnknownBatch(proof)
                    if step.is_version_9_active()
                        && may_be_skipped(step, key)
                        && (entry.encoded_bytes <= MAX_UNMATCHED_BYTES
                            || get_generation(key.1) < get_generation(cut.get_index(key.0))) =>
                {
                    unmatched.push(FeedRecord::KeepUnmatchedRemittances(key, proof));
                }
                Attachment::UnknownBatch(_) | Attachment::Rejected => {}
            }
        }
        unmatched.into_iter().for_each(|record| step.record_lazily(record));
    }

    /// Stores the proofs above each payer's head. It runs in the step that locks a batch, so
    /// the record is durable before the endorsement is sent.
    pub fn store_proofs(&mut self, step: &mut Step) {
        self.unstored_payers.retain(|&payer| {
            let (state, mut has_unstored) = (step.state(), false);
            let first_key = (payer, state.cut().get_index(payer) + 1);
            self.stored_bytes.extract_if((payer, 0)..first_key, |_, _| true).for_each(drop);
            for (&key, entry) in self.entries.range_mut(first_key..=(payer, u64::MAX)) {
                if entry.is_stored && step.state().stored_remittances().contains_key(&key) {
                    continue;
                }
                if entry.can_store_proof(step, key, &self.stored_bytes) {
                    entry.is_stored = true;
                    self.stored_bytes.insert(key, entry.encoded_bytes);
                    step.record_lazily(ChainRecord::StoreRemittancesAt(key, entry.proof.clone()));
                } else {
                    has_unstored = true;
                }
            }
            has_unstored
        });
    }

    /// Asks for the certificates that are overdue, and drops expired proofs. Returns the next deadline.
    ///
    /// An aggregator may hide a certificate from the payee. But mostly none exists yet, and all payees wait at once.
    /// So they first query the payer, which costs much less than a request for a cut.
    pub fn advance(
        &mut self,
        step: &mut Step,
        fetch_queue: &mut FetchQueue,
        is_link_clear: bool,
    ) -> u64 {
        let (mut deadline_ms, mut queried_payer) = (u64::MAX, None);
        self.entries.retain(|&(payer, index), entry| {
            let is_stored = step.state().stored_remittances().contains_key(&(payer, index));
            if is_stored || step.state().find_lock(payer, index).is_some() {
                entry.received_ms = step.now_ms();
            }
            let is_sealing = step.state().ledger().get_account(payer).seal.is_some();
            let expires_at_ms = match is_sealing || !step.peers.is_connected(payer) {
                true => step.now_ms() + LIFETIME_MS,
                false => entry.received_ms + LIFETIME_MS,
            };
            if expires_at_ms <= step.now_ms() {
                self.memory_bytes -= entry.memory_bytes;
                return false;
            }
            if entry.fetch_ms <= step.now_ms() {
                entry.fetch_certificate(step, fetch_queue, payer, index);
            }
            if entry.query_ms <= step.now_ms() {
                entry.query_ms = step.now_ms().saturating_add(entry.query_delay_ms);
                entry.query_delay_ms =
                    entry.query_delay_ms.saturating_add(entry.query_delay_ms / 2);
                // On a congested link the bundle is probably on its way, and a cut would delay it.
                let can_query = is_link_clear && step.is_version_9_active() && !payer.is_light();
                if can_query && queried_payer != Some(payer) {
                    step.send(payer, ChainMessage::HeadQuery { index });
                }
            }
            // The payer's later batches wait for this one.
            queried_payer = Some(payer);
            deadline_ms = deadline_ms.min(entry.fetch_ms).min(entry.query_ms).min(expires_at_ms);
            true
        });
        step.wake_at(deadline_ms);
        deadline_ms
    }

    fn remove_entry(&mut self, key: (AccountId, u64)) {
        self.memory_bytes -= self.entries.remove(&key).map_or(0, |entry| entry.memory_bytes);
    }
}

/// Returns whether the feed may lack the batch of `payer` at `index`, and has kept nothing of it.
fn may_be_skipped(step: &Step, (payer, index): (AccountId, u64)) -> bool {
    let state = step.state();
    state.get_uncovered_amount(Incoming, payer) > 0
        && state.unmatched_remittances().get(&payer).is_none_or(|it| !it.contains_key(&index))
        && state.iter_imported_receipts(payer).all(|it| it.certified.header.index != index)
}

/// Returns how long a member waits for the certificate that follows the remittances of `payer`.
pub(crate) fn limit_fetch_delay_ms(
    step: &Step,
    payer: AccountId,
    timeout_ms: u64,
    round_ms: u64,
) -> u64 {
    if step.peers.is_reachable(payer, step.now_ms()) {
        return timeout_ms;
    }
    timeout_ms.min(MIN_POLL_DELAY_MS.max(3 * round_ms))
}

impl Entry {
    fn can_store_proof(
        &self,
        step: &Step,
        (payer, index): (AccountId, u64),
        stored_bytes: &BTreeMap<(AccountId, u64), usize>,
    ) -> bool {
        let stored = step.state().stored_remittances();
        let sum_bytes = |keys: RangeInclusive<(AccountId, u64)>| {
            let sizes = stored.range(keys).filter_map(|(key, _)| stored_bytes.get(key));
            self.encoded_bytes + sizes.sum::<usize>()
        };
        let fits_with_lock = |lock: &Arc<Batch>| {
            self.encoded_bytes
                <= lock.header().sequence_count as usize * MAX_STORED_BYTES_PER_PAYMENT
                && sum_bytes((AccountId(0), 0)..=(AccountId(u32::MAX), 0)) <= MAX_TOTAL_STORED_BYTES
        };
        sum_bytes((payer, 0)..=(payer, u64::MAX)) <= MAX_STORED_BYTES
            || step.state().find_lock(payer, index).is_some_and(fits_with_lock)
    }

    /// A member without a link to the payer may lack one to the aggregator too. It polls other
    /// members, at doubling intervals.
    fn fetch_certificate(
        &mut self,
        step: &mut Step,
        fetch_queue: &mut FetchQueue,
        payer: AccountId,
        index: u64,
    ) {
        let (now_ms, reason) = (step.now_ms(), FetchReason::Heads(vec![(payer, index)]));
        self.fetch_ms = u64::MAX;
        if step.peers.is_reachable(payer, now_ms) {
            fetch_queue.push(payer, reason);
        } else if let Some(&peer) = step.list_reachable_peers().choose(&mut step.rng) {
            self.fetch_ms = now_ms + MIN_POLL_DELAY_MS.max(now_ms - self.received_ms);
            fetch_queue.push(peer, reason);
        }
    }
}

/// A short remittance is several times larger in memory than encoded.
pub(super) fn estimate_memory_bytes(proof: &RemittanceProof) -> usize {
    let item_bytes = size_of::<Remittance>() + size_of::<[String; 4]>();
    size_of::<Entry>() + get_encoded_size(proof) + item_bytes * proof.payment_count()
}

#[cfg(test)]
mod tests {
    use kupari_types::RemittanceSet;
    use kupari_types::testing::TestNetwork;

    use super::*;

    fn create_proof(remittance_count: usize) -> RemittanceProof {
        let remittance = Remittance::default();
        let remittances = std::iter::repeat_n((AccountId(0), 1, &remittance), remittance_count);
        RemittanceSet::new(&[0; 16], remittances).into_proofs().next().unwrap().1
    }

    #[test]
    fn small_proof_is_stored_on_arrival_and_large_one_with_its_lock() {
        let network = TestNetwork::new(4, 0);
        let mut step = Step::from_test_network(&network);
        let (mut early, mut cut) = (EarlyRemittances::new(&step), step.state().cut().clone());
        let [small_payer, large_payer, oversized_payer] = [1, 2, 3].map(AccountId);
        for (payer, count) in [
            (small_payer, 1),
            (large_payer, MAX_BATCH_PAYMENTS / 8),
            (oversized_payer, MAX_BATCH_PAYMENTS / 8),
        ] {
            network.pay(&mut cut, payer, &[]);
            let entries = Vec::from_iter(cut.get_entry(payer));
            step.record(ChainRecord::Advance { entries, batches: Vec::new() });
            early.insert_proof(&step, (payer, 2), create_proof(count), u64::MAX);
        }
        let mut list_stored_payers = |step: &mut Step| {
            early.store_proofs(step);
            Vec::from_iter(step.state().stored_remittances().keys().map(|&(payer, _)| payer))
        };
        assert_eq!(list_stored_payers(&mut step), [small_payer]);
        let locks =
            [(large_payer, MAX_BATCH_PAYMENTS / 8), (oversized_payer, 1)].map(|(payer, count)| {
                network.pay(&mut cut, payer, &vec![(AccountId(0), 1); count]).into()
            });
        step.record(ChainRecord::create_lock(locks));
        assert_eq!(list_stored_payers(&mut step), [small_payer, large_payer]);
        let entries = Vec::from_iter(cut.get_entry(large_payer));
        step.record(ChainRecord::Advance { entries, batches: Vec::new() });
        assert_eq!(list_stored_payers(&mut step), [small_payer]);
    }

    #[test]
    fn replacing_remittances_writes_a_bounded_amount_to_the_log() {
        let mut step = Step::from_test_network(&TestNetwork::new(4, 0));
        let (mut early, proofs) = (EarlyRemittances::new(&step), [1_000, 1_001].map(create_proof));
        let mut is_stored = |step: &mut Step, payer: u32, proof: &RemittanceProof| {
            let key = (AccountId(payer), 1);
            early.insert_proof(step, key, proof.clone(), u64::MAX);
            early.store_proofs(step);
            step.state().stored_remittances().get(&key) == Some(proof)
        };
        let max_count = MAX_UNVERIFIED_BYTES as usize / estimate_memory_bytes(&proofs[0]) + 1;
        let attempts = proofs.iter().cycle().take(2 * max_count);
        let stored_count = attempts.take_while(|proof| is_stored(&mut step, 1, proof)).count();
        assert!((max_count - 2..=max_count).contains(&stored_count), "{stored_count}");
        assert!(is_stored(&mut step, 2, &proofs[0]));
        step.now.monotonic_ms += 120_000;
        assert!(is_stored(&mut step, 1, &proofs[stored_count % 2]));
    }

    #[test]
    fn unverified_remittances_are_bounded_expire_and_do_not_displace_another_payers() {
        let mut step = Step::from_test_network(&TestNetwork::new(300, 0));
        let (mut early, honest_key) = (EarlyRemittances::new(&step), (AccountId(299), 1));
        (1..300).for_each(|payer| step.peers.set_connected(AccountId(payer), true));
        let filler = create_proof(75);
        let fill_memory = |early: &mut EarlyRemittances, step: &Step| {
            for key in (1..100).flat_map(|payer| {
                (1..=2 * INDEX_WINDOW).map(move |index| (AccountId(payer), index))
            }) {
                early.insert_proof(step, key, filler.clone(), u64::MAX);
                assert!(early.memory_bytes <= MAX_MEMORY_BYTES);
            }
            assert!(early.memory_bytes > MAX_MEMORY_BYTES * 99 / 100);
        };
        for _ in 0..5 {
            fill_memory(&mut early, &step);
            step.now.monotonic_ms += LIFETIME_MS / 2;
        }
        early.insert_proof(&step, honest_key, create_proof(10_000), u64::MAX);
        early.insert_proof(
            &step,
            (AccountId(100), 1),
            create_proof(MAX_BATCH_PAYMENTS + 1),
            u64::MAX,
        );
        fill_memory(&mut early, &step);
        assert!(
            early.entries.contains_key(&honest_key)
                && !early.entries.contains_key(&(AccountId(100), 1))
        );

        step.now.monotonic_ms += LIFETIME_MS;
        assert_eq!(early.advance(&mut step, &mut FetchQueue::default(), true), u64::MAX);
        assert_eq!((early.entries.len(), early.memory_bytes), (0, 0));
    }
}
