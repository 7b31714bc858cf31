//! Messages that no honest member sends. Their sender is ignored for a while.

use kupari_types::{AccountId, Batch, CertificateError};

use super::Step;

/// What is wrong with a peer's message.
#[derive(Clone, Copy, Debug)]
pub(crate) struct InvalidData(pub &'static str);

impl InvalidData {
    pub const UNKNOWN_PAYERS: Self = Self("payers are not members in increasing order");
    pub const UNKNOWN_COLLECTOR: Self = Self("unknown collector");
    pub const WRONG_LIST_LENGTH: Self = Self("list does not have one item per member");
    pub const WRONG_DISTANCE_COUNT: Self = Self("link report without one distance per member");
    pub const WRONG_RELAY_TASK: Self = Self("relay task does not match its notice");
    pub const MALFORMED_AUDIT: Self = Self("audit with too many headers or an unknown payer");
    pub const UNKNOWN_HEADER_PAYER: Self = Self("header of an unknown payer");
    pub const UNORDERED_BUNDLE: Self = Self("bundle is not in order of payer and index");
    /// An honest peer causes these while it knows of another number of accounts.
    pub const ACCOUNT_COUNT_ERRORS: [Self; 8] = [
        Self::UNKNOWN_PAYERS,
        Self::UNKNOWN_COLLECTOR,
        Self::WRONG_LIST_LENGTH,
        Self::WRONG_DISTANCE_COUNT,
        Self::WRONG_RELAY_TASK,
        Self::MALFORMED_AUDIT,
        Self::UNKNOWN_HEADER_PAYER,
        Self::UNORDERED_BUNDLE,
    ];
    /// A certificate of an epoch that this member has yet to see. Its sender may be honest, and is not ignored.
    pub const UNKNOWN_EPOCH: Self = Self("certificate of an unknown epoch");

    /// Returns what `error` says about the sender of a certificate.
    pub fn from_certificate_error(error: CertificateError) -> Self {
        match error {
            CertificateError::UnknownEpoch(_) => Self::UNKNOWN_EPOCH,
            _ => Self("invalid certificate"),
        }
    }
}

/// Checks that `payers` are members or light ids, in increasing order.
pub(crate) fn check_payer_order(
    step: &Step,
    payers: impl Iterator<Item = AccountId> + Clone,
) -> Result<(), InvalidData> {
    let is_valid = step.membership.registry.are_ordered_payers(payers);
    is_valid.then_some(()).ok_or(InvalidData::UNKNOWN_PAYERS)
}

/// Checks that `items` has one item per member.
pub(crate) fn check_member_list<T>(step: &Step, items: &[T]) -> Result<(), InvalidData> {
    let is_valid = items.len() == step.membership.registry.account_count();
    is_valid.then_some(()).ok_or(InvalidData::WRONG_LIST_LENGTH)
}

/// Checks [`Batch::has_valid_payees`].
pub(crate) fn check_payees(batch: &Batch) -> Result<(), InvalidData> {
    batch
        .has_valid_payees()
        .then_some(())
        .ok_or(InvalidData("batch with a payment to its own payer"))
}
