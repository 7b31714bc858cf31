//! The state file of data versions 1 to 7, which had no mirror.

use std::sync::Arc;

use anyhow::{Context, Result, ensure};
use kupari_contract::{Contract, v1};
use kupari_mirror::FileName;
use kupari_types::crypto::SecretKeys;
use kupari_types::encoding::decode;
use kupari_types::ledger::WalletTransfer;
use kupari_types::{Digest, Membership};

use super::{DataDirectory, TRANSFERS_PER_FILE, decode_checked};

/// Starts the state. One of version 1 starts with the network id.
const STATE_MARKER: [u8; 8] = *b"state-v3";
/// Starts a state that has the transfers in place of their count.
const INLINE_STATE_MARKER: [u8; 8] = *b"inline-6";

/// Returns `payload` from its network id on.
pub(super) fn strip_marker(payload: &[u8]) -> &[u8] {
    let mut markers = [STATE_MARKER, INLINE_STATE_MARKER].into_iter();
    markers.find_map(|marker| payload.strip_prefix(&marker)).unwrap_or(payload)
}

/// Returns the contract whose state file in `directory` has `payload`.
pub(super) fn read_contract(
    directory: &DataDirectory,
    payload: &[u8],
    membership: &Arc<Membership>,
    keys: &Arc<SecretKeys>,
) -> Result<Contract> {
    let (membership, keys, fields) = (membership.clone(), keys.clone(), strip_marker(payload));
    if payload.starts_with(&INLINE_STATE_MARKER) {
        let (_, transfers, state): (Digest, _, _) = decode(fields)?;
        return Ok(Contract::from_state(membership, keys, state, transfers));
    }
    if !payload.starts_with(&STATE_MARKER) {
        let (_, state): (Digest, v1::ContractState) = decode(fields)?;
        return Ok(state.migrate(membership, keys));
    }
    let (_, transfer_count, state): (Digest, usize, _) = decode(fields)?;
    let mut transfers = Vec::new();
    for index in 0..transfer_count.div_ceil(TRANSFERS_PER_FILE) {
        let path = directory.get_path(FileName::Transfers(index as u64));
        let bytes =
            std::fs::read(&path).with_context(|| format!("cannot read {}", path.display()))?;
        transfers.extend(decode_checked::<Vec<WalletTransfer>>(&path, &bytes)?);
    }
    let stored_count = transfers.len();
    ensure!(
        stored_count >= transfer_count,
        "it refers to {transfer_count} transfers, but the files have {stored_count}"
    );
    transfers.truncate(transfer_count);
    Ok(Contract::from_state(membership, keys, state, transfers))
}
