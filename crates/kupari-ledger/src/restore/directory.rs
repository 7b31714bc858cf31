//! What a restore reads from and writes to a data directory that may be damaged.

use std::sync::Arc;

use anyhow::{Context, Result};
use kupari_contract::{AuthenticatedTransaction, Contract};
use kupari_mirror::{Catalog, FileName};
use kupari_types::Membership;
use kupari_types::crypto::SecretKeys;
use kupari_types::encoding::encode;
use kupari_types::ledger::{BlockId, LedgerSigned, LedgerView, WalletTransfer};

use crate::settlements::encode_settlement_files;
use crate::storage::{
    Storage, TRANSFERS_PER_FILE, decode_checked_prefix, decode_contract, install_base, is_damage,
};

/// Returns the stored contract, unless its files are damaged.
pub(super) fn read_intact_contract(
    storage: &Storage,
    membership: &Arc<Membership>,
    keys: &Arc<SecretKeys>,
) -> Result<Option<Contract>> {
    if storage.is_manifest_damaged() {
        return Ok(None);
    }
    ignore_damage(decode_contract(
        storage.state(),
        |name| read_file(storage, name),
        membership,
        keys,
    ))
}

/// Returns the intact transfers that precede the recent ones of `view`. Without a state, only
/// `view` can show that the last block in the files was committed.
pub(super) fn read_intact_transfers(
    storage: &Storage,
    view: &LedgerView,
) -> Result<Vec<WalletTransfer>> {
    let mut transfers = Vec::<WalletTransfer>::new();
    for name in
        (0..view.transfer_count.div_ceil(TRANSFERS_PER_FILE as u64)).map(FileName::Transfers)
    {
        let contents =
            read_file(storage, name).and_then(|bytes| decode_checked_prefix(name, &bytes));
        transfers.append(&mut ignore_damage(contents)?.unwrap_or_default());
    }
    let first_recent = view.recent_transfers.first();
    match transfers.iter().position(|transfer| Some(transfer) == first_recent) {
        Some(index) => transfers.truncate(index),
        None => {
            let end_height = transfers.last().map_or(0, |last| last.height.max(1));
            transfers.retain(|transfer| transfer.height < end_height);
        }
    }
    Ok(transfers)
}

/// Executes one block of `contract` in a new run, and makes it the base of the chain in `storage`.
pub(crate) fn commit_base_block(
    storage: &mut Storage,
    (membership, keys): (&Membership, &SecretKeys),
    contract: &mut Contract,
    time_ms: u64,
    transactions: Vec<AuthenticatedTransaction>,
) -> Result<()> {
    let (run_id, height) = (rand::random_range(1..u64::MAX), contract.create_view().height + 1);
    contract.lineage_mut().start_run(BlockId { run_id, height });
    let executed = contract.execute_block(time_ms, transactions);
    for (name, contents) in encode_settlement_files(
        contract.membership(),
        &Catalog::new(),
        &executed,
        contract.accepted_cut(),
    ) {
        storage.disk().replace_file(name, &contents)?;
    }
    install_base(storage, contract)?;
    let block = encode(&LedgerSigned::sign(membership, keys, executed.block));
    Ok(storage.disk().replace_file(FileName::Block(height), &block)?)
}

fn read_file(storage: &Storage, name: FileName) -> Result<Vec<u8>> {
    let path = storage.disk().get_path(name);
    std::fs::read(&path).with_context(|| format!("cannot read {}", path.display()))
}

fn ignore_damage<T>(result: Result<T>) -> Result<Option<T>> {
    match result {
        Err(error) if is_damage(&error) => {
            tracing::warn!(error = format!("{error:#}"), "ignoring a damaged file");
            Ok(None)
        }
        result => result.map(Some),
    }
}
