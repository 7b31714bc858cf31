//! A public key as `kupari keys` prints it: its 64 hexadecimal digits, and 128 of its own signature.
//!
//! Half of all mistyped keys are valid points, and a key file has 64 digits too. The signature shows that
//! somebody holds the secret of exactly this key.

use hex::FromHex;
use kupari_types::crypto::{PublicKey, SecretKeys, Signature, Signer};
use kupari_types::{Digest, Domain};

const KEY_DIGIT_COUNT: usize = 64;

pub fn format_public_key(keys: &SecretKeys) -> String {
    let key = keys.get_public_key();
    hex::encode(key.0) + &hex::encode(keys.sign(&Digest::compute(Domain::PublicKeyText, &key)).0)
}

/// Parses a key that controls funds, which must have signed.
pub fn parse_signed_key(text: &str) -> Result<PublicKey, &'static str> {
    let (key, signature) = text.trim().split_at_checked(KEY_DIGIT_COUNT).unwrap_or_default();
    let parts = FromHex::from_hex(key).ok().zip(FromHex::from_hex(signature).ok());
    let (key, signature) = parts.map(|(key, it)| (PublicKey(key), Signature(it))).ok_or(
        "expected the 192 hexadecimal digits that kupari keys show prints: the key and its own signature",
    )?;
    let is_valid =
        key.is_valid() && key.verify(&Digest::compute(Domain::PublicKeyText, &key), &signature);
    is_valid.then_some(key).ok_or("a digit is wrong: the key has not made this signature")
}

/// Like [`parse_signed_key`], but also takes the 64 digits that earlier releases print.
pub fn parse_public_key(text: &str) -> Result<PublicKey, &'static str> {
    FromHex::from_hex(text).map(PublicKey).or_else(|_| parse_signed_key(text))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn signed_key_with_any_wrong_or_missing_digit_is_refused() {
        let keys = SecretKeys::from_seed(&[1; 32]);
        let text = format_public_key(&keys);
        assert_eq!(parse_signed_key(&text.to_uppercase()), Ok(keys.get_public_key()));
        for index in 0..text.len() {
            assert!(parse_signed_key(&text[..index]).is_err(), "{index}");
            for digit in "0123456789abcdef".chars().filter(|&it| !text[index..].starts_with(it)) {
                let mistyped = format!("{}{digit}{}", &text[..index], &text[index + 1..]);
                assert!(parse_signed_key(&mistyped).is_err(), "{mistyped}");
            }
        }
        assert_eq!(parse_public_key(&text[..KEY_DIGIT_COUNT]), Ok(keys.get_public_key()));
    }
}
