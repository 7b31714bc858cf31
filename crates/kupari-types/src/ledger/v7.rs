//! The parts of a view that only data versions 6 and 7 filled, during a restore. No rule reads them,
//! but the ledger's signature of a stored view covers them.

use std::collections::BTreeMap;
use std::io::{self, Read, Write};

use borsh::{BorshDeserialize, BorshSerialize};

use super::WalletTransfer;
use crate::AccountId;
use crate::encoding::create_decode_error;

/// Bits of the byte whose lowest bit encodes [`LedgerView::is_halted`](super::LedgerView::is_halted).
const DISCARDED_FUNDS_FLAG: u8 = 2;
const MAX_SEAL_OUTFLOWS_FLAG: u8 = 4;

/// The optional end of an encoded view.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct ViewSuffix {
    discarded_funds: Option<(Vec<WalletTransfer>, BTreeMap<AccountId, u128>)>,
    max_seal_outflows: Option<BTreeMap<AccountId, u128>>,
}

impl ViewSuffix {
    pub(super) fn get_flags(&self) -> u8 {
        (u8::from(self.discarded_funds.is_some()) * DISCARDED_FUNDS_FLAG)
            | (u8::from(self.max_seal_outflows.is_some()) * MAX_SEAL_OUTFLOWS_FLAG)
    }

    pub(super) fn write_fields(&self, writer: &mut impl Write) -> io::Result<()> {
        self.discarded_funds.iter().try_for_each(|funds| funds.serialize(writer))?;
        self.max_seal_outflows.iter().try_for_each(|outflows| outflows.serialize(writer))
    }

    pub(super) fn read_fields(reader: &mut impl Read, flags: u8) -> io::Result<Self> {
        let mut suffix = Self::default();
        if flags & DISCARDED_FUNDS_FLAG != 0 {
            suffix.discarded_funds = Some(BorshDeserialize::deserialize_reader(reader)?);
        }
        if flags & MAX_SEAL_OUTFLOWS_FLAG != 0 {
            suffix.max_seal_outflows = Some(BorshDeserialize::deserialize_reader(reader)?);
        }
        (suffix.get_flags() == flags)
            .then_some(suffix)
            .ok_or_else(|| create_decode_error("a view has invalid flags"))
    }
}
