//! The part of a receipt that proves when its payment settled.

use base64::prelude::{BASE64_STANDARD, Engine as _};
use jiff::Timestamp;
use kupari_types::encoding::{decode, encode};
use kupari_types::ledger::{LedgerSigned, SettledHead};
use kupari_types::{AncestorProof, Membership, Receipt};
use serde::{Deserialize, Serialize};
use utoipa::ToSchema;

/// The ledger's proof that the payment of a receipt has settled.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub struct ReceiptSettlement {
    /// The number of the first statement with the payment.
    pub statement: u64,
    /// The time of the block at `ledger_height`.
    #[serde(serialize_with = "crate::time::serialize_timestamp")]
    #[schema(value_type = String, format = DateTime)]
    pub settled_at: Timestamp,
    /// The ledger block in which the payment settled.
    pub ledger_height: u64,
    /// Whether `proof` shows that the receipt's header is that head or one of its ancestors. The receipt then
    /// relies on no member's key. Absent if the payer did not supply the path, and before format version 9.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub ancestry_proven: bool,
    /// Whether a restore of the ledger has lost the previous settlement. The payment has then settled in
    /// `statement` or earlier. Absent otherwise.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub follows_gap: bool,
    /// The payer's head in that settlement with the ledger's signature, and any path to it, in Base64. The other fields are derived from it.
    pub proof: String,
}

impl ReceiptSettlement {
    /// Describes `signed`, if the ledger signed it and it has settled the payments of `receipt`. The result has the form
    /// of format version 8, which relies on the receipt's certificate.
    pub fn new(
        membership: &Membership,
        receipt: &Receipt,
        signed: LedgerSigned<SettledHead>,
    ) -> Option<Self> {
        let proof = encode(&signed);
        let head =
            signed.verify(membership).filter(|it| it.has_settled(&receipt.certified.header))?;
        Self::describe_head(&head, &proof, false)
    }

    /// Describes `signed`, if the ledger signed it and `path` leads to it from the header of `receipt`. Without a
    /// `path`, it must have that header.
    pub fn with_ancestry(
        membership: &Membership,
        receipt: &Receipt,
        signed: LedgerSigned<SettledHead>,
        path: Option<&AncestorProof>,
    ) -> Option<Self> {
        let (proof, header) = (encode(&(&signed, path)), &receipt.certified.header);
        let head = signed.verify(membership).filter(|it| it.proves_ancestry(header, path))?;
        Self::describe_head(&head, &proof, true)
    }

    fn describe_head(head: &SettledHead, proof: &[u8], ancestry_proven: bool) -> Option<Self> {
        let settled_at = Timestamp::from_millisecond(head.block.time_ms.try_into().ok()?).ok()?;
        Some(Self {
            statement: head.block.number,
            settled_at,
            ledger_height: head.block.height,
            ancestry_proven,
            follows_gap: head.follows_gap(),
            proof: BASE64_STANDARD.encode(proof),
        })
    }

    /// Returns whether `proof` is valid for `receipt`, and every other field matches it.
    pub(super) fn verify(&self, membership: &Membership, receipt: &Receipt) -> bool {
        let describe_proof = || {
            let bytes = BASE64_STANDARD.decode(&self.proof).ok()?;
            if !self.ancestry_proven {
                return Self::new(membership, receipt, decode(&bytes).ok()?);
            }
            let (signed, path): (_, Option<AncestorProof>) = decode(&bytes).ok()?;
            Self::with_ancestry(membership, receipt, signed, path.as_ref())
        };
        describe_proof().as_ref() == Some(self)
    }
}
