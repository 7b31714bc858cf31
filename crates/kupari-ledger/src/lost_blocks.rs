//! What a running ledger knows about whether both of its copies have lost blocks.
//!
//! The disks cannot show that, and a node that has a lost block stops the ledger in a [rollback](crate::rollback).
//! The confirmations are not stored, because an old copy would have them too.

use std::collections::BTreeMap;
use std::fs::File;
use std::os::unix::fs::{FileExt, OpenOptionsExt};
use std::path::{Path, PathBuf};

use kupari_types::ledger::{BlockId, LedgerView};
use kupari_types::{AccountId, Digest, MemberSet, Membership};

use crate::storage::{decode_checked, encode_checked};

/// Several closing windows at the default block interval.
const MAX_DIGEST_COUNT: usize = 1 << 16;
const DIGEST_FILE_NAME: &str = "block-digests";
/// A checksum, a [`BlockId`] and a [`Digest`].
const SLOT_BYTES: usize = 52;

/// A ring buffer with the digests of the latest blocks, which outlasts a restart. It is neither synced nor mirrored,
/// because a missing digest only skips a check.
pub(crate) struct DigestFile(PathBuf);

impl DigestFile {
    pub(crate) fn new(data_directory: &Path) -> Self {
        Self(data_directory.join(DIGEST_FILE_NAME))
    }

    /// Stores the digest of the committed block of `view`. Blocks.
    pub(crate) fn write_digest(&self, view: &LedgerView) {
        let slot = encode_checked(&(view.get_block_id(), view.block_digest));
        let offset = view.height % MAX_DIGEST_COUNT as u64 * SLOT_BYTES as u64;
        let file =
            File::options().write(true).create(true).truncate(false).mode(0o600).open(&self.0);
        if let Err(error) = file.and_then(|file| file.write_all_at(&slot, offset)) {
            tracing::warn!(%error, "cannot store the digest of a block in data_directory");
        }
    }

    /// Returns by height the intact digests of blocks that the chain of `view` contains.
    fn read_digests(&self, view: &LedgerView) -> BTreeMap<u64, Digest> {
        let bytes = std::fs::read(&self.0).unwrap_or_default();
        // Unused slots are skipped first, because each error may capture a backtrace.
        let slots = bytes.chunks_exact(SLOT_BYTES).filter(|slot| **slot != [0; SLOT_BYTES]);
        slots
            .filter_map(|slot| decode_checked::<(BlockId, Digest)>(&self.0, slot).ok())
            .filter(|&(block, _)| view.contains_block(block))
            .map(|(block, digest)| (block.height, digest))
            .collect()
    }
}

pub(crate) struct ChainEvidence {
    /// The height that this process has loaded.
    start_height: u64,
    /// The members that have named a block of this chain as their latest since then.
    confirmers: MemberSet,
    /// By height, of the latest blocks that this machine has produced.
    block_digests: BTreeMap<u64, Digest>,
}

impl ChainEvidence {
    pub(crate) fn new(view: &LedgerView, digest_file: &DigestFile) -> Self {
        let block_digests = digest_file.read_digests(view);
        Self { start_height: view.height, confirmers: MemberSet::default(), block_digests }
    }

    pub(crate) fn add_confirmer(&mut self, member: AccountId) {
        self.confirmers.insert(member);
    }

    /// Returns whether the height of `view` bounds every block that a certified header names, whatever `abstainer` has forgotten.
    ///
    /// A quorum of other members includes an honest endorser of each such header, which would have stopped this process.
    /// Ending an abstention takes as many anyway. In case one only withholds its queries, a closing window of blocks
    /// suffices too, because such an endorser reaches the ledger within one. The first block has its [own rule](crate::first_block).
    pub(crate) fn is_height_confirmed(
        &self,
        membership: &Membership,
        view: &LedgerView,
        abstainer: AccountId,
    ) -> bool {
        let (committee, parameters) =
            (&membership.committee, membership.config.genesis().parameters);
        let others = || committee.members().filter(|&member| member != abstainer);
        let confirmer_count = others().filter(|&member| self.confirmers.contains(member)).count();
        self.start_height == 0
            || confirmer_count >= committee.quorum_size().min(others().count())
            || view.height.saturating_sub(self.start_height) >= parameters.closing_window_blocks
    }

    pub(crate) fn add_block(&mut self, view: &LedgerView) {
        self.block_digests.insert(view.height, view.block_digest);
        if self.block_digests.len() > MAX_DIGEST_COUNT {
            self.block_digests.pop_first();
        }
    }

    /// Returns whether this machine has produced another block than that with `digest` at `height`. A process that
    /// is resumed from a memory snapshot repeats heights within one run, so the blocks' ids do not show that.
    pub(crate) fn has_other_block(&self, height: u64, digest: Digest) -> bool {
        self.block_digests.get(&height).is_some_and(|own_digest| *own_digest != digest)
    }
}
