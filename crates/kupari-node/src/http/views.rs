//! Conversions from the core's values to their JSON form.

use std::sync::atomic::Ordering;

use kupari_client::api::{
    self as json, EventData, PaymentKey, RefusalReason, RemittanceDetails, WithTotal,
};
use kupari_protocol::api::{
    AccountChange, AccountChangeKind, ActionKind, BalanceCrossing, Cursor, Event, EventBody,
    Failure, FeedCorrection, FeedSum, MissingRange, PaymentStatus, PaymentView, Priority,
    RequestError,
};
use kupari_types::encoding::{decode, encode};
use kupari_types::{AccountId, Genesis, Remittance};

use super::revocation::lacks_read_permission;
use crate::clock::to_timestamp;
use crate::handle::NodeHandle;
use crate::reports::{convert_waiting_on, summarize_statement};

pub(super) fn get_name(node: &NodeHandle, member: AccountId) -> String {
    let registry = &node.membership().registry;
    if !member.is_light() && member.index() >= registry.payee_count() {
        node.unknown_account_count.fetch_add(1, Ordering::Relaxed);
    }
    registry.get_name(member).to_owned()
}

/// Fails if [`get_name`] has met an unknown account while `conversion` ran, on any thread. Before format version 9,
/// a follower may learn of an admission later than its leader does.
pub(super) async fn require_known_accounts<T>(
    node: &NodeHandle,
    conversion: impl Future<Output = T>,
) -> Result<T, RequestError> {
    let count_unknown = || node.unknown_account_count.load(Ordering::Relaxed);
    let earlier_count = count_unknown();
    let result = conversion.await;
    (count_unknown() == earlier_count)
        .then_some(result)
        .ok_or_else(|| RequestError::NotReady("the list of members".to_owned()))
}

/// Returns the account or the payee of withdrawals with this `name`. A node that has yet to catch up may lack
/// the latest admissions, so its error is retryable.
pub(super) fn find_account(
    node: &NodeHandle,
    name: &str,
) -> Result<Option<AccountId>, RequestError> {
    let membership = node.membership();
    let ledger = (name == Genesis::LEDGER_NAME).then(|| membership.config.ledger_payee());
    match ledger.or_else(|| membership.registry.find_account(name)) {
        None if node.is_lagging() => {
            Err(RequestError::NotReady(format!("the list of members, to look up {name:?}")))
        }
        account => Ok(account),
    }
}

pub(super) fn format_cursor(cursor: Cursor) -> String {
    hex::encode(encode(&cursor))
}

pub(super) fn parse_cursor(text: &str) -> Option<Cursor> {
    decode(&hex::decode(text).ok()?).ok()
}

fn convert_failure(failure: Failure) -> (json::PaymentStatus, Option<RefusalReason>) {
    let reason = match failure {
        Failure::Cancelled => return (json::PaymentStatus::Cancelled, None),
        Failure::Expired => return (json::PaymentStatus::Expired, None),
        Failure::InsufficientFunds => RefusalReason::InsufficientFunds,
        Failure::AccountClosed => RefusalReason::AccountClosed,
        Failure::TotalOverflow => RefusalReason::TotalOverflow,
        Failure::PossibleDuplicate => RefusalReason::PossibleDuplicate,
    };
    (json::PaymentStatus::Refused, Some(reason))
}

pub(super) fn convert_payment(node: &NodeHandle, view: PaymentView) -> json::Payment {
    let (created_by, controls) = (&view.options.created_by, view.options.controls());
    let find_actor = |kind| controls?.find_actor(kind).map(|name| name.to_string());
    let private = json::PrivateFields {
        priority: match view.options.priority {
            Priority::High => json::Priority::High,
            Priority::Normal => json::Priority::Normal,
            Priority::Low => json::Priority::Low,
        },
        process_after: view.options.process_after_ms.map(to_timestamp),
        expires_at: None,
        shortfall_minor: 0,
        metadata: view.options.metadata.clone(),
        hold: controls.is_some_and(|controls| controls.is_hold),
        atomic_count: view.options.get_group().map(|group| group.payment_count),
        atomic_total_minor: view.options.get_group().map(|group| group.total_amount),
        atomic_id: view.options.get_group().map(|group| group.format_id()),
        suspended: controls.is_some_and(|it| it.needs_approval)
            && matches!(view.status, PaymentStatus::Queued { .. })
            && find_actor(ActionKind::RequireApproval).is_some(),
        created_by: (!created_by.is_empty()).then(|| created_by.to_string()),
        approved_by: controls.filter(|it| !it.needs_approval).and(find_actor(ActionKind::Approve)),
        released_by: find_actor(ActionKind::Release),
        cancelled_by: find_actor(ActionKind::Cancel),
    };
    let mut payment = json::Payment {
        details: RemittanceDetails::new(Some(&view.remittance)),
        refund_of: PaymentKey::find_refunded(Some(&view.remittance), || get_name(node, view.payee)),
        id: view.remittance.id,
        payer: get_name(node, node.member()),
        payee: get_name(node, view.payee),
        amount_minor: view.amount,
        currency: node.membership().config.currency(),
        reference: view.remittance.reference,
        status: json::PaymentStatus::Queued,
        sequence: None,
        waiting_on: convert_waiting_on(view.status),
        refusal_reason: None,
        statement: None,
        settled_at: None,
        accepted_at: to_timestamp(view.accepted_at_ms),
        private,
    };
    match view.status {
        PaymentStatus::Queued { expires_at_ms, shortfall, .. } => {
            payment.private.expires_at = expires_at_ms.map(to_timestamp);
            payment.private.shortfall_minor = if lacks_read_permission() { 0 } else { shortfall };
        }
        PaymentStatus::Pending { sequence } => {
            (payment.status, payment.sequence) = (json::PaymentStatus::Pending, Some(sequence));
        }
        PaymentStatus::Saved { sequence } => {
            (payment.status, payment.sequence) = (json::PaymentStatus::Saved, Some(sequence));
        }
        PaymentStatus::Settled { sequence, statement } => {
            (payment.statement, payment.settled_at) =
                statement.map(|id| (id.number, to_timestamp(id.time_ms))).unzip();
            (payment.status, payment.sequence) = (json::PaymentStatus::Settled, Some(sequence));
        }
        PaymentStatus::Failed(failure) => {
            (payment.status, payment.refusal_reason) = convert_failure(failure);
        }
    }
    payment
}

pub(super) fn convert_range(
    node: &NodeHandle,
    payer: AccountId,
    payee: AccountId,
    range: &MissingRange,
) -> json::MissingRange {
    json::MissingRange {
        payer: get_name(node, payer),
        payee: get_name(node, payee),
        first_sequence: range.first_sequence,
        last_sequence: range.last_sequence,
        amount_minor: range.amount,
        currency: node.membership().config.currency(),
    }
}

fn convert_account_change(node: &NodeHandle, change: AccountChange) -> EventData {
    let AccountChange { kind, amount, total, ledger_height } = change;
    let create_data = match kind {
        AccountChangeKind::Deposit => EventData::Deposited,
        AccountChangeKind::Release => EventData::Released,
        AccountChangeKind::Slashing => EventData::Slashed,
        AccountChangeKind::Reward => EventData::Rewarded,
        AccountChangeKind::DepositReversal => EventData::DepositReverted,
        AccountChangeKind::ReleaseReversal => EventData::ReleaseReverted,
        AccountChangeKind::SlashingReversal => EventData::SlashingReverted,
        AccountChangeKind::RewardReversal => EventData::RewardReverted,
    };
    let currency = node.membership().config.currency();
    create_data(json::AccountChange {
        amount_minor: amount,
        total_minor: total,
        currency,
        ledger_height,
    })
}

fn convert_correction(node: &NodeHandle, correction: FeedCorrection) -> json::FeedCorrection {
    let FeedCorrection { sum, amount } = correction;
    let (omitted_type, payee) = match sum {
        FeedSum::Outgoing(payee) => ("payment.unrecovered_range", Some(get_name(node, payee))),
        FeedSum::Account(kind) => {
            let change = AccountChange { kind, amount, total: amount, ledger_height: 0 };
            (convert_account_change(node, change).get_type(), None)
        }
    };
    let (omitted_type, currency) = (omitted_type.to_owned(), node.membership().config.currency());
    json::FeedCorrection {
        omitted_type,
        payee,
        amount_minor: amount,
        total_minor: amount,
        currency,
    }
}

pub(super) fn convert_event(node: &NodeHandle, event: Event) -> json::Event {
    let convert_received = |payer, sequence, amount_minor, remittance: Option<Remittance>| {
        let details = RemittanceDetails::new(remittance.as_ref());
        let refund_of =
            PaymentKey::find_refunded(remittance.as_ref(), || get_name(node, node.member()));
        let (id, reference) = remittance.map(|texts| (texts.id, texts.reference)).unzip();
        let (payer, currency) = (get_name(node, payer), node.membership().config.currency());
        json::ReceivedPayment {
            payer,
            sequence,
            amount_minor,
            currency,
            id,
            reference,
            details,
            refund_of,
        }
    };
    let revision = match event.body {
        EventBody::RevisedAccount(_, revision) | EventBody::RevisedStatement(_, revision) => {
            revision
        }
        EventBody::StatementsDiscarded(discarded) => discarded.revision,
        _ => 0,
    };
    let total_minor = event.total;
    let data = match event.body {
        EventBody::Received { payer, sequence, amount, remittance } => {
            let subject = convert_received(payer, sequence, amount, remittance);
            EventData::Received(WithTotal { subject, total_minor })
        }
        EventBody::DetailsReceived { payer, sequence, amount, remittance } => {
            EventData::DetailsReceived(convert_received(payer, sequence, amount, Some(remittance)))
        }
        EventBody::Unrecovered(range) => {
            let subject = convert_range(node, node.member(), range.counterparty, &range);
            EventData::UnrecoveredRange(WithTotal { subject, total_minor })
        }
        EventBody::Missing(range) => {
            let subject = convert_range(node, range.counterparty, node.member(), &range);
            EventData::MissingRange(WithTotal { subject, total_minor })
        }
        EventBody::Balance(BalanceCrossing { is_low, available, alert }) => {
            let level_minor = if is_low { alert.low_below } else { alert.restored_at };
            let create_data =
                if is_low { EventData::BalanceLow } else { EventData::BalanceRestored };
            create_data(json::BalanceCrossing {
                available_minor: available,
                level_minor,
                currency: node.membership().config.currency(),
            })
        }
        EventBody::Account(change) | EventBody::RevisedAccount(change, _) => {
            convert_account_change(node, change)
        }
        EventBody::Correction(correction) => {
            EventData::FeedCorrected(convert_correction(node, correction))
        }
        EventBody::StatementsDiscarded(discarded) => {
            EventData::StatementsDiscarded(json::DiscardedStatements {
                first_number: discarded.first_number,
            })
        }
        EventBody::Statement(statement) | EventBody::RevisedStatement(statement, _) => {
            EventData::StatementCreated(summarize_statement(&node.membership(), &statement))
        }
        EventBody::RolledBack(rollback) => {
            EventData::RolledBack(json::Rollback { queued_count: rollback.queued_count })
        }
        EventBody::Restarted(restart) => {
            EventData::Restarted(json::Restart { unfinished_count: restart.unfinished_count })
        }
        EventBody::Finished(view) => {
            let (status, subject) = (view.status, convert_payment(node, view));
            match status {
                PaymentStatus::Failed(Failure::Cancelled) => EventData::Cancelled(subject),
                PaymentStatus::Failed(Failure::Expired) => EventData::Expired(subject),
                PaymentStatus::Failed(_) => EventData::Refused(subject),
                _ => EventData::Saved(WithTotal { subject, total_minor }),
            }
        }
    };
    let cursor = format_cursor(event.cursor);
    let id = format_event_id(&data, &cursor);
    json::Event {
        id: if revision == 0 { id } else { format!("{id}:{revision}") },
        cursor,
        timestamp: to_timestamp(event.time_ms),
        data,
    }
}

/// The id of a payment's event names the payment, so it is the same in a feed that was rebuilt.
fn format_event_id(data: &EventData, cursor: &str) -> String {
    let kind = data.get_type();
    match data {
        EventData::Received(WithTotal { subject: payment, .. })
        | EventData::DetailsReceived(payment) => {
            format!("{kind}:{}:{}", payment.payer, payment.sequence)
        }
        EventData::MissingRange(WithTotal {
            subject: range @ json::MissingRange { payer: counterparty, .. },
            ..
        })
        | EventData::UnrecoveredRange(WithTotal {
            subject: range @ json::MissingRange { payee: counterparty, .. },
            ..
        }) => {
            format!("{kind}:{counterparty}:{}-{}", range.first_sequence, range.last_sequence)
        }
        EventData::Saved(WithTotal { subject: payment, .. })
        | EventData::Refused(payment)
        | EventData::Cancelled(payment)
        | EventData::Expired(payment) => format!("{kind}:{}", payment.id),
        EventData::Deposited(change)
        | EventData::Released(change)
        | EventData::Slashed(change)
        | EventData::DepositReverted(change)
        | EventData::ReleaseReverted(change)
        | EventData::SlashingReverted(change)
        | EventData::RewardReverted(change)
        | EventData::Rewarded(change) => format!("{kind}:{}", change.total_minor),
        EventData::StatementsDiscarded(discarded) => format!("{kind}:{}", discarded.first_number),
        EventData::FeedCorrected(correction) => {
            let subject = correction.payee.as_ref().unwrap_or(&correction.omitted_type);
            format!("{kind}:{subject}:{}", correction.amount_minor)
        }
        EventData::StatementCreated(summary) => format!("{kind}:{}", summary.number),
        EventData::BalanceLow(_)
        | EventData::BalanceRestored(_)
        | EventData::RolledBack(_)
        | EventData::Restarted(_) => {
            format!("{kind}:{cursor}")
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn fuzz_cursor() {
        for text in kupari_types::testing::iter_text_mutations(&format_cursor(Cursor::default())) {
            assert!(
                parse_cursor(&text).is_none_or(|cursor| format_cursor(cursor) == text),
                "{text:?}"
            );
        }
    }
}
