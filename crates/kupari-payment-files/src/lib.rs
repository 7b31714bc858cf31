//! Parses and validates CSV and pain.001 payment files, without network access.

mod amount;
pub mod csv_file;
mod dates;
pub mod pain_file;
mod profile;
mod text;
pub mod time_zone;
#[allow(missing_docs)]
mod validate;

use kupari_client::api::NewPayment;

pub use self::pain_file::REQUESTED_TIME_KEY;
pub use self::profile::{Profile, ProfileDraft, Question};
pub use self::text::decode_file;
pub use self::validate::Validator;

/// One valid payment of a file.
#[derive(Debug, PartialEq, Eq)]
pub struct Row {
    /// The line on which the row starts, from 1.
    pub line: u64,
    /// The request that pays the row.
    pub payment: NewPayment,
}
