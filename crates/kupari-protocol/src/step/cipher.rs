//! Authenticated encryption of values that other members store or carry.

use borsh::{BorshDeserialize, BorshSerialize};
use bytes::Bytes;
use kupari_types::encoding::{decode, encode};
use kupari_types::{Digest, Domain};
use rand::RngExt;
use rand::rngs::StdRng;
use ring::aead::{Aad, CHACHA20_POLY1305, LessSafeKey, NONCE_LEN, Nonce, UnboundKey};

/// Separates these keys from the other hashes of the member's secret. No id has this length.
const KEY_LABEL: u32 = u32::MAX - 1;

type Salt = [u8; 16];

/// Holds the secret from which each value's key is derived.
pub(crate) struct Cipher(pub Digest);

impl Cipher {
    /// A key encrypts one value, so its nonce is constant.
    fn derive_key(&self, salt: &Salt) -> (LessSafeKey, Nonce) {
        let key = Digest::compute(Domain::MemberSecret, &(self.0, KEY_LABEL, salt));
        let key =
            UnboundKey::new(&CHACHA20_POLY1305, &key.0).expect("a digest has the size of a key");
        (LessSafeKey::new(key), Nonce::assume_unique_for_key([0; NONCE_LEN]))
    }

    /// Returns the ciphertext, its tag and the salt.
    pub fn encrypt_value(&self, rng: &mut StdRng, value: &impl BorshSerialize) -> Bytes {
        let mut bytes = encode(value);
        // A process that is resumed from a memory snapshot repeats its random numbers.
        let seed = (self.0, KEY_LABEL - 1, rng.random::<Salt>(), &bytes);
        let salt: Salt = Digest::compute(Domain::MemberSecret, &seed).0.as_chunks().0[0];
        let (key, nonce) = self.derive_key(&salt);
        key.seal_in_place_append_tag(nonce, Aad::empty(), &mut bytes)
            .expect("a message is far below the cipher's limit of 256 GiB");
        bytes.extend(salt);
        bytes.into()
    }

    /// Returns `None` unless a holder of the secret encrypted `bytes`.
    pub fn decrypt_value<T: BorshDeserialize>(&self, bytes: &[u8]) -> Option<T> {
        let (ciphertext, salt) = bytes.split_last_chunk()?;
        let (key, nonce) = self.derive_key(salt);
        decode(key.open_in_place(nonce, Aad::empty(), &mut ciphertext.to_vec()).ok()?).ok()
    }
}

#[cfg(test)]
mod tests {
    use rand::SeedableRng;

    use super::*;

    #[test]
    fn different_values_share_no_key_even_if_the_random_numbers_repeat() {
        let cipher = Cipher(Digest([1; 32]));
        let [first, second] =
            [1_u64, 2].map(|value| cipher.encrypt_value(&mut StdRng::from_seed([0; 32]), &value));
        assert_ne!(first.last_chunk::<16>(), second.last_chunk::<16>());
        assert_eq!(cipher.decrypt_value(&second), Some(2_u64));
        assert_eq!(Cipher(Digest([2; 32])).decrypt_value::<u64>(&second), None);
    }
}
