//! Forwards a few payers' batches to the aggregator that serves the others, instead of bundling them.
//!
//! Slot owners and the next members in the ranking accept any payer's batches, and each of their bundles costs
//! every member as much as a large one. A hostile payer could so have honest members multiply the network's work.
//! If the busy aggregator leaves a forwarded batch uncertified, its payer is served here without further delay.

use std::collections::BTreeMap;
use std::sync::Arc;

use kupari_types::{AccountId, Batch};

use crate::chain::pacemaker::Pacemaker;
use crate::message::AggregationMessage;
use crate::step::Step;

/// The latest batch of a payer that was forwarded.
struct Forwarded {
    index: u64,
    due_ms: u64,
}

#[derive(Default)]
pub(super) struct Standby {
    forwarded: BTreeMap<AccountId, Forwarded>,
    /// By payer with an overdue forwarded batch, until when its batches are bundled here.
    unserved_until_ms: BTreeMap<AccountId, u64>,
}

impl Standby {
    /// Forgets the forwarded batches that are certified or overdue.
    pub fn advance(&mut self, step: &mut Step) {
        let now_ms = step.now_ms();
        self.unserved_until_ms.retain(|_, until_ms| now_ms < *until_ms);
        self.forwarded.retain(|&payer, &mut Forwarded { index, due_ms }| {
            let is_pending = step.state().cut().get_index(payer) < index;
            if is_pending && due_ms <= now_ms {
                self.unserved_until_ms.insert(payer, now_ms + step.tuning.rotation_ms);
            }
            is_pending && now_ms < due_ms
        });
    }

    /// Returns whether a forwarded batch of `payer` still has time to be certified.
    pub fn is_waiting(&self, payer: AccountId) -> bool {
        self.forwarded.contains_key(&payer)
    }

    /// Sends the valid `batches` of members to `aggregator`, and removes and returns those that it has sent.
    pub fn forward_batches(
        &mut self,
        step: &mut Step,
        pacemaker: &Pacemaker,
        aggregator: AccountId,
        batches: &mut Vec<Arc<Batch>>,
    ) -> Vec<Arc<Batch>> {
        let is_forwarded = |batch: &mut Arc<Batch>| {
            let payer = batch.header().payer;
            !payer.is_light() && !self.unserved_until_ms.contains_key(&payer)
        };
        let forwarded = Vec::from_iter(batches.extract_if(.., is_forwarded));
        let due_ms = step.now_ms() + pacemaker.get_silence_timeout_ms();
        for batch in &forwarded {
            let (payer, index) = (batch.header().payer, batch.header().index);
            self.forwarded.insert(payer, Forwarded { index, due_ms });
            step.send(aggregator, AggregationMessage::Submit(batch.clone()));
        }
        forwarded
    }
}
