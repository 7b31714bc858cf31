//! Receipts as JSON.

mod settlement;

use std::sync::Arc;

use base64::prelude::{BASE64_STANDARD, Engine as _};
use kupari_types::encoding::{decode, encode};
use kupari_types::ledger::{LedgerSigned, LightList, TimestampProof};
use kupari_types::{Currency, Membership, Receipt, Roster};
use serde::{Deserialize, Deserializer, Serialize};
use serde_json::Value;
use utoipa::ToSchema;

pub use self::settlement::ReceiptSettlement;
use super::RemittanceDetails;
use crate::amount::minor_units;

/// The proof of one saved payment, verifiable offline against the genesis file.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub struct ReceiptDocument {
    /// The hash of the network's genesis file, in hexadecimal.
    pub network_id: String,
    /// The payer's name.
    pub payer: String,
    /// The payee's name, or `ledger` for a withdrawal.
    pub payee: String,
    /// The position in the payer's chain.
    pub sequence: u64,
    /// Minor units.
    #[serde(with = "minor_units")]
    #[schema(value_type = String, pattern = "^(0|[1-9][0-9]*)$")]
    pub amount_minor: u64,
    /// The ISO 4217 code of the network's currency.
    #[schema(value_type = String, pattern = "^[A-Z]{3}$")]
    pub currency: Currency,
    /// The payer's id of the payment. Null if the payer withheld it.
    pub id: Option<String>,
    /// The payer's text. Null if the payer withheld it.
    pub reference: Option<String>,
    /// The payer's other texts. Absent if it sent none.
    #[serde(deserialize_with = "deserialize_details")]
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub details: Option<RemittanceDetails>,
    /// The header, certificate and Merkle paths, in Base64. The other fields are derived from it.
    pub proof: String,
    /// With `settled=true`, and whenever a signer of the certificate has got its bond back, or its replaced key has expired.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    #[schema(nullable = false)]
    pub settlement: Option<ReceiptSettlement>,
    /// The ledger's proof that the certificate existed while all of its signers had a bond, in Base64. A node adds it
    /// after a handover has retired the certificate's epoch.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    #[schema(nullable = false)]
    pub timestamp_proof: Option<String>,
}

/// Rejects unknown keys, which a reader of a valid receipt would take as proven.
/// [`RemittanceDetails`] itself must accept them, because other types flatten it.
fn deserialize_details<'de, D: Deserializer<'de>>(
    deserializer: D,
) -> Result<Option<RemittanceDetails>, D::Error> {
    #[derive(Default, Deserialize)]
    #[serde(default, deny_unknown_fields)]
    struct Details {
        memo: String,
        invoice: String,
        shipment: String,
        leg: String,
    }

    let details = Option::deserialize(deserializer)?;
    Ok(details.map(|Details { memo, invoice, shipment, leg }| RemittanceDetails {
        memo,
        invoice,
        shipment,
        leg,
    }))
}

/// Why a [`ReceiptDocument`] is inconsistent.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
#[allow(missing_docs, reason = "the messages document the variants")]
pub enum ReceiptDocumentError {
    #[error("proof is not an encoded receipt")]
    MalformedProof,
    #[error(
        "the committees or the light accounts in proof lack the signature of this network's ledger"
    )]
    InvalidRoster,
    #[error("network_id is not the hash of this genesis file")]
    OtherNetwork,
    #[error("{0} does not match proof")]
    Mismatch(&'static str),
    #[error("the receipt has an added field, or a value in another form than it was exported in")]
    AlteredJson,
}

impl ReceiptDocumentError {
    /// Returns the name of the field that is wrong.
    pub fn get_field(self) -> &'static str {
        match self {
            Self::MalformedProof | Self::InvalidRoster => "proof",
            Self::OtherNetwork => "network_id",
            Self::Mismatch(field) => field,
            Self::AlteredJson => "body",
        }
    }
}

/// A proof ends with the `roster`, once the membership has changed.
fn encode_proof(receipt: &Receipt, roster: &Roster) -> Vec<u8> {
    if *roster == Roster::default() { encode(receipt) } else { encode(&(receipt, roster)) }
}

/// A receipt, and the committees and the light accounts that its proof has.
type ProofParts = (Receipt, Option<Roster>, Option<LedgerSigned<LightList>>);

impl ReceiptDocument {
    /// Exports the payment `sequence` of a verified `receipt`, without the ids and texts of its other
    /// payments. Returns `None` if it holds no such payment.
    pub fn new(membership: &Membership, receipt: &Receipt, sequence: u64) -> Option<Self> {
        let receipt = receipt.select_payments(|other| other == sequence).pop()?;
        Self::describe_payment(membership, &receipt, sequence)
    }

    fn describe_payment(membership: &Membership, receipt: &Receipt, sequence: u64) -> Option<Self> {
        let transfer = receipt.iter_transfers().find(|transfer| transfer.sequence == sequence)?;
        Some(Self {
            network_id: membership.config.network_id().to_string(),
            payer: membership.registry.get_name(receipt.payer()).to_owned(),
            payee: membership.registry.get_name(receipt.payee).to_owned(),
            sequence,
            amount_minor: transfer.amount,
            currency: membership.config.currency(),
            id: transfer.remittance.map(|remittance| remittance.id.clone()),
            reference: transfer.remittance.map(|remittance| remittance.reference.clone()),
            details: Some(RemittanceDetails::new(transfer.remittance))
                .filter(|details| *details != RemittanceDetails::default()),
            proof: BASE64_STANDARD.encode(encode_proof(receipt, membership.roster())),
            settlement: None,
            timestamp_proof: None,
        })
    }

    /// Adds `proof`, if it is valid for `receipt`, which this document describes.
    pub fn add_timestamp_proof(
        &mut self,
        membership: &Membership,
        receipt: &Receipt,
        proof: &TimestampProof,
    ) {
        if proof.verify(membership, &receipt.certified.certificate) {
            self.timestamp_proof = Some(BASE64_STANDARD.encode(encode(proof)));
        }
    }

    /// Checks that the `json` that this was parsed from has nothing that parsing discards, such as an
    /// empty text in `details`, or an array in place of an object. A null equals an absent field.
    pub fn check_json(&self, json: &[u8]) -> Result<(), ReceiptDocumentError> {
        let [actual, expected] =
            [serde_json::from_slice(json), serde_json::to_value(self)].map(|value| {
                let Ok(Value::Object(mut fields)) = value else { return None };
                fields.retain(|_, value| !value.is_null());
                Some(fields)
            });
        if actual == expected { Ok(()) } else { Err(ReceiptDocumentError::AlteredJson) }
    }

    /// Appends the `records` of the light accounts in `receipt`, which this document describes, to its proof.
    pub fn add_light_records(
        &mut self,
        membership: &Membership,
        receipt: &Receipt,
        records: &LedgerSigned<LightList>,
    ) {
        self.proof = BASE64_STANDARD.encode(encode(&(receipt, membership.roster(), records)));
    }

    fn split_proof(&self) -> Result<ProofParts, ReceiptDocumentError> {
        let bytes =
            BASE64_STANDARD.decode(&self.proof).or(Err(ReceiptDocumentError::MalformedProof))?;
        let with_roster = || decode(&bytes).map(|(receipt, roster)| (receipt, Some(roster), None));
        let with_records = || {
            let (receipt, roster, records) = decode(&bytes)?;
            let roster = Some(roster).filter(|roster| *roster != Roster::default());
            std::io::Result::Ok((receipt, roster, Some(records)))
        };
        let parts = decode(&bytes).map(|receipt| (receipt, None, None)).or_else(|_| with_roster());
        parts.or_else(|_| with_records()).or(Err(ReceiptDocumentError::MalformedProof))
    }

    /// Returns `membership` with the committees in `proof`, which the ledger has signed, if those are later.
    /// Its directory gets the light accounts in `proof`.
    pub fn extend_membership(
        &self,
        membership: &Arc<Membership>,
    ) -> Result<Arc<Membership>, ReceiptDocumentError> {
        let (_, roster, records) = self.split_proof()?;
        if records.is_some_and(|records| records.verify(membership).is_none()) {
            return Err(ReceiptDocumentError::InvalidRoster);
        }
        match roster {
            Some(roster) if !roster.verify(&membership.config) => {
                Err(ReceiptDocumentError::InvalidRoster)
            }
            Some(roster) if roster.extends(membership.roster()) => {
                Ok(membership.with_roster(&roster.into()))
            }
            _ => Ok(membership.clone()),
        }
    }

    /// Decodes `proof` and checks that every other field matches it. The document is proven only
    /// once [`Receipt::verify`] has also succeeded on the result.
    pub fn decode_proof(&self, membership: &Membership) -> Result<Receipt, ReceiptDocumentError> {
        use ReceiptDocumentError::{Mismatch, OtherNetwork};

        let (receipt, ..) = self.split_proof()?;
        let expected = Self::describe_payment(membership, &receipt, self.sequence)
            .ok_or(Mismatch("sequence"))?;
        let is_valid_timestamp = |text: &String| {
            let proof = BASE64_STANDARD.decode(text).ok().and_then(|bytes| decode(&bytes).ok());
            proof.is_some_and(|it: TimestampProof| {
                it.verify(membership, &receipt.certified.certificate)
            })
        };
        let checks = [
            (self.network_id == expected.network_id, OtherNetwork),
            (self.payer == expected.payer, Mismatch("payer")),
            (self.payee == expected.payee, Mismatch("payee")),
            (self.amount_minor == expected.amount_minor, Mismatch("amount_minor")),
            (self.currency == expected.currency, Mismatch("currency")),
            (self.id == expected.id, Mismatch("id")),
            (self.reference == expected.reference, Mismatch("reference")),
            (self.details == expected.details, Mismatch("details")),
            (
                self.settlement.as_ref().is_none_or(|it| it.verify(membership, &receipt)),
                Mismatch("settlement"),
            ),
            (
                self.timestamp_proof.as_ref().is_none_or(is_valid_timestamp),
                Mismatch("timestamp_proof"),
            ),
        ];
        checks
            .into_iter()
            .find(|(is_equal, _)| !is_equal)
            .map_or(Ok(receipt), |(_, error)| Err(error))
    }
}
