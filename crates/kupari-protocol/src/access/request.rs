//! The client requests that name or list tokens.

#[cfg(doc)]
use crate::api::*;
use crate::api::{Credential, Operation};
use crate::formats::define_tagged_enum;

define_tagged_enum! {
    /// A client's call that involves the member's tokens.
    #[derive(Clone, Debug, PartialEq, Eq)]
    #[allow(clippy::large_enum_variant, reason = "the large variant is the usual one")]
    pub enum AccessRequest {
        /// Executes the operation in the name of the token, unless that is no longer valid.
        Execute(Credential, Operation) = 176,
        /// Answered with [`Response::Tokens`], which is empty if the list has this [`TokenList::version`].
        ListTokens(Option<u64>) = 177,
    }
}
