//! The order of a light node's step, and the messages about light accounts on both kinds of node.

use std::io;

use kupari_replication::Replica;
use kupari_types::AccountId;
use kupari_types::ledger::LightView;

use super::Leader;
use crate::message::LightMessage;
use crate::state::Committed;

impl Leader {
    pub fn handle_light_view(&mut self, view: &LightView) {
        if let Some(light) = &mut self.light {
            self.step.effects.extend(self.step.clock.handle_ledger_block(self.step.now));
            light.handle_view(&mut self.step, &mut self.chain, view);
        }
    }

    pub(super) fn handle_light_message(&mut self, from: AccountId, message: LightMessage) {
        let (step, chain) = (&mut self.step, &mut self.chain);
        match &mut self.light {
            Some(light) => light.handle_message(step, chain, from, message),
            None if from.is_light() => {
                let ranking = &self.aggregation.ranking;
                self.gateway.handle_light_message(step, chain, ranking, from, message)
            }
            None => self.gateway.handle_member_message(step, chain, from, message),
        }
    }

    /// Sends an answer of this node's archive.
    pub fn send_light_message(&mut self, to: AccountId, message: LightMessage) {
        self.step.send(to, message);
    }

    /// Replaces [`Leader::advance`] on a light node.
    pub(super) fn advance_light_node(
        &mut self,
        replica: &mut Replica,
        committed: &mut Committed<'_>,
    ) -> io::Result<()> {
        self.release_actions(replica, committed)?;
        let (step, payments) = (&mut self.step, &mut self.payments);
        self.clients.advance(step, &mut payments.failure_backup, committed)?;
        if let Some(light) = &mut self.light {
            light.own_chain.is_resume_requested |=
                std::mem::take(&mut self.clients.is_resume_requested);
            light.advance(step, &self.chain, &mut payments.batch_builder, committed)?;
        }
        self.feed.statements.advance(step);
        self.feed.checkpointer.advance(step, committed)?;
        self.flush_records(replica);
        Ok(())
    }
}
