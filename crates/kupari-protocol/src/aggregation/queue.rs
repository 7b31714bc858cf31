//! The batches that wait for an aggregator's bundle, as one chain per payer.
//!
//! A lock belongs to the payer's chain, not to an aggregator. So a payer's part of a bundle repeats every
//! uncertified ancestor that this aggregator has not sent, even one that it only knows as its own lock. A parent
//! that another aggregator has locked at some members then never blocks the bundle.

use std::collections::BTreeMap;
use std::sync::Arc;

use kupari_types::{AccountId, Batch, FairShare, MAX_LOCKED_HEADERS, MAX_LOCKED_PAYMENTS};

use super::aggregator::BUNDLE_BYTE_LIMITS;
use crate::chain::Chain;
use crate::chain::message::bundle::MAX_BUNDLE_BATCHES;
use crate::chain::rules::{Validation, validate_chain};
use crate::message::MAX_BUNDLE_BYTES;
use crate::safety::is_linked_chain;
use crate::step::Step;

/// How long a batch waits for its ancestors, its funds or its block.
const SUBMISSION_LIFETIME_MS: u64 = 20_000;

struct Submission {
    batch: Arc<Batch>,
    received_ms: u64,
    /// Whether the batch is in a bundle that may still be certified. It stays as the parent of later ones.
    is_sent: bool,
}

/// The part of a payer's chain that a bundle can take.
struct ReadyChain {
    /// Consecutive, and not empty. A bundle may take any prefix.
    batches: Vec<Arc<Batch>>,
    /// When the first of its waiting submissions arrived.
    received_ms: u64,
}

pub(crate) struct SubmissionQueue {
    /// By payer and index: at most one window of batches per payer, with verified signatures.
    chains: BTreeMap<AccountId, BTreeMap<u64, Submission>>,
    /// By payer.
    bundle_bytes: FairShare,
}

impl SubmissionQueue {
    pub fn new(member_count: usize) -> Self {
        let bundle_bytes = FairShare::new(BUNDLE_BYTE_LIMITS, member_count);
        Self { chains: BTreeMap::new(), bundle_bytes }
    }

    /// Returns whether no batch waits for a bundle.
    pub fn is_empty(&self) -> bool {
        self.chains.values().flat_map(BTreeMap::values).all(|queued| queued.is_sent)
    }

    pub fn remove_chain(&mut self, payer: AccountId) {
        self.chains.remove(&payer);
    }

    pub fn count_waiting_payers(&self) -> usize {
        self.chains.values().filter(|chain| chain.values().any(|queued| !queued.is_sent)).count()
    }

    /// Returns whether `batch` waits, or is in a bundle that is not late.
    pub fn contains(&self, batch: &Batch) -> bool {
        let queued =
            self.chains.get(&batch.header().payer).and_then(|it| it.get(&batch.header().index));
        queued.is_some_and(|queued| queued.batch.digest() == batch.digest())
    }

    /// Returns whether the parent of `batch` waits or has been sent.
    pub fn has_parent(&self, batch: &Batch) -> bool {
        let mut submissions =
            self.chains.get(&batch.header().payer).into_iter().flat_map(BTreeMap::values);
        submissions.any(|queued| *queued.batch.digest() == batch.header().previous)
    }

    /// Queues `batch`, whose signature is valid. Returns whether it now waits and did not before.
    pub fn insert_batch(
        &mut self,
        step: &mut Step,
        chain: &mut Chain,
        from: AccountId,
        batch: Arc<Batch>,
    ) -> bool {
        let (payer, index) = (batch.header().payer, batch.header().index);
        if self.contains(&batch) {
            return false;
        }
        let submissions = self.chains.entry(payer).or_default();
        submissions.retain(|_, queued| !step.is_applied(&queued.batch));
        if let Some(queued) = submissions.get(&index)
            && queued.batch.digest() != batch.digest()
        {
            chain.check_double_spend(step, queued.batch.signed(), batch.signed());
            // Only the payer may replace its queued batch.
            if from != payer && !queued.is_sent {
                return false;
            }
            submissions.split_off(&index);
        }
        submissions.insert(index, Submission { batch, received_ms: step.now_ms(), is_sent: false });
        while submissions.len() > MAX_LOCKED_HEADERS
            || submissions
                .values()
                .map(|queued| queued.batch.payments().iter().len())
                .sum::<usize>()
                > MAX_LOCKED_PAYMENTS
        {
            submissions.pop_last();
        }
        submissions.contains_key(&index)
    }

    /// Takes the endorsable batches of the payers that have waited longest, as far as they fit a bundle
    /// and their payers' allowances.
    pub fn take_batches(
        &mut self,
        step: &Step,
        chain: &Chain,
        is_excluded: impl Fn(AccountId) -> bool,
    ) -> Vec<Arc<Batch>> {
        let mut ready = self.list_ready_chains(step, chain, is_excluded);
        ready.sort_by_key(|ready| ready.received_ms);
        let (mut taken, mut byte_count) = (Vec::new(), 0);
        for ReadyChain { batches, .. } in ready {
            for batch in batches {
                let (payer, batch_bytes) = (batch.header().payer, batch.estimate_size());
                if taken.len() == MAX_BUNDLE_BATCHES
                    || byte_count + batch_bytes > MAX_BUNDLE_BYTES
                    || !self.bundle_bytes.try_acquire(step.now_ms(), payer, batch_bytes as u64)
                {
                    break;
                }
                byte_count += batch_bytes;
                taken.push(batch);
            }
        }
        taken.sort_by_key(|batch| batch.header().payer);
        self.mark_sent(step, &taken);
        taken
    }

    /// Returns what a bundle can take of each payer, and drops the batches that will never be endorsable.
    fn list_ready_chains(
        &mut self,
        step: &Step,
        chain: &Chain,
        is_excluded: impl Fn(AccountId) -> bool,
    ) -> Vec<ReadyChain> {
        let mut ready = Vec::new();
        self.chains.retain(|&payer, submissions| {
            submissions.retain(|_, queued| !step.is_applied(&queued.batch));
            if is_excluded(payer) {
                submissions.retain(|_, queued| {
                    step.now_ms() < queued.received_ms + SUBMISSION_LIFETIME_MS
                });
            } else if submissions.values().any(|queued| !queued.is_sent) {
                ready.extend(find_ready_chain(step, chain, payer, submissions));
            }
            !submissions.is_empty()
        });
        ready
    }

    /// Notes that `batches` are in a bundle, so that later bundles do not repeat them.
    fn mark_sent(&mut self, step: &Step, batches: &[Arc<Batch>]) {
        for batch in batches {
            let sent =
                Submission { batch: batch.clone(), received_ms: step.now_ms(), is_sent: true };
            self.chains.entry(batch.header().payer).or_default().insert(batch.header().index, sent);
        }
    }

    /// Makes the sent `batches` wait for a bundle again.
    pub fn requeue_batches(&mut self, batches: &[Arc<Batch>]) {
        for batch in batches {
            if let Some(sent) = self.find_sent(batch) {
                sent.is_sent = false;
            }
        }
    }

    /// Forgets that `batches` were sent, because their bundle is late. A descendant's bundle repeats them.
    pub fn forget_sent(&mut self, batches: &[Arc<Batch>]) {
        for batch in batches {
            if self.find_sent(batch).is_some() {
                let submissions = self.chains.entry(batch.header().payer).or_default();
                submissions.remove(&batch.header().index);
            }
        }
    }

    fn find_sent(&mut self, batch: &Batch) -> Option<&mut Submission> {
        let queued = self.chains.get_mut(&batch.header().payer)?.get_mut(&batch.header().index)?;
        (queued.is_sent && queued.batch.digest() == batch.digest()).then_some(queued)
    }
}

/// Returns the valid chain from the first unsent batch above the head to the last waiting one.
fn find_ready_chain(
    step: &Step,
    chain: &Chain,
    payer: AccountId,
    submissions: &mut BTreeMap<u64, Submission>,
) -> Option<ReadyChain> {
    let first_index = step.state().cut().get_index(payer) + 1;
    let locks = &step.state().get_locked_chain(payer).batches;
    let mut batches = Vec::from_iter((0..MAX_LOCKED_HEADERS).map_while(|depth| {
        let queued = submissions.get(&(first_index + depth as u64));
        queued.map(|queued| &queued.batch).or(locks.get(depth)).cloned()
    }));
    while !is_linked_chain(&batches) {
        batches.pop();
    }
    let validation = validate_chain(step, chain, &batches);
    let end_index = first_index + validation.valid_count as u64;
    let may_become_valid = validation.obstacle.is_none_or(|it| it == Validation::Behind);
    submissions.retain(|&index, queued| {
        index < end_index
            || may_become_valid && step.now_ms() < queued.received_ms + SUBMISSION_LIFETIME_MS
    });
    let mut waiting = submissions.range(..end_index).filter(|(_, queued)| !queued.is_sent);
    let received_ms = waiting.clone().map(|(_, queued)| queued.received_ms).min()?;
    let (&last_index, _) = waiting.next_back()?;
    let is_sent = |batch: &Arc<Batch>| {
        submissions.get(&batch.header().index).is_some_and(|queued| queued.is_sent)
    };
    batches.truncate((last_index + 1 - first_index) as usize);
    batches.drain(..batches.iter().take_while(|batch| is_sent(batch)).count());
    Some(ReadyChain { batches, received_ms })
}
