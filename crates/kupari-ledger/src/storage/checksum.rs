//! Files that start with the CRC-32 of their payload.

use std::fs;
use std::io::{self, ErrorKind};
use std::path::Path;

use anyhow::{Context, Result, anyhow};
use borsh::{BorshDeserialize, BorshSerialize};
use kupari_files::PRIVATE_MODE;
use kupari_mirror::FileName;
use kupari_types::encoding::{decode, encode};

pub(crate) fn remove_file_if_present(path: &Path) -> io::Result<()> {
    match fs::remove_file(path) {
        Err(error) if error.kind() == ErrorKind::NotFound => Ok(()),
        result => result.map_err(|error| describe_error("remove", path, error)),
    }
}

/// Returns the contents of the file at `path`, unless there is none.
pub(crate) fn read_file_if_present(path: &Path) -> Result<Option<Vec<u8>>> {
    match fs::read(path) {
        Err(error) if error.kind() == ErrorKind::NotFound => Ok(None),
        result => result.map(Some).with_context(|| format!("cannot read {}", path.display())),
    }
}

/// Durably replaces the file at `path` with a checksum and `payload`.
pub(crate) fn replace_checked_file(path: &Path, payload: &[u8]) -> io::Result<()> {
    replace_file(path, &prepend_checksum(payload))
}

/// Returns the contents of a file whose payload is `value`.
pub(crate) fn encode_checked<T: BorshSerialize + ?Sized>(value: &T) -> Vec<u8> {
    prepend_checksum(&encode(value))
}

/// Decodes the `bytes` that [`replace_checked_file`] wrote to `path`.
pub(crate) fn decode_checked<T: BorshDeserialize>(path: &Path, bytes: &[u8]) -> Result<T> {
    decode(verify_checksum(path, bytes)?)
        .map_err(|error| anyhow!("cannot decode {}: {error}", path.display()))
}

/// Decodes the first value in the `bytes` of the file `name`.
pub(crate) fn decode_checked_prefix<T: BorshDeserialize>(
    name: FileName,
    bytes: &[u8],
) -> Result<T> {
    let mut payload = verify_checksum(name.to_string().as_ref(), bytes)?;
    T::deserialize(&mut payload).map_err(|error| anyhow!("cannot decode {name}: {error}"))
}

pub(super) fn verify_checksum<'a>(path: &Path, bytes: &'a [u8]) -> Result<&'a [u8]> {
    let (_, payload) = (bytes.split_first_chunk())
        .filter(|(checksum, payload)| u32::from_le_bytes(**checksum) == crc32fast::hash(payload))
        .with_context(|| format!("{} is corrupt: its checksum does not match", path.display()))?;
    Ok(payload)
}

pub(super) fn replace_file(path: &Path, contents: &[u8]) -> io::Result<()> {
    let result = kupari_files::replace_file(path, contents, PRIVATE_MODE);
    result.map_err(|error| describe_error("write", path, error))
}

pub(super) fn describe_error(verb: &str, path: &Path, error: io::Error) -> io::Error {
    io::Error::new(error.kind(), format!("cannot {verb} {}: {error}", path.display()))
}

fn prepend_checksum(payload: &[u8]) -> Vec<u8> {
    [&crc32fast::hash(payload).to_le_bytes(), payload].concat()
}
