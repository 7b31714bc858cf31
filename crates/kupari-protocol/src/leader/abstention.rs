//! Ends abstentions: the member's own, and those of others on the member's chain.
//!
//! A member abstains on a payer until that payer's head names a block after the rollback. It asks
//! the ledger which block that is, and then every payer to name it. Nothing here affects safety.

use std::collections::VecDeque;

use kupari_types::ledger::HeightAnswer;
use rand::RngExt;

use super::context::Context;
use crate::Effect;
use crate::message::PeerMessage;
use crate::safety::Abstention;
use crate::state::Record;

/// The gossip intervals within which a running honest payer names a block that a quorum names.
const GRACE_INTERVAL_COUNT: usize = 10;

/// Asks for what the member's own abstention waits for.
#[derive(Default)]
pub(super) struct Abstainer {
    /// The nonce of the outstanding query, which was drawn after the rollback.
    nonce: Option<u64>,
    next_request_ms: u64,
}

impl Abstainer {
    pub fn handle_height(&mut self, context: &mut Context, answer: &HeightAnswer) {
        if self.nonce.take_if(|nonce| *nonce == answer.nonce).is_some()
            && context.state().abstention() == Some(Abstention::AwaitingHeight)
        {
            context.record(Record::SetAbstention(Some(Abstention::Through(answer.height))));
        }
    }

    pub fn advance(&mut self, context: &mut Context) {
        let Some(abstention) = context.state().abstention() else { return };
        if context.committee.quorum_size() == context.committee.member_count() {
            // No header could be certified. Such a committee tolerates no Byzantine member, so the
            // other members' locks are enough.
            return context.record(Record::SetAbstention(None));
        }
        if !context.poll_deadline(self.next_request_ms) {
            return;
        }
        self.next_request_ms = context.schedule(context.tuning.gossip_ms);
        match abstention {
            Abstention::AwaitingHeight => {
                let nonce = *self.nonce.get_or_insert_with(|| context.rng.random());
                context.effects.push(Effect::QueryLedgerHeight { nonce });
            }
            Abstention::Through(height) if height < get_nameable_height(context) => {
                for payer in context.state().iter_abstained_payers().collect::<Vec<_>>() {
                    context.send(payer, PeerMessage::NameBlock { height: height + 1 });
                }
            }
            Abstention::Through(_) => {}
        }
    }
}

/// Chooses the block that the member's headers name.
///
/// An endorser that has not seen a header's block cannot endorse it. So payers name a later block
/// only on request, and payments go on while members are cut off from the ledger.
#[derive(Default)]
pub(super) struct NamedBlocks {
    requested_height: u64,
    /// The block that a quorum of heads named at each of the latest intervals, oldest first.
    quorum_heights: VecDeque<u64>,
    next_sample_ms: u64,
}

impl NamedBlocks {
    /// Returns the least block that the member's next header names.
    pub fn get_target_height(&self) -> u64 {
        self.requested_height.max(self.quorum_heights.back().copied().unwrap_or(0))
    }

    /// Returns whether a head that names `block_height` has ignored requests that a quorum has met.
    /// Members may abstain on it for good, and refuse every bundle that has a batch of its payer.
    pub fn is_outdated(&self, block_height: u64) -> bool {
        self.quorum_heights.len() == GRACE_INTERVAL_COUNT && block_height < self.quorum_heights[0]
    }
}

/// Takes a request to name the block at `height`. Any number of them cost one header per block.
pub(super) fn handle_block_request(context: &mut Context, height: u64) {
    if height <= get_nameable_height(context) {
        context.named_blocks.requested_height = context.named_blocks.requested_height.max(height);
    }
}

pub(super) fn sample_named_blocks(context: &mut Context) {
    if !context.poll_deadline(context.named_blocks.next_sample_ms) {
        return;
    }
    context.named_blocks.next_sample_ms = context.schedule(context.tuning.gossip_ms);
    let (committee, cut) = (&context.committee, context.state().cut());
    let mut heights: Vec<_> =
        committee.members().map(|payer| cut.get_block_height(payer)).collect();
    let rank = committee.member_count() - committee.quorum_size();
    let samples = &mut context.named_blocks.quorum_heights;
    if samples.len() == GRACE_INTERVAL_COUNT {
        samples.pop_front();
    }
    samples.push_back(*heights.select_nth_unstable(rank).1);
}

/// The ledger may fail before a quorum has seen its latest block, so that one is never named.
fn get_nameable_height(context: &Context) -> u64 {
    context.state().ledger().height.saturating_sub(1)
}
