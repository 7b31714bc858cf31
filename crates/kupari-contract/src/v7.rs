//! What a restore of data version 7 or earlier left to later blocks. No rule reads it: a ledger
//! whose restore is unfinished is restored again before it produces a block.

use std::collections::BTreeMap;
use std::io::{self, Read};
use std::sync::Arc;

use borsh::{BorshDeserialize, BorshSerialize};
use kupari_types::ledger::WalletTransfer;
use kupari_types::{AccountId, Batch, CutEntry};

use crate::Contract;

/// The end of an encoded [`ContractState`](crate::ContractState). This version writes it empty.
#[derive(Clone, Debug, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct RestoreState {
    /// Accepted heads that no member may hold.
    pub backup_entries: Vec<CutEntry>,
    backup_candidates: BTreeMap<AccountId, Vec<Arc<Batch>>>,
    interrupted_payers: Vec<AccountId>,
    sealed_outflows: BTreeMap<AccountId, u128>,
    /// Deposits of discarded blocks that their wallets could not fund. They are in no balance.
    pub pending_transfers: Vec<WalletTransfer>,
    #[borsh(deserialize_with = "decode_suffix")]
    discarded_withdrawals: BTreeMap<AccountId, u128>,
}

/// Decodes the next field of `reader`, which has ended in a state of a format version without that field.
pub(crate) fn decode_suffix<T: BorshDeserialize + Default>(
    reader: &mut impl Read,
) -> io::Result<T> {
    let mut first_byte = [0];
    match reader.read(&mut first_byte)? {
        0 => Ok(T::default()),
        _ => T::deserialize_reader(&mut first_byte.chain(reader)),
    }
}

impl Contract {
    /// Returns the state of a restore that an earlier version has not finished, if there is one.
    pub fn find_unfinished_restore(&self) -> Option<&RestoreState> {
        let restore = &self.state.legacy_restore;
        let is_finished = restore.interrupted_payers.is_empty()
            && restore.sealed_outflows.is_empty()
            && restore.pending_transfers.is_empty()
            && self.find_uncovered_member().is_none();
        (!is_finished).then_some(restore)
    }
}
