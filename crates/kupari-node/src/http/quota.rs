//! The rate limits of each token on this node.

use std::collections::HashMap;
use std::sync::{Mutex, PoisonError};
use std::time::Instant;

use kupari_client::api::{ErrorCode, Problem};
use kupari_types::RateLimit;

use super::error::ApiError;

/// A token may use this many seconds' worth of its rate at once.
const BURST_SECONDS: u64 = 2;

/// One rate, with a bucket for each token.
pub(super) struct Quota {
    /// The name of the rate in the configuration.
    setting: &'static str,
    units_per_second: u64,
    origin: Instant,
    /// By token hash. Only authenticated tokens get here, so the configuration bounds its size.
    buckets: Mutex<HashMap<[u8; 32], RateLimit>>,
}

impl Quota {
    /// `units_per_second` must be positive.
    pub fn new(setting: &'static str, units_per_second: u32) -> Self {
        let units_per_second = units_per_second.into();
        Self { setting, units_per_second, origin: Instant::now(), buckets: Mutex::default() }
    }

    /// Takes `unit_count` units, unless the token is in debt. So a request that is larger than the
    /// burst still succeeds, and delays the next one.
    pub fn charge_units(&self, token_hash: [u8; 32], unit_count: u64) -> Result<(), ApiError> {
        let (rate, now_ms) = (self.units_per_second, self.origin.elapsed().as_millis() as u64);
        let mut buckets = self.buckets.lock().unwrap_or_else(PoisonError::into_inner);
        let create_bucket = || RateLimit::new(rate, BURST_SECONDS * rate);
        let bucket = buckets.entry(token_hash).or_insert_with(create_bucket);
        let delay_ms = bucket.get_ready_ms().saturating_sub(now_ms);
        if delay_ms == 0 {
            bucket.charge_units(now_ms, unit_count);
            return Ok(());
        }
        let detail = format!("the token exceeds {}, which is {rate}", self.setting);
        let retry_after_ms = Some(delay_ms.try_into().unwrap_or(u32::MAX));
        Err(ApiError(Problem { retry_after_ms, ..Problem::new(ErrorCode::RateLimited, detail) }))
    }
}
