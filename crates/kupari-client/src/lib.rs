//! Typed clients of the node API and the ledger API.

pub mod amount;
pub mod api;
pub mod feed;
mod http;
mod ledger;
mod member;
pub mod months;
mod node;
mod resolver;
pub mod spreadsheet;
pub mod time;

pub use http::{TrustRoots, create_http_client, is_remote_plaintext_url};
pub use ledger::{LedgerClient, LedgerError, RedemptionAttempts, Sender};
pub use member::{EarlierAttempts, MemberClient};
pub use node::{EncodedEventPage, NodeClient, NodeError, StatementDownload};
pub use resolver::resolve_address;
