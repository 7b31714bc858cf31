//! Reopens the failures that data version 2 or 3 logged and may never have committed.
//!
//! Those versions failed a payment in one commit. A rollback may commit the tail of a deposed leader's
//! log, although a later leader paid a payment that fails in it. Such a payment returns to the queue with
//! its failure only decided, so `payments::failures` judges it by what the recovery finds.

use std::sync::Arc;

use super::is_written_before_version_4;
use crate::api::Failure;
use crate::history::{HistoryBody, HistoryEntry};
use crate::payments::record::PaymentsRecord;
use crate::step::Step;

/// `uncommitted_entries` are what the log adds to the history after its last known commit.
pub(super) fn reopen_failures(step: &mut Step, uncommitted_entries: &[HistoryEntry]) {
    if !step.state().is_rollback_reported() || !is_written_before_version_4(step.state()) {
        return;
    }
    for entry in uncommitted_entries {
        if let HistoryBody::Failed(payment, failure) = &entry.body
            && *failure != Failure::PossibleDuplicate
            && !step.state().outbox().contains(payment.id())
        {
            let queue_index = step.state().outbox().next_queue_index();
            step.record(PaymentsRecord::AcceptUnconfirmed(vec![Arc::new(payment.clone())]));
            step.record(PaymentsRecord::DecideFailure(queue_index, *failure));
        }
    }
}
