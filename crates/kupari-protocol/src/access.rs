//! The member's tokens: who may spend, how much, and who did.
//!
//! A node authenticates a client and checks its permissions. The leader then checks that the token is
//! still valid, and applies its limits, against the working state. So the checks of concurrent calls
//! to all nodes are ordered with each other and with revocations, and a new leader has them all.

pub(crate) mod actions;
pub(crate) mod admission;
pub(crate) mod copies;
pub(crate) mod record;
pub(crate) mod refunds;
pub(crate) mod request;
pub(crate) mod state;
#[cfg(test)]
mod tests;
pub(crate) mod tokens;

use self::state::{CancellationScope, USAGE_INTERVAL_MS};
use crate::api::{
    AuditAction, AuditEntry, PaymentError, PaymentRequest, Permission, RequestError, TokenName,
    TokenPolicy,
};
use crate::history::{HistoryBody, HistoryRecord};
use crate::step::Step;

/// The valid token of a request. The default is the member itself, which has no limits.
#[derive(Clone, Debug, Default)]
pub(crate) struct Actor {
    pub name: TokenName,
    /// Whether `name` is a key of the replicated tokens.
    is_replicated: bool,
}

impl Actor {
    fn find_policy<'a>(&self, step: &'a Step) -> Option<&'a TokenPolicy> {
        let token = step.state().access.tokens.get(&self.name).filter(|_| self.is_replicated)?;
        Some(&token.token.policy)
    }

    /// Fails while a wrong system clock could renew the token's daily limit.
    fn check_clock(&self, step: &Step) -> Result<(), RequestError> {
        let has_daily_limit = self.find_policy(step).is_some_and(|it| it.max_daily.is_some());
        if has_daily_limit && step.clock.get_interval(step.now).get_width_ms() > USAGE_INTERVAL_MS {
            let reason = "the other members' clocks, which the token's daily limit depends on";
            return Err(RequestError::NotReady(reason.to_owned()));
        }
        Ok(())
    }

    /// A token of a configuration file that may cancel anything has the `pay` permission.
    pub fn may_cancel_member_payment(&self, step: &Step) -> bool {
        let accepted = [Permission::Pay, Permission::Approve, Permission::Admin];
        self.find_policy(step)
            .is_none_or(|policy| accepted.iter().any(|it| policy.permissions.contains(it)))
    }

    /// Returns the payments that the token may cancel, unless those are all. Before format version 9,
    /// no record can have that.
    pub fn find_cancellation_scope(
        &self,
        step: &Step,
        covers_withdrawals: bool,
    ) -> Option<CancellationScope> {
        let (policy, covers_members) =
            (self.find_policy(step), self.may_cancel_member_payment(step));
        let max_payment = policy.and_then(|policy| policy.max_payment);
        let payees = policy.and_then(|policy| policy.payees.clone());
        let is_limited =
            !covers_withdrawals || !covers_members || max_payment.is_some() || payees.is_some();
        (is_limited && step.is_version_9_active()).then_some(CancellationScope {
            covers_members,
            covers_withdrawals,
            max_payment,
            payees,
        })
    }

    fn check_payment(&self, step: &Step, request: &PaymentRequest) -> Result<(), PaymentError> {
        self.find_policy(step).map_or(Ok(()), |policy| policy.check_payment(request))
    }

    pub fn log_action(&self, step: &mut Step, action: AuditAction) {
        let entry = AuditEntry { actor: self.name.clone(), action };
        step.record(HistoryRecord::AppendHistory(HistoryBody::Audit(entry.into())));
    }
}
