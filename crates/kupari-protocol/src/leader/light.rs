//! The order of a light node's step, and the messages about light accounts on both kinds of node.

use std::io;

use kupari_replication::Replica;
use kupari_types::AccountId;
use kupari_types::ledger::{LightView, ReplicaId};

use super::Leader;
use crate::message::{LightMessage, QueryReply};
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
            None => match message {
                LightMessage::Return { payee, ciphertext, .. } if payee.is_light() => {
                    let backfill = &self.feed.backfill;
                    self.gateway.returns.handle_ciphertext(step, backfill, payee, &ciphertext)
                }
                message => self.gateway.handle_member_message(step, chain, from, message),
            },
        }
    }

    pub fn set_siblings(&mut self, siblings: Vec<ReplicaId>) {
        self.gateway.archives.siblings = siblings;
    }

    /// Sends an answer of the archive of `sibling`, or else of this node's.
    pub fn send_archive_reply(
        &mut self,
        sibling: Option<ReplicaId>,
        to: AccountId,
        reply: QueryReply,
    ) {
        self.gateway.archives.send_reply(&mut self.step, sibling, to, reply);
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
            light.advance(step, &mut self.chain, &mut payments.batch_builder, committed)?;
        }
        self.feed.statements.advance(step);
        self.feed.checkpointer.advance(step, committed)?;
        self.flush_records(replica);
        Ok(())
    }
}
