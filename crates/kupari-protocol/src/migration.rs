//! Converts what earlier releases stored.
//!
//! An old snapshot is converted once, when it is decoded. A field that it lacks keeps its value
//! from `MemberState::new`, so a new field needs no change here.

mod abstention;
pub(crate) mod feed_correction;
mod v2;
mod v3;
mod v7;

use std::io;

use borsh::BorshDeserialize;
use kupari_types::Committee;

use crate::state::MemberState;

/// Consumes the state in a snapshot of `version`, which is 2 to 7.
pub(crate) fn read_state(
    committee: &Committee,
    version: u32,
    bytes: &mut &[u8],
) -> io::Result<MemberState> {
    match version {
        2 => Ok(v2::State::deserialize(bytes)?.migrate(committee)),
        3 => Ok(v3::State::deserialize(bytes)?.migrate(committee)),
        _ => v7::read_state(committee, version, bytes),
    }
}
