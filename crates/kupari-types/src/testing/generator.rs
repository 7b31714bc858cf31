//! Generates encodings from a decoder alone, so it reaches the variants and optional fields that no sample has.
//!
//! The decoder reads from a [`Generator`], which draws each field when it is read, with a bias to the limits of an
//! integer of that width. After an error, the last few fields are drawn again.

use std::io::{self, Read};

use borsh::BorshDeserialize;
use rand::rngs::Xoshiro256PlusPlus;
use rand::{Rng, RngExt};

const MAX_ENCODING_BYTES: usize = 8 << 10;
const MAX_ATTEMPT_COUNT: usize = 400;

struct Generator<'a> {
    rng: &'a mut Xoshiro256PlusPlus,
    /// Those from `offset` on are of an earlier attempt.
    bytes: Vec<u8>,
    offset: usize,
    field_offsets: Vec<usize>,
    /// The offset of the latest field that may be a length beyond [`MAX_ENCODING_BYTES`].
    large_field_offset: usize,
}

impl Generator<'_> {
    fn draw_field(&mut self, field: &mut [u8]) {
        let rng = &mut *self.rng;
        if field.len() > size_of::<u128>() {
            return match rng.random_range(0..4) {
                0 => rng.fill_bytes(field),
                kind => field.fill([0, 1, 0xFF][kind - 1]),
            };
        }
        let bit_count = 8 * field.len() as u32;
        let value = match rng.random_range(0..16) {
            0..=2 => 0,
            3..=5 => 1,
            6..=8 => rng.random_range(2..5),
            9..=11 => u128::MAX - rng.random_range(0..3),
            12 => (1 << rng.random_range(0..bit_count)) - rng.random_range(0..2),
            13 => rng.random_range(0..32),
            _ => rng.random(),
        };
        field.copy_from_slice(&value.to_le_bytes()[..field.len()]);
    }
}

impl Read for Generator<'_> {
    fn read(&mut self, field: &mut [u8]) -> io::Result<usize> {
        let end = self.offset + field.len();
        if end > MAX_ENCODING_BYTES {
            return Err(io::ErrorKind::FileTooLarge.into());
        }
        if end > self.bytes.len() {
            self.draw_field(field);
            self.bytes.truncate(self.offset);
            self.bytes.extend_from_slice(field);
        }
        field.copy_from_slice(&self.bytes[self.offset..end]);
        if matches!(field, [_, second, third, fourth] if *second | *third | *fourth > 0) {
            self.large_field_offset = self.offset;
        }
        self.field_offsets.push(std::mem::replace(&mut self.offset, end));
        Ok(field.len())
    }
}

/// Returns a value whose encoding starts with `prefix`, and that encoding, unless the attempts run out.
pub fn generate_value<T: BorshDeserialize>(
    prefix: &[u8],
    rng: &mut Xoshiro256PlusPlus,
) -> Option<(T, Vec<u8>)> {
    let mut bytes = prefix.to_vec();
    for _ in 0..MAX_ATTEMPT_COUNT {
        let mut generator =
            Generator { rng, bytes, offset: 0, field_offsets: Vec::new(), large_field_offset: 0 };
        let result = T::deserialize_reader(&mut generator);
        let Generator { field_offsets, large_field_offset, .. } = generator;
        bytes = generator.bytes;
        let kept_bytes = match result {
            Ok(value) => return Some((value, bytes)),
            Err(error) if error.kind() == io::ErrorKind::FileTooLarge && rng.random() => {
                large_field_offset
            }
            Err(_) => {
                // The probability of drawing `n` fields again is proportional to 1 / n^2.
                let redrawn_count = 1_000 / rng.random_range(1..=1_000);
                field_offsets.iter().rev().nth(redrawn_count - 1).copied().unwrap_or(0)
            }
        };
        bytes.truncate(kept_bytes.max(prefix.len()));
    }
    None
}

/// Iterates over generated values whose encodings start with `prefix`, each with its encoding. It tries one
/// for every `case_divisor` cases of a fuzzing loop.
pub fn iter_generated_values<T: BorshDeserialize>(
    prefix: &[u8],
    case_divisor: u64,
) -> impl Iterator<Item = (T, Vec<u8>)> {
    let (mut rng, case_count) = super::read_fuzz_options();
    (0..case_count / case_divisor).filter_map(move |_| generate_value(prefix, &mut rng))
}
