//! Tests of the data directory as a whole, against `StoredLog` and `MemoryHistory`.

mod archive;
mod backup;
mod corruption;
mod crashes;
mod differential;
pub(super) mod disk;
mod increment;
mod intact_data;
mod lost_writes;
mod model;
mod opening;
mod read_ahead;
mod replacement;
