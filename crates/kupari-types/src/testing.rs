//! Networks with known keys and mutation fuzzing, for tests.

mod generator;
#[cfg(feature = "test-keys")]
mod network;

use borsh::{BorshDeserialize, BorshSerialize};
use rand::rngs::Xoshiro256PlusPlus;
use rand::{Rng, RngExt, SeedableRng};

pub use self::generator::{generate_value, iter_generated_values};
#[cfg(feature = "test-keys")]
pub use self::network::TestNetwork;
use crate::encoding::{decode, encode};

/// Applies one to three random edits to `bytes`, for fuzzing a decoder and what follows it.
pub fn mutate_bytes(bytes: &mut Vec<u8>, rng: &mut impl Rng) {
    for _ in 0..rng.random_range(1..=3) {
        if bytes.is_empty() {
            return;
        }
        let index = rng.random_range(0..bytes.len());
        let end = bytes.len().min(index + (1 << rng.random_range(0..5)));
        match rng.random_range(0..8) {
            0 => bytes.insert(index, rng.random()),
            1 => drop(bytes.drain(index..end)),
            2 => bytes[index..end].fill(0),
            3 => bytes[index..end].fill(0xff),
            4 => bytes[index] = bytes[index].wrapping_add(1),
            5 => bytes[index] = bytes[index].wrapping_sub(1),
            _ => bytes[index] ^= 1 << rng.random_range(0..8),
        }
    }
}

/// Returns the seeded generator and the case count of one fuzzing loop. `KUPARI_FUZZ_SEED` and
/// `KUPARI_FUZZ_CASES` override the defaults.
fn read_fuzz_options() -> (Xoshiro256PlusPlus, u64) {
    let read_variable = |name: &str, default: u64| {
        let parse =
            |text: String| text.parse().unwrap_or_else(|_| panic!("{name} is not a number"));
        std::env::var(name).map_or(default, parse)
    };
    let rng = Xoshiro256PlusPlus::seed_from_u64(read_variable("KUPARI_FUZZ_SEED", 1));
    (rng, read_variable("KUPARI_FUZZ_CASES", 3_000))
}

/// Iterates over mutations of `original` that differ from it.
pub fn iter_mutations(original: &[u8]) -> impl Iterator<Item = Vec<u8>> {
    let (mut rng, case_count) = read_fuzz_options();
    let create_mutation = move |_| {
        let mut bytes = original.to_vec();
        mutate_bytes(&mut bytes, &mut rng);
        bytes
    };
    (0..case_count).map(create_mutation).filter(move |bytes| bytes != original)
}

/// Iterates over copies of `original` in which short ranges are replaced with the separators,
/// digits and multi-byte characters that text parsers treat specially.
pub fn iter_text_mutations(original: &str) -> impl Iterator<Item = String> {
    const TOKENS: &str = "|0|1|9|000|18446744073709551616|.|,|;|'|\"|\\|-|+|=|e|f| |\t|\n|\r|\0|[|]|{|}|:|\
                          ä|€|٣|\u{a0}|\u{202f}|\u{feff}|\u{1f69a}";
    let (tokens, (mut rng, case_count)) = (Vec::from_iter(TOKENS.split('|')), read_fuzz_options());
    (0..case_count).map(move |_| {
        let mut text = original.to_owned();
        for _ in 0..rng.random_range(1..=4) {
            let start = text.floor_char_boundary(rng.random_range(0..=text.len()));
            let end = text.floor_char_boundary(start + rng.random_range(0..4));
            text.replace_range(start..end, tokens[rng.random_range(0..tokens.len())]);
        }
        text
    })
}

/// Decodes mutations and truncations of `value`. Each decoded value must re-encode to the same
/// bytes, and is passed to `check`. Returns their number.
pub fn fuzz_decoder<T: BorshSerialize + BorshDeserialize>(
    value: &T,
    mut check: impl FnMut(T),
) -> usize {
    let original = encode(value);
    assert!((0..original.len()).all(|length| decode::<T>(&original[..length]).is_err()));
    assert!(decode::<T>(&[&original[..], &[0]].concat()).is_err());
    let check_mutation = |bytes: &Vec<u8>| {
        let Ok(decoded) = decode::<T>(bytes) else { return false };
        assert_eq!(encode(&decoded), *bytes, "one value has two encodings");
        check(decoded);
        true
    };
    iter_mutations(&original).filter(check_mutation).count()
}
