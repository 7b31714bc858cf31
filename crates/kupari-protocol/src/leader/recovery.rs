//! Finds out whether the member's disks are old, after all of its nodes have restarted.
//!
//! The member merges the cuts of q - 1 others, and asks them for their locks on its own chain. A
//! header of its own that its disks lack reveals a rollback, and so does a certificate with its
//! signature on a header that it has not locked. It then abstains and holds its queue. A member whose rollback nothing
//! reveals counts toward f.
//!
//! A forgotten header that others have locked is finished before the next skip, which would
//! otherwise split the locks and need a seal.
//!
//! A restored pending batch may be from a log entry that was never committed, and a later leader may
//! have cancelled its payments. Only a lock proves that it was signed, so without one it is requeued.
//! If it was signed all the same, it is a forgotten header.

use std::collections::BTreeMap;
use std::sync::Arc;

use kupari_types::{Batch, Digest, MemberId, MemberSet};
use rand::RngExt;

use super::catch_up::{handle_announcement, list_head_indexes};
use super::context::Context;
use super::failure_backup::{find_copy_for_recovery, recover_failed_ids};
use super::invalid::InvalidData;
use crate::message::{FailurePosition, LockReport, PeerMessage};
use crate::state::Record;

/// How long the member waits for the remaining reports once it has enough.
const GRACE_MS: u64 = 250;
/// The delay before asking again a peer whose report was ahead of the cut.
const REQUERY_MS: u64 = 100;
const QUERY_TIMEOUT_MS: u64 = 2_000;

pub(super) struct LockRecovery {
    nonce: u64,
    reporters: MemberSet,
    /// By peer: when it is asked next.
    query_ms: Vec<u64>,
    next_query_ms: u64,
    finish_ms: Option<u64>,
    /// The member's own forgotten headers, with their reporters. It adopts the most reported one,
    /// which is the likeliest to reach a quorum.
    own_batches: BTreeMap<Digest, (MemberSet, Arc<Batch>)>,
}

impl LockRecovery {
    pub fn new(context: &mut Context) -> Self {
        Self {
            nonce: context.rng.random(),
            reporters: MemberSet::from_iter([context.member]),
            query_ms: vec![0; context.committee.member_count()],
            next_query_ms: 0,
            finish_ms: None,
            own_batches: BTreeMap::new(),
        }
    }

    pub fn schedule_query(&mut self, peer: MemberId, time_ms: u64) {
        self.query_ms[peer.index()] = time_ms;
        self.next_query_ms = self.next_query_ms.min(time_ms);
    }

    pub fn handle_report(
        &mut self,
        context: &mut Context,
        from: MemberId,
        report: LockReport,
    ) -> Result<(), InvalidData> {
        if report.nonce != self.nonce || self.reporters.contains(from) {
            return Ok(());
        }
        report.failed_ids.map_or(Ok(()), |copy| recover_failed_ids(context, *copy))?;
        if handle_announcement(context, from, report.later_heads)? {
            self.schedule_query(from, context.now_ms() + REQUERY_MS);
            return Ok(());
        }
        if let Some(batch) = report.lock {
            if batch.header().payer != context.member || !batch.signed().verify(&context.committee)
            {
                return Err(InvalidData("reported lock is not signed by this member"));
            }
            if context.state().cut().check_extension(&batch).is_ok() {
                let entry = self.own_batches.entry(*batch.digest());
                entry.or_insert((MemberSet::default(), batch)).0.insert(from);
            }
        }
        self.reporters.insert(from);
        Ok(())
    }

    /// Returns whether the recovery has finished.
    pub fn advance(&mut self, context: &mut Context) -> bool {
        report_due_rollback(context);
        if context.poll_deadline(self.next_query_ms) {
            self.send_queries(context);
        }
        let report_count = self.reporters.len();
        if report_count < context.committee.quorum_size() {
            return false;
        }
        let finish_ms = *self.finish_ms.get_or_insert(context.now_ms() + GRACE_MS);
        if report_count < context.committee.member_count() && !context.poll_deadline(finish_ms) {
            return false;
        }
        self.adopt_own_batch(context);
        context.record(Record::FinishLockRecovery);
        true
    }

    fn adopt_own_batch(&mut self, context: &mut Context) {
        self.own_batches.retain(|_, (_, batch)| !context.is_applied(batch));
        let lock = context.state().get_lock(context.member).cloned();
        let pending = context.state().outbox().pending();
        let known_headers =
            [lock.as_deref().map(Batch::header), pending.map(|pending| &pending.header)];
        if self
            .own_batches
            .values()
            .any(|(_, batch)| !known_headers.contains(&Some(batch.header())))
        {
            context.record(Record::ReportRollback);
        }
        let most_reported = self.own_batches.values().max_by_key(|(reporters, _)| reporters.len());
        if let Some((_, batch)) = most_reported.filter(|_| lock.is_none()) {
            context.record(Record::create_lock([batch.clone()]));
        } else if lock.is_none() && context.state().outbox().is_pending_unconfirmed() {
            context.record(Record::RequeueBatch);
        }
    }

    fn send_queries(&mut self, context: &mut Context) {
        let (now_ms, indexes) = (context.now_ms(), list_head_indexes(context));
        let failure_end = context.state().get_failure_log(context.member).end;
        self.next_query_ms = now_ms + QUERY_TIMEOUT_MS;
        for (peer, query_ms) in context.committee.members().zip(&mut self.query_ms) {
            if self.reporters.contains(peer) || !context.peers.is_reachable(peer, now_ms) {
                continue;
            }
            if *query_ms <= now_ms {
                *query_ms = now_ms + QUERY_TIMEOUT_MS;
                context.send(
                    peer,
                    PeerMessage::LockQuery {
                        nonce: self.nonce,
                        indexes: indexes.clone(),
                        failure_end,
                    },
                );
            }
            self.next_query_ms = self.next_query_ms.min(*query_ms);
        }
        context.wake_at(self.next_query_ms);
    }
}

/// Reports a rollback that replication or a certificate has revealed, or resumes a reported one.
pub(super) fn report_due_rollback(context: &mut Context) {
    if context.state().is_rollback_due() {
        context.record(Record::ReportRollback);
    } else if context.state().is_rollback_interrupted() {
        context.record(Record::ResumeRollback);
    }
}

/// Answers the query of `peer`, whose `indexes` are checked. A member answers while it is recovering
/// itself, so that a whole network can restart.
pub(super) fn create_lock_report(
    context: &Context,
    peer: MemberId,
    nonce: u64,
    indexes: &[u64],
    failure_end: FailurePosition,
) -> LockReport {
    let state = context.state();
    let heads = context.committee.members().map(|payer| (payer, state.cut().get_index(payer)));
    let mut locks = state.get_locked_chain(peer).batches.iter();
    LockReport {
        nonce,
        later_heads: heads.filter(|&(payer, index)| index > indexes[payer.index()]).collect(),
        lock: locks.find(|lock| lock.header().index > indexes[peer.index()]).cloned(),
        failed_ids: find_copy_for_recovery(context, peer, failure_end).map(Box::new),
    }
}
