//! Ends abstentions: the member's own, and those of others on the member's chain.
//!
//! A member abstains on a payer until that payer's head names a block after the rollback. It asks
//! the ledger which block that is, and then every payer to name it.
//!
//! The ledger signs a height only after its mirror has confirmed it. So no header that the member has
//! endorsed names a later block, and no other member has to confirm the answer.

use std::collections::{BTreeMap, VecDeque};

use kupari_types::MemberId;
use kupari_types::ledger::HeightAnswer;
use rand::RngExt;

use crate::Effect;
use crate::chain::record::ChainRecord;
use crate::message::ChainMessage;
use crate::safety::Abstention;
use crate::step::context::Context;

/// The gossip intervals within which a running honest payer names a block that a quorum names.
const GRACE_INTERVAL_COUNT: usize = 10;
/// The gossip intervals for which a request to name a block shows that its sender abstains.
const REQUEST_LIFETIME_INTERVAL_COUNT: u64 = 5;

/// Asks for what the member's own abstention waits for.
#[derive(Default)]
pub(crate) struct Abstainer {
    query: Option<HeightQuery>,
    next_request_ms: u64,
}

/// The question which block was the latest at the rollback.
struct HeightQuery {
    /// Drawn after the rollback.
    nonce: u64,
    ledger_height: Option<u64>,
}

impl HeightQuery {
    /// Returns the ledger's answer, unless the member knows of a later block, which both copies have lost.
    fn find_confirmed_height(&self, context: &Context) -> Option<u64> {
        let state = context.state();
        self.ledger_height.filter(|&height| {
            state.ledger().height <= height
                && context
                    .committee
                    .members()
                    .all(|payer| state.cut().get_block_height(payer) <= height)
        })
    }
}

impl Abstainer {
    pub fn handle_height(&mut self, answer: &HeightAnswer) {
        if let Some(query) = self.query.as_mut().filter(|query| query.nonce == answer.nonce) {
            query.ledger_height = query.ledger_height.max(Some(answer.height));
        }
    }

    /// Returns what keeps the member from knowing the ledger's height after its rollback.
    pub fn find_height_blocker(&self) -> Option<String> {
        Some(match self.query.as_ref()?.ledger_height {
            Some(height) => format!("a ledger that has not lost the blocks after {height}"),
            None => "the ledger's current height".to_owned(),
        })
    }

    pub fn advance(&mut self, context: &mut Context) {
        let Some(abstention) = context.state().abstention() else { return };
        if context.committee.quorum_size() == context.committee.member_count() {
            // No header could be certified. Such a committee tolerates no Byzantine member, so the
            // other members' locks are enough.
            return context.record(ChainRecord::SetAbstention(None));
        }
        self.query.take_if(|_| abstention != Abstention::AwaitingHeight);
        if let Some(height) =
            self.query.as_ref().and_then(|query| query.find_confirmed_height(context))
        {
            self.query = None;
            context.wake_at(self.next_request_ms);
            return context.record(ChainRecord::SetAbstention(Some(Abstention::Through(height))));
        }
        if !context.poll_deadline(self.next_request_ms) {
            return;
        }
        self.next_request_ms = context.schedule(context.tuning.gossip_ms);
        match abstention {
            Abstention::AwaitingHeight => {
                let create_query =
                    || HeightQuery { nonce: context.rng.random(), ledger_height: None };
                let nonce = self.query.get_or_insert_with(create_query).nonce;
                context.effects.push(Effect::QueryLedgerHeight { nonce });
            }
            Abstention::Through(height) if height < get_nameable_height(context) => {
                for payer in context.state().iter_abstained_payers().collect::<Vec<_>>() {
                    context.send(payer, ChainMessage::NameBlock { height: height + 1 });
                }
            }
            Abstention::Through(_) => {}
        }
    }
}

/// Iterates over the connected payers on which the member abstains. An offline one needs no vote.
pub(crate) fn iter_awaited_payers(context: &Context) -> impl Iterator<Item = MemberId> {
    context.state().iter_abstained_payers().filter(|&payer| context.peers.is_connected(payer))
}

/// Returns whether the member abstains on a payer that is expected to name a later block soon.
/// Once the request is overdue, up to f other payers count as ignoring it.
pub(crate) fn is_abstention_ending(context: &Context) -> bool {
    let (state, committee) = (context.state(), &context.committee);
    let grace_ms = GRACE_INTERVAL_COUNT as u64 * context.tuning.gossip_ms;
    // The first block after the rollback can be named once the second exists.
    let block_count = 2 + grace_ms.div_ceil(committee.genesis().parameters.block_interval_ms);
    let is_overdue = (state.get_abstention_height())
        .is_some_and(|height| state.ledger().height.saturating_sub(height) >= block_count);
    let ignored_count = if is_overdue { committee.fault_tolerance() } else { 0 };
    iter_awaited_payers(context).any(|payer| payer == context.member)
        || iter_awaited_payers(context).count() > ignored_count
}

/// Chooses the block that the member's headers name.
///
/// An endorser that has not seen a header's block cannot endorse it. So payers name a later block
/// only on request, and payments go on while members are cut off from the ledger.
#[derive(Default)]
pub(crate) struct NamedBlocks {
    requested_height: u64,
    /// By sender, the height and the expiry time of its latest request. Only the status uses them.
    requests: BTreeMap<MemberId, (u64, u64)>,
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
pub(crate) fn handle_block_request(context: &mut Context, from: MemberId, height: u64) {
    let expiry_ms = context.now_ms() + REQUEST_LIFETIME_INTERVAL_COUNT * context.tuning.gossip_ms;
    context.named_blocks.requests.insert(from, (height, expiry_ms));
    if height <= get_nameable_height(context) {
        context.named_blocks.requested_height = context.named_blocks.requested_height.max(height);
    }
}

/// Returns the members that say that they abstain on this one, if the other connected members are no quorum.
pub(crate) fn find_blocking_abstainers(context: &Context) -> Option<Vec<MemberId>> {
    let named_height = context.state().cut().get_block_height(context.member);
    let abstainers =
        context.named_blocks.requests.iter().filter(|&(&peer, &(height, expiry_ms))| {
            named_height < height
                && context.now_ms() < expiry_ms
                && context.peers.is_connected(peer)
        });
    let abstainers = Vec::from_iter(abstainers.map(|(&peer, _)| peer));
    let voter_count = context.peers.connected_count() - abstainers.len();
    (!abstainers.is_empty() && voter_count < context.committee.quorum_size()).then_some(abstainers)
}

pub(crate) fn sample_named_blocks(context: &mut Context) {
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

#[cfg(test)]
mod tests {
    use kupari_types::ledger::AccountStatus::{Active, Closed};
    use kupari_types::testing::TestNetwork;

    use super::*;

    #[test]
    fn status_waits_for_neither_offline_nor_overdue_payers() {
        let mut context = Context::from_test_network(&TestNetwork::new(4, 0));
        context.record(ChainRecord::SetAbstention(Some(Abstention::Through(0))));
        context.peers.set_connected(MemberId(2), true);
        assert_eq!(Vec::from_iter(iter_awaited_payers(&context)), [MemberId(0), MemberId(2)]);
        for (height, status, expected) in
            [(1, Closed, true), (500, Active, true), (501, Closed, false)]
        {
            let mut view = context.state().ledger().as_ref().clone();
            (view.height, view.accounts[0].status) = (height, status);
            context.record(ChainRecord::ObserveView(view.into()));
            assert_eq!(is_abstention_ending(&context), expected, "height {height}");
        }
    }

    #[test]
    fn ledger_height_counts_only_with_the_nonce_and_without_a_later_known_block() {
        let mut context = Context::from_test_network(&TestNetwork::new(4, 0));
        let mut abstainer = Abstainer::default();
        context.record(ChainRecord::ReportRollback);
        abstainer.advance(&mut context);
        let nonce = abstainer.query.as_ref().unwrap().nonce;
        let mut view = context.state().ledger().as_ref().clone();
        view.height = 20;
        context.record(ChainRecord::ObserveView(view.into()));
        for (nonce, height, expected) in [
            (nonce ^ 1, 30, Abstention::AwaitingHeight),
            (nonce, 5, Abstention::AwaitingHeight),
            (nonce, 21, Abstention::Through(21)),
        ] {
            abstainer.handle_height(&HeightAnswer { nonce, height });
            abstainer.advance(&mut context);
            assert_eq!(context.state().abstention(), Some(expected));
        }
    }

    #[test]
    fn abstainers_block_a_payer_while_the_other_members_are_no_quorum() {
        let mut context = Context::from_test_network(&TestNetwork::new(4, 0));
        let peers = [1, 2, 3].map(MemberId);
        peers.into_iter().for_each(|peer| context.peers.set_connected(peer, true));
        for (peer, expected) in [(peers[0], None), (peers[1], Some(peers[..2].to_vec()))] {
            handle_block_request(&mut context, peer, 1);
            assert_eq!(find_blocking_abstainers(&context), expected);
        }
        context.now.monotonic_ms += REQUEST_LIFETIME_INTERVAL_COUNT * context.tuning.gossip_ms;
        assert_eq!(find_blocking_abstainers(&context), None);
    }
}
