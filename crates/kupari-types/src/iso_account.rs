//! A member's account id in ISO 20022 files.

use std::borrow::Cow;

use sha2::{Digest, Sha256};

/// The schema's limit for `Othr/Id`.
pub const MAX_ACCOUNT_ID_CHARS: usize = 34;
const HASH_BYTES: usize = 10;

/// Returns `name` if it fits. A longer one becomes its prefix, `/` and a hash. No name contains `/`,
/// so the result is never another member's name.
pub fn format_account_id(name: &str) -> Cow<'_, str> {
    if name.len() <= MAX_ACCOUNT_ID_CHARS {
        return name.into();
    }
    let hash = hex::encode(&Sha256::digest(name)[..HASH_BYTES]);
    let prefix_length = MAX_ACCOUNT_ID_CHARS - hash.len() - 1;
    format!("{name:.prefix_length$}/{hash}").into()
}
