//! A compact encoding of similar values, for the history.
//!
//! Each value is stored as the runs of bytes in which its Borsh encoding differs from the previous
//! value's. A compression library would save a little more, but the history's checksums need an
//! encoding that no library upgrade can change.
//!
//! A value is its length, and then pairs of a count of bytes to keep and a count of bytes that
//! follow, until the length is reached. The counts are LEB128. Absent previous bytes are zero.

use std::io::{self, Read, Write};
use std::ops::Range;

use borsh::{BorshDeserialize, BorshSerialize};

use super::{create_decode_error, decode, decode_varint, encode_varint};

/// The longest encoding of one value. It bounds what a few input bytes can expand to.
const MAX_VALUE_BYTES: u64 = 1 << 16;
/// A run costs two bytes, so fewer equal bytes than this are not worth ending one for.
const MIN_KEPT_BYTES: usize = 3;

/// Writes or reads one sequence of values.
#[derive(Default)]
pub struct DeltaCodec {
    previous: Vec<u8>,
    /// The buffer for the run that is being read, or for the value that is being written.
    run: Vec<u8>,
}

fn read_count(reader: &mut impl Read, limit: u64) -> io::Result<usize> {
    let count = Some(decode_varint::<u64>(reader)?).filter(|&count| count <= limit);
    Ok(count.ok_or_else(|| create_decode_error("a delta count is out of range"))? as usize)
}

/// Iterates over the runs that turn `previous` into `current`, which has the same length.
fn iter_runs<'a>(previous: &'a [u8], current: &'a [u8]) -> impl Iterator<Item = Range<usize>> + 'a {
    let mut end = 0;
    std::iter::from_fn(move || {
        let mut are_kept = previous[end..].iter().zip(&current[end..]).map(|(old, new)| old == new);
        let start = end + are_kept.position(|is_kept| !is_kept)?;
        let (mut length, mut kept_count) = (1, 0);
        for is_kept in are_kept {
            kept_count = if is_kept { kept_count + 1 } else { 0 };
            length += 1;
            if kept_count == MIN_KEPT_BYTES {
                break;
            }
        }
        end = start + length - kept_count;
        Some(start..end)
    })
}

impl DeltaCodec {
    /// The longest Borsh encoding of a value.
    pub const MAX_VALUE_BYTES: usize = MAX_VALUE_BYTES as usize;

    /// Continues a sequence after the value whose Borsh encoding is `previous`.
    pub fn resume_after(previous: Vec<u8>) -> Self {
        Self { previous, run: Vec::new() }
    }

    /// Writes `value`, whose Borsh encoding must not exceed 64 KiB.
    pub fn write(
        &mut self,
        value: &impl BorshSerialize,
        writer: &mut impl Write,
    ) -> io::Result<()> {
        let current = &mut self.run;
        current.clear();
        value.serialize(current)?;
        let length = current.len();
        assert!(length as u64 <= MAX_VALUE_BYTES, "callers bound the size of a value");
        self.previous.resize(length, 0);
        encode_varint(&(length as u64), writer)?;
        let mut offset = 0;
        for run in iter_runs(&self.previous, current) {
            encode_varint(&((run.start - offset) as u64), writer)?;
            encode_varint(&(run.len() as u64), writer)?;
            offset = run.end;
            writer.write_all(&current[run])?;
        }
        if offset < length {
            encode_varint(&((length - offset) as u64), writer)?;
        }
        std::mem::swap(&mut self.previous, current);
        Ok(())
    }

    /// Reads the next value. After an error, the codec must be dropped.
    pub fn read<T: BorshDeserialize>(&mut self, reader: &mut impl Read) -> io::Result<T> {
        self.skip_value(reader)?;
        decode(&self.previous)
    }

    /// Like [`Self::read`], without decoding the value.
    pub fn skip_value(&mut self, reader: &mut impl Read) -> io::Result<()> {
        let length = read_count(reader, MAX_VALUE_BYTES)?;
        self.previous.resize(length, 0);
        let mut offset = 0;
        while offset < length {
            let kept_count = read_count(reader, (length - offset) as u64)?;
            let start = offset + kept_count;
            if start == length {
                break;
            }
            self.run.resize(read_count(reader, (length - start) as u64)?, 0);
            reader.read_exact(&mut self.run)?;
            let replaced = &mut self.previous[start..start + self.run.len()];
            // `write` chooses exactly those runs that are one run when taken alone, and far enough
            // apart not to merge.
            if iter_runs(replaced, &self.run).next() != Some(0..self.run.len())
                || offset > 0 && kept_count < MIN_KEPT_BYTES
            {
                return Err(create_decode_error("a delta is not in its canonical form"));
            }
            replaced.copy_from_slice(&self.run);
            offset = start + self.run.len();
        }
        Ok(())
    }

    /// Writes the number of `values`, and each of them.
    pub fn write_list<T: BorshSerialize>(
        &mut self,
        values: &[T],
        writer: &mut impl Write,
    ) -> io::Result<()> {
        u16::try_from(values.len()).map_err(io::Error::other)?.serialize(writer)?;
        values.iter().try_for_each(|value| self.write(value, writer))
    }

    /// Reads what [`Self::write_list`] wrote.
    pub fn read_list<T: BorshDeserialize>(&mut self, reader: &mut impl Read) -> io::Result<Vec<T>> {
        (0..u16::deserialize_reader(reader)?).map(|_| self.read(reader)).collect()
    }
}

#[cfg(test)]
mod tests {
    use rand::rngs::StdRng;
    use rand::{RngExt, SeedableRng};

    use super::*;

    fn encode_list<T: BorshSerialize>(values: &[T]) -> Vec<u8> {
        let mut bytes = Vec::new();
        DeltaCodec::default().write_list(values, &mut bytes).unwrap();
        bytes
    }

    #[test]
    fn values_of_any_length_round_trip() {
        let mut rng = StdRng::seed_from_u64(1);
        let create_value = |_| {
            let (length, alphabet_size) = (rng.random_range(0..400), rng.random_range(1..4));
            (0..length).map(|_| rng.random_range(0..alphabet_size)).collect()
        };
        let values: Vec<Vec<u8>> = (0..2_000).map(create_value).collect();
        let bytes = encode_list(&values);
        let mut input = bytes.as_slice();
        assert_eq!(DeltaCodec::default().read_list::<Vec<u8>>(&mut input).unwrap(), values);
        assert!(input.is_empty());
    }

    #[test]
    fn similar_values_take_a_few_bytes_each() {
        let values: Vec<_> =
            (0..100u64).map(|index| (format!("invoice-2027-{index:06}"), index)).collect();
        assert!(encode_list(&values).len() < 10 * values.len());
    }

    #[test]
    fn each_value_has_exactly_one_encoding() {
        const LENGTH: u8 = 6;
        /// Returns every sequence of counts and of bytes 0 or 1 that covers `remaining` bytes.
        fn list_deltas(remaining: u8) -> Vec<Vec<u8>> {
            let mut deltas = vec![if remaining == 0 { vec![] } else { vec![remaining] }];
            for kept_count in 0..remaining {
                for run_length in 1..=remaining - kept_count {
                    for bits in 0..1 << run_length {
                        let run: Vec<u8> = (0..run_length).map(|index| bits >> index & 1).collect();
                        for rest in list_deltas(remaining - kept_count - run_length) {
                            deltas.push([&[kept_count, run_length][..], &run, &rest].concat());
                        }
                    }
                }
            }
            deltas
        }
        let mut accepted_count = 0;
        for delta in list_deltas(LENGTH) {
            let input = [&[LENGTH][..], &delta].concat();
            if let Ok(value) = DeltaCodec::default().read::<[u8; LENGTH as usize]>(&mut &input[..])
            {
                let mut output = Vec::new();
                DeltaCodec::default().write(&value, &mut output).unwrap();
                assert_eq!(output, input);
                accepted_count += 1;
            }
        }
        assert_eq!(accepted_count, 1 << LENGTH);
    }

    #[test]
    fn overlong_empty_or_needless_run_is_an_error() {
        for mut input in [
            &[4, 5][..],
            &[4, 1, 4, 0, 0, 0, 0],
            &[0xff, 0xff, 0x7f],
            &[4, 1, 0, 3],
            &[4, 0, 1, 0, 3],
        ] {
            assert!(DeltaCodec::default().read::<u32>(&mut input).is_err());
        }
    }
}
