//! Messages that no honest member sends. Their sender is ignored for a while.

use kupari_types::{Batch, MemberId};

use super::context::Context;

/// What is wrong with a peer's message.
#[derive(Clone, Copy, Debug)]
pub(super) struct InvalidData(pub &'static str);

/// Checks that `payers` are members, in increasing order.
pub(super) fn check_payer_order(
    context: &Context,
    payers: impl Iterator<Item = MemberId> + Clone,
) -> Result<(), InvalidData> {
    let is_valid = context.committee.are_ordered_members(payers);
    is_valid.then_some(()).ok_or(InvalidData("payers are not members in increasing order"))
}

/// Checks that `items` has one item per member.
pub(super) fn check_member_list<T>(context: &Context, items: &[T]) -> Result<(), InvalidData> {
    let is_valid = items.len() == context.committee.member_count();
    is_valid.then_some(()).ok_or(InvalidData("list does not have one item per member"))
}

/// Checks that `batch` does not pay its own payer. A header of version 1 may, and can be locked.
pub(super) fn check_payees(batch: &Batch) -> Result<(), InvalidData> {
    let header = batch.header();
    let is_valid =
        header.is_version_1() || batch.payments().iter_payee(header.payer).next().is_none();
    is_valid.then_some(()).ok_or(InvalidData("batch with a payment to its own payer"))
}
