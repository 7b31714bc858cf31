//! The log records that change the member's tokens.

use super::state::TokenState;
use crate::api::{Token, TokenHash, TokenName};
use crate::formats::define_tagged_enum;
use crate::state::MemberState;

/// The revoked names that are remembered, so that a repeated revocation succeeds.
const MAX_REVOKED_NAMES: usize = 1_000;

define_tagged_enum! {
    /// One change to the [`AccessState`](super::state::AccessState).
    #[derive(Clone, Debug)]
    pub(crate) enum AccessRecord {
        /// Adds a token whose name is unused.
        CreateToken(Box<Token>) = 176,
        /// Removes the token with this name or, given a hash, refuses that token of a configuration file.
        RevokeToken(TokenName, Option<TokenHash>) = 177,
    }
}

impl MemberState {
    pub(crate) fn apply_access_record(&mut self, record: &AccessRecord) {
        match record {
            AccessRecord::CreateToken(token) => {
                let state = TokenState::new(Token::clone(token), self.outbox().next_queue_index());
                self.access.tokens.insert(token.name.clone(), state);
            }
            AccessRecord::RevokeToken(name, configured_hash) => {
                match configured_hash {
                    Some(hash) => _ = self.access.revoked_hashes.insert(*hash),
                    None => _ = self.access.tokens.remove(name),
                }
                if self.access.revoked_names.len() == MAX_REVOKED_NAMES {
                    self.access.revoked_names.pop_front();
                }
                self.access.revoked_names.push_back(name.clone());
            }
        }
    }
}
