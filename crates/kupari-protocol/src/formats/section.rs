//! One domain's part of a snapshot: its name, its format version, and its state.

use std::io;

use borsh::{BorshDeserialize, BorshSerialize};

/// The replicated state of one domain.
pub(crate) trait Section: BorshSerialize + BorshDeserialize {
    const NAME: &str;
    /// Increases with the first change to the encoding after a release.
    const VERSION: u32;

    /// Consumes the encoding of another `version` from `bytes`, and converts it.
    fn migrate(version: u32, _bytes: &mut &[u8]) -> io::Result<Self> {
        let message = format!("found version {version}, expected {}", Self::VERSION);
        Err(io::Error::new(io::ErrorKind::InvalidData, message))
    }

    /// Appends the fields that format version 9 added, which are `#[borsh(skip)]`. They must keep their
    /// default values until that version is active, because earlier snapshots omit them.
    fn write_extension(&self, _bytes: &mut Vec<u8>) -> io::Result<()> {
        Ok(())
    }

    /// Consumes what [`Self::write_extension`] wrote from `bytes`.
    fn read_extension(&mut self, _bytes: &mut &[u8]) -> io::Result<()> {
        Ok(())
    }
}

pub(crate) fn write_section<S: Section>(bytes: &mut Vec<u8>, state: &S) {
    (S::NAME, S::VERSION, state).serialize(bytes).expect("writing to a vector cannot fail");
}

pub(crate) fn read_section<S: Section>(bytes: &mut &[u8]) -> io::Result<S> {
    let result = <(String, u32)>::deserialize(bytes).and_then(|(name, version)| {
        if name != S::NAME {
            Err(io::Error::new(io::ErrorKind::InvalidData, format!("found section {name:?}")))
        } else if version == S::VERSION {
            S::deserialize(bytes)
        } else {
            S::migrate(version, bytes)
        }
    });
    result.map_err(|error| {
        io::Error::new(error.kind(), format!("cannot read snapshot section {}: {error}", S::NAME))
    })
}
