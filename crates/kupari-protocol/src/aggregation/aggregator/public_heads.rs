//! The heads that nearly every member is likely to have.
//!
//! A Byzantine payer can show the certificate of its parent to the aggregator alone. While f members endorse nothing,
//! a bundle with its batch then waits until every honest member has fetched that parent. So such batches get a
//! bundle of their own.

use kupari_types::AccountId;

use crate::message::Bundle;
use crate::step::Step;

/// Gossip has spread a head after one to two such periods.
const AGING_PERIOD_MS: u64 = 5_000;

pub(crate) struct PublicHeads {
    /// By member.
    indexes: Vec<u64>,
    /// The cut's indexes at the start of the period.
    aging_indexes: Vec<u64>,
    period_end_ms: u64,
}

fn list_indexes(step: &Step) -> Vec<u64> {
    step.membership.registry.accounts().map(|payer| step.state().cut().get_index(payer)).collect()
}

impl PublicHeads {
    pub fn new(step: &Step) -> Self {
        Self { indexes: list_indexes(step), aging_indexes: Vec::new(), period_end_ms: 0 }
    }

    /// Takes a certified `bundle` of an aggregator that serves many payers, or this member.
    pub fn add_bundle(&mut self, bundle: &Bundle) {
        let headers = bundle.batches.iter().map(|batch| batch.header());
        for header in headers.take_while(|header| !header.payer.is_light()) {
            if let Some(index) = self.indexes.get_mut(header.payer.index()) {
                *index = header.index.max(*index);
            }
        }
    }

    pub fn advance(&mut self, step: &Step) {
        if step.now_ms() < self.period_end_ms {
            return;
        }
        self.period_end_ms = step.now_ms() + AGING_PERIOD_MS;
        let aged_indexes = std::mem::replace(&mut self.aging_indexes, list_indexes(step));
        self.indexes.resize(self.aging_indexes.len(), 0);
        for (index, aged_index) in self.indexes.iter_mut().zip(aged_indexes) {
            *index = aged_index.max(*index);
        }
    }

    /// Returns whether the head of the member `payer` may be known to few others.
    pub fn is_private(&self, step: &Step, payer: AccountId) -> bool {
        !payer.is_light()
            && (self.indexes.get(payer.index()))
                .is_some_and(|&index| index < step.state().cut().get_index(payer))
    }
}
