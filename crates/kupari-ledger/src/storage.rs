//! The data directory of the ledger or its mirror. Both have the same format.
//!
//! The file `state` is the [`Manifest`], whose replacement commits a block. There is no log to
//! replay or repair. `kupari-mirror` decides what is written, and in which order.

mod checksum;
mod directory;
mod migration;
mod versions;

use std::io;
use std::path::Path;
use std::sync::Arc;

use anyhow::{Context, Result, bail, ensure};
use borsh::{BorshDeserialize, BorshSerialize};
use kupari_contract::{Contract, ContractState};
use kupari_mirror::{FileName, Manifest, Store};
use kupari_types::crypto::SecretKeys;
use kupari_types::encoding::{decode, encode};
use kupari_types::ledger::{FormatVersion, WalletTransfer};
use kupari_types::{Digest, Membership};
use rustix::io::Errno;

pub(crate) use self::checksum::{
    decode_checked, decode_checked_prefix, encode_checked, read_file_if_present,
    remove_file_if_present, replace_checked_file,
};
pub(crate) use self::directory::{DataDirectory, Paths};
use self::directory::{STATE_FILE_NAME, STATE_MARKER, check_format_version};

/// The number of transfers in each [`FileName::Transfers`].
pub(crate) const TRANSFERS_PER_FILE: usize = 1_024;

/// A data directory that this process has locked, with its manifest.
pub(crate) type Storage = Store<DataDirectory>;

/// The [`Store::state`] of a contract.
#[derive(BorshSerialize, BorshDeserialize)]
struct StoredState<S> {
    /// First in every version, so that the mirror can declare it without decoding the rest.
    format_version: FormatVersion,
    transfer_file_count: u64,
    /// The transfers after those in the files.
    last_transfers: Vec<WalletTransfer>,
    contract: S,
}

/// Locks the directory at `paths`, and migrates it if an earlier version wrote it.
pub(crate) fn open_storage(
    paths: Paths,
    membership: &Arc<Membership>,
    keys: &Arc<SecretKeys>,
) -> Result<Storage> {
    let directory = DataDirectory::open(paths, *membership.config.network_id())?;
    let path = paths.data_directory.join(STATE_FILE_NAME);
    let manifest = match read_state_file(&path, membership.config.network_id())? {
        Ok(Some(payload)) => match payload.strip_prefix(&STATE_MARKER) {
            Some(bytes) => (decode::<(Digest, Manifest)>(bytes).map(|(_, manifest)| manifest))
                .with_context(|| format!("cannot decode {}", path.display())),
            None => match migration::read_contract(&directory, &payload, membership, keys) {
                Ok(contract) => {
                    let mut storage = Store::open(directory, Ok(Manifest::default()))?;
                    return install_base(&mut storage, &contract).map(|()| storage);
                }
                Err(error) if !is_damage(&error) => return Err(error),
                Err(error) => Err(error.context(format!("cannot migrate {}", path.display()))),
            },
        },
        Ok(None) if directory.has_later_blocks()? => {
            Err(anyhow::anyhow!("{} is missing, but later blocks exist", path.display()))
        }
        Ok(None) => Ok(Manifest::default()),
        Err(damage) => Err(damage),
    };
    let manifest = manifest.map_err(|error| format!("{error:#}"));
    if let Err(error) = &manifest {
        tracing::warn!(error, "the state must be refilled from the other copy");
    }
    Ok(Store::open(directory, manifest)?)
}

/// Replaces the chain of `storage` with one that starts at `contract`, and has the intact settlement
/// files of its blocks. The other copy adopts it if its own head is lower.
pub(crate) fn install_base(storage: &mut Storage, contract: &Contract) -> Result<()> {
    let (directory, view) = (storage.disk(), contract.create_view());
    let mut names = versions::select_settlement_files(directory, &view)?;
    for (name, contents) in encode_transfer_files(contract, 0) {
        directory.replace_file(name, &contents)?;
        names.push(name);
    }
    Ok(storage.install_base(view.height, encode_state(contract), &names)?)
}

/// Returns the [`Store::state`] of `contract`.
pub(crate) fn encode_state(contract: &Contract) -> Vec<u8> {
    let (files, last_transfers) = contract.transfers().as_chunks::<TRANSFERS_PER_FILE>();
    encode(&StoredState {
        format_version: contract.get_active_version(),
        transfer_file_count: files.len() as u64,
        last_transfers: last_transfers.to_vec(),
        contract: contract.state(),
    })
}

/// Returns the files that the transfers of `contract` after the first `stored_count` have filled.
pub(crate) fn encode_transfer_files(
    contract: &Contract,
    stored_count: usize,
) -> Vec<(FileName, Vec<u8>)> {
    let files = (0..).zip(contract.transfers().chunks_exact(TRANSFERS_PER_FILE));
    (files.skip(stored_count / TRANSFERS_PER_FILE))
        .map(|(index, transfers)| (FileName::Transfers(index), encode_checked(transfers)))
        .collect()
}

/// Returns the contract of a [`Store::state`], which is empty before the first block.
pub(crate) fn decode_contract(
    state: &[u8],
    mut read_file: impl FnMut(FileName) -> Result<Vec<u8>>,
    membership: &Arc<Membership>,
    keys: &Arc<SecretKeys>,
) -> Result<Contract> {
    if state.is_empty() {
        return Ok(Contract::new(membership.clone(), keys.clone()));
    }
    let state: StoredState<ContractState> = decode(state).context("cannot decode the state")?;
    let mut transfers = Vec::new();
    for name in (0..state.transfer_file_count).map(FileName::Transfers) {
        transfers.extend(decode_checked_prefix::<Vec<WalletTransfer>>(name, &read_file(name)?)?);
    }
    transfers.extend(state.last_transfers);
    Ok(Contract::from_state(membership.clone(), keys.clone(), state.contract, transfers))
}

/// Returns the contract's part of a [`Store::state`], unless that is empty or invalid.
pub(crate) fn decode_contract_state(state: &[u8]) -> Option<ContractState> {
    decode::<StoredState<ContractState>>(state).ok().map(|stored| stored.contract)
}

/// Returns whether `error` means that a file is missing or corrupt. Any other I/O error may be transient.
pub(crate) fn is_damage(error: &anyhow::Error) -> bool {
    error.downcast_ref().is_none_or(|error: &io::Error| error.kind() == io::ErrorKind::NotFound)
}

/// Fails if `directory` has another format version or network. Writes nothing.
pub(crate) fn check_directory(directory: &Path, network_id: &Digest) -> Result<()> {
    check_format_version(directory)?;
    read_state_file(&directory.join(STATE_FILE_NAME), network_id).map(drop)
}

/// Returns the payload of the file at `path`. The outer error is a wrong configuration, and the inner
/// one is damage that the other copy can repair.
fn read_state_file(path: &Path, network_id: &Digest) -> Result<Result<Option<Vec<u8>>>> {
    let payload = match std::fs::read(path) {
        Err(error) if error.kind() == io::ErrorKind::NotFound => return Ok(Ok(None)),
        Err(error) if error.raw_os_error() != Some(Errno::IO.raw_os_error()) => {
            bail!("cannot read {}: {error}", path.display())
        }
        result => (result.with_context(|| format!("cannot read {}", path.display())))
            .and_then(|bytes| Ok(checksum::verify_checksum(path, &bytes)?.to_vec())),
    };
    if let Ok(payload) = &payload {
        let fields =
            payload.strip_prefix(&STATE_MARKER).unwrap_or(migration::strip_marker(payload));
        ensure!(
            fields.starts_with(&network_id.0),
            "{} belongs to another genesis file",
            path.display()
        );
    }
    Ok(payload.map(Some))
}

#[cfg(test)]
mod tests;
