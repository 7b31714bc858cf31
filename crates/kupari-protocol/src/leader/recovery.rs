//! Relearns the member's locks when all of its disks may be a restored backup.
//!
//! Whatever the member endorsed and forgot matters only if it is, or becomes, certified. A header
//! that has a certificate is locked or applied at q members. Among any q - 1 other members, at
//! least one is such a member and honest, counting this one toward f. So after it has merged the
//! cuts and adopted the locks of q - 1 others, the member endorses no header that conflicts with a certified header.

use std::collections::BTreeMap;
use std::sync::Arc;

use kupari_types::{Batch, Digest, MemberId, MemberSet};
use rand::RngExt;

use super::catch_up::{handle_announcement, list_head_indexes};
use super::context::Context;
use super::invalid::{InvalidData, check_payer_order};
use crate::message::{LockReport, MAX_PEER_MESSAGE_BYTES, PeerMessage, Summary};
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
        if handle_announcement(context, from, report.later_heads)? {
            self.schedule_query(from, context.now_ms() + REQUERY_MS);
            return Ok(());
        }
        let mut locks = report.locks;
        check_payer_order(context, locks.iter().map(|batch| batch.header().payer))?;
        locks.retain(|batch| {
            let slot = context.state().get_lock_slot(batch.header().payer);
            !context.is_applied(batch)
                && slot.contested_by.is_none()
                && slot.batch.as_ref().is_none_or(|lock| lock.digest() != batch.digest())
        });
        if locks.iter().any(|batch| context.state().cut().check_extension(batch).is_err())
            || !Batch::verify_signatures(&context.committee, locks.iter().map(Arc::as_ref))
        {
            return Err(InvalidData("invalid lock in a report"));
        }
        for batch in locks {
            if batch.header().payer == context.member {
                let entry = self.own_batches.entry(*batch.digest());
                entry.or_insert((MemberSet::default(), batch)).0.insert(from);
            } else {
                adopt_lock(context, batch);
            }
        }
        if report.is_truncated {
            self.schedule_query(from, context.now_ms() + REQUERY_MS);
        } else {
            self.reporters.insert(from);
        }
        Ok(())
    }

    /// Returns whether the recovery has finished.
    pub fn advance(&mut self, context: &mut Context) -> bool {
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
        let mut own_batches: Vec<_> = std::mem::take(&mut self.own_batches).into_values().collect();
        own_batches.sort_by_key(|(reporters, _)| reporters.len());
        for (_, batch) in own_batches.into_iter().rev() {
            if !context.is_applied(&batch) {
                adopt_lock(context, batch);
            }
        }
        context.record(Record::FinishLockRecovery);
        true
    }

    fn send_queries(&mut self, context: &mut Context) {
        let (now_ms, summary) = (context.now_ms(), create_summary(context));
        self.next_query_ms = now_ms + QUERY_TIMEOUT_MS;
        for (peer, query_ms) in context.committee.members().zip(&mut self.query_ms) {
            if self.reporters.contains(peer) || !context.peers.is_reachable(peer, now_ms) {
                continue;
            }
            if *query_ms <= now_ms {
                *query_ms = now_ms + QUERY_TIMEOUT_MS;
                context.send(
                    peer,
                    PeerMessage::LockQuery { nonce: self.nonce, summary: summary.clone() },
                );
            }
            self.next_query_ms = self.next_query_ms.min(*query_ms);
        }
        context.wake_at(self.next_query_ms);
    }
}

fn create_summary(context: &Context) -> Summary {
    let get_digest = |payer| context.state().get_lock(payer).map(|lock| *lock.digest());
    let locks = context.committee.members().map(get_digest).collect();
    Summary { indexes: list_head_indexes(context), locks }
}

/// Adopts a verified `batch` that extends its payer's head. An existing lock is never replaced.
fn adopt_lock(context: &mut Context, batch: Arc<Batch>) {
    match context.state().get_lock(batch.header().payer).cloned() {
        None => context.record_lazily(Record::create_lock([batch])),
        Some(lock) => {
            context.check_double_spend(lock.signed(), batch.signed());
            context.record_lazily(Record::Contest(batch.signed().clone()));
        }
    }
}

/// Answers a query with a checked `summary`. A member answers while it is recovering itself, so
/// that a whole network can restart.
pub(super) fn create_lock_report(context: &Context, nonce: u64, summary: &Summary) -> LockReport {
    let state = context.state();
    let mut report =
        LockReport { nonce, later_heads: Vec::new(), locks: Vec::new(), is_truncated: false };
    let mut byte_count = 0;
    for payer in context.committee.members() {
        let (peer_index, index) = (summary.indexes[payer.index()], state.cut().get_index(payer));
        if index > peer_index {
            report.later_heads.push((payer, index));
        }
        let Some(lock) = state.get_lock(payer).filter(|_| index >= peer_index) else { continue };
        if summary.locks[payer.index()] != Some(*lock.digest()) {
            byte_count += lock.estimate_size();
            report.is_truncated = byte_count > MAX_PEER_MESSAGE_BYTES / 2;
            report.locks.extend(Some(lock.clone()).filter(|_| !report.is_truncated));
        }
    }
    report
}
