//! The recent bundles, which this member sends to peers that lack them.

use std::cell::OnceCell;
use std::collections::VecDeque;
use std::sync::Arc;

use kupari_types::{AccountId, Digest, MemberSet};

use super::announced::encode_payload;
use super::groups::Group;
use super::shards::create_shards;
use super::{BUNDLE_LIFETIME_MS, MAX_AWAITED_COUNT, MIN_AWAITED_COUNT};
use crate::aggregation::well_formed::WellFormedBundle;
use crate::message::{AggregationMessage, BundleNotice, MAX_BUNDLE_BYTES, Shard, ShardLayout};

pub(super) struct Served {
    pub notice: Arc<BundleNotice>,
    pub bundle: WellFormedBundle,
    /// Empty unless this member has sent the bundle through relays.
    pub groups: Arc<[Group]>,
    /// When the members of `groups` get the notice directly, because the bundle has no certificate.
    pub reminder_ms: Option<u64>,
    byte_count: usize,
    /// Created for the first request. Empty if the notice's layout is not that of the bundle.
    shards: OnceCell<Vec<Shard>>,
    requesters: MemberSet,
    until_ms: u64,
}

impl Served {
    fn get_shards(&self) -> &[Shard] {
        self.shards.get_or_init(|| {
            let ShardLayout { payload_bytes, data_count, total_count, .. } = self.notice.layout;
            let payload = Some(encode_payload(&self.bundle));
            let payload = payload.filter(|payload| payload.len() == payload_bytes as usize);
            let created = payload.map(|payload| create_shards(&payload, data_count, total_count));
            let created = created.filter(|(layout, _)| *layout == self.notice.layout);
            created.map(|(_, shards)| shards).unwrap_or_default()
        })
    }
}

/// Oldest first.
#[derive(Default)]
pub(super) struct ServedBundles(VecDeque<Served>);

impl ServedBundles {
    /// Adds the `bundle` of `notice`, whose layout must be valid.
    pub fn insert(
        &mut self,
        now_ms: u64,
        notice: Arc<BundleNotice>,
        bundle: WellFormedBundle,
    ) -> &mut Served {
        self.0.retain(|served| served.notice.digest != notice.digest);
        while self.0.len() == MAX_AWAITED_COUNT
            || self.0.iter().map(|served| served.byte_count).sum::<usize>()
                > MIN_AWAITED_COUNT * MAX_BUNDLE_BYTES
        {
            self.0.pop_front();
        }
        self.0.push_back(Served {
            notice,
            byte_count: bundle.estimate_size(),
            bundle,
            groups: Arc::default(),
            reminder_ms: None,
            shards: OnceCell::new(),
            requesters: MemberSet::default(),
            until_ms: now_ms + BUNDLE_LIFETIME_MS,
        });
        self.0.back_mut().expect("a bundle was just added")
    }

    pub fn remove_expired(&mut self, now_ms: u64) {
        self.0.retain(|served| now_ms < served.until_ms);
    }

    pub fn find(&self, digest: &Digest) -> Option<&Served> {
        self.0.iter().find(|served| served.notice.digest == *digest)
    }

    /// Iterates over the bundles that this member has sent through relays.
    pub fn iter_own(&mut self) -> impl Iterator<Item = &mut Served> {
        self.0.iter_mut().filter(|served| !served.groups.is_empty())
    }

    /// Returns the shards in `mask`, or without one the whole bundle, unless `from` has asked before.
    pub fn answer_fetch(
        &mut self,
        from: AccountId,
        digest: &Digest,
        mask: Option<u64>,
    ) -> Option<AggregationMessage> {
        let served = self.0.iter_mut().find(|served| served.notice.digest == *digest)?;
        if !served.requesters.insert(from) {
            return None;
        }
        let Some(mask) = mask.filter(|_| !served.get_shards().is_empty()) else {
            return Some(AggregationMessage::RelayedBundle(Arc::clone(&served.bundle)));
        };
        let requested =
            served.get_shards().iter().filter(|it| mask >> it.proof.leaf_index & 1 == 1);
        let shards = requested.take(served.notice.layout.data_count.into()).cloned().collect();
        Some(AggregationMessage::RepairShards { shards })
    }
}
