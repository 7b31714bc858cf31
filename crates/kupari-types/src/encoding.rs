//! The one canonical binary encoding: Borsh, with packed integers inside the two large lists.
//!
//! Every value has exactly one encoding, so re-encoding a signed value cannot make a new one.

mod delta;

use std::collections::BTreeMap;
use std::io;

use borsh::{BorshDeserialize, BorshSerialize};

pub use delta::DeltaCodec;

/// Encodes `value`.
pub fn encode<T: BorshSerialize + ?Sized>(value: &T) -> Vec<u8> {
    borsh::to_vec(value).expect("writing to a Vec cannot fail")
}

/// Decodes a value that occupies all of `bytes`. Memory use is proportional to `bytes.len()`.
pub fn decode<T: BorshDeserialize>(bytes: &[u8]) -> io::Result<T> {
    borsh::from_slice(bytes)
}

/// Decodes a list that has at most one item per member. An item such as `None` is far larger in
/// memory than encoded, so the size of the message alone does not bound such a list well.
pub fn decode_member_list<T: BorshDeserialize>(reader: &mut impl io::Read) -> io::Result<Vec<T>> {
    decode_bounded_list::<T, { crate::MAX_MEMBER_COUNT }>(reader)
}

/// Decodes a list that has at most `MAX_LENGTH` items.
pub fn decode_bounded_list<T: BorshDeserialize, const MAX_LENGTH: usize>(
    reader: &mut impl io::Read,
) -> io::Result<Vec<T>> {
    let length = u32::deserialize_reader(reader)? as usize;
    if length > MAX_LENGTH {
        return Err(create_decode_error("a list has more items than its type allows"));
    }
    (0..length).map(|_| T::deserialize_reader(reader)).collect()
}

/// Decodes a map whose keys strictly increase, as [`encode`] writes them. Borsh itself accepts any order.
pub fn decode_sorted_map<K: BorshDeserialize + Ord, V: BorshDeserialize>(
    reader: &mut impl io::Read,
) -> io::Result<BTreeMap<K, V>> {
    let entries = Vec::<(K, V)>::deserialize_reader(reader)?;
    match entries.is_sorted_by(|left, right| left.0 < right.0) {
        true => Ok(entries.into_iter().collect()),
        false => Err(create_decode_error("the keys of a map do not increase")),
    }
}

/// Encodes a field that a later format version has appended to a whole message. The default takes no bytes, so the
/// message then has its earlier encoding.
pub fn encode_extension<T: BorshSerialize + Default + PartialEq>(
    value: &T,
    writer: &mut impl io::Write,
) -> io::Result<()> {
    if *value == T::default() { Ok(()) } else { value.serialize(writer) }
}

/// Decodes what [`encode_extension`] wrote. Nothing else may follow in `reader`.
pub fn decode_extension<T: BorshDeserialize + Default + PartialEq>(
    reader: &mut impl io::Read,
) -> io::Result<T> {
    let mut first_byte = [0];
    if reader.read(&mut first_byte)? == 0 {
        return Ok(T::default());
    }
    let value = T::deserialize_reader(&mut io::Read::chain(&first_byte[..], reader))?;
    let error = || create_decode_error("an extension has its default value");
    (value != T::default()).then_some(value).ok_or_else(error)
}

/// Returns the length of `encode(value)` without allocating it.
pub fn get_encoded_size<T: BorshSerialize + ?Sized>(value: &T) -> usize {
    borsh::object_length(value).expect("the length of a value in memory fits in usize")
}

/// Returns the error of malformed input.
pub fn create_decode_error(message: &'static str) -> io::Error {
    io::Error::new(io::ErrorKind::InvalidData, message)
}

/// Appends `value` in LEB128.
pub fn write_varint(output: &mut Vec<u8>, value: u64) {
    encode_varint(&value, output).expect("writing to a Vec cannot fail");
}

/// Returns whether an integer whose last `byte` is at `index` is neither overlong nor above `u64::MAX`.
#[inline]
fn is_canonical_end(index: usize, byte: u8) -> bool {
    (byte != 0 || index == 0) && (index < 9 || byte == 1)
}

/// Consumes one LEB128 integer. Returns `None` if it is truncated, overlong or above `u64::MAX`.
#[inline]
pub fn read_varint(input: &mut &[u8]) -> Option<u64> {
    let mut value = 0;
    for (index, &byte) in input.iter().take(10).enumerate() {
        value |= u64::from(byte & 0x7f) << (7 * index);
        if byte < 0x80 {
            *input = &input[index + 1..];
            return is_canonical_end(index, byte).then_some(value);
        }
    }
    None
}

/// Reads one LEB128 integer that fits in `T`.
#[inline]
pub fn decode_varint<T: TryFrom<u64>>(reader: &mut impl io::Read) -> io::Result<T> {
    let mut value = 0;
    for index in 0..10 {
        let byte = u8::deserialize_reader(reader)?;
        value |= u64::from(byte & 0x7f) << (7 * index);
        if byte < 0x80 {
            match value.try_into() {
                Ok(value) if is_canonical_end(index, byte) => return Ok(value),
                _ => break,
            }
        }
    }
    Err(create_decode_error("a varint is overlong or out of range"))
}

/// Writes `value` in LEB128.
#[inline]
pub fn encode_varint<T: Copy + Into<u64>>(
    value: &T,
    writer: &mut impl io::Write,
) -> io::Result<()> {
    let mut value: u64 = (*value).into();
    while value >= 0x80 {
        writer.write_all(&[value as u8 | 0x80])?;
        value >>= 7;
    }
    writer.write_all(&[value as u8])
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn varint_round_trips_at_every_width() {
        for value in (0..64).flat_map(|shift| [(1u64 << shift) - 1, 1 << shift]).chain([u64::MAX]) {
            let mut bytes = Vec::new();
            write_varint(&mut bytes, value);
            let mut input = bytes.as_slice();
            assert_eq!(decode_varint::<u64>(&mut { input }).unwrap(), value);
            assert_eq!(read_varint(&mut input), Some(value));
            assert!(input.is_empty());
        }
    }

    #[test]
    fn varint_rejects_truncated_overlong_and_overflowing_input() {
        let overflow = [0xff, 0xff, 0xff, 0xff, 0xff, 0xff, 0xff, 0xff, 0xff, 0x02];
        for mut input in [&[][..], &[0x80], &[0x81, 0x00], &overflow, &[0x80; 11]] {
            assert!(decode_varint::<u64>(&mut { input }).is_err());
            assert_eq!(read_varint(&mut input), None);
        }
    }
}
