//! Ends abstentions: the member's own, and those of others on the member's chain.
//!
//! A member abstains on a payer until that payer's head names a block after the rollback. It asks
//! the ledger which block that is, and then every payer to name it.
//!
//! The ledger signs a height only after its mirror has confirmed it. So no header that the member has
//! endorsed names a later block. In case both copies are old, it also answers only once a quorum of other members has followed it since its start.
//!
//! An offline member or an idle light account names no block. For those the member requests a handover that keeps
//! the committee. Its reports retire every epoch that the member can have signed before, which ends the whole abstention.

use kupari_types::AccountId;
use kupari_types::ledger::{DEMAND_BLOCK_COUNT, HeightAnswer, Transaction};
use rand::RngExt;

use crate::Effect;
use crate::chain::Chain;
use crate::chain::named_blocks::{GRACE_INTERVAL_COUNT, get_nameable_height};
use crate::chain::record::ChainRecord;
use crate::message::ChainMessage;
use crate::safety::Abstention;
use crate::step::Step;

/// How long after a rollback the status waits for a handover. That covers one with a demanded seal.
const HANDOVER_BLOCK_COUNT: u64 = 4 * DEMAND_BLOCK_COUNT;

/// Asks for what the member's own abstention waits for.
#[derive(Default)]
pub(crate) struct Abstainer {
    query: Option<HeightQuery>,
    next_request_ms: u64,
    /// The height and the number of connected members for which the member has decided whether it needs a handover.
    checked: (u64, usize),
    /// The height at the latest request for a handover.
    request_height: u64,
    /// Whether the abstention waits for a handover that the other members can finish.
    is_handover_expected: bool,
}

/// The question which block was the latest at the rollback.
struct HeightQuery {
    /// Drawn after the rollback.
    nonce: u64,
    ledger_height: Option<u64>,
}

impl HeightQuery {
    /// Returns the ledger's answer, unless the member knows of a later block, which both copies have lost.
    fn find_confirmed_height(&self, step: &Step) -> Option<u64> {
        let state = step.state();
        self.ledger_height.filter(|&height| {
            state.ledger().height <= height
                && state
                    .cut()
                    .iter_payers()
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
            None => "the ledger's current height, which a quorum of other members must have reached since its start".to_owned(),
        })
    }

    /// Returns whether the member abstains on an absent payer, and a handover should end that soon.
    pub fn is_awaiting_handover(&self, step: &Step) -> bool {
        self.is_handover_expected
            && count_abstained_blocks(step).is_some_and(|it| it < HANDOVER_BLOCK_COUNT)
    }

    /// Requests a handover after each block, while the member abstains on a payer that names no block.
    pub fn request_handover(&mut self, step: &mut Step, chain: &Chain) {
        let (view, membership) = (step.state().ledger(), &step.membership);
        let inputs = (view.height, step.peers.connected_count());
        if std::mem::replace(&mut self.checked, inputs) == inputs {
            return;
        }
        // Connections take a moment after a restart.
        let block_count = count_abstained_blocks(step).filter(|&count| count >= 2);
        let is_overdue = block_count >= Some(compute_grace_block_count(step));
        let is_absent = |payer: AccountId| payer.is_light() || !step.peers.is_connected(payer);
        let other_count = step.peers.connected_peer_count();
        if block_count.is_none() || other_count < membership.committee.quorum_size() {
            self.is_handover_expected = false;
            return;
        }
        let (voter, governance) = (chain.get_voter(step), &view.governance);
        let has_absent_payer = voter.iter_abstained_chains().any(is_absent);
        let is_needed =
            has_absent_payer || is_overdue && voter.iter_abstained_chains().next().is_some();
        let is_due =
            is_needed && governance.can_request_handover(membership, step.member, view.height + 1);
        self.is_handover_expected =
            has_absent_payer && (is_due || governance.is_handover_under_way(membership));
        if is_due && std::mem::replace(&mut self.request_height, view.height) != view.height {
            step.effects.push(Effect::SubmitTransaction(Transaction::RequestHandover));
        }
    }

    pub fn advance(&mut self, step: &mut Step) {
        let Some(abstention) = step.state().abstention() else { return };
        let committees = step.membership.get_latest_committees();
        if committees
            .iter()
            .all(|it| it.fault_tolerance() == 0 && it.quorum_size() == it.member_count())
        {
            // No header could be certified. Such a committee tolerates no Byzantine member, so the
            // other members' locks are enough.
            return step.record(ChainRecord::SetAbstention(None));
        }
        self.query.take_if(|_| abstention != Abstention::AwaitingHeight);
        if let Some(height) =
            self.query.as_ref().and_then(|query| query.find_confirmed_height(step))
        {
            self.query = None;
            step.wake_at(self.next_request_ms);
            return step.record(ChainRecord::SetAbstention(Some(Abstention::Through(height))));
        }
        if !step.poll_deadline(self.next_request_ms) {
            return;
        }
        self.next_request_ms = step.schedule(step.tuning.gossip_ms);
        match abstention {
            Abstention::AwaitingHeight => {
                let create_query = || HeightQuery { nonce: step.rng.random(), ledger_height: None };
                let nonce = self.query.get_or_insert_with(create_query).nonce;
                step.effects.push(Effect::QueryConfirmedLedgerHeight { nonce });
            }
            Abstention::Through(height) if height < get_nameable_height(step) => {
                for payer in step.state().iter_abstained_payers().collect::<Vec<_>>() {
                    step.send(payer, ChainMessage::NameBlock { height: height + 1 });
                }
            }
            Abstention::Through(_) => {}
        }
    }
}

/// Returns the number of blocks since the rollback, once the member knows the height of that.
fn count_abstained_blocks(step: &Step) -> Option<u64> {
    Some(step.state().ledger().height.saturating_sub(step.state().get_abstention_height()?))
}

/// Returns the number of blocks after a rollback within which a running honest payer names a later one.
fn compute_grace_block_count(step: &Step) -> u64 {
    let grace_ms = GRACE_INTERVAL_COUNT as u64 * step.tuning.gossip_ms;
    // The first block after the rollback can be named once the second exists.
    2 + grace_ms.div_ceil(step.membership.config.genesis().parameters.block_interval_ms)
}

/// Iterates over the connected payers on which the member abstains. An offline one needs no vote.
pub(crate) fn iter_awaited_payers(step: &Step) -> impl Iterator<Item = AccountId> {
    step.state().iter_abstained_payers().filter(|&payer| step.peers.is_connected(payer))
}

/// Returns whether the member abstains on a payer that is expected to name a later block soon.
/// Once the request is overdue, up to f other payers count as ignoring it.
pub(crate) fn is_abstention_ending(step: &Step) -> bool {
    let is_overdue = count_abstained_blocks(step) >= Some(compute_grace_block_count(step));
    let ignored_count = if is_overdue { step.membership.committee.fault_tolerance() } else { 0 };
    iter_awaited_payers(step).any(|payer| payer == step.member)
        || iter_awaited_payers(step).count() > ignored_count
}

#[cfg(test)]
mod tests {
    use kupari_types::ledger::AccountStatus::{Active, Closed};
    use kupari_types::testing::TestNetwork;

    use super::*;

    #[test]
    fn status_waits_for_neither_offline_nor_overdue_payers() {
        let mut step = Step::from_test_network(&TestNetwork::new(4, 0));
        step.record(ChainRecord::SetAbstention(Some(Abstention::Through(0))));
        step.peers.set_connected(AccountId(2), true);
        assert_eq!(Vec::from_iter(iter_awaited_payers(&step)), [AccountId(0), AccountId(2)]);
        for (height, status, expected) in
            [(1, Closed, true), (500, Active, true), (501, Closed, false)]
        {
            let mut view = step.state().ledger().as_ref().clone();
            (view.height, view.accounts[0].status) = (height, status);
            step.record(ChainRecord::ObserveView(view.into()));
            assert_eq!(is_abstention_ending(&step), expected, "height {height}");
        }
    }

    #[test]
    fn ledger_height_counts_only_with_the_nonce_and_without_a_later_known_block() {
        let mut step = Step::from_test_network(&TestNetwork::new(4, 0));
        let mut abstainer = Abstainer::default();
        step.record(ChainRecord::ReportRollback);
        abstainer.advance(&mut step);
        let nonce = abstainer.query.as_ref().unwrap().nonce;
        let mut view = step.state().ledger().as_ref().clone();
        view.height = 20;
        step.record(ChainRecord::ObserveView(view.into()));
        for (nonce, height, expected) in [
            (nonce ^ 1, 30, Abstention::AwaitingHeight),
            (nonce, 5, Abstention::AwaitingHeight),
            (nonce, 21, Abstention::Through(21)),
        ] {
            abstainer.handle_height(&HeightAnswer { nonce, height });
            abstainer.advance(&mut step);
            assert_eq!(step.state().abstention(), Some(expected));
        }
    }
}
