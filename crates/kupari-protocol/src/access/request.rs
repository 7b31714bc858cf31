//! The client requests that name or list tokens.

#[cfg(doc)]
use crate::api::*;
use crate::api::{Credential, Operation, RevocationVersion, TokenHash};
use crate::formats::define_tagged_enum;

define_tagged_enum! {
    /// A client's call that involves the member's tokens.
    #[derive(Clone, Debug, PartialEq, Eq)]
    #[allow(clippy::large_enum_variant, reason = "the large variant is the usual one")]
    pub enum AccessRequest {
        /// Executes the operation in the name of the token, unless that is no longer valid.
        Execute(Credential, Operation) = 176,
        /// Answered with [`Response::Tokens`].
        ListTokens {
            /// The response is empty if the list has this [`TokenList::version`].
            known_version: Option<u64>,
            /// Tokens of a configuration file. After a rollback, the leader can recognize the revocation
            /// of such a token, but cannot list it.
            configured_hashes: Vec<TokenHash>,
        } = 177,
        /// Since format version 9. Answered with [`Response::RevocationVersion`].
        GetRevocationVersion = 178,
        /// Since format version 9: like [`Self::Execute`], but any revocation that has followed this
        /// version causes [`RequestError::RevocationIntervened`].
        ExecuteUnlessRevoked(Credential, Operation, RevocationVersion) = 179,
    }
}
