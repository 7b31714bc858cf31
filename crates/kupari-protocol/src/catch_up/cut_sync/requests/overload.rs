//! Decides, from the speed of cut updates, whether the member's link can carry the shards.

/// A member is overloaded if requests get no quick answer for this long.
pub(super) const OVERLOAD_DELAY_MS: u64 = 1_500;
/// For how long updates must be faster than the shards. Until the link has been calm for a while,
/// notices are late too, and the rate of the shards is underestimated.
const RECOVERY_DELAY_MS: u64 = 1_000;
/// After an overload, the shards are back within this time. Full updates would be large until then.
const SHARD_RETURN_MS: u64 = 3_000;

/// How one update arrived.
pub(super) struct Transfer {
    pub sent_ms: u64,
    /// Without the part that distance explains.
    pub duration_ms: u64,
    /// The time in which the present load sends a member as many bytes of shards.
    pub equivalent_ms: u64,
    pub is_quick: bool,
    /// Whether the member was also getting bundles.
    pub follows_applied_bundle: bool,
}

#[derive(Default)]
pub(super) struct OverloadDetector {
    pub is_overloaded: bool,
    last_quick_ms: u64,
    /// Since when no update has been slow, after one that was faster than the shards.
    fast_since_ms: Option<u64>,
    compact_until_ms: u64,
}

impl OverloadDetector {
    pub fn needs_compact_updates(&self, now_ms: u64) -> bool {
        self.is_overloaded || now_ms < self.compact_until_ms
    }

    pub fn handle_transfer(&mut self, now_ms: u64, transfer: &Transfer) {
        let Transfer { sent_ms, duration_ms, equivalent_ms, is_quick, .. } = *transfer;
        // An empty update is quick but not fast, unless the load has ended.
        let is_fast = duration_ms < (equivalent_ms / 3 * 2).min(OVERLOAD_DELAY_MS);
        if is_quick {
            self.last_quick_ms = now_ms;
        }
        if !self.is_overloaded || !is_fast && !is_quick {
            self.fast_since_ms = None;
        }
        // An answer that a quick one has overtaken may have been held back.
        self.is_overloaded |=
            duration_ms > equivalent_ms.max(OVERLOAD_DELAY_MS) && self.last_quick_ms <= sent_ms;
        if self.is_overloaded
            && (is_quick && transfer.follows_applied_bundle
                || is_fast
                    && now_ms >= *self.fast_since_ms.get_or_insert(now_ms) + RECOVERY_DELAY_MS)
        {
            (self.is_overloaded, self.fast_since_ms) = (false, None);
            self.compact_until_ms = now_ms + SHARD_RETURN_MS;
        }
    }
}
