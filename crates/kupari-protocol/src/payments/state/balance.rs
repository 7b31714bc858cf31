//! The member's own funds, and the alert on them.

use crate::api::{BalanceAlert, BalanceCrossing, PaymentRequest};
use crate::history::HistoryBody;
use crate::state::{HistorySink, MemberState};

impl MemberState {
    /// Returns the member's own funds after its saved payments.
    pub(crate) fn get_saved_balance(&self) -> u128 {
        self.get_outflow_limit(self.member).saturating_sub(self.chain.cut.get_outflow(self.member))
    }

    /// Returns the sum of the pending payments.
    pub(crate) fn get_pending_amount(&self) -> u128 {
        let pending = self.payments.outbox.pending().last();
        pending.map_or(0, |batch| batch.header.outflow - self.chain.cut.get_outflow(self.member))
            + self.payments.omitted_payments.amount
    }

    /// Returns the part of the member's funds that holds have reserved. It is less than their sum only
    /// if a restore of the ledger has reverted funds.
    pub(crate) fn get_held_balance(&self) -> u128 {
        let unspent = self.get_saved_balance().saturating_sub(self.get_pending_amount());
        unspent.min(self.payments.outbox.reserved_amount())
    }

    /// Returns the member's own funds after its saved and pending payments, and its holds.
    pub(crate) fn get_available_balance(&self) -> u128 {
        let committed_amount = self.get_pending_amount() + self.payments.outbox.reserved_amount();
        self.get_saved_balance().saturating_sub(committed_amount)
    }

    /// Returns how much the queued `request` needs beyond the available balance. A hold with a reservation
    /// has its funds, which that balance excludes.
    pub(crate) fn compute_shortfall(&self, request: &PaymentRequest) -> u64 {
        let available = self.get_available_balance().try_into().unwrap_or(u64::MAX);
        match request.get_reserved_amount() {
            0 => request.get_required_amount().saturating_sub(available),
            _ => 0,
        }
    }

    pub(crate) fn balance_alert(&self) -> Option<(BalanceAlert, bool)> {
        self.payments.balance_alert
    }

    /// Keeps the state of an earlier alert, so that a repeated request causes no event.
    pub(crate) fn set_balance_alert(&mut self, alert: Option<BalanceAlert>) {
        let is_low = self.payments.balance_alert.is_some_and(|(_, is_low)| is_low);
        self.payments.balance_alert = alert.map(|alert| (alert, is_low));
    }

    /// Adds an event if the available balance has crossed a level. It runs after every record, so
    /// all nodes have the same events, and a new leader neither repeats nor omits one.
    pub(crate) fn update_balance_alert(&mut self, history: &mut HistorySink<'_>) {
        let Some((alert, was_low)) = self.payments.balance_alert else { return };
        let available = self.get_available_balance();
        let is_low =
            available < alert.low_below.into() || was_low && available < alert.restored_at.into();
        if is_low != was_low {
            self.payments.balance_alert = Some((alert, is_low));
            let crossing = BalanceCrossing { is_low, available, alert };
            history.push(self.time_ms, || HistoryBody::Balance(crossing));
        }
    }
}
