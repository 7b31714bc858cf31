//! Accepts the unfinished payments of a log that a node has discarded, or of a lost sole writer.
//!
//! Any of them may have been paid or cancelled after that log ended. A payment is queued only if the
//! member could still recognize that. Otherwise it is refused, which its client sees in the feed.
//! No limit applies again, except that of a refund at its confirmation.

use std::io;
use std::sync::Arc;

use super::capacity::ReservedFunds;
use super::submit::{Submit, accept_as_failed};
use super::views::PaymentLookup;
use super::{Clients, check_spellings};
use crate::access::admission::Admission;
use crate::access::copies::{claim_setting, restore_actions, restore_tokens};
use crate::api::{Failure, PaymentRequest, QueueRequest, Request, RequestError};
use crate::feed::receipt_backup::{QueueCopy, QueueFetcher};
use crate::feed::state::queue_copies::Setting;
use crate::history::{AcceptedPayment, IdState, catch_damage};
use crate::payments::batch_builder::BatchBuilder;
use crate::payments::record::PaymentsRecord;
use crate::payments::state::outbox::Stage;
use crate::state::Committed;
use crate::step::Step;

impl Clients {
    /// Restores the contents of `copy`. Returns false if a full queue or a damaged history has kept payments out.
    pub fn requeue_copy(
        &mut self,
        step: &mut Step,
        batch_builder: &mut BatchBuilder,
        committed: &mut Committed<'_>,
        mut copy: QueueCopy,
    ) -> io::Result<bool> {
        restore_tokens(step, &mut self.revocations, &mut copy);
        let QueueCopy { key, mut payments, failure_count, alert, .. } = copy;
        if let Some(alert) = alert
            && claim_setting(step, Setting::Alert, key)
        {
            self.alert_version.1 += 1;
            step.record(PaymentsRecord::SetBalanceAlert(alert));
        }
        let request = QueueRequest::Requeue { payments: payments.clone(), failure_count };
        if catch_damage(check_spellings(step, committed, &Request::Queue(request)))?.is_err() {
            return Ok(false);
        }
        for request in &mut payments {
            step.working.ids.resolve_id(committed.history, &mut request.remittance.id)?;
            let lookup = PaymentLookup::from_parts(step, step.state(), <_>::default());
            let queued = lookup.find(&request.remittance.id);
            if queued.is_some_and(|it| request.find_different_field(&it.view, None).is_none()) {
                restore_actions(step, batch_builder, request);
            }
        }
        let submit =
            requeue_payments(step, committed, &mut self.reserved_funds, payments, failure_count)?;
        Ok(!submit.has_exceeded_capacity())
    }

    /// Returns whether other members may be about to return payments or tokens that a rollback has lost.
    pub(super) fn awaits_copies(&self, step: &Step) -> bool {
        !self.is_fetch_idle && step.state().queue_copies().progress.fetch_key.is_some()
    }
}

/// Fails if `request` submits an unused id that a copy of a lost sole writer may have, perhaps with other fields.
pub(super) fn check_new_ids(
    step: &Step,
    committed: &mut Committed<'_>,
    fetcher: &QueueFetcher,
    request: &Request,
) -> io::Result<Result<(), RequestError>> {
    let payments = match request {
        Request::Queue(
            QueueRequest::Submit { payments, .. }
            | QueueRequest::SubmitCheckedBulk { payments, .. },
        ) => payments,
        Request::Queue(
            QueueRequest::SubmitChecked { payment, .. }
            | QueueRequest::SubmitWithQuotedKey { payment, .. },
        ) => std::slice::from_ref(&**payment),
        _ => &[],
    };
    for payment in payments {
        let mut id = payment.remittance.id.clone();
        if let Err(error) = fetcher.check_new_id(step, payment)
            && step.working.ids.resolve_id(committed.history, &mut id)? == IdState::Unused
        {
            return Ok(Err(error));
        }
    }
    Ok(Ok(()))
}

/// Removes each restored payment whose id has other fields in the `payments` of a discarded log, unless a client
/// has confirmed it. That log was intact, so the restored one is from a history that the member had abandoned.
pub(super) fn drop_abandoned_payments(
    step: &mut Step,
    batch_builder: &mut BatchBuilder,
    committed: &mut Committed<'_>,
    payments: &[PaymentRequest],
) -> io::Result<()> {
    for request in payments {
        let mut id = request.remittance.id.clone();
        step.working.ids.resolve_id(committed.history, &mut id)?;
        let state = step.state();
        if let Some((_, Stage::Queued(queue_index))) = state.outbox().find(&id)
            && step.is_version_9_active()
            && state.outbox().is_unconfirmed(queue_index)
            && !state.decided_failures().contains_key(&queue_index)
            && !state.omitted_payments().sequences.contains_key(&queue_index)
            && let Some(queued) = PaymentLookup::from_parts(step, state, <_>::default()).find(&id)
            && let Some(field) = request.find_different_field(&queued.view, None)
        {
            tracing::warn!(id, field, "replacing a restored payment by that of the discarded log");
            step.record(PaymentsRecord::DropPayment(queue_index));
            step.working.ids.note_dropped(&id);
            batch_builder.reset();
        }
    }
    Ok(())
}

/// Requeues the `payments` of a log that ended after `failure_count` failed ids.
pub(super) fn requeue_payments(
    step: &mut Step,
    committed: &mut Committed<'_>,
    reserved_funds: &mut ReservedFunds,
    payments: Vec<PaymentRequest>,
    failure_count: u64,
) -> io::Result<Submit> {
    let may_be_cancelled = step.state().may_lack_failures_after(failure_count);
    let (mut requeued, mut spare_funds) = (Vec::new(), step.state().get_available_balance());
    let mut is_funded = false;
    for mut request in payments {
        let id = &mut request.remittance.id;
        if step.working.failure_key.find_failure(step.state(), id).is_some() {
            continue;
        }
        // A reconciliation removes the range that would identify a paid one as a duplicate.
        if (may_be_cancelled || step.state().was_reconciled(request.payee))
            && step.working.ids.resolve_id(committed.history, id)? == IdState::Unused
        {
            let payment = AcceptedPayment { request, accepted_at_ms: step.get_timestamp_ms() };
            accept_as_failed(step, &Arc::new(payment), Failure::PossibleDuplicate);
        } else {
            // A later payment may have spent the funds of a hold. An atomic group keeps its reservation as a whole.
            if request.get_reserved_amount() > 0
                && step.working.ids.resolve_id(committed.history, &mut request.remittance.id)?
                    == IdState::Unused
            {
                if request.options.get_group().is_none_or(|group| group.index == 0) {
                    let remainder = spare_funds.checked_sub(request.get_required_amount().into());
                    is_funded = remainder.is_some();
                    spare_funds = remainder.unwrap_or(spare_funds);
                }
                request.options.controls_mut().is_reserved = is_funded;
            }
            requeued.push(request);
        }
    }
    let create_record = PaymentsRecord::AcceptUnconfirmed;
    Submit::accept_with(
        step,
        committed,
        reserved_funds,
        Admission::for_requeue(),
        requeued,
        create_record,
    )
}

#[cfg(test)]
mod tests {
    use kupari_types::testing::TestNetwork;
    use kupari_types::{AccountId, Remittance};

    use super::*;
    use crate::access::Actor;
    use crate::access::copies::supersede_copies;
    use crate::access::tokens::{Revocations, authenticate};
    use crate::api::{AccessRequest, BalanceAlert, Credential, Operation, Token};
    use crate::clients::operations::execute_request;
    use crate::feed::record::FeedRecord;
    use crate::feed::state::queue_copies::QueueCopyState;
    use crate::history::MemoryHistory;

    /// Runs `test` on a member with a balance of 100 that fetches its copies.
    fn run_during_fetch(test: impl FnOnce(&mut Step, &mut Committed<'_>)) {
        let mut step = Step::from_test_network(&TestNetwork::new(4, 100));
        step.activate_version_9();
        let progress = QueueCopyState { fetch_key: Some(0), ..<_>::default() };
        step.record(FeedRecord::SetQueueCopyState(progress));
        let (state, mut history) = (step.state().clone(), MemoryHistory::default());
        test(&mut step, &mut Committed { state: &state, applied_index: 0, history: &mut history });
    }

    fn requeue_copy(step: &mut Step, committed: &mut Committed<'_>, copy: QueueCopy) {
        let batch_builder = &mut BatchBuilder::default();
        assert!(Clients::default().requeue_copy(step, batch_builder, committed, copy).unwrap());
    }

    fn create_token_copy(key: u64) -> QueueCopy {
        let (name, hash) = ("erp".into(), [key as u8; 32]);
        let token =
            Token { name, hash, policy: <_>::default(), created_by: "".into(), created_at_ms: 0 };
        let alert = Some(Some(BalanceAlert { low_below: key, restored_at: key }));
        QueueCopy { key, tokens: vec![token], alert, ..QueueCopy::default() }
    }

    fn create_hold(id: &str, amount: u64) -> PaymentRequest {
        let remittance = Remittance::new(id.to_owned(), String::new());
        let mut request =
            PaymentRequest { remittance, payee: AccountId(1), amount, options: <_>::default() };
        let controls = request.options.controls_mut();
        (controls.is_hold, controls.is_reserved) = (true, true);
        request
    }

    #[test]
    fn returned_hold_keeps_its_reservation_only_if_the_funds_are_left() {
        run_during_fetch(|step, committed| {
            let payments = vec![create_hold("a", 60), create_hold("b", 60), create_hold("c", 30)];
            requeue_copy(step, committed, QueueCopy { payments, ..QueueCopy::default() });
            let queue = step.state().outbox().queue().values();
            let amounts = Vec::from_iter(queue.map(|it| it.request.get_reserved_amount()));
            assert_eq!(amounts, [60, 0, 30]);
        });
    }

    #[test]
    fn latest_copy_sets_the_token_and_the_alert_in_any_order() {
        for keys in [[1, 2, 1], [2, 1, 2]] {
            run_during_fetch(|step, committed| {
                keys.into_iter()
                    .for_each(|it| requeue_copy(step, committed, create_token_copy(it)));
                assert_eq!(step.state().access.tokens["erp"].token.hash, [2; 32]);
                assert_eq!(step.state().balance_alert().unwrap().0.low_below, 2);
            });
        }
    }

    #[test]
    fn renewed_copy_of_a_revoked_token_does_not_supersede_its_replacement() {
        run_during_fetch(|step, committed| {
            let renewed_copy = QueueCopy { key: 3, ..create_token_copy(1) };
            requeue_copy(step, committed, create_token_copy(1));
            Revocations::default()
                .revoke_token(step, &Actor::default(), "erp".into(), None)
                .unwrap();
            requeue_copy(step, committed, renewed_copy);
            requeue_copy(step, committed, create_token_copy(2));
            assert_eq!(step.state().access.tokens["erp"].token.hash, [2; 32]);
        });
    }

    /// An open bug: see journal/bugs/recovery/late-copy-exceeds-daily-limit.md.
    #[test]
    #[should_panic(expected = "the token has queued more than its daily limit")]
    fn late_copy_does_not_exceed_the_daily_limit_of_its_token() {
        run_during_fetch(|step, committed| {
            let mut token_copy = create_token_copy(1);
            token_copy.tokens[0].policy.max_daily = Some(100);
            requeue_copy(step, committed, token_copy);
            let credential = Credential { name: "erp".into(), hash: [1; 32], is_configured: false };
            let actor = authenticate(step, credential.clone(), false).unwrap();
            let (payments, funds) = (vec![create_hold("new", 80)], &mut ReservedFunds::default());
            Submit::accept(step, committed, funds, &actor, payments).unwrap().unwrap();
            let mut request = create_hold("lost", 80);
            request.options.created_by = credential.name.clone();
            let (authorizers, payments) = (vec![credential], vec![request]);
            requeue_copy(
                step,
                committed,
                QueueCopy { key: 2, authorizers, payments, ..<_>::default() },
            );
            let queue = step.state().outbox().queue().values().map(|it| &it.request);
            let payable = queue.filter(|it| !it.options.test_controls(|it| it.needs_approval));
            let amount: u64 = payable.map(|it| it.amount).sum();
            assert!(amount <= 100, "the token has queued more than its daily limit");
        });
    }

    #[test]
    fn late_copy_undoes_no_revocation_or_alert_from_after_the_rollback() {
        run_during_fetch(|step, committed| {
            let credential =
                Credential { name: "admin".into(), hash: [0; 32], is_configured: true };
            let operation = Operation::RevokeToken { name: "erp".into(), configured_hash: None };
            let request = AccessRequest::Execute(credential, operation);
            let (batch_builder, revocations) = (&mut <_>::default(), &mut <_>::default());
            let actor = &Actor::default();
            execute_request(step, batch_builder, committed, revocations, actor, request, true)
                .unwrap()
                .unwrap_err();
            supersede_copies(step, Setting::Alert);
            requeue_copy(step, committed, create_token_copy(1));
            assert!(
                step.state().access.tokens.is_empty() && step.state().balance_alert().is_none()
            );
        });
    }

    #[test]
    fn payment_under_a_replaced_key_needs_an_approval_and_reserves_nothing() {
        run_during_fetch(|step, committed| {
            let payments = vec![create_hold("a", 60)];
            let copy = QueueCopy { payments, is_key_replaced: true, ..QueueCopy::default() };
            requeue_copy(step, committed, copy);
            let options = &step.state().outbox().queue()[&0].request.options;
            assert!(options.test_controls(|it| it.needs_approval && !it.is_reserved));
        });
    }
}
