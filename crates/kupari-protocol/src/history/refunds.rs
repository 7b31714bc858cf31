//! Finds the member's saved refunds of a payment that it received.

use std::io;

use kupari_types::{AccountId, Remittance};

use super::{HistoryBody, HistoryEntry, HistoryStore};

/// A saved outgoing payment that refunds the one with `refunded_sequence` in the chain of `payee`.
struct Refund<'a> {
    payee: AccountId,
    refunded_sequence: u64,
    sequence: u64,
    id: &'a str,
    amount: u64,
}

fn create_key(payee: AccountId, refunded_sequence: u64, sequence: u64) -> Vec<u8> {
    [&b"R"[..], &payee.to_key_bytes(), &refunded_sequence.to_be_bytes(), &sequence.to_be_bytes()]
        .concat()
}

fn list_refunds(entry: &HistoryEntry) -> Vec<Refund<'_>> {
    fn create_refund(
        payee: AccountId,
        sequence: u64,
        amount: u64,
        texts: &Remittance,
    ) -> Option<Refund<'_>> {
        Some(Refund {
            payee,
            refunded_sequence: texts.get_refunded_sequence()?,
            sequence,
            id: &texts.id,
            amount,
        })
    }
    match &entry.body {
        HistoryBody::Sent(batch) => {
            let requests = batch.payments.iter().map(|payment| &payment.request);
            (requests.zip(batch.get_sequences()))
                .filter_map(|(it, sequence)| {
                    create_refund(it.payee, sequence, it.amount, &it.remittance)
                })
                .collect()
        }
        HistoryBody::Recovered(receipt) | HistoryBody::RecoveredWithFields(receipt, _) => (receipt
            .iter_transfers())
        .filter_map(|it| create_refund(receipt.payee, it.sequence, it.amount, it.remittance?))
        .collect(),
        _ => Vec::new(),
    }
}

pub(super) fn list_refund_keys(entry: &HistoryEntry) -> Vec<Vec<u8>> {
    list_refunds(entry)
        .iter()
        .map(|it| create_key(it.payee, it.refunded_sequence, it.sequence))
        .collect()
}

/// Returns the id and the amount of each saved refund of the payment `sequence` of `payer`.
pub(crate) fn find_refunds(
    history: &mut dyn HistoryStore,
    payer: AccountId,
    sequence: u64,
) -> io::Result<Vec<(String, u64)>> {
    let [first, last] = [0, u64::MAX].map(|bound| create_key(payer, sequence, bound));
    let (mut starts, mut refunds) = (history.find_range(&first, &last, usize::MAX)?, Vec::new());
    starts.dedup();
    for start in starts {
        let (entry, _) = history.read(start)?;
        let matches = list_refunds(&entry)
            .into_iter()
            .filter(|it| (it.payee, it.refunded_sequence) == (payer, sequence));
        refunds.extend(matches.map(|refund| (refund.id.to_owned(), refund.amount)));
    }
    Ok(refunds)
}
