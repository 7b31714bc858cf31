//! The ids of a run's payments, each of which encodes the payment's index.

use borsh::{BorshDeserialize, BorshSerialize};

/// Starts the id of every generated payment that is no UUID.
pub(super) const GENERATED_ID_PREFIX: &str = "bench-";

/// Odd, so that multiplying by it is a permutation, which [`INVERSE_MULTIPLIER`] undoes.
const MULTIPLIER: u64 = 0x9e37_79b9_7f4a_7c15;
const INVERSE_MULTIPLIER: u64 = 0xf1de_83e1_9937_733d;

#[derive(Clone, BorshSerialize, BorshDeserialize)]
pub(super) enum IdScheme {
    /// This text, followed by the index.
    Prefixed(String),
    /// A version 4 UUID that looks random.
    Uuid { run_id: u32 },
}

impl IdScheme {
    pub fn generate(uses_uuids: bool) -> Self {
        match uses_uuids {
            true => Self::Uuid { run_id: rand::random() },
            false => Self::Prefixed(format!(
                "{GENERATED_ID_PREFIX}{:010x}-",
                rand::random::<u64>() >> 24
            )),
        }
    }

    pub fn format_id(&self, index: u32) -> String {
        match self {
            Self::Prefixed(prefix) => format!("{prefix}{index}"),
            &Self::Uuid { run_id } => {
                let text = format_uuid(u64::from(run_id) << 32 | u64::from(index));
                String::from_utf8_lossy(&text).into_owned()
            }
        }
    }

    /// Returns the index in `id`, if it belongs to this run.
    pub fn parse_id(&self, id: &str) -> Option<u32> {
        match self {
            Self::Prefixed(prefix) => {
                let digits = id.strip_prefix(prefix)?;
                digits.parse().ok().filter(|_| digits == "0" || !digits.starts_with(['0', '+']))
            }
            &Self::Uuid { run_id } => parse_uuid(id)
                .filter(|number| number >> 32 == u64::from(run_id))
                .map(|number| number as u32),
        }
    }
}

/// Returns whether `id` is from a generated workload of any run.
pub(super) fn is_generated_id(id: &str) -> bool {
    id.starts_with(GENERATED_ID_PREFIX) || parse_uuid(id).is_some()
}

/// The first 8 and the last 8 digits are a permutation of `number`, and the others its checksum.
fn format_uuid(number: u64) -> [u8; 36] {
    let product = number.wrapping_mul(MULTIPLIER);
    let checksum = (product ^ product >> 29).wrapping_mul(MULTIPLIER);
    let [first, second, third, fourth] = [48, 32, 16, 0].map(|shift| (checksum >> shift) as u16);
    let (version, variant): (u16, u16) = (0x4000 | second & 0x0fff, 0x8000 | third & 0x3fff);
    let mut text = [b'-'; 36];
    for (range, value) in [
        (0..8, product >> 32),
        (9..13, first.into()),
        (14..18, version.into()),
        (19..23, variant.into()),
        (24..28, fourth.into()),
        (28..36, product),
    ] {
        for (index, digit) in text[range].iter_mut().rev().enumerate() {
            *digit = b"0123456789abcdef"[(value >> (4 * index) & 15) as usize];
        }
    }
    text
}

fn parse_uuid(id: &str) -> Option<u64> {
    let parse_digits = |digits| u64::from_str_radix(digits, 16).ok();
    let product = parse_digits(id.get(..8)?)? << 32 | parse_digits(id.get(28..)?)?;
    Some(product.wrapping_mul(INVERSE_MULTIPLIER))
        .filter(|&number| format_uuid(number) == id.as_bytes())
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn id_yields_its_index_only_in_its_own_run() {
        for uses_uuids in [false, true] {
            let scheme = IdScheme::generate(uses_uuids);
            for index in [0, 1, 12_345, u32::MAX] {
                let id = scheme.format_id(index);
                assert_eq!(scheme.parse_id(&id), Some(index));
                assert!(is_generated_id(&id) && (id.len() == 36) == uses_uuids, "{id}");
            }
        }
        let id = IdScheme::Uuid { run_id: 1 }.format_id(0);
        assert_eq!(IdScheme::Uuid { run_id: 2 }.parse_id(&id), None);
        assert!(!is_generated_id("123e4567-e89b-42d3-a456-426614174000"));
    }
}
