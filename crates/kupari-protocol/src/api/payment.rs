//! A payment as a client submits it.

use std::borrow::Cow;
use std::collections::{BTreeMap, BTreeSet};
use std::io;
use std::ops::Deref;

use borsh::{BorshDeserialize, BorshSerialize};
use kupari_types::text::{is_equivalent, normalize_text};
use kupari_types::{AccountId, MAX_ID_BYTES, Membership, REMITTANCE_TEXTS, Remittance};

use super::{AtomicGroup, PaymentControls, TokenName};

const MAX_METADATA_ENTRIES: usize = 16;
/// The limit on the keys and values of one payment's metadata.
pub const MAX_METADATA_BYTES: usize = 1_024;
/// How far the clock that timed a recovery may be behind the one that found the payment due.
const CLOCK_MARGIN_MS: u64 = 5 * 60 * 1_000;

/// A payment as a client submits it.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct PaymentRequest {
    /// The idempotency key and the texts for the payee.
    pub remittance: Remittance,
    /// Another member, or [`kupari_types::NetworkConfig::ledger_payee`] for a withdrawal.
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

/// What a payment has besides its payee, amount and texts. It takes one encoded byte and no allocation
/// if all of that has its default.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct SparseOptions {
    options: Option<Box<PaymentOptions>>,
    /// The token that submitted the payment. It is empty if that is unknown.
    pub created_by: TokenName,
    controls: Option<Box<PaymentControls>>,
}

/// The bits of the first encoded byte. Data version 7 has only the first, as the tag of an `Option`.
const HAS_OPTIONS: u8 = 1;
const HAS_CREATOR: u8 = 2;
const HAS_CONTROLS: u8 = 4;

impl BorshSerialize for SparseOptions {
    fn serialize<W: io::Write>(&self, writer: &mut W) -> io::Result<()> {
        let created_by = Some(&self.created_by).filter(|name| !name.is_empty());
        let flags = self.options.as_ref().map_or(0, |_| HAS_OPTIONS)
            | created_by.map_or(0, |_| HAS_CREATOR)
            | self.controls.as_ref().map_or(0, |_| HAS_CONTROLS);
        flags.serialize(writer)?;
        self.options.iter().try_for_each(|options| options.serialize(writer))?;
        created_by.iter().try_for_each(|name| name.serialize(writer))?;
        self.controls.iter().try_for_each(|controls| controls.serialize(writer))
    }
}

impl BorshDeserialize for SparseOptions {
    fn deserialize_reader<R: io::Read>(reader: &mut R) -> io::Result<Self> {
        let flags = u8::deserialize_reader(reader)?;
        let options =
            (flags & HAS_OPTIONS != 0).then(|| <_>::deserialize_reader(reader)).transpose()?;
        let created_by: Option<TokenName> =
            (flags & HAS_CREATOR != 0).then(|| <_>::deserialize_reader(reader)).transpose()?;
        let controls =
            (flags & HAS_CONTROLS != 0).then(|| <_>::deserialize_reader(reader)).transpose()?;
        if flags > HAS_OPTIONS | HAS_CREATOR | HAS_CONTROLS || created_by.as_deref() == Some("") {
            let message = format!("invalid flags {flags} of a payment's options");
            return Err(io::Error::new(io::ErrorKind::InvalidData, message));
        }
        Ok(Self { options, created_by: created_by.unwrap_or_default(), controls })
    }
}

impl SparseOptions {
    /// Returns the controls, unless the payment has none.
    pub fn controls(&self) -> Option<&PaymentControls> {
        self.controls.as_deref()
    }

    /// Returns the controls, which it creates if the payment has none.
    pub fn controls_mut(&mut self) -> &mut PaymentControls {
        self.controls.get_or_insert_default()
    }

    /// Returns the payment's place in its atomic group, if it has one.
    pub fn get_group(&self) -> Option<AtomicGroup> {
        self.controls()?.group
    }

    /// Returns whether the payment has controls that satisfy `predicate`.
    pub fn test_controls(&self, predicate: impl FnOnce(&PaymentControls) -> bool) -> bool {
        self.controls().is_some_and(predicate)
    }
}

static DEFAULT_OPTIONS: PaymentOptions = PaymentOptions {
    on_insufficient_funds: FundsPolicy::Queue,
    priority: Priority::Normal,
    process_after_ms: None,
    expires_at_ms: None,
    metadata: BTreeMap::new(),
};

impl From<PaymentOptions> for SparseOptions {
    fn from(options: PaymentOptions) -> Self {
        Self { options: (options != DEFAULT_OPTIONS).then(|| Box::new(options)), ..Self::default() }
    }
}

impl Deref for SparseOptions {
    type Target = PaymentOptions;

    fn deref(&self) -> &PaymentOptions {
        self.options.as_deref().unwrap_or(&DEFAULT_OPTIONS)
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
    #[error("payee is not among the token's payees")]
    PayeeNotAllowed,
    #[error("amount_minor exceeds the token's max_payment_minor, which is {limit}")]
    PaymentLimit { limit: u64 },
    #[error("amount_minor exceeds what the token's max_daily_minor leaves, which is {remainder}")]
    DailyLimit { remainder: u64 },
    #[error("an atomic request must fit into one batch, and this row exceeds its size")]
    GroupTooLarge,
    #[error("refund_of names no payment whose details this member has received")]
    UnknownOriginal,
    #[error("amount_minor exceeds what earlier refunds leave of the payment, which is {remainder}")]
    RefundLimit { remainder: u64 },
    #[error("one request may refund at most {limit} payments")]
    TooManyRefunds { limit: u32 },
    /// Retryable.
    #[error("the member is recovering records, which may include other refunds of this payment")]
    UnverifiableRefund,
    #[error(
        "the payee's account is closing or closed; set allow_closed_payee to pay into its wallet"
    )]
    PayeeClosed,
    /// Retryable.
    #[error(
        "amount_minor exceeds what the token's max_daily_minor leaves, but the member is recovering \
         payments, which may include this one"
    )]
    UnverifiableRepeat,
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
        } else if self.payee == payer || !membership.registry.is_payee(self.payee) {
            Err(PaymentError::InvalidPayee)
        } else if self.amount == 0 {
            Err(PaymentError::InvalidAmount)
        } else {
            self.options.validate()
        }
    }

    /// Returns the funds that the payment needs before it is batched: those of its whole atomic group.
    pub(crate) fn get_required_amount(&self) -> u64 {
        self.options.get_group().map_or(self.amount, |group| group.total_amount)
    }

    /// Returns the funds that no other payment may use while this one is queued.
    pub(crate) fn get_reserved_amount(&self) -> u128 {
        if self.options.test_controls(|controls| controls.is_reserved) {
            self.amount.into()
        } else {
            0
        }
    }

    /// Returns the total length of the id, the texts and the metadata.
    pub(crate) fn count_text_bytes(&self) -> usize {
        self.remittance.count_bytes() + self.options.count_metadata_bytes()
    }

    /// Returns the API name of the first field in which `self` differs from the `accepted` payment.
    /// Of the options of a recovered one, it is only known that it was due before `recovered_at_ms`.
    pub fn find_different_field(
        &self,
        accepted: &super::PaymentView,
        recovered_at_ms: Option<u64>,
    ) -> Option<&'static str> {
        let texts = self.remittance.list_texts().into_iter().zip(accepted.remittance.list_texts());
        let texts = REMITTANCE_TEXTS.into_iter().zip(texts);
        let texts = texts.map(|((name, _), (a, b))| (name, !is_equivalent(a, b)));
        let (a, b) = (&*self.options, &*accepted.options);
        let is_hold = |options: &SparseOptions| options.test_controls(|controls| controls.is_hold);
        let get_place = |options: &SparseOptions| {
            options.get_group().map(|group| AtomicGroup { nonce: 0, ..group })
        };
        let is_due_later = recovered_at_ms.is_some_and(|time_ms| {
            a.process_after_ms > Some(time_ms.saturating_add(CLOCK_MARGIN_MS))
        });
        let options = [
            ("hold", is_hold(&self.options) != is_hold(&accepted.options)),
            // A row of an atomic request may be repeated by itself.
            (
                "atomic",
                get_place(&self.options).is_some_and(|it| get_place(&accepted.options) != Some(it)),
            ),
            ("on_insufficient_funds", a.on_insufficient_funds != b.on_insufficient_funds),
            ("priority", a.priority != b.priority),
            ("process_after", a.process_after_ms != b.process_after_ms),
            ("expires_at", a.expires_at_ms != b.expires_at_ms),
            ("metadata", a.normalize_metadata() != b.normalize_metadata()),
        ];
        [("payee", self.payee != accepted.payee), ("amount_minor", self.amount != accepted.amount)]
            .into_iter()
            .chain(texts)
            .chain([(
                "refund_of",
                self.remittance.get_refunded_sequence()
                    != accepted.remittance.get_refunded_sequence(),
            )])
            .chain(options.into_iter().filter(|_| recovered_at_ms.is_none()))
            .chain([("process_after", is_due_later)])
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
