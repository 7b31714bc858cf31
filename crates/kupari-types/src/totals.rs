//! A payer's cumulative totals.

use std::io;

use borsh::{BorshDeserialize, BorshSerialize};

use crate::encoding::{create_decode_error, read_varint, write_varint};
use crate::{AccountId, Digest, Domain, MAX_MEMBER_COUNT, Membership, PaymentList};

/// The sum of all of one payer's payments to each member, followed by the sum of its withdrawals.
///
/// The encoding is one LEB128 integer per payee, so an unused pair costs one byte.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Totals(Vec<[u8; 8]>);

impl Totals {
    /// Returns the totals of an empty chain.
    pub fn new(membership: &Membership) -> Self {
        Self(vec![[0; 8]; membership.registry.account_count() + 1])
    }

    /// Returns the total paid to `payee`, which is 0 for an unknown payee.
    pub fn get(&self, payee: AccountId) -> u64 {
        self.0.get(payee.index()).map_or(0, |&total| u64::from_le_bytes(total))
    }

    /// Iterates over every payee and its total, the ledger last.
    pub fn iter(&self) -> impl Iterator<Item = (AccountId, u64)> + '_ {
        (0..).map(AccountId).zip(self.0.iter().map(|&total| u64::from_le_bytes(total)))
    }

    /// Adds `amount` to the total of `payee`. Returns `None`, and changes nothing, if the payee is
    /// unknown or the total would exceed `u64::MAX`.
    #[must_use]
    #[inline]
    pub fn add(&mut self, payee: AccountId, amount: u64) -> Option<()> {
        let total = self.0.get_mut(payee.index())?;
        *total = u64::from_le_bytes(*total).checked_add(amount)?.to_le_bytes();
        Some(())
    }

    /// Returns the totals after `payments`, or `None` if [`Totals::add`] fails for one.
    pub fn with_payments(&self, payments: &PaymentList) -> Option<Self> {
        let mut totals = self.clone();
        payments.iter().try_for_each(|payment| totals.add(payment.payee, payment.amount))?;
        Some(totals)
    }

    /// Returns whether no total is smaller than in `earlier`.
    pub fn is_at_least(&self, earlier: &Self) -> bool {
        earlier.iter().all(|(payee, total)| total <= self.get(payee))
    }

    /// Returns the sum over all payees.
    pub fn compute_outflow(&self) -> u128 {
        self.iter().map(|(_, total)| u128::from(total)).sum()
    }

    /// Returns the hash that a header commits to. Totals are stored as little-endian bytes so
    /// that this, the most frequent hash in the system, reads one contiguous slice.
    pub fn compute_digest(&self) -> Digest {
        Digest::compute(Domain::Totals, self.0.as_flattened())
    }
}

impl BorshSerialize for Totals {
    fn serialize<W: io::Write>(&self, writer: &mut W) -> io::Result<()> {
        let mut bytes = Vec::with_capacity(self.0.len() * 4);
        self.iter().for_each(|(_, total)| write_varint(&mut bytes, total));
        bytes.serialize(writer)
    }
}

impl BorshDeserialize for Totals {
    fn deserialize_reader<R: io::Read>(reader: &mut R) -> io::Result<Self> {
        let bytes = Vec::<u8>::deserialize_reader(reader)?;
        let mut input = bytes.as_slice();
        let mut totals = Vec::new();
        while !input.is_empty() {
            let total = read_varint(&mut input).filter(|_| totals.len() <= MAX_MEMBER_COUNT);
            let total = total.ok_or_else(|| create_decode_error("malformed or too many totals"))?;
            totals.push(total.to_le_bytes());
        }
        totals.shrink_to_fit();
        Ok(Self(totals))
    }
}
