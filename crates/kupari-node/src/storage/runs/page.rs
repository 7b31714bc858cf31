//! The encoding of records: the lengths of the key and of the value as LEB128, and then both.

use kupari_types::encoding::{read_varint, write_varint};

/// The first byte of a key that continues with the leading bytes of a uniformly distributed big-endian `u64`.
const HASHED_KEY_PREFIX: u8 = 0xff;

/// A key and a value. Records sort by both, and several may have one key.
pub(crate) type Record<'a> = (&'a [u8], &'a [u8]);

/// Returns a key that the filters cover. Trailing bytes that are zero in every hash may be cut off.
pub(crate) fn create_hashed_key(hash: u64) -> [u8; 9] {
    let mut key = [HASHED_KEY_PREFIX; 9];
    key[1..].copy_from_slice(&hash.to_be_bytes());
    key
}

pub(super) fn find_key_hash(key: &[u8]) -> Option<u64> {
    let (leading_bytes, mut bytes) = (key.strip_prefix(&[HASHED_KEY_PREFIX])?, [0; 8]);
    bytes.get_mut(..leading_bytes.len())?.copy_from_slice(leading_bytes);
    Some(u64::from_be_bytes(bytes))
}

pub(super) fn write_record(page: &mut Vec<u8>, (key, value): Record<'_>) {
    write_varint(page, key.len() as u64);
    write_varint(page, value.len() as u64);
    page.extend_from_slice(key);
    page.extend_from_slice(value);
}

/// Removes the first record from `page`, if there is one.
#[inline]
pub(super) fn read_record<'a>(page: &mut &'a [u8]) -> Option<Record<'a>> {
    let (key_length, value_length) = match **page {
        [key_length @ ..0x80, value_length @ ..0x80, ..] => {
            *page = &page[2..];
            (key_length.into(), value_length.into())
        }
        _ => (read_varint(page)? as usize, read_varint(page)? as usize),
    };
    Some((page.split_off(..key_length)?, page.split_off(..value_length)?))
}

/// Covers the page's `file_offset` too, so that a misplaced page is found.
pub(super) fn compute_checksum(bytes: &[u8], file_offset: u64) -> [u8; 4] {
    let mut hasher = create_hasher(file_offset);
    hasher.update(bytes);
    hasher.finalize().to_le_bytes()
}

/// Starts a [`compute_checksum`] of bytes that are read in parts.
pub(super) fn create_hasher(file_offset: u64) -> crc32fast::Hasher {
    crc32fast::Hasher::new_with_initial(file_offset as u32)
}
