//! What a history says about each payment and balance, without judging it.

use std::collections::HashMap;
use std::ops::RangeInclusive;

use crate::history::{Arrival, History, Origin, Status};

/// The end state of one payment.
#[derive(Clone, Copy, Debug, Default)]
pub(crate) struct Outcome {
    /// The furthest status that the payer reported.
    pub status: Option<Status>,
    /// When the payee first reported the payment.
    pub arrival_us: Option<u64>,
}

impl Outcome {
    pub fn is_saved(&self) -> bool {
        self.arrival_us.is_some() || self.status.is_some_and(Status::is_saved)
    }

    pub fn is_failed(&self) -> bool {
        self.status.is_some_and(Status::is_failed)
    }

    pub fn is_acknowledged(&self) -> bool {
        self.status > Some(Status::NotFound)
    }
}

/// The outcomes of all payments, and the balances that follow from them.
pub(crate) struct Outcomes<'a> {
    history: &'a History,
    /// In workload order.
    pub payments: Vec<Outcome>,
    /// By member: the sum of the payments known to be saved, incoming minus outgoing.
    net_amounts: Vec<i128>,
    /// By member: the sums of the outgoing and incoming payments that may be saved.
    uncertain_amounts: Vec<[i128; 2]>,
    /// The payments of anonymous arrivals, by payer and sequence number.
    anonymous_payments: HashMap<(u16, u64), Option<u32>>,
}

impl<'a> Outcomes<'a> {
    pub fn new(history: &'a History) -> Self {
        let arrivals = history.members.iter().flat_map(|member| &member.arrivals);
        let anonymous_arrivals = arrivals.filter(|arrival| arrival.origin == Origin::Anonymous);
        let mut outcomes = Self {
            history,
            payments: vec![Outcome::default(); history.workload.payments().len()],
            net_amounts: vec![0; history.members.len()],
            uncertain_amounts: vec![[0; 2]; history.members.len()],
            anonymous_payments: anonymous_arrivals
                .map(|arrival| ((arrival.payer, arrival.sequence), None))
                .collect(),
        };
        outcomes.add_observations();
        outcomes.add_arrivals();
        outcomes.add_amounts();
        outcomes
    }

    fn add_observations(&mut self) {
        for (member, payer) in self.history.members.iter().zip(0..) {
            for observation in &member.observations {
                let outcome = &mut self.payments[observation.payment as usize];
                outcome.status = outcome.status.max(Some(observation.status));
                if let Some(entry) = self.anonymous_payments.get_mut(&(payer, observation.sequence))
                {
                    *entry = Some(observation.payment);
                }
            }
        }
    }

    fn add_arrivals(&mut self) {
        for (payee, member) in self.history.members.iter().enumerate() {
            for arrival in &member.arrivals {
                if let Some(index) = self.find_payment(arrival) {
                    self.payments[index].arrival_us.get_or_insert(arrival.time_us);
                } else if arrival.origin == Origin::Foreign && member.initial_balance.is_some() {
                    // The payer's initial balance may already include this payment.
                    self.net_amounts[payee] += i128::from(arrival.amount);
                    self.uncertain_amounts[usize::from(arrival.payer)][0] +=
                        i128::from(arrival.amount);
                }
            }
        }
    }

    fn add_amounts(&mut self) {
        for (payment, outcome) in self.history.workload.payments().iter().zip(&self.payments) {
            let (payer, payee) = (usize::from(payment.payer), usize::from(payment.payee));
            let amount = i128::from(payment.amount);
            let is_available = |member: usize| self.history.members[member].is_available;
            if outcome.is_saved() {
                self.net_amounts[payer] -= amount;
                self.net_amounts[payee] += amount;
            } else if !(outcome.is_failed() || is_available(payer) && is_available(payee)) {
                self.uncertain_amounts[payer][0] += amount;
                self.uncertain_amounts[payee][1] += amount;
            }
        }
    }

    /// Returns the index in the workload of the payment that `arrival` reports.
    pub fn find_payment(&self, arrival: &Arrival) -> Option<usize> {
        let index = match arrival.origin {
            Origin::Workload(index) => Some(index),
            Origin::Anonymous => self.anonymous_payments[&(arrival.payer, arrival.sequence)],
            Origin::Foreign | Origin::Unknown => None,
        };
        index.map(|index| index as usize).filter(|&index| index < self.payments.len())
    }

    /// Returns the balances of `member` that agree with the clients' own sums, if its initial
    /// balance is known. There is more than one only if an unavailable member leaves a payment's
    /// outcome open.
    pub fn get_expected_balance(&self, member: usize) -> Option<RangeInclusive<i128>> {
        let initial_balance = self.history.members[member].initial_balance? as i128;
        // Top-ups reach a member through the ledger.
        let [old, new] = [&self.history.initial_accounts, &self.history.final_accounts]
            .map(|list| list.data[member].deposited_minor as i128);
        let balance = initial_balance + (new - old) + self.net_amounts[member];
        let [outgoing, incoming] = self.uncertain_amounts[member];
        Some(balance - outgoing..=balance + incoming)
    }

    /// Returns whether the payment at `index` was accepted, but exceeds its payer's final balance.
    pub fn is_unfunded(&self, index: usize) -> bool {
        let (payment, outcome) = (&self.history.workload.payments()[index], &self.payments[index]);
        let balance = self.get_expected_balance(payment.payer.into());
        outcome.arrival_us.is_none()
            && matches!(outcome.status, Some(Status::Queued | Status::Cancelled | Status::Expired))
            && balance.is_some_and(|balance| *balance.start() < payment.amount.into())
    }

    /// Returns whether both parties to the payment at `index` were available at the end.
    pub fn is_between_available_members(&self, index: usize) -> bool {
        let payment = &self.history.workload.payments()[index];
        [payment.payer, payment.payee]
            .iter()
            .all(|&party| self.history.members[usize::from(party)].is_available)
    }
}
