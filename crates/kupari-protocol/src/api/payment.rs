//! A payment as a client submits it.

use std::borrow::Cow;
use std::collections::{BTreeMap, BTreeSet};
use std::ops::Deref;

use borsh::{BorshDeserialize, BorshSerialize};
use kupari_types::text::{is_equivalent, normalize_text};
use kupari_types::{AccountId, MAX_ID_BYTES, Membership, REMITTANCE_TEXTS, Remittance};

const MAX_METADATA_ENTRIES: usize = 16;
const MAX_METADATA_BYTES: usize = 1_024;

/// A payment as a client submits it.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct PaymentRequest {
    /// The idempotency key and the texts for the payee.
    pub remittance: Remittance,
    /// Another member, or [`Membership::ledger_payee`] for a withdrawal.
    pub payee: AccountId,
    /// Minor units.
    pub amount: u64,
    /// What only the paying member sees.
    pub options: SparseOptions,
}

/// The parts of a payment that never leave the paying member.
#[derive(Clone, Debug, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct PaymentOptions {
    /// What to do if the payment is not funded when its turn comes.
    pub on_insufficient_funds: FundsPolicy,
    /// The payment's turn comes after that of every due payment with a higher priority.
    pub priority: Priority,
    /// The Unix time from which the payment is due. It is due at once if `None`.
    pub process_after_ms: Option<u64>,
    /// When the payment expires if it is still queued; [`DEFAULT_EXPIRY_MS`](super::DEFAULT_EXPIRY_MS)
    /// after it is both accepted and due if `None`.
    pub expires_at_ms: Option<u64>,
    /// The client's own data.
    pub metadata: BTreeMap<String, String>,
}

/// [`PaymentOptions`] that take one encoded byte and no allocation if they are the defaults.
#[derive(Clone, Debug, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct SparseOptions(Option<Box<PaymentOptions>>);

static DEFAULT_OPTIONS: PaymentOptions = PaymentOptions {
    on_insufficient_funds: FundsPolicy::Queue,
    priority: Priority::Normal,
    process_after_ms: None,
    expires_at_ms: None,
    metadata: BTreeMap::new(),
};

impl From<PaymentOptions> for SparseOptions {
    fn from(options: PaymentOptions) -> Self {
        Self((options != DEFAULT_OPTIONS).then(|| Box::new(options)))
    }
}

impl Deref for SparseOptions {
    type Target = PaymentOptions;

    fn deref(&self) -> &PaymentOptions {
        self.0.as_deref().unwrap_or(&DEFAULT_OPTIONS)
    }
}

/// What happens to a payment that is not funded.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub enum FundsPolicy {
    /// It waits for funds, and later payments that are funded go ahead of it.
    #[default]
    Queue,
    /// It is refused for good.
    Refuse,
}

/// The order in which queued payments are offered the available funds. `High` sorts first.
#[derive(
    Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, BorshSerialize, BorshDeserialize,
)]
#[allow(missing_docs, reason = "the names are self-describing")]
pub enum Priority {
    High,
    #[default]
    Normal,
    Low,
}

/// Why one payment was not accepted. It used no id and no sequence number.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize, thiserror::Error)]
#[allow(missing_docs, reason = "the messages document the variants")]
pub enum PaymentError {
    #[error(
        "id must have 1 to {MAX_ID_BYTES} bytes, no U+0000, no path segment \".\" or \"..\", and no \
         slash at either end"
    )]
    InvalidId,
    #[error("{field} must have at most {max_chars} characters")]
    TextTooLong { field: String, max_chars: u32 },
    #[error("payee must be another member")]
    InvalidPayee,
    #[error("amount_minor must be greater than 0")]
    InvalidAmount,
    #[error("expires_at must be later than process_after")]
    InvalidExpiry,
    #[error(
        "metadata must have at most {MAX_METADATA_ENTRIES} entries and {MAX_METADATA_BYTES} bytes of \
         keys and values, and no empty key"
    )]
    InvalidMetadata,
    #[error("id belongs to a payment with a different {field}")]
    IdConflict { id: String, field: String },
    /// Retryable.
    #[error("the payment queue is full")]
    QueueFull,
}

impl PaymentOptions {
    fn count_metadata_bytes(&self) -> usize {
        self.metadata.iter().map(|(key, value)| key.len() + value.len()).sum()
    }

    fn normalize_metadata(&self) -> BTreeSet<[Cow<'_, str>; 2]> {
        self.metadata
            .iter()
            .map(|(key, value)| [normalize_text(key), normalize_text(value)])
            .collect()
    }

    /// Checks the options' limits.
    pub fn validate(&self) -> Result<(), PaymentError> {
        if self.process_after_ms.zip(self.expires_at_ms).is_some_and(|(due, expiry)| expiry <= due)
        {
            Err(PaymentError::InvalidExpiry)
        } else if self.metadata.len() > MAX_METADATA_ENTRIES
            || self.count_metadata_bytes() > MAX_METADATA_BYTES
            || self.metadata.contains_key("")
        {
            Err(PaymentError::InvalidMetadata)
        } else {
            Ok(())
        }
    }
}

impl PaymentRequest {
    /// Checks the fields of a payment by `payer`.
    pub fn validate(&self, membership: &Membership, payer: AccountId) -> Result<(), PaymentError> {
        if !(1..=MAX_ID_BYTES).contains(&self.remittance.id.len()) {
            Err(PaymentError::InvalidId)
        } else if let Some((field, max_chars)) = self.remittance.find_long_text() {
            Err(PaymentError::TextTooLong { field: field.to_owned(), max_chars: max_chars as u32 })
        } else if self.payee == payer || self.payee > membership.config.ledger_payee() {
            Err(PaymentError::InvalidPayee)
        } else if self.amount == 0 {
            Err(PaymentError::InvalidAmount)
        } else {
            self.options.validate()
        }
    }

    /// Returns the total length of the id, the texts and the metadata.
    pub(crate) fn count_text_bytes(&self) -> usize {
        self.remittance.count_bytes() + self.options.count_metadata_bytes()
    }

    /// Returns the API name of the first field in which `self` differs from the `accepted` payment.
    /// The options are compared only if `are_options_known`.
    pub fn find_different_field(
        &self,
        accepted: &super::PaymentView,
        are_options_known: bool,
    ) -> Option<&'static str> {
        let texts = self.remittance.list_texts().into_iter().zip(accepted.remittance.list_texts());
        let texts = REMITTANCE_TEXTS.into_iter().zip(texts);
        let texts = texts.map(|((name, _), (a, b))| (name, !is_equivalent(a, b)));
        let (a, b) = (&*self.options, &*accepted.options);
        let options = [
            ("on_insufficient_funds", a.on_insufficient_funds != b.on_insufficient_funds),
            ("priority", a.priority != b.priority),
            ("process_after", a.process_after_ms != b.process_after_ms),
            ("expires_at", a.expires_at_ms != b.expires_at_ms),
            ("metadata", a.normalize_metadata() != b.normalize_metadata()),
        ];
        [("payee", self.payee != accepted.payee), ("amount_minor", self.amount != accepted.amount)]
            .into_iter()
            .chain(texts)
            .chain(options.into_iter().filter(|_| are_options_known))
            .find_map(|(field, is_different)| is_different.then_some(field))
    }
}

#[cfg(test)]
mod tests {
    use kupari_types::encoding::get_encoded_size;

    use super::*;

    #[test]
    fn default_options_take_one_byte() {
        let options = SparseOptions::from(PaymentOptions::default());
        assert_eq!((get_encoded_size(&options), &*options), (1, &PaymentOptions::default()));
    }
}
