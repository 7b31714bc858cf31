//! Bearer tokens, which the node stores only as hashes.

use kupari_protocol::api::Permission;
use serde::{Deserialize, Serialize};
use sha2::{Digest as _, Sha256};

/// Lets secret scanners recognize a leaked token.
const TOKEN_PREFIX: &str = "kupari_";
/// Starts a token that the member's replicated state has. Any other is refused without a call to the leader.
pub(super) const REPLICATED_PREFIX: &str = "kupari_m_";

/// What a token of a configuration file may do. Each scope includes those before it.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Scope {
    /// Read payments, events, receipts, the balance and the status.
    Read,
    /// Also submit and cancel payments, and import receipts.
    Pay,
    /// Also withdraw and settle.
    Admin,
}

impl Scope {
    pub(super) fn list_permissions(self) -> &'static [Permission] {
        match self {
            Self::Read => &[Permission::Read],
            Self::Pay => &[Permission::Read, Permission::Pay],
            Self::Admin => &[Permission::Admin],
        }
    }
}

serde_plain::derive_display_from_serialize!(Scope);
serde_plain::derive_fromstr_from_deserialize!(Scope);

/// The tokens of a configuration file, which parse even if another setting is invalid.
#[derive(Deserialize)]
pub struct TokenSettings {
    api: Option<TokenTable>,
}

#[derive(Default, Deserialize)]
struct TokenTable {
    #[serde(default)]
    tokens: Vec<TokenRecord>,
}

impl TokenSettings {
    /// Returns `api.tokens`.
    pub fn into_records(self) -> Vec<TokenRecord> {
        self.api.unwrap_or_default().tokens
    }

    pub(super) fn has_api_table(&self) -> bool {
        self.api.is_some()
    }
}

/// One `[[api.tokens]]` table. Removing it revokes the token.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct TokenRecord {
    /// The operator's name for the token.
    pub name: String,
    /// What the token may do.
    pub scope: Scope,
    /// The SHA-256 hash of the token.
    #[serde(with = "hex")]
    pub sha256: [u8; 32],
}

/// Returns a new secret token, and its record for the configuration of each of the member's nodes.
pub fn create_token(name: &str, scope: Scope) -> (String, TokenRecord) {
    let token = create_secret(TOKEN_PREFIX);
    let record = TokenRecord { name: name.to_owned(), scope, sha256: hash_token(&token) };
    (token, record)
}

pub(super) fn create_secret(prefix: &str) -> String {
    format!("{prefix}{}", hex::encode(rand::random::<[u8; 32]>()))
}

/// A token has 256 random bits, so a fast unsalted hash suffices, and the time that a comparison
/// of hashes takes reveals nothing useful.
pub(super) fn hash_token(token: &str) -> [u8; 32] {
    Sha256::digest(token).into()
}
