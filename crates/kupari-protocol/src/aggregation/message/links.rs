//! What a member has measured about its links.

use borsh::{BorshDeserialize, BorshSerialize};
use kupari_types::encoding::decode_member_list;

/// The resolution of a [`Distance`].
const DISTANCE_UNIT_MS: u32 = 4;

/// A round-trip time in one byte. The default stands for a link that was never measured, and is
/// less than every measured distance.
#[derive(
    Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, BorshSerialize, BorshDeserialize,
)]
pub struct Distance(u8);

impl Distance {
    /// Rounds `round_trip_ms` up to a multiple of 4, and limits it to 1,020.
    pub fn from_ms(round_trip_ms: u32) -> Self {
        Self(round_trip_ms.div_ceil(DISTANCE_UNIT_MS).clamp(1, u8::MAX.into()) as u8)
    }

    /// Returns the round-trip time, or 0 if it was never measured.
    pub fn as_ms(self) -> u32 {
        u32::from(self.0) * DISTANCE_UNIT_MS
    }
}

/// How a member's links compare with the other members' and with the load, from best to worst.
#[derive(
    Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, BorshSerialize, BorshDeserialize,
)]
pub enum LinkQuality {
    /// Only such a member takes turns as aggregator.
    #[default]
    Good,
    /// Its round trips are much longer than most members'.
    Distant,
    /// A broadcast takes it much longer than most members. It relays only if no other member near
    /// it can.
    LowBandwidth,
    /// It cannot receive the bundles as fast as they are certified. It gets no shards, and merges
    /// its peers' cuts instead.
    Overloaded,
}

/// A member's own measurements. Nobody can verify them.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct LinkReport {
    /// The distance to each member, in member order.
    #[borsh(deserialize_with = "decode_member_list")]
    pub distances: Vec<Distance>,
    /// The median time by which a broadcast lengthened the round trips.
    pub broadcast_delay_ms: u16,
    /// What the member concludes from them.
    pub quality: LinkQuality,
}
