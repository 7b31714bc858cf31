//! The copies of the invoice lists, which are private metadata and so in no receipt.
//!
//! A segment carries its lists in a ciphertext of their own, which the holder stores under [`INVOICE_LIST_PAYEE`]. Few
//! payments have one. So a recovery reads all lists first, and then adds each to its receipt, whoever supplies that.
//! The payee's copy has no list, so the payer also stores a batch's lists like copies of receipts, before it saves the batch.

use std::collections::BTreeMap;

use borsh::{BorshDeserialize, BorshSerialize};
use kupari_types::AccountId;

use super::cipher::{BackupPlaintext, decrypt_item};
use crate::history::ReceiptCopy;
use crate::step::Step;

/// No account has this id.
pub(crate) const INVOICE_LIST_PAYEE: AccountId = AccountId(u32::MAX);
/// The memory for the lists of one holder in a recovery: over 30,000 of the largest.
const MAX_HOLDER_BYTES: usize = 32 << 20;
/// What a list costs beyond its text.
const LIST_OVERHEAD_BYTES: usize = 64;

/// The lists of consecutive payments, each with the sequence number of its payment.
#[derive(Default, BorshSerialize, BorshDeserialize)]
pub(super) struct InvoiceLists(pub Vec<(u64, String)>);

impl BackupPlaintext for InvoiceLists {
    const ASSOCIATED_DATA: &[u8] = b"invoice lists";
}

#[derive(Default)]
pub(super) struct RecoveredInvoiceLists {
    /// By sequence number.
    lists: BTreeMap<u64, String>,
    /// By holder, the size of the lists that it has added.
    byte_counts: BTreeMap<AccountId, usize>,
}

impl RecoveredInvoiceLists {
    /// Adds the valid lists among the `copies` of `holder`. Returns whether there was one.
    ///
    /// A thief of a replaced key can forge a list, which changes only warnings. It never replaces an authentic one.
    pub fn add_copies(&mut self, step: &Step, holder: AccountId, copies: &[ReceiptCopy]) -> bool {
        let (byte_count, mut has_list) = (self.byte_counts.entry(holder).or_default(), false);
        for (InvoiceLists(lists), is_authentic) in
            copies.iter().filter_map(|it| decrypt_item(step, &it.ciphertext))
        {
            for (sequence, list) in lists {
                let is_known = self.lists.get(&sequence) == Some(&list);
                *byte_count += LIST_OVERHEAD_BYTES + if is_known { 0 } else { list.len() };
                if *byte_count > MAX_HOLDER_BYTES {
                    return false;
                } else if is_authentic || !self.lists.contains_key(&sequence) {
                    self.lists.insert(sequence, list);
                }
                has_list = true;
            }
        }
        has_list
    }

    pub fn take_list(&mut self, sequence: u64) -> Option<String> {
        self.lists.remove(&sequence)
    }
}
