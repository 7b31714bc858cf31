//! Parses and validates CSV and pain.001 payment files, without network access.

mod amount;
pub mod csv_file;
mod dates;
pub mod pain_file;
mod profile;
mod row;
mod text;
pub mod time_zone;
#[allow(missing_docs)]
mod validate;

pub use self::pain_file::REQUESTED_TIME_KEY;
pub use self::profile::{Profile, ProfileDraft, Question};
pub use self::row::Row;
pub use self::text::decode_file;
pub use self::validate::{MAX_MESSAGE_COUNT, Validator, check_year};

/// The most payments in one file.
const MAX_ROW_COUNT: usize = 1_000_000;
