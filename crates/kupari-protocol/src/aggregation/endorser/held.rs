//! One bundle that waits for its examination or its certificate.

use std::sync::Arc;

use kupari_types::{AccountId, AccountSet, Batch, MerkleTree};

use super::{FETCH_GRACE_MS, MAX_REDUCTION_COUNT};
use crate::aggregation::ranking::Ranking;
use crate::chain::Chain;
use crate::chain::fetch_queue::{FetchReason, note_deferred_batch};
use crate::chain::rules::{
    PartialEndorsement, Refusal, Validation, endorse_bundle, is_ahead_of_cut,
    lock_endorsable_payers, validate_batch,
};
use crate::message::{AggregationMessage, Bundle, ChainMessage, Objection};
use crate::safety::iter_chains;
use crate::step::Step;
use crate::step::invalid::InvalidData;

const FETCH_RETRY_MS: u64 = 1_000;

enum Progress {
    /// The cut has reached the first `reached_count` batches. If it lacks what the next one needs
    /// at `fetch_ms`, the aggregator is asked for its cut.
    Waiting {
        reached_count: usize,
        fetch_ms: u64,
    },
    Answered,
}

impl Progress {
    fn start_waiting(step: &Step) -> Self {
        Self::Waiting { reached_count: 0, fetch_ms: step.now_ms() + FETCH_GRACE_MS }
    }
}

pub(super) struct HeldBundle {
    pub aggregator: AccountId,
    pub bundle: Arc<Bundle>,
    pub tree: MerkleTree,
    pub byte_count: usize,
    pub received_ms: u64,
    progress: Progress,
    /// When the member stops waiting silently for the batches that are ahead of the cut. `None` afterwards.
    deferral_ms: Option<u64>,
    pub examined_ms: Option<u64>,
    remaining_reduction_count: usize,
    /// Whether this is the first reduction of an examined bundle, which need not wait for its turn.
    pub is_first_reduction: bool,
    /// Whether a task has started to verify the signatures since the last examination.
    pub has_verification_task: bool,
    /// Whether the bundle may differ from its aggregator's.
    pub is_unconfirmed: bool,
}

impl HeldBundle {
    pub fn new(
        step: &Step,
        aggregator: AccountId,
        bundle: Arc<Bundle>,
        received_ms: u64,
        deferral_ms: u64,
    ) -> Self {
        Self {
            aggregator,
            tree: bundle.build_tree(),
            byte_count: bundle.estimate_size(),
            bundle,
            received_ms,
            progress: Progress::start_waiting(step),
            deferral_ms: Some(deferral_ms),
            examined_ms: None,
            remaining_reduction_count: MAX_REDUCTION_COUNT,
            is_first_reduction: false,
            has_verification_task: false,
            is_unconfirmed: false,
        }
    }

    /// Returns the bundle without the `omitted` payers, and remembers the proofs against them. Returns
    /// `None` if the bundle has been reduced too often, or is itself a reduction.
    pub fn reduce(
        &mut self,
        step: &mut Step,
        chain: &mut Chain,
        omitted: &[Objection],
        deferral_ms: u64,
    ) -> Result<Option<Self>, InvalidData> {
        let Some(count) = self.remaining_reduction_count.checked_sub(1) else { return Ok(None) };
        self.remaining_reduction_count = count;
        let payers = AccountSet::from_iter(omitted.iter().map(|objection| objection.payer));
        let reduced = self.bundle.omit_payers(&payers);
        if !(1..self.bundle.batches.len()).contains(&reduced.batches.len()) {
            return Err(InvalidData("reduction omits all batches or none"));
        }
        for conflict in omitted.iter().filter_map(|objection| objection.conflict.as_ref()) {
            let batch = self.bundle.find_conflicting_batch(&conflict.header);
            let signed = batch.ok_or(InvalidData("false conflict"))?.signed();
            if !chain.has_conflicting_headers(step, signed.header.payer)
                && signed.verify(&step.membership)
            {
                chain.check_double_spend(step, signed, conflict);
            }
        }
        let held = Self::new(step, self.aggregator, reduced.into(), step.now_ms(), deferral_ms);
        let is_first_reduction = self.examined_ms.is_some() && count + 1 == MAX_REDUCTION_COUNT;
        Ok(Some(Self { remaining_reduction_count: 0, is_first_reduction, ..held }))
    }

    /// Returns whether the bundle is unanswered and the cut has reached all its batches, or has had
    /// its time to. If it is still ahead, asks its aggregator for the cut that it was checked against.
    ///
    /// Each call resumes at the batch that blocked the previous one, so waiting costs constant time
    /// per call, whatever the size of the bundle and however often the cut changes.
    pub fn poll_ready(&mut self, step: &mut Step, chain: &mut Chain, ranking: &Ranking) -> bool {
        let Progress::Waiting { reached_count, fetch_ms } = &mut self.progress else {
            return false;
        };
        let unreached = iter_chains(&self.bundle.batches[*reached_count..]);
        let reached = unreached.take_while(|batches| !is_ahead_of_cut(step, chain, batches));
        *reached_count += reached.map(<[_]>::len).sum::<usize>();
        if *reached_count == self.bundle.batches.len() {
            return true;
        }
        if step.poll_deadline(*fetch_ms) {
            // Anybody can send a bundle that is ahead. So only an expected aggregator goes first, and
            // another one's bundle waits for the certificates that are on their way.
            let is_expected = ranking.is_expected(step, self.aggregator);
            if let Some(due_ms) = self.deferral_ms.filter(|&it| !is_expected && step.now_ms() < it)
            {
                *fetch_ms = due_ms;
                step.wake_at(due_ms);
                return false;
            }
            note_deferred_batch(step, chain, &self.bundle.batches[*reached_count]);
            if is_expected {
                chain.fetch_queue.push_front(self.aggregator, FetchReason::Unknown);
            } else {
                chain.fetch_queue.push(self.aggregator, FetchReason::Unknown);
            }
            *fetch_ms = step.schedule(FETCH_RETRY_MS);
        }
        self.deferral_ms.is_some_and(|due_ms| step.poll_deadline(due_ms))
            && ranking.is_expected(step, self.aggregator)
    }

    pub fn list_heads(&self) -> Vec<(AccountId, u64)> {
        let headers = self.bundle.iter_chains().filter_map(<[_]>::last).map(|batch| batch.header());
        headers.map(|header| (header.payer, header.index)).collect()
    }

    /// Returns whether all payers are light accounts.
    pub fn is_light(&self) -> bool {
        self.bundle.batches[0].header().payer.is_light()
    }

    /// Returns the number of new batches of members. Bundles of light accounts go by age, and are not overtaken
    /// after their verification task, which would then be repeated.
    pub fn get_base_priority(&self, step: &Step) -> u64 {
        if self.is_light() {
            return if self.has_verification_task { u32::MAX.into() } else { 0 };
        }
        let is_new = |batch: &&Arc<Batch>| {
            batch.header().index > step.state().get_locked_index(batch.header().payer)
        };
        self.bundle.iter_chains().filter_map(<[_]>::last).filter(is_new).count() as u64
    }

    /// Endorses the bundle, or else locks what it can and objects to the rest.
    pub fn examine(
        &mut self,
        step: &mut Step,
        chain: &mut Chain,
        is_expected: bool,
    ) -> Result<(), InvalidData> {
        (self.examined_ms, self.is_first_reduction) = (Some(step.now_ms()), false);
        self.has_verification_task = false;
        let progress = std::mem::replace(&mut self.progress, Progress::Answered);
        let (batches, root) = (&self.bundle.batches, self.tree.root());
        // Anybody can bundle certified batches again. An honest aggregator that does so is only
        // behind, and their heads tell it that without a signature or a round among the nodes.
        let is_certified = |batch: &Arc<Batch>| {
            step.is_applied(batch) && validate_batch(step, chain, batch) == Validation::Known
        };
        if !is_expected && batches.iter().all(is_certified) {
            step.send(self.aggregator, ChainMessage::Announce(self.list_heads()));
            return Ok(());
        }
        let partial = match endorse_bundle(step, chain, self.aggregator, batches) {
            Ok(()) => return Ok(()),
            Err(Refusal::Behind | Refusal::Objections(_)) => {
                lock_endorsable_payers(step, chain, self.aggregator, batches)
            }
            Err(refusal) => Err(refusal),
        };
        let PartialEndorsement { objections, deferred_payers, .. } =
            partial.map_err(|refusal| match refusal {
                Refusal::InvalidSignature => InvalidData("invalid payer signature in a bundle"),
                _ => InvalidData("invalid batch in a bundle"),
            })?;
        self.deferral_ms = None;
        if !deferred_payers.is_empty() {
            let payers = deferred_payers.into_iter().collect();
            step.send(self.aggregator, AggregationMessage::Defer { root, payers });
        }
        if objections.is_empty() {
            self.progress = match progress {
                Progress::Waiting { reached_count, .. } if reached_count < batches.len() => {
                    progress
                }
                // A payer's outflow limit or locked chain has changed since the cut reached its batch.
                _ => Progress::start_waiting(step),
            };
            return Ok(());
        }
        let create_objection = |(index, conflict): (usize, Option<_>)| {
            let signed = batches[index].signed();
            conflict.iter().for_each(|other| chain.check_double_spend(step, other, signed));
            Objection { payer: signed.header.payer, conflict }
        };
        let objections = objections.into_iter().map(create_objection).collect();
        step.send(self.aggregator, AggregationMessage::Refuse { root, objections });
        Ok(())
    }
}
