//! Messages that a member cannot use. Their sender is banned only if no honest member sends such a message.
//!
//! A member never knows that it has the latest roster. So a message that another roster explains is only dropped.
//! Each check with such an outcome is linear in the message, or is paced by the receiver.

use kupari_types::{AccountId, Batch, CertificateError};

use super::Step;

/// What is wrong with a peer's message.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) struct InvalidData(pub &'static str);

impl InvalidData {
    pub const UNKNOWN_ACCOUNT: Self = Self("id of an unknown account");
    /// A list's length, a message's size or a relay's task does not fit the receiver's number of accounts.
    pub const OTHER_ACCOUNT_COUNT: Self = Self("message for another number of accounts");
    pub const UNKNOWN_EPOCH: Self = Self("certificate of an unknown epoch");
    /// A later key of a payer may sign its earlier headers again, and any member may pass those on.
    pub const UNKNOWN_KEY: Self = Self("header without a signature by a known key of its payer");

    /// Returns whether an honest member with another roster may cause the error with this `reason`.
    pub fn depends_on_roster(reason: &str) -> bool {
        [Self::UNKNOWN_ACCOUNT, Self::OTHER_ACCOUNT_COUNT, Self::UNKNOWN_EPOCH, Self::UNKNOWN_KEY]
            .iter()
            .any(|error| error.0 == reason)
    }

    /// Returns what `error` says about the sender of a certified header.
    pub fn from_certificate_error(error: CertificateError) -> Self {
        match error {
            CertificateError::UnknownEpoch(_) => Self::UNKNOWN_EPOCH,
            CertificateError::InvalidPayerSignature => Self::UNKNOWN_KEY,
            _ => Self("invalid certificate"),
        }
    }
}

/// Checks that `payers` are members or light ids.
pub(crate) fn check_payer_ids(
    step: &Step,
    mut payers: impl Iterator<Item = AccountId>,
) -> Result<(), InvalidData> {
    let are_known = payers.all(|payer| step.membership.registry.is_valid_id(payer));
    are_known.then_some(()).ok_or(InvalidData::UNKNOWN_ACCOUNT)
}

/// Checks that `payers` are members or light ids, in increasing order.
pub(crate) fn check_payer_order(
    step: &Step,
    payers: impl Iterator<Item = AccountId> + Clone,
) -> Result<(), InvalidData> {
    if !payers.clone().is_sorted_by(|left, right| left < right) {
        return Err(InvalidData("payers are not in increasing order"));
    }
    check_payer_ids(step, payers)
}

/// Checks that each of `payees` is a member, the ledger or a light id.
pub(crate) fn check_payee_ids(
    step: &Step,
    mut payees: impl Iterator<Item = AccountId>,
) -> Result<(), InvalidData> {
    let payee_count = step.membership.registry.payee_count();
    let are_known = payees.all(|payee| payee.index() < payee_count || payee.is_light());
    are_known.then_some(()).ok_or(InvalidData::UNKNOWN_ACCOUNT)
}

/// Checks that `items` has one item per member.
pub(crate) fn check_member_list<T>(step: &Step, items: &[T]) -> Result<(), InvalidData> {
    let is_valid = items.len() == step.membership.registry.account_count();
    is_valid.then_some(()).ok_or(InvalidData::OTHER_ACCOUNT_COUNT)
}

/// Checks what needs neither the parent nor the signature of `batch`. If it fails a later validation, no roster explains that.
pub(crate) fn check_batch(step: &Step, batch: &Batch) -> Result<(), InvalidData> {
    if !batch.is_well_formed() {
        return Err(InvalidData("malformed batch"));
    }
    if !batch.has_valid_payees() {
        return Err(InvalidData("batch with a payment to its own payer"));
    }
    check_payer_ids(step, [batch.header().payer].into_iter())?;
    check_payee_ids(step, batch.payments().iter().map(|row| row.payee))
}
