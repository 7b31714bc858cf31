//! Limits on the rate of inbound TLS handshakes and of new links.
//!
//! The plaintext hello can name any member, so a member's allowance is charged only after TLS has
//! authenticated it. Until then the source address pays. A node whose inbound handshakes are
//! exhausted still dials its peers.

use std::hash::{BuildHasher, RandomState};
use std::net::IpAddr;

use kupari_types::{AccountId, RateLimit};
use tokio::time::Instant;

/// Sources share buckets by a keyed hash, so that their number costs no memory.
const SOURCE_BUCKET_COUNT: usize = 256;
const HANDSHAKES_PER_SECOND: u64 = 1_000;
const SOURCE_HANDSHAKES_PER_SECOND: u64 = 100;
/// Besides three per member, because a whole network may be behind one address.
const SPARE_SOURCE_BURST: u64 = 256;
/// The links that one member may open. A failover takes one or two.
const LINK_LIMIT: RateLimit = RateLimit::new(2, 16);
/// Anybody may ask for the roster, which can have hundreds of kilobytes.
const ROSTER_QUERY_LIMIT: RateLimit = RateLimit::new(2, 16);

pub(super) struct Admission {
    origin: Instant,
    hasher: RandomState,
    all_handshakes: RateLimit,
    source_handshakes: Vec<RateLimit>,
    /// By member.
    links: Vec<RateLimit>,
    roster_queries: RateLimit,
}

impl Admission {
    pub fn new(member_count: usize) -> Self {
        let burst = 3 * member_count as u64 + SPARE_SOURCE_BURST;
        let source_limit = RateLimit::new(SOURCE_HANDSHAKES_PER_SECOND, burst);
        Self {
            origin: Instant::now(),
            hasher: RandomState::new(),
            all_handshakes: RateLimit::new(HANDSHAKES_PER_SECOND, 2 * burst),
            source_handshakes: vec![source_limit; SOURCE_BUCKET_COUNT],
            links: vec![LINK_LIMIT; kupari_types::MAX_MEMBER_COUNT],
            roster_queries: ROSTER_QUERY_LIMIT,
        }
    }

    /// Returns whether `source`, which claims to be `member`, may start a TLS handshake.
    pub fn admit_handshake(&mut self, source: IpAddr, member: AccountId) -> bool {
        let now_ms = self.get_time_ms();
        // One IPv6 host controls a whole /64 network.
        let network = match source.to_canonical() {
            IpAddr::V4(address) => u128::from(address.to_bits()),
            IpAddr::V6(address) => address.to_bits() >> 64,
        };
        let bucket_index = self.hasher.hash_one(network) as usize % SOURCE_BUCKET_COUNT;
        self.links[member.index()].get_ready_ms() <= now_ms
            && self.source_handshakes[bucket_index].try_acquire(now_ms)
            && self.all_handshakes.try_acquire(now_ms)
    }

    /// Returns whether the authenticated `member` may open another link.
    pub fn admit_link(&mut self, member: AccountId) -> bool {
        let now_ms = self.get_time_ms();
        self.links[member.index()].try_acquire(now_ms)
    }

    /// Returns whether the node may send its roster once more.
    pub fn admit_roster_query(&mut self) -> bool {
        let now_ms = self.get_time_ms();
        self.roster_queries.try_acquire(now_ms)
    }

    fn get_time_ms(&self) -> u64 {
        self.origin.elapsed().as_millis() as u64
    }
}

#[cfg(test)]
mod tests {
    use std::net::Ipv4Addr;

    use super::*;

    fn count_handshakes(admission: &mut Admission, source: IpAddr) -> usize {
        (0..).take_while(|_| admission.admit_handshake(source, AccountId(1))).count()
    }

    #[tokio::test(start_paused = true)]
    async fn handshakes_are_limited_per_network_and_in_total_without_charging_the_named_member() {
        let mut admission = Admission::new(4);
        assert_eq!(count_handshakes(&mut admission, "2001:db8::1".parse().unwrap()), 269);
        assert_eq!(count_handshakes(&mut admission, "2001:db8::2".parse().unwrap()), 0);
        let sources = (0..=255).map(|host| Ipv4Addr::new(192, 0, 2, host).into());
        assert_eq!(
            sources.map(|source| count_handshakes(&mut admission, source)).sum::<usize>(),
            268
        );
        assert!(admission.admit_link(AccountId(1)));
        tokio::time::advance(std::time::Duration::from_secs(1)).await;
        assert!(count_handshakes(&mut admission, "2001:db8::1".parse().unwrap()) > 0);
    }
}
