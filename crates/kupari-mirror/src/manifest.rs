//! The one mutable file of a copy, which names all others.

use std::collections::{BTreeMap, VecDeque};
use std::fmt;

use borsh::{BorshDeserialize, BorshSerialize};
use kupari_types::encoding::encode;
use kupari_types::{Digest, Domain};

/// The number of latest blocks that are kept for inspection.
pub const RETAINED_BLOCK_COUNT: u64 = 256;
/// The number of records in a [`FileName::History`].
const SEGMENT_LENGTH: u64 = if cfg!(test) { 4 } else { 1_024 };

/// Names an immutable file. It is displayed as its path in a data directory.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, BorshSerialize, BorshDeserialize)]
pub enum FileName {
    /// The signed block at this height.
    Block(u64),
    /// The totals of the cut that a block accepted.
    Cut {
        /// The height of that block.
        height: u64,
        /// Counts the later seals that raised a sequence number in the cut.
        version: u32,
    },
    /// The settlement with this number.
    Settlement(u64),
    /// The settlements that data version 7 left out for the member with this index.
    Omissions(u32),
    /// The deposits and credits of the chunk with this index.
    Transfers(u64),
    /// The records of the segment with this index.
    History(u64),
}

impl fmt::Display for FileName {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        match self {
            Self::Block(height) => write!(formatter, "blocks/{height}.block"),
            Self::Cut { height, version: 0 } => write!(formatter, "settlements/{height}.cut"),
            Self::Cut { height, version } => {
                write!(formatter, "settlements/{height}-{version}.cut")
            }
            Self::Settlement(number) => write!(formatter, "settlements/{number}.settlement"),
            Self::Omissions(member) => write!(formatter, "settlements/{member}.omitted"),
            Self::Transfers(index) => write!(formatter, "transfers/{index}"),
            Self::History(index) => write!(formatter, "history/{index}"),
        }
    }
}

/// The digests of permanent files.
pub type Catalog = BTreeMap<FileName, Digest>;

pub(crate) fn compute_file_digest(contents: &[u8]) -> Digest {
    Digest::compute(Domain::LedgerFile, contents)
}

/// Identifies a block and everything that was stored up to it. The default is the empty chain.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Head {
    /// The height of the block.
    pub height: u64,
    /// Covers the block's [`Commit`], and so the previous head.
    pub digest: Digest,
}

/// The outputs of one block.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Commit {
    /// The head that the block extends.
    pub previous: Head,
    /// The encoded state after the block.
    pub state: Vec<u8>,
    /// The encoded block.
    pub block: Vec<u8>,
    /// New permanent files.
    pub files: Vec<(FileName, Vec<u8>)>,
}

impl Commit {
    /// Returns the head of a chain that ends with this commit.
    pub fn compute_head(&self) -> Head {
        let digest = Digest::compute(Domain::LedgerCommit, self);
        Head { height: self.previous.height.saturating_add(1), digest }
    }
}

/// What is kept of every block for good.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub(crate) struct Record {
    pub(crate) digest: Digest,
    pub(crate) files: Catalog,
}

/// The latest state, and the digests of everything else. Replacing it is the commit point.
#[derive(Clone, Debug, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Manifest {
    pub(crate) head: Head,
    /// The height of the first record. It is above 1 after an upgrade or a recovery.
    pub(crate) base_height: u64,
    pub(crate) segment_digests: Vec<Digest>,
    /// The records after the last segment.
    pub(crate) records: Vec<Record>,
    /// Of the retained blocks, oldest first.
    block_digests: VecDeque<Digest>,
    /// The files of the latest block. They get their own names only after the commit point, so no
    /// uncommitted file ever exists, and a copy that adopts one block has all of it.
    pub(crate) latest_files: Vec<(FileName, Vec<u8>)>,
    pub(crate) state: Vec<u8>,
}

impl Manifest {
    /// Returns the encoded state after the latest block.
    pub fn state(&self) -> &[u8] {
        &self.state
    }

    pub(crate) fn from_base(height: u64, state: Vec<u8>, files: Catalog) -> Self {
        let digest = Digest::compute(Domain::LedgerBase, &(height, &state, &files));
        let (head, records) = (Head { height, digest }, vec![Record { digest, files }]);
        Self { head, base_height: height, records, state, ..Self::default() }
    }

    pub(crate) fn append(&mut self, commit: Commit) {
        self.head = commit.compute_head();
        let Commit { state, block, mut files, .. } = commit;
        let digests = files.iter().map(|(name, contents)| (*name, compute_file_digest(contents)));
        let record = Record { digest: self.head.digest, files: digests.collect() };
        if self.records.is_empty() {
            self.base_height = self.head.height;
        } else if self.records.len() as u64 == SEGMENT_LENGTH {
            let segment = encode(&std::mem::take(&mut self.records));
            let name = FileName::History(self.segment_digests.len() as u64);
            self.segment_digests.push(compute_file_digest(&segment));
            files.push((name, segment));
        }
        self.records.push(record);
        if self.block_digests.len() as u64 == RETAINED_BLOCK_COUNT {
            self.block_digests.pop_front();
        }
        self.block_digests.push_back(compute_file_digest(&block));
        files.push((FileName::Block(self.head.height), block));
        (self.state, self.latest_files) = (state, files);
    }

    /// Returns the segment index and offset of the record at `height`, unless it precedes the base.
    pub(crate) fn locate_record(&self, height: u64) -> Option<(usize, usize)> {
        let index = height.checked_sub(self.base_height)?;
        Some(((index / SEGMENT_LENGTH) as usize, (index % SEGMENT_LENGTH) as usize))
    }

    pub(crate) fn iter_segments(&self) -> impl Iterator<Item = (FileName, Digest)> {
        (0..).map(FileName::History).zip(self.segment_digests.iter().copied())
    }

    pub(crate) fn iter_blocks(&self) -> impl Iterator<Item = (FileName, Digest)> {
        let names = (1..=self.head.height).rev().map(FileName::Block);
        names.zip(self.block_digests.iter().rev().copied())
    }
}
