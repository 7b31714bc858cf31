//! Selects the chain that a recovering member finishes, among the locks that its peers hold on it.

use std::collections::BTreeMap;
use std::sync::Arc;

use kupari_types::{
    AccountId, Batch, Digest, Header, MAX_LOCKED_HEADERS, MAX_LOCKED_PAYMENTS,
    MAX_SKIPPED_SEQUENCES, MemberSet,
};

use crate::chain::record::ChainRecord;
use crate::payments::record::PaymentsRecord;
use crate::step::Step;
use crate::step::invalid::InvalidData;

/// The member's own reported batches, with their reporters. Each has extended the head or another one.
#[derive(Default)]
pub(super) struct OwnBatches(pub BTreeMap<Digest, (MemberSet, Arc<Batch>)>);

impl OwnBatches {
    /// Adds the part of the `locks` of `reporter` that extends the member's head.
    pub fn add_chain(
        &mut self,
        step: &Step,
        reporter: AccountId,
        locks: &[Arc<Batch>],
    ) -> Result<(), InvalidData> {
        if !Batch::verify_signatures(&step.membership, locks.iter().map(Arc::as_ref)) {
            return Err(match step.has_current_key() {
                true => InvalidData("reported lock is not signed by this member"),
                false => InvalidData::UNKNOWN_KEY,
            });
        }
        let mut tip = step.state().cut().get_tip(step.member);
        for batch in locks.iter().skip_while(|batch| step.is_applied(batch)) {
            let Ok(next_tip) = tip.check_extension(batch) else { break };
            tip = next_tip;
            let entry = self.0.entry(*batch.digest());
            entry.or_insert((MemberSet::default(), batch.clone())).0.insert(reporter);
        }
        Ok(())
    }

    /// Reports a rollback if one of the batches reveals it, and extends the member's locks as far as the
    /// reports go. At a fork it takes the most reported batch, which is the likeliest to reach a quorum.
    pub fn adopt_chain(&mut self, step: &mut Step) {
        self.0.retain(|_, (_, batch)| !step.is_applied(batch));
        let state = step.state();
        let mut locks = state.get_locked_chain(step.member).batches.clone();
        let is_known = |batch: &Batch| {
            locks.iter().any(|lock| lock.digest() == batch.digest())
                || state.outbox().pending().iter().any(|pending| pending.header == *batch.header())
        };
        // A thief can sign an unknown batch after a freeze, which only dishonest members then lock. The seal executes
        // every batch that may have a certificate, and its header reveals the rollback if that batch is unknown.
        let may_be_forged = !step.has_current_key()
            || self.0.values().any(|(_, batch)| has_frozen_key(step, batch.header()));
        let committee = &step.membership.committee;
        let is_evidence = |(reporters, batch): &(MemberSet, Arc<Batch>)| {
            !is_known(batch)
                && state.reveals_rollback(batch.header())
                && (!may_be_forged
                    || committee.count_members(reporters) > committee.fault_tolerance())
        };
        if self.0.values().any(is_evidence) {
            step.record(ChainRecord::ReportRollback);
        }
        if may_be_forged {
            let pending = step.state().outbox().pending();
            self.0.retain(|_, (_, batch)| pending.iter().any(|it| it.header == *batch.header()));
        }
        let known_count = locks.len();
        while let Some(child) = self.find_child(step, &locks) {
            locks.push(child);
        }
        if locks.len() > known_count {
            step.record(ChainRecord::create_lock(locks.drain(known_count..)));
        }
        let state = step.state();
        if state.outbox().is_pending_unconfirmed()
            && state.count_locked_pending_batches() < state.outbox().pending().len()
        {
            step.record(PaymentsRecord::RequeueUnlockedBatches);
        }
    }

    /// Returns the most reported batch that extends `locks` within a window.
    fn find_child(&self, step: &Step, locks: &[Arc<Batch>]) -> Option<Arc<Batch>> {
        let head_digest = step.state().cut().get_head_digest(step.member);
        let parent = locks.last().map_or(head_digest, |lock| lock.digest());
        let children = self.0.values().filter(|(_, batch)| batch.header().previous == *parent);
        let (_, child) = children.max_by_key(|(reporters, _)| reporters.len())?;
        let batches = locks.iter().chain([child]);
        let payment_count: usize = batches.map(|batch| batch.payments().iter().len()).sum();
        (locks.len() < MAX_LOCKED_HEADERS && payment_count <= MAX_LOCKED_PAYMENTS)
            .then(|| child.clone())
    }
}

/// Returns whether a frozen key is valid for `header`, whose seal therefore needs the members' claims.
fn has_frozen_key(step: &Step, header: &Header) -> bool {
    let mut changes = step.membership.roster().key_changes().iter();
    step.is_version_9_active()
        && changes.any(|it| it.account == header.payer && it.generation > header.generation())
}

/// Notes which headers of the member may still appear as a result of the rollback that it has reported.
pub(super) fn record_forgotten_range(step: &mut Step) {
    let (cut, member) = (step.state().cut(), step.member);
    let has_lock = step.state().get_lock(member).is_some();
    // A lock may be certified already, and then have a forgotten successor.
    let last_index = cut.get_index(member) + u64::from(has_lock) + 1;
    // Every later payment follows a skip of this length. Only the first skip of a generation is shorter,
    // and no forgotten payment precedes that.
    let has_session = has_lock || cut.get_head(member).is_some_and(|head| !head.header().is_seal());
    let skipped_count = if has_session { MAX_SKIPPED_SEQUENCES.into() } else { 0 };
    let end_sequence = cut.get_next_sequence(member) + skipped_count;
    step.record(ChainRecord::SetForgottenIndex(last_index));
    step.record(ChainRecord::SetForgottenEndSequence(end_sequence));
}
