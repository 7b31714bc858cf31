//! Finds out whether the member's disks are old, after all of its nodes have restarted.
//!
//! The member merges the cuts of q - 1 others, and asks them for their locks on its own chain. A
//! header of its own that its disks lack reveals a rollback, and so does a certificate with its
//! signature on a header that it has not locked. It then abstains and holds its queue. A member whose rollback nothing
//! reveals counts toward f.
//!
//! A report counts once the cut has reached its heads. Only what the reporter held at some time after
//! the query matters, so heads that it reports later do not raise that target: they may advance faster
//! than the member follows. The member's own chain is the exception, because the reported locks must
//! follow its head. That chain advances only by the few headers that the member signed before.
//! Another payer's head also counts as reached once the member has refused it for good, as it does with a
//! seal that omits a payment of its cut. It endorses nothing on that branch. The same holds for an
//! [`unfunded`] head.
//!
//! The forgotten headers that others have locked are finished before the next skip, which would
//! otherwise split the locks and need a seal.
//!
//! A restored pending batch may be from a log entry that was never committed, and a later leader may
//! have cancelled its payments. Only a lock proves that it was signed, so without one it is requeued.
//! If it was signed all the same, it is a forgotten header.

mod own_batches;
pub(super) mod unfunded;

use std::collections::BTreeMap;
use std::sync::Arc;

use kupari_types::{AccountId, Batch, HeadIndexes, MemberSet};
use rand::RngExt;

use self::own_batches::{OwnBatches, record_forgotten_range};
use crate::api::Restart;
use crate::chain::Chain;
use crate::chain::fetch_queue::{FetchReason, list_head_indexes};
use crate::chain::handler::handle_announcement;
use crate::chain::record::ChainRecord;
use crate::history::{HistoryBody, HistoryRecord};
use crate::message::{CatchUpMessage, FailurePosition, LockReport};
use crate::payments::failure_backup::{
    FailureBackup, find_copy_for_recovery, get_query_position, handle_reported_copy,
};
use crate::step::Step;
use crate::step::invalid::InvalidData;

/// How long the member waits for the remaining reports once it has enough.
const GRACE_MS: u64 = 250;
/// How long it waits for them while they can show that failed ids under a replaced key are forged.
const DISPUTE_TIMEOUT_MS: u64 = 15_000;
/// The interval at which the heads of the pending reports are requested.
const FETCH_INTERVAL_MS: u64 = 100;
const QUERY_TIMEOUT_MS: u64 = 2_000;

/// A report that does not count yet.
struct PendingReport {
    /// The reported heads that the cut has not reached, in payer order.
    heads: Vec<(AccountId, u64)>,
    /// Batches of this member, whose signatures are unverified.
    locks: Vec<Arc<Batch>>,
}

pub(crate) struct LockRecovery {
    nonce: u64,
    reporters: MemberSet,
    pending_reports: BTreeMap<AccountId, PendingReport>,
    /// The cut version that `pending_reports` were last compared with.
    checked_cut_version: u64,
    next_fetch_ms: u64,
    /// By peer: when it is asked next.
    query_ms: Vec<u64>,
    next_query_ms: u64,
    finish_ms: Option<u64>,
    dispute_deadline_ms: Option<u64>,
    own_batches: OwnBatches,
}

impl LockRecovery {
    pub fn new(step: &mut Step) -> Self {
        Self {
            nonce: step.rng.random(),
            reporters: MemberSet::from_iter([step.member]),
            pending_reports: BTreeMap::new(),
            checked_cut_version: step.cut_version(),
            next_fetch_ms: 0,
            query_ms: vec![0; step.membership.registry.account_count()],
            next_query_ms: 0,
            finish_ms: None,
            dispute_deadline_ms: None,
            own_batches: OwnBatches::default(),
        }
    }

    pub fn schedule_query(&mut self, peer: AccountId, time_ms: u64) {
        self.query_ms[peer.index()] = time_ms;
        self.next_query_ms = self.next_query_ms.min(time_ms);
    }

    pub fn handle_report(
        &mut self,
        step: &mut Step,
        chain: &mut Chain,
        failure_backup: &mut FailureBackup,
        from: AccountId,
        report: LockReport,
    ) -> Result<(), InvalidData> {
        if report.nonce != self.nonce || self.reporters.contains(from) {
            return Ok(());
        }
        handle_reported_copy(step, failure_backup, from, report.failed_ids.map(|copy| *copy))?;
        let (mut heads, locks) = (report.later_heads, report.locks);
        handle_announcement(step, chain, from, heads.clone())?;
        if locks.iter().any(|batch| batch.header().payer != step.member) {
            return Err(InvalidData("reported lock is of another payer"));
        }
        // The later report may also be the lower one, if its sender has been rolled back since.
        if let Some(earlier) = self.pending_reports.remove(&from) {
            for (payer, index) in heads.iter_mut().filter(|(payer, _)| *payer != step.member) {
                let position = earlier.heads.binary_search_by_key(payer, |&(payer, _)| payer);
                *index = position.map_or(0, |position| earlier.heads[position].1.min(*index));
            }
        }
        self.count_report(step, chain, from, PendingReport { heads, locks })
    }

    /// Counts `report` if the cut has reached its heads, and otherwise keeps it pending.
    fn count_report(
        &mut self,
        step: &Step,
        chain: &Chain,
        from: AccountId,
        mut report: PendingReport,
    ) -> Result<(), InvalidData> {
        report.heads.retain(|&(payer, index)| {
            let refused_index =
                chain.refused_indexes.get(&payer).max(chain.unfunded_indexes.get(&(from, payer)));
            let is_refused =
                payer != step.member && refused_index.is_some_and(|&refused| index <= refused);
            index > step.state().cut().get_index(payer) && !is_refused
        });
        // If the cut has passed the locks since the query, the sender may hold others above them.
        let is_lock_applied = report.locks.last().is_some_and(|batch| step.is_applied(batch));
        if !report.heads.is_empty() || is_lock_applied {
            if report.heads.is_empty() {
                let query_ms = step.now_ms() + FETCH_INTERVAL_MS;
                self.schedule_query(from, query_ms.min(self.query_ms[from.index()]));
            }
            self.pending_reports.insert(from, report);
            return Ok(());
        }
        self.own_batches.add_chain(step, from, &report.locks)?;
        self.reporters.insert(from);
        Ok(())
    }

    /// Returns whether the recovery has finished.
    pub fn advance(
        &mut self,
        step: &mut Step,
        chain: &mut Chain,
        failure_backup: &FailureBackup,
    ) -> bool {
        report_due_rollback(step);
        self.advance_pending_reports(step, chain);
        if step.poll_deadline(self.next_query_ms) {
            self.send_queries(step);
        }
        let report_count = step.membership.committee.count_members(&self.reporters);
        let has_quorum = report_count >= step.membership.committee.quorum_size();
        // No quorum of a dissolved network will return, and none answers a former member.
        if !has_quorum
            && !step.state().ledger().is_final()
            && !step.state().is_former_member(&step.membership)
        {
            return false;
        }
        let grace_ms = if has_quorum { GRACE_MS } else { QUERY_TIMEOUT_MS };
        let finish_ms = *self.finish_ms.get_or_insert(step.now_ms() + grace_ms);
        if report_count < step.membership.committee.member_count() {
            if !step.poll_deadline(finish_ms) {
                return false;
            }
            let deadline_ms =
                *self.dispute_deadline_ms.get_or_insert(step.now_ms() + DISPUTE_TIMEOUT_MS);
            if has_quorum && step.now_ms() < deadline_ms && failure_backup.has_disputed_ids(step) {
                self.finish_ms = Some(step.schedule(GRACE_MS));
                return false;
            }
        }
        chain.unfunded_indexes.clear();
        self.own_batches.adopt_chain(step);
        if step.state().is_rollback_reported() {
            record_forgotten_range(step);
        }
        self.report_restart(step);
        step.record(ChainRecord::FinishLockRecovery);
        true
    }

    /// Tells the clients that unfinished payments may be lost, because old disks need not reveal
    /// themselves. A member accepts nothing before its first header is certified, so the first start
    /// has no event. No client gets an answer about a payment before this record is committed.
    fn report_restart(&self, step: &mut Step) {
        let state = step.state();
        if state.cut().get_index(step.member) > 0 || state.is_rollback_reported() {
            let pending_count = state.outbox().iter_pending_payments().count()
                + state.outbox().iter_certified_payments().count();
            let unfinished_count = (state.outbox().queue().len() + pending_count) as u32;
            let (restart, nonce) = (Restart { unfinished_count }, self.nonce);
            step.record(HistoryRecord::AppendHistory(HistoryBody::Restarted { restart, nonce }));
        }
    }

    fn advance_pending_reports(&mut self, step: &mut Step, chain: &mut Chain) {
        let cut_version = step.cut_version();
        // A refusal does not change the cut's version.
        let has_refusals = !chain.refused_indexes.is_empty() || !chain.unfunded_indexes.is_empty();
        let is_refusal_check_due = has_refusals && step.now_ms() >= self.next_fetch_ms;
        if std::mem::replace(&mut self.checked_cut_version, cut_version) != cut_version
            || is_refusal_check_due
        {
            for (peer, report) in std::mem::take(&mut self.pending_reports) {
                if let Err(InvalidData(reason)) = self.count_report(step, chain, peer, report) {
                    step.ban(peer, reason);
                }
            }
        }
        if !self.pending_reports.is_empty() && step.poll_deadline(self.next_fetch_ms) {
            self.next_fetch_ms = step.schedule(FETCH_INTERVAL_MS);
            for (&peer, report) in &self.pending_reports {
                chain.fetch_queue.push(peer, FetchReason::Heads(report.heads.clone()));
            }
        }
    }

    fn send_queries(&mut self, step: &mut Step) {
        let (now_ms, indexes) = (step.now_ms(), list_head_indexes(step));
        let failure_end = get_query_position(step);
        self.next_query_ms = now_ms + QUERY_TIMEOUT_MS;
        for (peer, query_ms) in step.membership.registry.accounts().zip(&mut self.query_ms) {
            if self.reporters.contains(peer) || !step.peers.is_reachable(peer, now_ms) {
                continue;
            }
            if *query_ms <= now_ms {
                *query_ms = now_ms + QUERY_TIMEOUT_MS;
                step.send(
                    peer,
                    CatchUpMessage::LockQuery {
                        nonce: self.nonce,
                        indexes: indexes.clone(),
                        failure_end,
                    },
                );
            }
            self.next_query_ms = self.next_query_ms.min(*query_ms);
        }
        step.wake_at(self.next_query_ms);
    }
}

/// Reports a rollback that replication or a certificate has revealed, or resumes a reported one.
pub(crate) fn report_due_rollback(step: &mut Step) {
    if step.state().is_rollback_due() {
        step.record(ChainRecord::ReportRollback);
    } else if step.state().is_rollback_interrupted() {
        step.record(ChainRecord::ResumeRollback);
    }
}

/// Answers the query of `peer`, whose `indexes` are checked. A member answers while it is recovering
/// itself, so that a whole network can restart.
pub(crate) fn create_lock_report(
    step: &Step,
    peer: AccountId,
    nonce: u64,
    indexes: &HeadIndexes,
    failure_end: FailurePosition,
) -> LockReport {
    let state = step.state();
    let heads =
        indexes.iter_payers_ahead(state.cut()).map(|payer| (payer, state.cut().get_index(payer)));
    let locks = state.get_locked_chain(peer).batches.iter();
    LockReport {
        nonce,
        later_heads: heads.collect(),
        locks: locks.filter(|lock| lock.header().index > indexes.get(peer)).cloned().collect(),
        failed_ids: find_copy_for_recovery(step, peer, failure_end).map(Box::new),
    }
}

#[cfg(test)]
mod tests {
    use kupari_types::testing::TestNetwork;
    use kupari_types::{Cut, MAX_LOCKED_HEADERS, MAX_SKIPPED_SEQUENCES};

    use super::*;
    use crate::chain::apply::apply_certified;
    use crate::feed::record::FeedRecord;

    const REPORTER: AccountId = AccountId(1);

    fn merge_head(step: &mut Step, chain: &mut Chain, cut: &Cut, payer: AccountId) {
        _ = apply_certified(step, chain, Vec::from_iter(cut.get_entry(payer)), Vec::new()).unwrap();
    }

    #[test]
    fn report_counts_once_the_cut_reaches_the_lowest_reported_heads() {
        for reported_indexes in [[2, 9], [9, 2]] {
            let (network, payer) = (TestNetwork::new(4, 0), AccountId(3));
            let mut step = Step::from_test_network(&network);
            let chain = &mut Chain::from_test_step(&step);
            let failure_backup = &mut FailureBackup::new(&step);
            let (mut recovery, mut cut) =
                (LockRecovery::new(&mut step), Cut::new(&network.membership));
            for index in reported_indexes {
                let (nonce, later_heads) = (recovery.nonce, vec![(payer, index)]);
                let report = LockReport { nonce, later_heads, locks: Vec::new(), failed_ids: None };
                recovery.handle_report(&mut step, chain, failure_backup, REPORTER, report).unwrap();
            }
            for is_counted in [false, true] {
                network.pay(&mut cut, payer, &[]);
                merge_head(&mut step, chain, &cut, payer);
                recovery.advance(&mut step, chain, failure_backup);
                assert_eq!(recovery.reporters.contains(REPORTER), is_counted);
            }
        }
    }

    #[test]
    fn unfunded_head_counts_only_for_its_supplier_and_still_reveals_a_rollback() {
        for is_own_share in [false, true] {
            let (network, payer) = (TestNetwork::new(4, 100), AccountId(3));
            let mut step = Step::from_test_network(&network);
            let chain = &mut Chain::from_test_step(&step);
            let failure_backup = &mut FailureBackup::new(&step);
            step.begin_test_recovery();
            let (mut recovery, mut cut) =
                (LockRecovery::new(&mut step), Cut::new(&network.membership));
            network.pay(&mut cut, payer, &[]);
            let batch = network.create_batch(&cut, payer, &[(REPORTER, 101)]);
            let signers = [if is_own_share { step.member } else { payer }, REPORTER, AccountId(2)];
            let head = network.certify(&batch, &signers);
            unfunded::note_unfunded_heads(&mut step, chain, REPORTER, &[head]);
            for reporter in [REPORTER, AccountId(2)] {
                let (nonce, later_heads) = (recovery.nonce, vec![(payer, 2)]);
                let report = LockReport { nonce, later_heads, locks: Vec::new(), failed_ids: None };
                recovery.handle_report(&mut step, chain, failure_backup, reporter, report).unwrap();
                assert_eq!(recovery.reporters.contains(reporter), reporter == REPORTER);
            }
            assert_eq!(step.state().is_rollback_reported(), is_own_share);
        }
    }

    /// Starts a recovery, and ends its first step with a report of `lock` from every other member.
    fn recover_locks(
        step: &mut Step,
        chain: &mut Chain,
        failure_backup: &mut FailureBackup,
        lock: Batch,
    ) {
        step.begin_test_recovery();
        let mut recovery = LockRecovery::new(step);
        for reporter in (1..4).map(AccountId) {
            let (nonce, locks) = (recovery.nonce, vec![lock.clone().into()]);
            let report = LockReport { nonce, later_heads: Vec::new(), locks, failed_ids: None };
            recovery.handle_report(step, chain, failure_backup, reporter, report).unwrap();
        }
        assert!(recovery.advance(step, chain, failure_backup));
    }

    #[test]
    fn successor_of_an_adopted_header_restarts_the_abstention_but_is_no_new_rollback() {
        let network = TestNetwork::new(4, 100);
        let mut step = Step::from_test_network(&network);
        let chain = &mut Chain::from_test_step(&step);
        let failure_backup = &mut FailureBackup::new(&step);
        let (mut cut, member) = (Cut::new(&network.membership), step.member);
        recover_locks(&mut step, chain, failure_backup, network.pay(&mut cut, member, &[]));
        assert!(step.state().is_rollback_reported());
        merge_head(&mut step, chain, &cut, member);
        step.record(ChainRecord::SetAbstention(None));

        recover_locks(&mut step, chain, failure_backup, network.pay(&mut cut, member, &[]));
        merge_head(&mut step, chain, &cut, member);
        assert!(!step.state().is_rollback_reported());
        assert!(step.state().abstention().is_some());

        // A whole window may be forgotten. The first header after the recovery's skip is a new rollback.
        for _ in 2..MAX_LOCKED_HEADERS {
            network.pay(&mut cut, member, &[(REPORTER, 1)]);
        }
        merge_head(&mut step, chain, &cut, member);
        let skip =
            network.sign_batch(cut.create_skip_header(member, MAX_SKIPPED_SEQUENCES, [1; 16]));
        cut.apply_batch(&skip, network.certify(&skip, &[REPORTER]));
        merge_head(&mut step, chain, &cut, member);
        assert!(!step.state().is_rollback_reported());
        network.pay(&mut cut, member, &[(REPORTER, 1)]);
        merge_head(&mut step, chain, &cut, member);
        assert!(step.state().is_rollback_reported());
    }

    #[test]
    fn restart_changes_neither_the_grace_for_repeatable_events_nor_its_limit() {
        let network = TestNetwork::new(4, 100);
        let mut step = Step::from_test_network(&network);
        let chain = &mut Chain::from_test_step(&step);
        let failure_backup = &mut FailureBackup::new(&step);
        let (mut cut, member) = (Cut::new(&network.membership), step.member);
        recover_locks(&mut step, chain, failure_backup, network.pay(&mut cut, member, &[]));
        for (payer, is_repeatable) in [(REPORTER, true), (AccountId(2), false)] {
            network.pay(&mut cut, payer, &[(member, 5)]);
            merge_head(&mut step, chain, &cut, payer);
            step.begin_test_recovery();
            assert_eq!(step.state().may_repeat_next_event(payer), is_repeatable);
            step.record(FeedRecord::LimitRepeatableEvents);
        }
    }

    #[test]
    fn report_whose_lock_is_applied_counts_only_with_the_next_lock() {
        let network = TestNetwork::new(4, 0);
        let mut step = Step::from_test_network(&network);
        let chain = &mut Chain::from_test_step(&step);
        let failure_backup = &mut FailureBackup::new(&step);
        let (mut recovery, member) = (LockRecovery::new(&mut step), step.member);
        let mut cut = Cut::new(&network.membership);
        let applied_lock = network.pay(&mut cut, member, &[]);
        merge_head(&mut step, chain, &cut, member);
        for (lock, expected_count) in [(applied_lock, 0), (network.pay(&mut cut, member, &[]), 1)] {
            let (nonce, locks) = (recovery.nonce, vec![lock.into()]);
            let report = LockReport { nonce, later_heads: Vec::new(), locks, failed_ids: None };
            recovery.handle_report(&mut step, chain, failure_backup, REPORTER, report).unwrap();
            assert_eq!(recovery.reporters.len(), 1 + expected_count);
            assert_eq!(recovery.own_batches.0.len(), expected_count);
        }
    }
}
