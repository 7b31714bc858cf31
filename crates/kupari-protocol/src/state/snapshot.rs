//! The encoding of a snapshot: a format version, the end of the history, and the state.

#[cfg(test)]
mod golden;

use std::io;

use borsh::BorshDeserialize;
use kupari_replication::Snapshot;
use kupari_types::encoding::{decode, encode};
use kupari_types::{Committee, MemberId};

use super::MemberState;
use crate::history::{HistoryBody, HistoryPosition, HistoryStore};
use crate::migration::{v2, v3};
use crate::safety::Abstention;

/// Precedes the version. A snapshot of version 2 has neither, and starts with a history offset.
const VERSION_MARKER: [u8; 8] = [0xff; 8];
const VERSION: u32 = 7;
/// The empty values of the fields that version 5 appends to the state: a map, an option, a list, a map,
/// a count and two maps.
const VERSION_5_SUFFIX: [u8; 29] = [0; 4 + 1 + 4 + 4 + 8 + 4 + 4];
/// The same for version 6: a flag, the omitted payments, the deposits, two options and a list.
const VERSION_6_SUFFIX: &[u8] = &[0; 1 + 21 + 57 + 2 + 4];
/// The same for version 7: the map of claims.
const VERSION_7_SUFFIX: &[u8] = &[0; 4];

/// Returns the format version of `snapshot` and the bytes after it.
fn split_version(snapshot: &Snapshot) -> io::Result<(u32, &[u8])> {
    match snapshot.state.strip_prefix(&VERSION_MARKER) {
        Some(mut bytes) => Ok((u32::deserialize(&mut bytes)?, bytes)),
        None => Ok((2, &snapshot.state)),
    }
}

impl MemberState {
    /// Returns the end of the history that `snapshot` refers to.
    pub fn read_history_end(snapshot: &Snapshot) -> io::Result<HistoryPosition> {
        HistoryPosition::deserialize(&mut split_version(snapshot)?.1)
    }

    /// Returns whether the migration of `snapshot` reads the whole history.
    pub fn needs_history_scan(snapshot: &Snapshot) -> io::Result<bool> {
        Ok(split_version(snapshot)?.0 == 2)
    }

    pub(crate) fn from_snapshot(
        committee: &Committee,
        member: MemberId,
        snapshot: Option<&Snapshot>,
    ) -> io::Result<(HistoryPosition, Self)> {
        match snapshot.map(split_version).transpose()? {
            None => Ok((HistoryPosition::default(), Self::new(committee, member))),
            Some((VERSION, bytes)) => decode(bytes),
            Some((6, bytes)) => decode(&[bytes, VERSION_7_SUFFIX].concat()),
            Some((5, bytes)) => decode(&[bytes, VERSION_6_SUFFIX, VERSION_7_SUFFIX].concat()),
            Some((4, bytes)) => {
                decode(&[bytes, &VERSION_5_SUFFIX, VERSION_6_SUFFIX, VERSION_7_SUFFIX].concat())
            }
            Some((3, bytes)) => {
                let (history_end, state) = decode::<(HistoryPosition, v3::State)>(bytes)?;
                Ok((history_end, state.migrate(committee)))
            }
            Some((2, bytes)) => {
                let (history_end, state) = decode::<(HistoryPosition, v2::State)>(bytes)?;
                Ok((history_end, state.migrate(committee)))
            }
            Some((version, _)) => Err(io::Error::new(
                io::ErrorKind::InvalidData,
                format!("the snapshot has format version {version}, expected 2 to {VERSION}"),
            )),
        }
    }

    /// Starts abstaining if `snapshot`, from which this state was decoded, has version 2 and follows
    /// a rollback in `history`.
    ///
    /// Release 0.1.0 voted again after a rollback, and its snapshots show only one that the latest
    /// recovery found. Replaying any rollback from the log starts an abstention, so a sibling with an
    /// earlier snapshot reaches the same state. No index has these entries, so the history is scanned.
    pub(crate) fn migrate_abstention(
        &mut self,
        snapshot: &Snapshot,
        history: &mut dyn HistoryStore,
    ) -> io::Result<()> {
        if !Self::needs_history_scan(snapshot)? {
            return Ok(());
        }
        let (mut position, end) = (HistoryPosition::default(), Self::read_history_end(snapshot)?);
        tracing::info!(byte_count = end.offset, "scanning the history of 0.1.0 for a rollback");
        while position != end && self.abstention.is_none() {
            let (entry, next_position) = history.read(position)?;
            if matches!(entry.body, HistoryBody::RolledBack(_)) {
                self.abstention = Some(Abstention::AwaitingHeight);
            }
            position = next_position;
        }
        Ok(())
    }

    pub(crate) fn encode_snapshot(&self, history_end: HistoryPosition) -> Vec<u8> {
        encode(&(VERSION_MARKER, VERSION, history_end, self))
    }
}
