//! Domain-separated SHA-256.

use std::{fmt, io};

use borsh::{BorshDeserialize, BorshSerialize};
use serde::{Deserialize, Serialize};
use sha2::{Digest as _, Sha256};

/// The purpose of a hash or signature. It is the first byte of every hash input, so a value made
/// for one purpose is never valid for another. The numbers are part of the format.
#[derive(Clone, Copy, Debug)]
#[repr(u8)]
#[allow(missing_docs, reason = "each variant is named after the value that it hashes")]
pub enum Domain {
    Genesis = 1,
    Header = 2,
    HeaderSignature = 3,
    Endorsement = 4,
    Totals = 5,
    PaymentChunk = 6,
    RemittanceGroup = 7,
    RemittanceSalt = 8,
    MerkleNode = 9,
    MerkleRoot = 10,
    KeyDerivation = 11,
    AggregatorRanking = 12,
    LedgerTransaction = 13,
    LedgerBlock = 14,
    LedgerView = 15,
    Certificate = 16,
    History = 17,
    DepositId = 18,
    LedgerSettlements = 19,
    LedgerStatus = 20,
    LedgerHeight = 21,
    LedgerHeads = 22,
    LedgerChallenge = 23,
    LedgerCredential = 24,
    LedgerDeposits = 25,
    LedgerFile = 26,
    LedgerCommit = 27,
    LedgerBase = 28,
    LedgerCertificate = 29,
    Registration = 30,
    LedgerTime = 31,
    LedgerTransferIds = 34,
    GenesisConfirmation = 35,
    LedgerRoster = 36,
    LedgerOwner = 120,
    OwnerRequest = 37,
    Application = 38,
    Bundle = 40,
    RelayRanking = 41,
    BundleShard = 42,
    NoticeSignature = 43,
    WitnessRequest = 60,
    /// A member's secret, and the hashes that it keys.
    MemberSecret,
    Row = 70,
    DetailSalt = 71,
    DetailLeaf = 72,
    DetailNode = 73,
    FailedIds = 74,
    TotalsLeaf = 75,
    TotalsBranch = 76,
    AncestorNode = 77,
    AncestorRoot = 78,
    LedgerSettledHead = 79,
}

/// A SHA-256 output.
#[derive(
    Clone,
    Copy,
    Default,
    PartialEq,
    Eq,
    PartialOrd,
    Ord,
    Hash,
    BorshSerialize,
    BorshDeserialize,
    Serialize,
    Deserialize,
)]
pub struct Digest(#[serde(with = "hex")] pub [u8; 32]);

impl Digest {
    /// Hashes `domain` followed by the canonical encoding of `value`.
    pub fn compute<T: BorshSerialize + ?Sized>(domain: Domain, value: &T) -> Self {
        let mut writer = HashWriter { hasher: Sha256::new(), buffer: [0; BUFFER_BYTES], length: 1 };
        writer.buffer[0] = domain as u8;
        value.serialize(&mut writer).expect("writing to a hash cannot fail");
        writer.hasher.update(&writer.buffer[..writer.length]);
        Self(writer.hasher.finalize().into())
    }
}

/// Holds a header, or a node of any tree.
const BUFFER_BYTES: usize = 256;

/// Collects the fields of a value, because each call of the hasher costs about as much as a block.
struct HashWriter {
    hasher: Sha256,
    buffer: [u8; BUFFER_BYTES],
    length: usize,
}

impl HashWriter {
    #[inline(never)]
    fn write_through(&mut self, bytes: &[u8]) {
        self.hasher.update(&self.buffer[..std::mem::take(&mut self.length)]);
        self.hasher.update(bytes);
    }
}

impl io::Write for HashWriter {
    #[inline]
    fn write(&mut self, bytes: &[u8]) -> io::Result<usize> {
        self.write_all(bytes).map(|()| bytes.len())
    }

    #[inline(always)]
    fn write_all(&mut self, bytes: &[u8]) -> io::Result<()> {
        match self.buffer.get_mut(self.length..self.length + bytes.len()) {
            Some(free) => {
                free.copy_from_slice(bytes);
                self.length += bytes.len();
            }
            None => self.write_through(bytes),
        }
        Ok(())
    }

    fn flush(&mut self) -> io::Result<()> {
        Ok(())
    }
}

impl fmt::Display for Digest {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.write_str(&hex::encode(self.0))
    }
}

impl fmt::Debug for Digest {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.write_str(&hex::encode(&self.0[..6]))
    }
}
