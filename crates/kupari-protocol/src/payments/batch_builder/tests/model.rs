//! Compares the builder with a sequential model, in which a refusal takes no time.

use std::collections::BTreeSet;

use rand::rngs::StdRng;
use rand::{RngExt, SeedableRng};

use super::*;
use crate::chain::record::ChainRecord;
use crate::payments::record::PaymentsRecord;

/// Exceeds the funds of every run.
const UNPAYABLE_AMOUNT: u64 = 1_000_000;

#[derive(Default)]
struct Model {
    balance: u64,
    queue: BTreeMap<(Priority, QueueIndex), (u64, FundsPolicy)>,
    paid_amounts: BTreeMap<QueueIndex, u64>,
    refused_amounts: BTreeMap<QueueIndex, u64>,
}

impl Model {
    fn scan_queue(&mut self) {
        self.queue.retain(|&(_, queue_index), &mut (amount, policy)| {
            if amount <= self.balance {
                self.balance -= amount;
                self.paid_amounts.insert(queue_index, amount);
            } else if policy == FundsPolicy::Refuse {
                self.refused_amounts.insert(queue_index, amount);
            } else {
                return true;
            }
            false
        });
    }
}

struct Simulation {
    builder: BatchBuilder,
    step: Step,
    model: Model,
    accepted_count: QueueIndex,
    paid_indexes: BTreeSet<QueueIndex>,
    /// The payments that are within [`EXPIRY_MARGIN_MS`] of their expiry in the current step.
    expiring_indexes: Vec<QueueIndex>,
}

impl Simulation {
    fn is_queued(&self, queue_index: QueueIndex) -> bool {
        self.step.state().outbox().queue().contains_key(&queue_index)
    }

    fn add_funds(&mut self, amount: i128) {
        let mut view = self.step.state().ledger().as_ref().clone();
        view.accounts[0].deposited = view.accounts[0].deposited.strict_add_signed(amount);
        self.step.record(ChainRecord::ObserveView(view.into()));
    }

    fn accept_random_payment(&mut self, rng: &mut StdRng) {
        let priority = [Priority::High, Priority::Normal, Priority::Low][rng.random_range(0..3)];
        let policy = if rng.random_bool(0.4) { FundsPolicy::Refuse } else { FundsPolicy::Queue };
        let amount = if rng.random_bool(0.25) { UNPAYABLE_AMOUNT } else { rng.random_range(1..60) };
        let (queue_index, is_expiring) = (self.accepted_count, rng.random_bool(0.2));
        let expires_at_ms = is_expiring.then_some(self.step.now.unix_ms + EXPIRY_MARGIN_MS);
        let options = PaymentOptions {
            on_insufficient_funds: policy,
            priority,
            expires_at_ms,
            ..<_>::default()
        };
        accept_with_options(&mut self.step, &queue_index.to_string(), amount, options);
        self.model.queue.insert((priority, queue_index), (amount, policy));
        self.expiring_indexes.extend(is_expiring.then_some(queue_index));
        self.accepted_count += 1;
    }

    fn cancel_payment(&mut self, queue_index: QueueIndex) {
        if self.is_queued(queue_index) {
            decide_failure(&mut self.step, queue_index, Failure::Cancelled);
            self.model.queue.retain(|&(_, index), _| index != queue_index);
            self.model.balance += self.model.paid_amounts.remove(&queue_index).unwrap_or(0);
        }
    }

    /// A batched payment leaves the queue, and its amount is subtracted from the deposits.
    fn scan_queues(&mut self, seed: u64) {
        self.model.scan_queue();
        for queue_index in self.builder.scan_queue(&self.step, &[]).0 {
            let amount = self.model.paid_amounts.get(&queue_index);
            let amount = *amount.unwrap_or_else(|| panic!("seed {seed}: {queue_index} is paid"));
            self.add_funds(-i128::from(amount));
            self.step.record(PaymentsRecord::Fail(queue_index, Failure::Cancelled));
            self.paid_indexes.insert(queue_index);
        }
        for queue_index in std::mem::take(&mut self.expiring_indexes) {
            let is_funded = self.model.paid_amounts.contains_key(&queue_index);
            assert_eq!(self.paid_indexes.contains(&queue_index), is_funded, "seed {seed}");
            self.cancel_payment(queue_index);
        }
        self.step.now.monotonic_ms += 1;
    }

    fn finish_round(&mut self) {
        if (0..self.accepted_count).any(|index| self.builder.funds_check.contains(index)) {
            run_round(&mut self.builder, &mut self.step, 0);
        }
    }

    /// Returns whether new funds could pay a payment that the model has refused already.
    fn has_open_refusal(&self) -> bool {
        self.model.refused_amounts.iter().any(|(index, &amount)| {
            amount < UNPAYABLE_AMOUNT
                && self.is_queued(*index)
                && !self.step.state().decided_failures().contains_key(index)
        })
    }
}

#[test]
fn funds_check_delays_payments_but_changes_no_outcome() {
    compare_with_model(|_, _| {});
}

#[test]
fn reset_changes_no_outcome() {
    compare_with_model(|builder, _| builder.reset());
}

#[test]
fn failover_changes_no_outcome() {
    compare_with_model(|builder, step| {
        builder.record_claims(step);
        let funds_check = std::mem::take(&mut builder.funds_check);
        *builder = BatchBuilder { funds_check, ..BatchBuilder::new(step.state()) };
    });
}

fn compare_with_model(change_builder: fn(&mut BatchBuilder, &mut Step)) {
    for seed in 0..300 {
        let (rng, (builder, step)) = (&mut StdRng::seed_from_u64(seed), create_builder());
        let mut simulation = Simulation {
            builder,
            step,
            model: Model { balance: BALANCE, ..Model::default() },
            accepted_count: 0,
            paid_indexes: BTreeSet::new(),
            expiring_indexes: Vec::new(),
        };
        for _ in 0..40 {
            change_builder(&mut simulation.builder, &mut simulation.step);
            match rng.random_range(0..10) {
                0 => simulation.finish_round(),
                1..=3 if !simulation.has_open_refusal() => {
                    let amount = rng.random_range(1..100);
                    simulation.model.balance += amount;
                    simulation.add_funds(amount.into());
                }
                4 | 5 if !simulation.has_open_refusal() => {
                    simulation.cancel_payment(rng.random_range(0..=simulation.accepted_count));
                }
                _ => {
                    (0..rng.random_range(1..4)).for_each(|_| simulation.accept_random_payment(rng))
                }
            }
            simulation.scan_queues(seed);
        }
        for _ in 0..simulation.accepted_count {
            simulation.finish_round();
            simulation.scan_queues(seed);
        }
        assert!(simulation.paid_indexes.iter().eq(simulation.model.paid_amounts.keys()), "{seed}");
        let failures = simulation.step.state().decided_failures();
        let refusals = &simulation.model.refused_amounts;
        assert!(refusals.keys().all(|index| failures.contains_key(index)), "seed {seed}");
        for (index, failure) in failures {
            assert!(*failure == Failure::Cancelled || refusals.contains_key(index), "seed {seed}");
        }
    }
}
