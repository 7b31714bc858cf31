//! Keeps rollbacks within the fault model of `docs/fault-model.md`.

use kupari_protocol::MemberState;
use kupari_protocol::api::MissingRange;
use kupari_types::AccountId;

use super::Checker;
use crate::light::is_hostile;
use crate::report::{Outcome, require};

impl Checker {
    /// Returns whether `member` is honest and does not count toward f.
    pub fn is_voting(&self, member: AccountId) -> bool {
        self.is_honest(member) && !self.unrecovered.contains_key(&member)
    }

    pub fn get_rollback_count(&self, member: AccountId) -> u32 {
        self.rollback_counts[member.index()]
    }

    /// Returns whether `member` is honest, and has kept every write that it acknowledged after its
    /// first `rollback_count` rollbacks.
    pub fn is_intact_since(&self, member: AccountId, rollback_count: u32) -> bool {
        self.is_honest(member) && self.get_rollback_count(member) == rollback_count
    }

    /// Counts `member` toward f until it has recovered. Returns `false` instead if that would
    /// exceed f, or if some certificate could lose the last of its honest endorsers' locks, which a
    /// seal without a quorum needs.
    pub fn permit_rollback(&mut self, member: AccountId) -> bool {
        let byzantine_count = self.byzantine.len();
        if self.is_voting(member)
            && byzantine_count + self.unrecovered.len() >= self.fault_tolerance
            || self.is_intact(member)
                && byzantine_count + self.rolled_back.len() + 1
                    > (self.rollback_counts.len() + self.fault_tolerance) / 2
        {
            return false;
        }
        self.note_rollback(member);
        true
    }

    /// Notes a rollback of `member`, whatever the number of faulty members. Safety must still hold
    /// if the member finds the rollback.
    pub fn note_rollback(&mut self, member: AccountId) {
        if self.is_honest(member) {
            self.rolled_back.insert(member);
            self.rollback_counts[member.index()] += 1;
            self.unrecovered.insert(member, self.ledger_height);
        }
    }

    /// Checks that the `range` whose ids `member` has lost has none of the payments that its client saw as saved,
    /// whose sum is `saved_sum`. That holds unless the payee, or `copy_count` other members, can have lost them.
    pub(super) fn check_reported_ids(
        &self,
        member: AccountId,
        range: &MissingRange,
        saved_sum: u64,
        copy_count: usize,
    ) -> Outcome {
        let payee = range.counterparty;
        let faulty_count =
            self.byzantine.len() + self.rolled_back.iter().filter(|&it| it != member).count();
        let copy_count = copy_count.min(self.membership.committee.quorum_size() - 1);
        require!(
            payee.is_light()
                || !self.is_intact(payee)
                || faulty_count >= copy_count
                || saved_sum + range.amount <= self.chains.cut().get_totals(member).get(payee),
            Durability,
            "member {member} has lost the id of a payment in {range:?} that it had reported as saved"
        );
        Ok(())
    }

    /// Stops counting `member` toward f if its committed `state` shows that it has found its
    /// rollback, and votes on every honest payer again.
    pub(super) fn check_recovery(&mut self, member: AccountId, state: &MemberState) {
        let has_found = |&height: &u64| match state.get_abstention_height() {
            Some(abstention_height) => abstention_height >= height,
            // A later handover has ended the abstention.
            None => {
                state.has_recovered() && state.ledger().governance.finished_handover_height > height
            }
        };
        let is_honest = |payer: AccountId| !self.byzantine.contains(payer) && !is_hostile(payer);
        let mut payers = state.ledger().iter_accounts().map(|(payer, _)| payer);
        if self.unrecovered.get(&member).is_some_and(has_found)
            && !self.equivocators.contains(member)
            && !payers.any(|payer| is_honest(payer) && state.abstains_on_active(payer))
        {
            drop(payers);
            self.unrecovered.remove(&member);
        }
    }
}
