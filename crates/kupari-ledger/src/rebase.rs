//! Continues a chain of which both copies have lost a file of `history/`.
//!
//! Such a file has only digests: of blocks, which compare two chains, and of the other files. The copies have the
//! same head, and each other file has a checksum and names its block. So one empty block starts a new base, as after a restore.

use std::sync::Arc;

use anyhow::Result;
use kupari_contract::MaturedCut;
use kupari_mirror::{Disk, Error, FileName, Link, Primary};
use kupari_types::Membership;
use kupari_types::crypto::SecretKeys;
use kupari_types::ledger::{FormatVersion, LedgerView, WalletTransfer};

use crate::restore::commit_base_block;
use crate::settlements::decode_block_id;
use crate::storage::{DataDirectory, decode_checked_prefix, decode_contract};

/// Above the number of blocks by which the quota of settlements delays a challenge window.
pub(crate) const MAX_WINDOW_DELAY_BLOCKS: u64 = 16;

/// Replaces the chain of `primary`, which [has lost history](Primary::has_lost_history). Both processes support `version`.
pub(crate) fn rebase_chain<L: Link>(
    primary: &mut Primary<DataDirectory, L>,
    (membership, keys): (&Arc<Membership>, &Arc<SecretKeys>),
    version: FormatVersion,
) -> Result<()> {
    let state = primary.store().state().to_vec();
    let mut contract =
        decode_contract(&state, |name| read_transfer_file(primary, name), membership, keys)?;
    let view = contract.create_view();
    let window = membership.config.genesis().parameters.challenge_window_blocks;
    let mut cut_heights = Vec::from_iter(
        view.height.saturating_sub(window.saturating_add(MAX_WINDOW_DELAY_BLOCKS))..=view.height,
    );
    cut_heights.push(view.checkpoint_height);
    for name in (1..=view.settlement_count).map(FileName::Settlement) {
        if let Some(bytes) = fetch_settlement_file(primary, &view, name)? {
            let settlement = decode_checked_prefix::<MaturedCut>(name, &bytes)?;
            cut_heights.push(settlement.block.checkpoint_height);
        }
    }
    for height in cut_heights {
        let mut version = 0;
        while fetch_settlement_file(primary, &view, FileName::Cut { height, version })?.is_some() {
            version += 1;
        }
    }
    for member in contract.membership().registry.accounts() {
        fetch_settlement_file(primary, &view, FileName::Omissions(member.0))?;
    }
    contract.set_supported_version(version);
    contract.set_time_confirmed(false);
    let identity = (&**membership, &**keys);
    commit_base_block(primary.store_mut(), identity, &mut contract, view.time_ms, Vec::new())?;
    tracing::warn!(
        height = view.height + 1,
        "continued the chain without the lost file of history/"
    );
    Ok(())
}

/// Returns the intact file `name`, unless the copies disagree. Only its lost digest could tell which is right.
fn read_transfer_file<L: Link>(
    primary: &mut Primary<DataDirectory, L>,
    name: FileName,
) -> Result<Vec<u8>> {
    let copies = [primary.store().disk().read_file(name), primary.download_unverified_file(name)?];
    let is_intact =
        |bytes: &Vec<u8>| decode_checked_prefix::<Vec<WalletTransfer>>(name, bytes).is_ok();
    let mut versions = Vec::from_iter(copies.into_iter().flatten().filter(is_intact));
    versions.dedup();
    Ok(<[_; 1]>::try_from(versions).map(|[bytes]| bytes).or(Err(Error::LostFile(name)))?)
}

/// Returns the file `name` of the chain of `view`, if either copy has it. The local one has it afterwards.
fn fetch_settlement_file<L: Link>(
    primary: &mut Primary<DataDirectory, L>,
    view: &LedgerView,
    name: FileName,
) -> Result<Option<Vec<u8>>> {
    let path = primary.store().disk().get_path(name);
    let is_in_chain = |bytes: &Vec<u8>| {
        decode_block_id(name, &path, bytes)
            .is_ok_and(|block| block.is_none_or(|block| view.contains_block(block)))
    };
    if let Some(bytes) = primary.store().disk().read_file(name).filter(is_in_chain) {
        return Ok(Some(bytes));
    }
    let bytes = primary.download_unverified_file(name)?.filter(is_in_chain);
    bytes.iter().try_for_each(|bytes| primary.store().disk().replace_file(name, bytes))?;
    Ok(bytes)
}
