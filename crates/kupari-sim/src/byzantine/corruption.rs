//! Puts the [`Corrupter`] on the simulated links, and falsifies what a Byzantine node sees.

use std::sync::Arc;

use kupari_protocol::PeerMessage;
use kupari_types::AccountId;
use kupari_types::ledger::LedgerView;

use super::{Behavior, Corrupter, is_censored};
use crate::crypto::shift_endorsement;
use crate::simulation::Simulation;

/// Corruption that its victim can prove gets the sender banned. It is rare, so that the sender's
/// other behaviors have an audience.
const DETECTABLE_PROBABILITY: f64 = 0.03;

impl Simulation {
    /// Returns what `from` sends instead of `message`, and an additional delay.
    pub fn corrupt_message(
        &mut self,
        from: AccountId,
        to: AccountId,
        message: PeerMessage,
    ) -> Option<(PeerMessage, u64)> {
        self.adversary.observe_message(&message, &self.checker.byzantine, to);
        if self.checker.is_honest(from) {
            return Some((message, 0));
        }
        let mut corrupter = Corrupter {
            sender: from,
            recipient: to,
            honest_primary: None,
            behaviors: &self.config.members[from.index()].behaviors,
            coalition: &self.checker.byzantine,
            observations: &self.adversary.observations,
            detectable_probability: DETECTABLE_PROBABILITY,
            max_cancelling_root_byte: 15,
            shift_endorsement: &shift_endorsement,
            record_attack: &mut |behavior| self.report.increment(describe_corruption(behavior)),
            rng: &mut self.rng,
        };
        corrupter.corrupt_message(message).inspect(|(sent, _)| self.checker.observe_message(sent))
    }

    /// Returns whether the aggregator `to` ignores `message`.
    pub fn is_censored(&self, from: AccountId, to: AccountId, message: &PeerMessage) -> bool {
        is_censored(from, message) && self.has_behavior(to, Behavior::Censor)
    }

    pub fn corrupt_ledger_view(
        &self,
        member: AccountId,
        view: &Arc<LedgerView>,
    ) -> Arc<LedgerView> {
        let mut view = view.clone();
        if self.has_behavior(member, Behavior::IgnoreFunds) {
            let accounts = &mut Arc::make_mut(&mut view).accounts;
            accounts.iter_mut().for_each(|account| account.deposited += u128::from(u64::MAX));
        }
        view
    }
}

fn describe_corruption(behavior: Behavior) -> &'static str {
    match behavior {
        Behavior::ForgeCertificates => "attack: forged certificate",
        Behavior::InvalidShares => "attack: invalid share",
        Behavior::CancellingShares => "attack: cancelling share",
        Behavior::FalseRefusals => "attack: false refusal",
        Behavior::LieInCatchUp => "attack: false catch-up data",
        Behavior::MutateMessages => "attack: mutated message",
        Behavior::SabotageRelaying => "attack: withheld or altered shard",
        Behavior::LieAboutTime => "attack: false or late time",
        Behavior::LieAboutLinks => "attack: false link report",
        _ => "attack: withheld or delayed message",
    }
}
