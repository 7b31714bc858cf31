//! A payment in a compact form, because a run keeps up to a million of them in memory.

use std::collections::BTreeMap;

use kupari_client::api::{Currency, FundsPolicy, NewPayment, PaymentKey, Priority, Timestamp};

/// The id, the payee and the five texts of the remittance.
const TEXT_COUNT: usize = 7;

/// One valid payment of a file.
#[derive(Debug, PartialEq, Eq)]
#[allow(missing_docs, reason = "the fields are those of `NewPayment`")]
pub struct Row {
    /// The line on which the row starts, from 1.
    pub line: u64,
    pub amount_minor: u64,
    pub priority: Priority,
    pub process_after: Option<Timestamp>,
    currency: Option<Currency>,
    on_insufficient_funds: FundsPolicy,
    expires_at: Option<Box<Timestamp>>,
    hold: bool,
    allow_closed_payee: bool,
    refund_of: Option<Box<PaymentKey>>,
    /// The texts, followed by the metadata as JSON unless that is empty.
    buffer: Box<str>,
    text_ends: [u32; TEXT_COUNT],
}

impl Row {
    /// Returns the row on `line` that `payment` pays.
    pub fn new(line: u64, payment: &NewPayment) -> Self {
        let NewPayment {
            id,
            payee,
            amount_minor,
            currency,
            reference,
            memo,
            invoice,
            shipment,
            leg,
            metadata,
            priority,
            process_after,
            on_insufficient_funds,
            expires_at,
            hold,
            allow_closed_payee,
            refund_of,
        } = payment;
        let metadata = match metadata.is_empty() {
            true => String::new(),
            false => serde_json::to_string(metadata).expect("a map of strings is valid JSON"),
        };
        let texts =
            [id, payee, reference, memo, invoice, shipment, leg, &metadata].map(String::as_str);
        let mut end = 0;
        let text_ends = std::array::from_fn(|index| {
            end += texts[index].len() as u32;
            end
        });
        Self {
            line,
            amount_minor: *amount_minor,
            priority: *priority,
            process_after: *process_after,
            currency: *currency,
            on_insufficient_funds: *on_insufficient_funds,
            expires_at: expires_at.map(Box::new),
            hold: *hold,
            allow_closed_payee: *allow_closed_payee,
            refund_of: refund_of.clone(),
            buffer: texts.concat().into(),
            text_ends,
        }
    }

    fn get_text(&self, index: usize) -> &str {
        let start = index.checked_sub(1).map_or(0, |previous| self.text_ends[previous]);
        &self.buffer[start as usize..self.text_ends[index] as usize]
    }

    /// Returns the payment's id.
    pub fn id(&self) -> &str {
        self.get_text(0)
    }

    /// Returns the payee's name.
    pub fn payee(&self) -> &str {
        self.get_text(1)
    }

    /// Returns the reference, the memo, the invoice, the shipment and the leg.
    pub fn list_texts(&self) -> [&str; 5] {
        std::array::from_fn(|index| self.get_text(2 + index))
    }

    /// Returns the payment's metadata.
    pub fn parse_metadata(&self) -> BTreeMap<String, String> {
        match &self.buffer[self.text_ends[TEXT_COUNT - 1] as usize..] {
            "" => BTreeMap::new(),
            json => serde_json::from_str(json).expect("`new` has encoded it"),
        }
    }

    /// Returns the request that pays the row.
    pub fn to_payment(&self) -> NewPayment {
        let [reference, memo, invoice, shipment, leg] = self.list_texts().map(str::to_owned);
        NewPayment {
            id: self.id().to_owned(),
            payee: self.payee().to_owned(),
            amount_minor: self.amount_minor,
            currency: self.currency,
            reference,
            memo,
            invoice,
            shipment,
            leg,
            metadata: self.parse_metadata(),
            priority: self.priority,
            process_after: self.process_after,
            on_insufficient_funds: self.on_insufficient_funds,
            expires_at: self.expires_at.as_deref().copied(),
            hold: self.hold,
            allow_closed_payee: self.allow_closed_payee,
            refund_of: self.refund_of.clone(),
        }
    }
}
