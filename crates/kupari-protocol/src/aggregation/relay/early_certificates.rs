//! Certificates that overtook the notices of their bundles.
//!
//! A quorum need not wait for a congested site, so its members see certificates first. Their shards are
//! only late, and a cut would add five times as much to the same links.

use std::sync::Arc;

use kupari_types::{AccountId, Certificate, Digest};

use super::MAX_AWAITED_COUNT;
use crate::chain::fetch_queue::{FetchQueue, FetchReason};
use crate::message::AggregationMessage;
use crate::step::Step;

/// The time after which the aggregator is asked for the notice.
const NOTICE_DELAY_MS: u64 = 100;
/// The time after which the member asks for a cut.
const LIFETIME_MS: u64 = 800;

struct EarlyCertificate {
    aggregator: AccountId,
    certificate: Arc<Certificate>,
    /// The aggregator's.
    time_ms: u64,
    received_ms: u64,
    has_asked: bool,
}

/// Oldest first.
#[derive(Default)]
pub(super) struct EarlyCertificates(Vec<EarlyCertificate>);

impl EarlyCertificates {
    /// Returns false if there is no capacity.
    pub fn insert(
        &mut self,
        now_ms: u64,
        aggregator: AccountId,
        certificate: &Arc<Certificate>,
        time_ms: u64,
    ) -> bool {
        let has_capacity = self.0.len() < MAX_AWAITED_COUNT;
        self.0.extend(has_capacity.then(|| EarlyCertificate {
            aggregator,
            certificate: certificate.clone(),
            time_ms,
            received_ms: now_ms,
            has_asked: false,
        }));
        has_capacity
    }

    /// Removes the certificate for the bundle of `root`, and returns it with the aggregator's time.
    pub fn take(
        &mut self,
        aggregator: AccountId,
        root: &Digest,
    ) -> Option<(Arc<Certificate>, u64)> {
        let is_match =
            |it: &mut EarlyCertificate| (it.aggregator, it.certificate.root) == (aggregator, *root);
        self.0.extract_if(.., is_match).last().map(|early| (early.certificate, early.time_ms))
    }

    pub fn contains(&self, aggregator: AccountId) -> bool {
        self.0.iter().any(|early| early.aggregator == aggregator)
    }

    pub fn advance(&mut self, step: &mut Step, fetch_queue: &mut FetchQueue, is_lossy: bool) {
        self.0.retain_mut(|early| {
            if !early.has_asked
                && (is_lossy || step.poll_deadline(early.received_ms + NOTICE_DELAY_MS))
            {
                early.has_asked = true;
                step.send(
                    early.aggregator,
                    AggregationMessage::FetchNotice(early.certificate.root),
                );
            }
            let is_expired = step.poll_deadline(early.received_ms + LIFETIME_MS);
            if is_expired {
                fetch_queue.push(early.aggregator, FetchReason::Unknown);
            }
            !is_expired
        });
    }
}
