//! A client's tokens, approvals, holds and atomic requests, and the checks of their promises.

use std::collections::{BTreeMap, BTreeSet};

use kupari_protocol::api::{
    AccessError, AccessRequest, ActionKind, AtomicGroup, Credential, Failure, HoldReason,
    Operation, PaymentError, PaymentStatus, PaymentView, QueueRequest, Request, RequestError,
    Response, TokenName, TokenPolicy,
};
use rand::RngExt;
use rand::seq::IndexedRandom;

use super::{AMOUNT_UNIT, CallKind, Client};
use crate::report::{Outcome, require};
use crate::simulation::{GroupId, Simulation};

const MAX_DAILY_AMOUNT: u64 = 30 * AMOUNT_UNIT;
const APPROVAL_THRESHOLD: u64 = 4 * AMOUNT_UNIT;
const MAX_ATOMIC_COUNT: usize = 4;

/// The client uses one numbered token at a time.
#[derive(Default)]
pub(super) struct Tokens {
    current_number: u64,
    /// The tokens whose revocation has been answered.
    revoked_numbers: Vec<u64>,
    /// The amounts of each token's saved payments, which are all distinct.
    saved_amounts: BTreeMap<TokenName, BTreeSet<u64>>,
}

fn create_credential(number: u64) -> Credential {
    let mut hash = [0; 32];
    hash[..8].copy_from_slice(&number.to_le_bytes());
    Credential { name: format!("clerk-{number}").into(), hash, is_configured: false }
}

fn create_admin_request(operation: Operation) -> Request {
    let credential = Credential { name: "admin".into(), hash: [0xff; 32], is_configured: true };
    AccessRequest::Execute(credential, operation).into()
}

impl Client {
    /// Returns the payments that are paid together with the one at `index`, and that one.
    pub fn list_atomic_indexes(&self, index: usize) -> Vec<usize> {
        let Some(group) = self.payments[index].request.options.get_group() else {
            return vec![index];
        };
        Vec::from_iter((index - group.index as usize..).take(group.payment_count as usize))
    }

    fn dissolve_group(&mut self, index: usize) {
        for index in self.list_atomic_indexes(index) {
            self.payments[index].request.options.controls_mut().group = None;
        }
    }

    /// Returns a request for each atomic group among `indexes`, and one for the other payments.
    pub(super) fn split_requests(&self, indexes: &[usize]) -> Vec<Vec<usize>> {
        let is_atomic = |index: &usize| self.payments[*index].request.options.get_group().is_some();
        let (atomic, single): (Vec<_>, Vec<_>) = indexes.iter().copied().partition(is_atomic);
        let groups = BTreeSet::from_iter(atomic.into_iter().map(|it| self.list_atomic_indexes(it)));
        groups.into_iter().chain([single]).filter(|indexes| !indexes.is_empty()).collect()
    }
}

impl Simulation {
    /// Creates the current token, which a rollback may have lost, or revokes it, or tries a revoked one.
    pub(super) fn manage_tokens(&mut self, group: GroupId) {
        if !self.config.has_controls {
            return;
        }
        let tokens = &self.groups[group].client.tokens;
        let (number, Credential { name, hash, .. }) =
            (tokens.current_number, create_credential(tokens.current_number));
        let (request, kind) =
            match (self.rng.random_range(0..20), tokens.revoked_numbers.choose(&mut self.rng)) {
                (0, _) => {
                    self.groups[group].client.tokens.current_number += 1;
                    let operation = Operation::RevokeToken { name, configured_hash: None };
                    (create_admin_request(operation), CallKind::Revoke(number))
                }
                (1..5, Some(&revoked)) => {
                    let operation =
                        Operation::Queue(QueueRequest::GetPayment { id: "any".to_owned() });
                    (
                        AccessRequest::Execute(create_credential(revoked), operation).into(),
                        CallKind::RevokedToken,
                    )
                }
                _ => {
                    let (max_daily, approval_above) =
                        (Some(MAX_DAILY_AMOUNT), Some(APPROVAL_THRESHOLD));
                    let policy =
                        TokenPolicy { max_daily, approval_above, ..TokenPolicy::default() };
                    (
                        create_admin_request(Operation::CreateToken { name, hash, policy }),
                        CallKind::Control,
                    )
                }
            };
        self.send_request(group, 1, request, kind);
    }

    /// Once the faults have ended, no limit keeps a payment from being accepted.
    pub(super) fn add_credential(&self, group: GroupId, request: QueueRequest) -> Request {
        if !self.config.has_controls || self.queue.now_ms() >= self.config.fault_phase_ms {
            return request.into();
        }
        let credential = create_credential(self.groups[group].client.tokens.current_number);
        AccessRequest::Execute(credential, Operation::Queue(request)).into()
    }

    /// Makes some of the new payments at the consecutive `indexes` holds, and some an atomic group.
    pub(super) fn add_controls(&mut self, group: GroupId, indexes: &[usize]) {
        if !self.config.has_controls {
            return;
        }
        for indexes in indexes.chunks(MAX_ATOMIC_COUNT.min(self.config.tuning.max_batch_payments)) {
            let payments = &mut self.groups[group].client.payments[indexes[0]..][..indexes.len()];
            if self.rng.random_bool(0.2) {
                payments[0].request.options.controls_mut().is_hold = true;
            }
            if self.rng.random_bool(0.5) {
                continue;
            }
            let (options, is_created_expired) =
                (payments[0].request.options.clone(), payments[0].is_created_expired);
            let total_amount = payments.iter().map(|payment| payment.request.amount).sum();
            let (nonce, payment_count) = (indexes[0] as u64, indexes.len() as u32);
            for (payment, index) in payments.iter_mut().zip(0..) {
                (payment.request.options, payment.is_created_expired) =
                    (options.clone(), is_created_expired);
                payment.request.options.controls_mut().group =
                    Some(AtomicGroup { nonce, index, payment_count, total_amount });
            }
        }
    }

    pub(super) fn end_hold(
        &mut self,
        group: GroupId,
        index: usize,
        reason: HoldReason,
        atomic: Option<AtomicGroup>,
    ) {
        let payments = &self.groups[group].client.payments;
        let get_id = |index: usize| payments[index].request.remittance.id.clone();
        let operation = match reason {
            HoldReason::Recovery | HoldReason::Confirmation => {
                return self.confirm_payment(group, index);
            }
            HoldReason::Payee => return,
            HoldReason::Approval => {
                let (offset, count) = atomic.map_or((0, 1), |it| (it.index, it.payment_count));
                let indexes = (index - offset as usize..).take(count as usize);
                Operation::Approve { ids: indexes.map(get_id).collect() }
            }
            HoldReason::Release => Operation::Release { id: get_id(index) },
        };
        self.send_request(group, 1, create_admin_request(operation), CallKind::Control);
    }

    /// Returns whether `result` is about a token or a whole atomic request, and so about no payment.
    pub(super) fn check_control_answer(
        &mut self,
        group: GroupId,
        kind: &CallKind,
        result: &Result<Response, RequestError>,
    ) -> Outcome<bool> {
        let member = self.groups[group].member;
        let (is_intact, client) = (self.checker.is_intact(member), &mut self.groups[group].client);
        let is_refused = *result == Err(AccessError::InvalidToken.into());
        match (kind, result) {
            // The payee that has the other ids of the group may never return them.
            (CallKind::Payments(known), Err(RequestError::NotReady(reason)))
                if known.len() > 1 && reason.contains("forgot") =>
            {
                client.dissolve_group(known[0].0)
            }
            (_, Err(RequestError::NotReady(_) | RequestError::Overloaded)) => return Ok(false),
            (&CallKind::Revoke(number), Ok(_)) => client.tokens.revoked_numbers.push(number),
            (CallKind::RevokedToken, _) => {
                require!(
                    is_refused || !self.checker.is_honest(member),
                    Status,
                    "member {member} answered a revoked token: {result:?}"
                );
                self.report.increment("revoked token refused");
            }
            (CallKind::Control | CallKind::Revoke(_), _) => {}
            (
                _,
                Err(RequestError::AtomicRow(
                    _,
                    PaymentError::QueueFull | PaymentError::DailyLimit { .. },
                )),
            ) => {}
            (_, Err(RequestError::AtomicRow(_, PaymentError::UnverifiableRepeat))) => {
                require!(!is_intact, Status, "member {member} has forgotten no id: {result:?}");
            }
            (
                CallKind::Payments(known),
                Err(RequestError::AtomicRow(row_index, PaymentError::PayeeClosed)),
            ) => {
                let row = known.get(*row_index as usize);
                let payee = row.map(|&(index, _)| client.payments[index].request.payee);
                require!(
                    self.ledger.view().iter_closed_accounts().any(|it| Some(it) == payee),
                    Status,
                    "member {member} answered {result:?}, but payee {payee:?} is not closed"
                );
                for &(index, _) in known {
                    client.payments[index].request.options.controls_mut().allows_closed_payee =
                        true;
                }
            }
            // A rollback has left only some of the ids in use, so the client pays the others alone.
            (CallKind::Payments(known), Err(RequestError::AtomicRow(..))) if !is_intact => {
                client.dissolve_group(known[0].0)
            }
            _ => return Ok(is_refused),
        }
        Ok(true)
    }

    /// Checks `view` of an honest member's payment at `index` against its token and its atomic group.
    pub(super) fn check_controls(
        &mut self,
        group: GroupId,
        index: usize,
        view: &PaymentView,
    ) -> Outcome {
        let member = self.groups[group].member;
        let client = &mut self.groups[group].client;
        let is_saved = match view.status {
            PaymentStatus::Saved { .. } | PaymentStatus::Settled { .. } => true,
            PaymentStatus::Failed(failure) if failure != Failure::PossibleDuplicate => false,
            _ => return Ok(()),
        };
        let is_intact = self.checker.is_intact(member);
        if let Some(atomic) = view.options.get_group() {
            let rows = client.payments[index - atomic.index as usize..]
                .iter()
                .take(atomic.payment_count as usize);
            let mut sequences =
                rows.map(|row| self.checker.chains.get_sequences(member, row.request.amount));
            require!(
                sequences.all(|it| it.is_empty() != is_saved) || !is_saved && !is_intact,
                Status,
                "member {member} paid only a part of the atomic request of {view:?}"
            );
            self.report.increment(if is_saved {
                "atomic payment saved"
            } else {
                "atomic payment failed"
            });
        }
        let has_action = |kind| view.options.test_controls(|it| it.find_actor(kind).is_some());
        let created_by = &view.options.created_by;
        if !is_saved || created_by.is_empty() {
            return Ok(());
        }
        let amount = view.options.get_group().map_or(view.amount, |atomic| atomic.total_amount);
        require!(
            (amount <= APPROVAL_THRESHOLD || has_action(ActionKind::Approve))
                && !view.options.test_controls(|it| it.needs_approval || it.awaits_release()),
            Status,
            "member {member} paid {view:?} without its approval or release"
        );
        self.report.add_count("approved payment saved", has_action(ActionKind::Approve).into());
        self.report.add_count("released payment saved", has_action(ActionKind::Release).into());
        let amounts = client.tokens.saved_amounts.entry(created_by.clone()).or_default();
        amounts.insert(view.amount);
        let sum: u64 = amounts.iter().sum();
        require!(
            sum <= MAX_DAILY_AMOUNT || !is_intact,
            Status,
            "token {created_by} of member {member} paid {sum}"
        );
        Ok(())
    }
}
