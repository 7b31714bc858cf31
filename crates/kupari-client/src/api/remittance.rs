//! The optional texts that a payer sends to its payee.

use kupari_types::Remittance;
use serde::{Deserialize, Serialize};
use utoipa::ToSchema;

/// The texts of a payment other than its reference. Each is absent unless the payer sent it.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct RemittanceDetails {
    /// Further text.
    #[serde(default, skip_serializing_if = "String::is_empty")]
    pub memo: String,
    /// The invoice number.
    #[serde(default, skip_serializing_if = "String::is_empty")]
    pub invoice: String,
    /// The shipment id.
    #[serde(default, skip_serializing_if = "String::is_empty")]
    pub shipment: String,
    /// The leg of the shipment.
    #[serde(default, skip_serializing_if = "String::is_empty")]
    pub leg: String,
}

/// Identifies a saved payment across the network.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub struct PaymentKey {
    /// Its payer's name.
    pub payer: String,
    /// Its position in that payer's chain.
    #[schema(format = "uint64")]
    pub sequence: u64,
}

impl PaymentKey {
    /// Returns the payment that one with `remittance` refunds, if any. `payee` gives its payee's name.
    pub fn find_refunded(
        remittance: Option<&Remittance>,
        payee: impl FnOnce() -> String,
    ) -> Option<Box<Self>> {
        let sequence = remittance?.get_refunded_sequence()?;
        Some(Box::new(Self { payer: payee(), sequence }))
    }
}

impl RemittanceDetails {
    /// Copies the texts of `remittance`, which is `None` if the payer withheld it.
    pub fn new(remittance: Option<&Remittance>) -> Self {
        let [_, details @ ..] = remittance.map(Remittance::list_texts).unwrap_or_default();
        let [memo, invoice, shipment, leg] = details.map(str::to_owned);
        Self { memo, invoice, shipment, leg }
    }

    /// Returns each text with its field name. An absent one is empty.
    pub fn list_fields(&self) -> [(&'static str, &str); 4] {
        let Self { memo, invoice, shipment, leg } = self;
        [("memo", memo), ("invoice", invoice), ("shipment", shipment), ("leg", leg)]
    }
}
