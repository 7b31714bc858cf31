//! The header in front of each group of writes.

use borsh::{BorshDeserialize, BorshSerialize};
use kupari_types::encoding::{encode, get_encoded_size};

use super::LogEnd;
use crate::storage::Identity;
use crate::storage::directory::READABLE_VERSIONS;

/// The format version that a frame's checksum covers. It does not follow the network's active version.
const FRAME_VERSION: u32 = 8;
/// Frames start at multiples of this.
pub(super) const SECTOR_BYTES: usize = 512;

/// What all frames of one generation have in common.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub(super) struct GenerationId {
    /// Greater than the number in the other file.
    pub number: u64,
    /// Random, and never sent to anyone.
    pub salt: u64,
    /// The node that wrote the generation.
    pub identity: Identity,
}

impl GenerationId {
    /// Returns the length of a frame's header with its checksum. A light account's id is longer than a member's.
    pub fn get_header_length(&self) -> usize {
        get_encoded_size(self) + size_of::<u64>() + 2 * size_of::<u32>()
    }

    /// Returns the length of the frame that holds `payload_length` bytes, including its padding.
    pub fn get_frame_length(&self, payload_length: usize) -> usize {
        (self.get_header_length() + payload_length).next_multiple_of(SECTOR_BYTES)
    }

    /// Returns the end of this generation's frames before `offset`.
    pub fn get_end_at(self, offset: u64) -> LogEnd {
        LogEnd { generation_number: self.number, salt: self.salt, offset }
    }
}

/// A frame is this header, the header's checksum, the payload, and padding to a whole sector.
#[derive(Clone, Copy, Debug, BorshSerialize, BorshDeserialize)]
pub(super) struct FrameHeader {
    pub generation: GenerationId,
    payload_length: u64,
    payload_checksum: u32,
}

impl FrameHeader {
    pub fn new(generation: GenerationId, payload: &[u8]) -> Self {
        let payload_checksum = crc32fast::hash(payload);
        Self { generation, payload_length: payload.len() as u64, payload_checksum }
    }

    /// Covers `offset`, so that a frame is valid only where it was written.
    fn compute_checksum(&self, version: u32, offset: u64) -> u32 {
        crc32fast::hash(&encode(&(version, offset, self)))
    }

    /// Returns the bytes that start a frame at `offset`.
    pub fn encode(&self, offset: u64) -> Vec<u8> {
        encode(&(self, self.compute_checksum(FRAME_VERSION, offset)))
    }

    /// Returns the header at `offset` of the file `contents`, if there is a valid one.
    pub fn decode(contents: &[u8], offset: usize) -> Option<Self> {
        Some(Self::decode_with_version(contents, offset)?.0)
    }

    /// Like [`Self::decode`], with the format version of the program that wrote the header.
    pub fn decode_with_version(contents: &[u8], offset: usize) -> Option<(Self, u32)> {
        let (header, checksum) = <(Self, u32)>::deserialize(&mut contents.get(offset..)?).ok()?;
        let is_valid = |&version: &u32| checksum == header.compute_checksum(version, offset as u64);
        Some((header, READABLE_VERSIONS.into_iter().rfind(is_valid)?))
    }

    /// Returns whether a header of `generation` was written at `offset` of the file `contents`, even
    /// if one of its fields is corrupt now.
    pub fn was_written_at(contents: &[u8], offset: usize, generation: GenerationId) -> bool {
        let found = GenerationId::deserialize(&mut contents.get(offset..).unwrap_or_default());
        let salt = generation.salt;
        found.is_ok_and(|found| found.salt == salt || GenerationId { salt, ..found } == generation)
    }

    /// Returns the payload of the frame at `offset` of the file `contents`, if it is intact.
    pub fn get_payload<'a>(&self, contents: &'a [u8], offset: usize) -> Option<&'a [u8]> {
        let length = usize::try_from(self.payload_length).ok()?;
        let payload =
            contents.get(offset + self.generation.get_header_length()..)?.get(..length)?;
        (crc32fast::hash(payload) == self.payload_checksum).then_some(payload)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn fuzz_log_frame() {
        let identity = Identity::deserialize(&mut &[0; 64][..]).unwrap();
        let (generation, payload) = (GenerationId { number: 1, salt: 2, identity }, [7; 40]);
        let original = [&FrameHeader::new(generation, &payload).encode(0)[..], &payload].concat();
        for bytes in kupari_types::testing::iter_mutations(&original) {
            let decoded =
                FrameHeader::decode(&bytes, 0).and_then(|header| header.get_payload(&bytes, 0));
            assert_eq!(decoded.is_some(), bytes.starts_with(&original), "{bytes:?}");
        }
    }
}
