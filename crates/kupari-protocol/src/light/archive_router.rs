//! Passes the work of a member's archive to the nodes that have one.
//!
//! Each node has its own. The leader acknowledges what it has synced itself, and copies it to its siblings without
//! waiting, so that a failover hides nothing. A sibling that was down lacks some items, so a reader may also ask
//! the nodes that do not lead.

use std::sync::Arc;

use kupari_types::AccountId;
use kupari_types::encoding::get_encoded_size;
use kupari_types::ledger::ReplicaId;

use super::archive::ArchiveTask;
use super::homes::is_archive;
use super::message::{LightMessage, Query, QueryReply, ReplyBody, StoreRequest};
use crate::step::Step;
use crate::{Effect, SiblingMessage};

/// The links between siblings also carry the log, so the archives get this rate, and a burst of one second.
const SIBLING_BYTES_PER_MS: u64 = 4 << 10;
const BURST_MS: u64 = 1_000;
/// The least time between two messages with copies, each of which wakes the siblings.
const COPY_INTERVAL_MS: u64 = 50;
/// What a query costs before the size of its answer is known.
const QUERY_BYTES: usize = 64 << 10;

#[derive(Default)]
pub(crate) struct ArchiveRouter {
    pub siblings: Vec<ReplicaId>,
    /// For every sibling.
    copies: Vec<ArchiveTask>,
    next_copy_ms: u64,
    /// The bytes that the siblings' links have carried, or the allowance that they have left unused.
    used_bytes: u64,
}

impl ArchiveRouter {
    /// Takes a `request` that the member `from` has forwarded.
    pub(super) fn store_items(
        &mut self,
        step: &mut Step,
        from: AccountId,
        request: Arc<StoreRequest>,
    ) {
        if !request.payer.is_light() || !is_archive(&step.membership, request.payer, step.member) {
            return;
        }
        let head = step.state().cut().get_head(request.payer).cloned();
        if !request.items.is_empty() && self.has_allowance(step) {
            let copy =
                ArchiveTask::Store { from: None, request: request.clone(), head: head.clone() };
            self.used_bytes += get_encoded_size(&copy) as u64;
            self.copies.push(copy);
        }
        step.effects.push(Effect::Archive(ArchiveTask::Store { from: Some(from), request, head }));
    }

    /// Takes a `query` that the member `from` has sent or forwarded.
    pub(super) fn answer_query(&mut self, step: &mut Step, from: AccountId, query: Query) {
        if !query.get_payer().is_light() {
            return;
        }
        let head = step.state().cut().get_head(query.get_payer()).cloned();
        let task = ArchiveTask::Answer { from, query, head };
        let sibling =
            query.node_offset.checked_sub(1).and_then(|it| self.siblings.get(it as usize));
        step.effects.push(match sibling.copied().filter(|_| self.has_allowance(step)) {
            Some(to) => {
                self.used_bytes += QUERY_BYTES as u64;
                Effect::SendSibling { to, message: SiblingMessage::ArchiveTasks(vec![task]) }
            }
            None => Effect::Archive(task),
        });
    }

    /// Sends the `reply` of the archive of `sibling`, or else of this node's.
    pub fn send_reply(
        &mut self,
        step: &mut Step,
        sibling: Option<ReplicaId>,
        to: AccountId,
        mut reply: QueryReply,
    ) {
        if sibling.is_some() {
            self.used_bytes += get_encoded_size(&reply).saturating_sub(QUERY_BYTES) as u64;
        }
        if let ReplyBody::Stored(ack) = &mut reply.body {
            ack.sign(step, reply.requester);
        }
        step.send(to, LightMessage::Reply(QueryReply { source: step.member, ..reply }));
    }

    pub(super) fn flush_tasks(&mut self, step: &mut Step) {
        if !self.copies.is_empty() && step.poll_deadline(self.next_copy_ms) {
            self.next_copy_ms = step.now_ms() + COPY_INTERVAL_MS;
            let message = SiblingMessage::ArchiveTasks(std::mem::take(&mut self.copies));
            let create_effect = |&to| Effect::SendSibling { to, message: message.clone() };
            step.effects.extend(self.siblings.iter().map(create_effect));
        }
    }

    fn has_allowance(&mut self, step: &Step) -> bool {
        self.used_bytes = self.used_bytes.max(step.now_ms() * SIBLING_BYTES_PER_MS);
        !self.siblings.is_empty()
            && self.used_bytes < (step.now_ms() + BURST_MS) * SIBLING_BYTES_PER_MS
    }
}
