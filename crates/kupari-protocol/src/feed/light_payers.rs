//! Reports the payments of a light account as a sum, if their receipts have not arrived in time.
//!
//! A light account is no peer, so it has no inbox and gets no query. Each payer with uncovered payments has one
//! deadline, and a step visits only those that are due.

use std::collections::{BTreeSet, VecDeque};

use kupari_types::AccountId;

use crate::api::MissingRange;
use crate::feed::record::FeedRecord;
use crate::message::Direction::Incoming;
use crate::step::Step;

/// Bounds the records of one step.
const MAX_RANGES_PER_STEP: usize = 256;

/// What the feed must have of a payer by `due_ms`.
struct Deadline {
    payer: AccountId,
    due_ms: u64,
    next_sequence: u64,
    total: u64,
    /// The feed's total at the start. A payer whose receipts keep arriving gets another deadline.
    covered_total: u64,
}

#[derive(Default)]
pub(crate) struct LightPayers {
    /// Earliest first.
    deadlines: VecDeque<Deadline>,
    payers: BTreeSet<AccountId>,
}

impl LightPayers {
    pub fn new(step: &Step) -> Self {
        let mut payers = Self::default();
        step.state()
            .list_uncovered_light(Incoming)
            .into_iter()
            .for_each(|it| payers.watch_payer(step, it));
        payers
    }

    /// Notes that the head of the light account `payer` has moved.
    pub fn watch_payer(&mut self, step: &Step, payer: AccountId) {
        let (state, cut) = (step.state(), step.state().cut());
        if state.get_uncovered_amount(Incoming, payer) > 0 && self.payers.insert(payer) {
            self.deadlines.push_back(Deadline {
                payer,
                due_ms: step.now_ms() + step.tuning.details_timeout_ms,
                next_sequence: cut.get_next_sequence(payer),
                total: cut.get_totals(payer).get(step.member),
                covered_total: state.get_coverage(Incoming, payer).total,
            });
        }
    }

    pub fn advance(&mut self, step: &mut Step) {
        for _ in 0..MAX_RANGES_PER_STEP {
            let Some(deadline) = self.deadlines.pop_front_if(|it| step.poll_deadline(it.due_ms))
            else {
                return;
            };
            let (payer, coverage) =
                (deadline.payer, *step.state().get_coverage(Incoming, deadline.payer));
            if coverage.total == deadline.covered_total {
                let range = MissingRange {
                    counterparty: payer,
                    first_sequence: coverage.get_first_unaccounted_sequence(),
                    last_sequence: deadline.next_sequence - 1,
                    amount: deadline.total - coverage.total,
                };
                step.record(FeedRecord::ReportRange(Incoming, range));
            }
            self.payers.remove(&payer);
            self.watch_payer(step, payer);
        }
        step.wake_at(0);
    }
}
