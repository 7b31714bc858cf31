//! The part of a payment that only its payee receives.

use std::collections::BTreeMap;
use std::io::{self, Read, Write};

use borsh::{BorshDeserialize, BorshSerialize};

use crate::details::{Salt, derive_payee_secret};
use crate::encoding::decode;
use crate::legacy::{GroupProof, RemittanceLayout, build_groups};
use crate::{AccountId, Detail, DetailsProof, Digest, FailedIds};

/// The longest payment id.
pub const MAX_ID_BYTES: usize = 200;
/// The name of each text of a [`Remittance`], and its limit in characters. The limits are those of
/// ISO 20022 for unstructured remittance information and for identifiers.
pub const REMITTANCE_TEXTS: [(&str, usize); 5] =
    [("reference", 140), ("memo", 140), ("invoice", 35), ("shipment", 35), ("leg", 35)];
/// The limit on the sum of [`Remittance::count_bytes`] in one batch, which keeps a receipt well
/// within one message.
pub const MAX_BATCH_REMITTANCE_BYTES: usize = 5 << 20;

/// What a payment is for.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Remittance {
    /// The idempotency key chosen by the payer's client.
    pub id: String,
    /// Free text for the payee.
    pub reference: String,
    /// What most payments lack.
    details: Option<Box<OptionalFields>>,
}

#[derive(Clone, Debug, Default, PartialEq, Eq)]
struct OptionalFields {
    /// The other [`REMITTANCE_TEXTS`].
    texts: [String; 4],
    refunded_sequence: Option<u64>,
}

/// The byte after the reference. The first two values are those of the `Option` of data version 7.
const WITHOUT_DETAILS: u8 = 0;
const WITH_TEXTS: u8 = 1;
const WITH_TEXTS_AND_REFUND: u8 = 2;

impl BorshSerialize for Remittance {
    fn serialize<W: Write>(&self, writer: &mut W) -> io::Result<()> {
        (&self.id, &self.reference).serialize(writer)?;
        match self.details.as_deref() {
            None => WITHOUT_DETAILS.serialize(writer),
            Some(OptionalFields { texts, refunded_sequence: None }) => {
                (WITH_TEXTS, texts).serialize(writer)
            }
            Some(OptionalFields { texts, refunded_sequence: Some(sequence) }) => {
                (WITH_TEXTS_AND_REFUND, texts, sequence).serialize(writer)
            }
        }
    }
}

impl BorshDeserialize for Remittance {
    fn deserialize_reader<R: Read>(reader: &mut R) -> io::Result<Self> {
        let (id, reference, tag) = <(String, String, u8)>::deserialize_reader(reader)?;
        let details = match tag {
            WITHOUT_DETAILS => None,
            WITH_TEXTS | WITH_TEXTS_AND_REFUND => {
                let texts = <_>::deserialize_reader(reader)?;
                let sequence =
                    (tag == WITH_TEXTS_AND_REFUND).then(|| u64::deserialize_reader(reader));
                Some(Box::new(OptionalFields { texts, refunded_sequence: sequence.transpose()? }))
            }
            _ => {
                return Err(io::Error::new(
                    io::ErrorKind::InvalidData,
                    format!("unknown remittance tag {tag}"),
                ));
            }
        };
        Ok(Self { id, reference, details })
    }
}

/// The ids and texts of one batch's payments to one payee, with their path to the header.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum RemittanceProof {
    /// Of a header in format 3.
    Row(DetailsProof),
    /// Of a header in format 1 or 2.
    Legacy(GroupProof),
}

/// All remittances of one batch, grouped by payee.
pub struct RemittanceSet {
    root: Digest,
    proofs: Vec<(AccountId, RemittanceProof)>,
}

impl Remittance {
    /// Creates a remittance whose only text is `reference`.
    pub fn new(id: String, reference: String) -> Self {
        Self { id, reference, details: None }
    }

    /// Creates a remittance with `texts` in the order of [`REMITTANCE_TEXTS`].
    pub fn from_texts(id: String, texts: [String; 5]) -> Self {
        let [reference, details @ ..] = texts;
        let has_details = details.iter().any(|text| !text.is_empty());
        Self {
            id,
            reference,
            details: has_details
                .then(|| Box::new(OptionalFields { texts: details, refunded_sequence: None })),
        }
    }

    /// Marks the payment as a refund of the one with `sequence` in its payee's chain.
    pub fn set_refunded_sequence(&mut self, sequence: u64) {
        self.details.get_or_insert_default().refunded_sequence = Some(sequence);
    }

    /// Returns the sequence number of the payee's payment that this one refunds, according to its payer.
    pub fn get_refunded_sequence(&self) -> Option<u64> {
        self.details.as_ref()?.refunded_sequence
    }

    /// Returns the texts in the order of [`REMITTANCE_TEXTS`]. An absent one is empty.
    pub fn list_texts(&self) -> [&str; 5] {
        match self.details.as_ref().map(|details| &details.texts) {
            Some([memo, invoice, shipment, leg]) => [&self.reference, memo, invoice, shipment, leg],
            None => [&self.reference, "", "", "", ""],
        }
    }

    /// Returns the total length of the id, the texts and a refunded sequence number.
    pub fn count_bytes(&self) -> usize {
        self.get_refunded_sequence().map_or(0, |_| size_of::<u64>())
            + self.id.len()
            + self.list_texts().map(str::len).iter().sum::<usize>()
    }

    /// Returns the element of [`REMITTANCE_TEXTS`] of the first text that exceeds its limit.
    pub fn find_long_text(&self) -> Option<(&'static str, usize)> {
        let is_long = |text: &str, limit| text.len() > limit && text.chars().count() > limit;
        let mut texts = self.list_texts().into_iter().zip(REMITTANCE_TEXTS);
        texts.find(|&(text, (_, limit))| is_long(text, limit)).map(|(_, field)| field)
    }

    /// Returns whether the id and every text are within their size limits.
    pub fn is_valid(&self) -> bool {
        (1..=MAX_ID_BYTES).contains(&self.id.len()) && self.find_long_text().is_none()
    }
}

impl RemittanceSet {
    /// Groups `payments`, each of which has a payee and an amount. Those of one payee are in sequence
    /// order. `salt_seed` must be secret and random.
    pub fn new<'a>(
        salt_seed: &Salt,
        payments: impl IntoIterator<Item = (AccountId, u64, &'a Remittance)>,
    ) -> Self {
        let mut rows = BTreeMap::<_, Vec<_>>::new();
        for (payee, amount, remittance) in payments {
            rows.entry(payee).or_default().push(Detail { amount, remittance: remittance.clone() });
        }
        let payees = Vec::from_iter(rows.keys().copied());
        let rows =
            rows.into_iter().map(|(payee, row)| (derive_payee_secret(salt_seed, payee), row));
        let salt = derive_payee_secret(salt_seed, AccountId::ISSUER);
        let failed_ids = FailedIds { salt, entries: Vec::new() };
        let (tree, proofs) = DetailsProof::create_all(rows.collect(), &failed_ids);
        let proofs = payees.into_iter().zip(proofs.into_iter().map(RemittanceProof::Row));
        Self { root: tree.root(), proofs: proofs.collect() }
    }

    /// Groups the `remittances` of a batch in format 1 or 2, whose header names `layout`.
    pub fn from_legacy_layout<'a>(
        layout: RemittanceLayout,
        salt_seed: &Salt,
        remittances: impl IntoIterator<Item = (AccountId, &'a Remittance)>,
    ) -> Self {
        let (root, groups) = build_groups(layout, salt_seed, remittances);
        let proofs = groups.into_iter().map(|(payee, it)| (payee, RemittanceProof::Legacy(it)));
        Self { root, proofs: proofs.collect() }
    }

    /// Returns the root that the header commits to.
    pub fn root(&self) -> Digest {
        self.root
    }

    /// Returns each payee's proof, in payee order.
    pub fn into_proofs(self) -> impl Iterator<Item = (AccountId, RemittanceProof)> {
        self.proofs.into_iter()
    }
}

impl RemittanceProof {
    /// Returns the number of payments.
    pub fn payment_count(&self) -> usize {
        match self {
            Self::Row(details) => details.payments.len(),
            Self::Legacy(proof) => proof.group.remittances.len(),
        }
    }
}

/// Precedes a [`DetailsProof`]. In a [`GroupProof`], these bytes would be a salt of zeros and a
/// list that no message can hold.
const ROW_MARKER: ([u8; 16], u32) = ([0; 16], u32::MAX);

impl BorshSerialize for RemittanceProof {
    fn serialize<W: Write>(&self, writer: &mut W) -> io::Result<()> {
        match self {
            Self::Row(details) => (ROW_MARKER, details).serialize(writer),
            Self::Legacy(proof) => proof.serialize(writer),
        }
    }
}

impl BorshDeserialize for RemittanceProof {
    fn deserialize_reader<R: Read>(reader: &mut R) -> io::Result<Self> {
        let prefix = <[u8; 20]>::deserialize_reader(reader)?;
        match decode(&prefix)? {
            ROW_MARKER => DetailsProof::deserialize_reader(reader).map(Self::Row),
            _ => GroupProof::deserialize_reader(&mut prefix.chain(reader)).map(Self::Legacy),
        }
    }
}
