//! Encrypts backed-up receipts, so that only their payer can read or create one.

use borsh::{BorshDeserialize, BorshSerialize};
use bytes::Bytes;
use kupari_types::encoding::{decode, encode};
use kupari_types::{Digest, Domain};
use rand::RngExt;
use ring::aead::{Aad, CHACHA20_POLY1305, LessSafeKey, NONCE_LEN, Nonce, UnboundKey};

use crate::step::Step;

/// Separates these keys from the other hashes of the member's secret. No id has this length.
const KEY_LABEL: u32 = u32::MAX - 1;

type Salt = [u8; 16];

/// What the member stores at others.
pub(super) trait BackupPlaintext: BorshSerialize + BorshDeserialize {
    /// Differs between the types, so that a holder cannot return a ciphertext of one as another.
    const ASSOCIATED_DATA: &[u8];
}

/// A key encrypts one item, so its nonce is constant.
fn derive_key(secret: &Digest, salt: &Salt) -> (LessSafeKey, Nonce) {
    let key = Digest::compute(Domain::MemberSecret, &(secret, KEY_LABEL, salt));
    let key = UnboundKey::new(&CHACHA20_POLY1305, &key.0).expect("a digest has the size of a key");
    (LessSafeKey::new(key), Nonce::assume_unique_for_key([0; NONCE_LEN]))
}

/// Returns the ciphertext, its tag and the salt.
pub(super) fn encrypt_item<T: BackupPlaintext>(step: &mut Step, item: &T) -> Bytes {
    let mut bytes = encode(item);
    // A process that is resumed from a memory snapshot repeats its random numbers.
    let secret = *step.secrets.last().expect("a key has a secret");
    let seed = (secret, KEY_LABEL - 1, step.rng.random::<Salt>(), &bytes);
    let salt: Salt = Digest::compute(Domain::MemberSecret, &seed).0.as_chunks().0[0];
    let (key, nonce) = derive_key(&secret, &salt);
    key.seal_in_place_append_tag(nonce, Aad::from(T::ASSOCIATED_DATA), &mut bytes)
        .expect("a receipt is far below the cipher's limit of 256 GiB");
    bytes.extend(salt);
    bytes.into()
}

/// Returns `None` unless `bytes` were encrypted with the member's present node key or an earlier one.
///
/// The flag is true for the present key. An earlier one may be stolen, so it authenticates nothing.
pub(super) fn decrypt_item<T: BackupPlaintext>(step: &Step, bytes: &[u8]) -> Option<(T, bool)> {
    let (ciphertext, salt) = bytes.split_last_chunk()?;
    step.secrets.iter().rev().enumerate().find_map(|(age, secret)| {
        let ((key, nonce), aad) = (derive_key(secret, salt), Aad::from(T::ASSOCIATED_DATA));
        Some((
            decode(key.open_in_place(nonce, aad, &mut ciphertext.to_vec()).ok()?).ok()?,
            age == 0,
        ))
    })
}
