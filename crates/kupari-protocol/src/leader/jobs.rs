//! Peer messages that are expensive but not urgent.

mod meter;
mod runner;

use std::collections::VecDeque;

use kupari_types::encoding::get_encoded_size;
use kupari_types::{AccountId, FairShare, MAX_LOCKED_HEADERS, ShareLimits, Usage};

use crate::catch_up::handler::CatchUpJob;
use crate::catch_up::update::PendingUpdate;
use crate::feed::handler::FeedJob;
use crate::feed::receipt_backup::QUEUE_PAYEE;
use crate::history::forgotten::get_certified_index;
use crate::message::{AggregationMessage, Direction, MAX_PEER_MESSAGE_BYTES};
use crate::payments::handler::PaymentsJob;

pub(super) enum Job {
    CatchUp(CatchUpJob),
    Feed(FeedJob),
    Payments(PaymentsJob),
    /// A copy of a bundle, or of some of its shards.
    SendBundle(AggregationMessage),
}

/// The share of one step of the leader that each kind of job takes, out of this total.
const STEP_BUDGET: u32 = 32;
/// Decoding this much of the history takes one more unit of [`STEP_BUDGET`].
const HISTORY_BYTES_PER_COST: usize = 128 << 10;
/// The encoded size of all queued jobs. Beyond it a large job of a peer that has sent much is
/// dropped, as if it had been lost.
const MAX_QUEUED_BYTES: usize = 2 * MAX_PEER_MESSAGE_BYTES;
/// The bytes of answers, or of the history that was decoded for them if that is more.
const ANSWER_LIMITS: ShareLimits = ShareLimits {
    reserved_per_second: 16 << 20,
    reserved_burst: 1 << 20,
    spare_per_second: 16 << 20,
};
/// An answer counts as this many bytes more, for the work that does not depend on its size.
const ANSWER_OVERHEAD_BYTES: usize = 8 << 10;
/// The page checks that may be outside the node at once. It bounds their memory.
const MAX_RUNNING_CHECKS: usize = 4;
/// At a busy aggregator or on a busy machine, an answer costs the spare allowance this multiple of its size.
const BUSY_COST_FACTOR: u64 = 8;

type Slot = (AccountId, u8, Option<Direction>);

impl Job {
    fn get_slot(&self, peer: AccountId) -> Slot {
        match self {
            Self::CatchUp(CatchUpJob::AnswerCutRequest(_)) => (peer, 0, None),
            Self::CatchUp(CatchUpJob::ApplyUpdate(_)) => (peer, 1, None),
            Self::CatchUp(CatchUpJob::AnswerLockQuery { .. }) => (peer, 2, None),
            Self::CatchUp(CatchUpJob::ApplyLockReport(_)) => (peer, 3, None),
            Self::Feed(FeedJob::AnswerReceiptQuery(query)) => (peer, 4, Some(query.direction)),
            Self::Feed(FeedJob::CheckReceiptPage(page)) => (peer, 5, Some(page.query.direction)),
            Self::Feed(FeedJob::ApplyReceiptPage(page)) => {
                (peer, 6, Some(page.get_page().query.direction))
            }
            Self::CatchUp(CatchUpJob::Audit(_)) => (peer, 7, None),
            Self::SendBundle(_) => (peer, 8, None),
            Self::CatchUp(CatchUpJob::ContinueUpdate(_)) => (peer, 9, None),
            // The heads of one forgotten window arrive together.
            Self::CatchUp(CatchUpJob::AuditHead(head)) => {
                (peer, 128 + (get_certified_index(head) % MAX_LOCKED_HEADERS as u64) as u8, None)
            }
            Self::Payments(PaymentsJob::AnswerFailureLogQuery(_)) => (peer, 12, None),
            Self::Payments(_) => (peer, 11, None),
            Self::Feed(FeedJob::AnswerSealQuery { .. }) => (peer, 20, None),
            Self::Feed(FeedJob::AnswerCopyQuery(query))
                if query.iter().any(|it| it.0 == QUEUE_PAYEE) =>
            {
                (peer, 31, None)
            }
            Self::Feed(FeedJob::AnswerCopyQuery(_)) => (peer, 21, None),
            // One scan has queries about several payers.
            Self::Feed(FeedJob::AnswerRowQuery { payer, .. }) => {
                (peer, 160 + payer.0 as u8 % 8, None)
            }
            Self::Feed(FeedJob::MatchBareReceipts(receipts)) => {
                (peer, 168 + receipts.first().map_or(0, |it| it.payer().0 as u8 % 8), None)
            }
            Self::Feed(FeedJob::AnswerAncestorQuery(_)) => (peer, 29, None),
        }
    }

    /// Returns whether the peer decides how often the job runs, rather than this member.
    fn is_request(&self) -> bool {
        !matches!(
            self,
            Self::CatchUp(CatchUpJob::ApplyUpdate(_))
                | Self::CatchUp(CatchUpJob::ContinueUpdate(_))
                | Self::CatchUp(CatchUpJob::ApplyLockReport(_))
                | Self::Feed(FeedJob::CheckReceiptPage(_))
                | Self::Feed(FeedJob::ApplyReceiptPage(_))
        )
    }

    fn get_byte_count(&self) -> usize {
        match self {
            Self::CatchUp(CatchUpJob::AnswerCutRequest(request)) => get_encoded_size(request),
            // All requesters share the bundle's memory.
            Self::SendBundle(_) | Self::Feed(FeedJob::AnswerSealQuery { .. }) => 0,
            Self::CatchUp(CatchUpJob::AnswerLockQuery { indexes, .. }) => get_encoded_size(indexes),
            Self::CatchUp(CatchUpJob::ApplyUpdate(update)) => get_encoded_size(update),
            Self::CatchUp(CatchUpJob::ContinueUpdate(update)) => update.byte_count,
            Self::CatchUp(CatchUpJob::ApplyLockReport(report)) => get_encoded_size(report),
            Self::Feed(FeedJob::AnswerReceiptQuery(query)) => get_encoded_size(query),
            Self::Feed(FeedJob::AnswerRowQuery { indexes, .. }) => get_encoded_size(indexes),
            Self::Feed(FeedJob::MatchBareReceipts(receipts)) => get_encoded_size(receipts),
            Self::Feed(FeedJob::AnswerAncestorQuery(query)) => get_encoded_size(query),
            Self::Feed(FeedJob::AnswerCopyQuery(query)) => get_encoded_size(query),
            Self::Feed(FeedJob::CheckReceiptPage(page)) => get_encoded_size(page),
            Self::Feed(FeedJob::ApplyReceiptPage(page)) => get_encoded_size(page.get_page()),
            Self::CatchUp(CatchUpJob::Audit(headers)) => get_encoded_size(headers),
            Self::CatchUp(CatchUpJob::AuditHead(head)) => get_encoded_size(head),
            Self::Payments(PaymentsJob::StoreFailedIds { suffix, .. }) => get_encoded_size(suffix),
            Self::Payments(PaymentsJob::StoreSignedFailedIds { suffix, .. }) => {
                get_encoded_size(suffix)
            }
            Self::Payments(PaymentsJob::AnswerFailureLogQuery(ends)) => get_encoded_size(ends),
        }
    }

    fn get_cost(&self) -> u32 {
        match self {
            Self::CatchUp(CatchUpJob::AnswerLockQuery { .. })
            | Self::CatchUp(CatchUpJob::ApplyLockReport(_)) => 1,
            Self::CatchUp(CatchUpJob::AnswerCutRequest(_))
            | Self::Feed(FeedJob::AnswerReceiptQuery(_))
            | Self::Feed(FeedJob::AnswerRowQuery { .. } | FeedJob::MatchBareReceipts(_))
            | Self::Feed(FeedJob::AnswerAncestorQuery(_))
            | Self::Feed(FeedJob::AnswerCopyQuery(_))
            | Self::SendBundle(_) => 8,
            Self::Feed(FeedJob::CheckReceiptPage(_))
            | Self::Feed(FeedJob::AnswerSealQuery { .. })
            | Self::CatchUp(CatchUpJob::AuditHead(_))
            | Self::Payments(_) => 2,
            Self::Feed(FeedJob::ApplyReceiptPage(page)) => {
                1 + page.get_page().receipts.len() as u32 / 3
            }
            Self::CatchUp(CatchUpJob::ApplyUpdate(_))
            | Self::CatchUp(CatchUpJob::ContinueUpdate(_))
            | Self::CatchUp(CatchUpJob::Audit(_)) => STEP_BUDGET,
        }
    }
}

struct QueuedJob {
    slot: Slot,
    job: Job,
    byte_count: usize,
}

/// Holds one job of each kind per peer, and runs them in order of arrival, a few per step. A peer
/// that floods requests replaces its own, and delays a bundle by at most one step.
///
/// A request waits until its peer has an allowance for the answer. A busy aggregator has less to
/// spare, because every payment waits for its thread. So does a machine without idle CPU time.
pub(super) struct JobQueue {
    jobs: VecDeque<QueuedJob>,
    answer_bytes: FairShare,
    queued_bytes: Usage,
    /// The time of the latest step.
    now_ms: u64,
    running_check_count: usize,
    busy_until_ms: u64,
}

impl JobQueue {
    pub fn new(member_count: usize) -> Self {
        Self {
            jobs: VecDeque::new(),
            answer_bytes: FairShare::new(ANSWER_LIMITS, member_count),
            queued_bytes: Usage::new(member_count),
            now_ms: 0,
            running_check_count: 0,
            busy_until_ms: 0,
        }
    }

    pub fn add_accounts(&mut self, account_count: usize) {
        self.answer_bytes.add_accounts(account_count);
        self.queued_bytes.add_accounts(account_count);
    }

    /// Divides the spare rate by [`BUSY_COST_FACTOR`] until `until_ms`.
    pub fn set_busy_until(&mut self, until_ms: u64) {
        self.busy_until_ms = self.busy_until_ms.max(until_ms);
    }

    pub fn is_busy(&self, now_ms: u64) -> bool {
        now_ms < self.busy_until_ms
    }

    pub fn push(&mut self, peer: AccountId, job: Job) {
        let new = QueuedJob { slot: job.get_slot(peer), byte_count: job.get_byte_count(), job };
        if !matches!(new.job, Job::CatchUp(CatchUpJob::ContinueUpdate(_))) {
            self.queued_bytes.add_units(self.now_ms, peer, new.byte_count as i64);
        }
        match self.jobs.iter_mut().find(|queued| queued.slot == new.slot) {
            // Starting again with every newer answer might never finish.
            Some(_) if matches!(new.job, Job::CatchUp(CatchUpJob::ContinueUpdate(_))) => {}
            Some(queued) => *queued = new,
            // The member limits the updates that it asks for, and endorsements may wait for them.
            None if matches!(new.job, Job::CatchUp(CatchUpJob::ApplyUpdate(_))) => {
                self.jobs.push_front(new)
            }
            None => self.jobs.push_back(new),
        }
        while self.jobs.iter().map(|queued| queued.byte_count).sum::<usize>() > MAX_QUEUED_BYTES
            && let Some(index) = self.find_heaviest_job()
        {
            self.jobs.remove(index);
        }
    }

    fn find_heaviest_job(&self) -> Option<usize> {
        (0..self.jobs.len()).max_by_key(|&index| {
            let QueuedJob { slot: (peer, ..), byte_count, .. } = self.jobs[index];
            self.queued_bytes.get_units(self.now_ms, peer).saturating_mul(byte_count as u64)
        })
    }

    /// Returns when the next job may run.
    fn get_deadline_ms(&self) -> u64 {
        self.jobs.iter().map(|queued| self.get_ready_ms(queued)).min().unwrap_or(u64::MAX)
    }

    /// Removes the first job that may run.
    fn pop_job(&mut self, now_ms: u64) -> Option<(AccountId, Job)> {
        self.now_ms = now_ms;
        let index = self.jobs.iter().position(|queued| self.get_ready_ms(queued) <= now_ms)?;
        self.jobs.remove(index).map(|queued| (queued.slot.0, queued.job))
    }

    /// Charges `peer` for an answer of `byte_count` to the request that was just removed.
    fn charge_answer(&mut self, now_ms: u64, peer: AccountId, byte_count: usize) {
        let is_spare_scarce = self.is_busy(now_ms) && self.answer_bytes.is_in_debt(now_ms, peer);
        let factor = if is_spare_scarce { BUSY_COST_FACTOR } else { 1 };
        self.answer_bytes.charge_units(
            now_ms,
            peer,
            factor * (byte_count + ANSWER_OVERHEAD_BYTES) as u64,
        );
    }

    fn get_ready_ms(&self, queued: &QueuedJob) -> u64 {
        match &queued.job {
            Job::Feed(FeedJob::CheckReceiptPage(_))
                if self.running_check_count >= MAX_RUNNING_CHECKS =>
            {
                u64::MAX
            }
            job if job.is_request() => self.answer_bytes.get_ready_ms(queued.slot.0, 0),
            _ => 0,
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::message::{LockReport, ReceiptPage, ReceiptQuery};

    fn create_request() -> Job {
        Job::Feed(FeedJob::AnswerReceiptQuery(ReceiptQuery {
            direction: Direction::Incoming,
            from_sequence: 0,
        }))
    }

    #[test]
    fn flooders_cost_a_fixed_rate_and_do_not_delay_a_peer_that_asks_for_little() {
        const ANSWER_BYTES: usize = 1 << 20;
        let (mut queue, honest_peer, mut flood_bytes) = (JobQueue::new(300), AccountId(299), 0);
        for now_ms in (0..120_000).step_by(250) {
            (0..99).for_each(|peer| queue.push(AccountId(peer), create_request()));
            queue.push(honest_peer, create_request());
            let mut is_answered = false;
            while let Some((peer, _)) = queue.pop_job(now_ms) {
                let byte_count = if peer == honest_peer { 1_000 } else { ANSWER_BYTES };
                queue.charge_answer(now_ms, peer, byte_count);
                flood_bytes += if now_ms >= 20_000 { byte_count as u64 } else { 0 };
                is_answered |= peer == honest_peer;
            }
            assert!(is_answered && queue.get_deadline_ms() > now_ms);
        }
        let rate = flood_bytes / 100;
        assert!(
            (ANSWER_LIMITS.spare_per_second..ANSWER_LIMITS.spare_per_second * 3 / 2)
                .contains(&rate),
            "{rate}"
        );
    }

    #[test]
    fn busy_period_divides_the_spare_rate_and_is_not_shortened_by_another() {
        let [normal_count, busy_count] = [0, 10_000].map(|until_ms| {
            let (mut queue, mut answer_count) = (JobQueue::new(300), 0);
            queue.set_busy_until(until_ms);
            queue.set_busy_until(0);
            for now_ms in 0..10_000 {
                queue.push(AccountId(1), create_request());
                if let Some((peer, _)) = queue.pop_job(now_ms) {
                    queue.charge_answer(now_ms, peer, 1 << 20);
                    answer_count += 1;
                }
            }
            answer_count
        });
        assert!(4 * busy_count < normal_count, "{busy_count}, {normal_count}");
    }

    #[test]
    fn page_waits_for_a_running_check_without_delaying_other_jobs() {
        let mut queue = JobQueue::new(4);
        let query = ReceiptQuery { direction: Direction::Incoming, from_sequence: 0 };
        let page = ReceiptPage { query, receipts: Vec::new(), next_sequence: 0, gap: None };
        queue.running_check_count = MAX_RUNNING_CHECKS;
        queue.push(AccountId(1), Job::Feed(FeedJob::CheckReceiptPage(page)));
        queue.push(AccountId(2), create_request());
        assert!(matches!(queue.pop_job(0), Some((_, Job::Feed(FeedJob::AnswerReceiptQuery(_))))));
        assert!(queue.pop_job(0).is_none() && queue.get_deadline_ms() == u64::MAX);
        queue.running_check_count -= 1;
        assert!(matches!(queue.pop_job(0), Some((_, Job::Feed(FeedJob::CheckReceiptPage(_))))));
    }

    #[test]
    fn busy_aggregator_has_less_to_spare() {
        let (mut queue, peer) = (JobQueue::new(300), AccountId(1));
        queue.set_busy_until(1_000);
        let mut count_answers = |now_ms| {
            let answer_request = || {
                queue.push(peer, create_request());
                queue.pop_job(now_ms)?;
                queue.charge_answer(now_ms, peer, ANSWER_LIMITS.reserved_burst as usize);
                Some(())
            };
            std::iter::from_fn(answer_request).count()
        };
        assert_eq!([0, 100_000].map(&mut count_answers), [1 + 2, 1 + 16]);
    }

    #[test]
    fn largest_reports_are_dropped_when_the_queue_is_full() {
        let mut queue = JobQueue::new(300);
        for (peer, head_count) in (0..).map(AccountId).zip([1_500_000, 1_400_000, 1, 1_300_000]) {
            let later_heads = vec![(peer, 0); head_count];
            let report = LockReport { nonce: 0, later_heads, locks: Vec::new(), failed_ids: None };
            queue.push(peer, Job::CatchUp(CatchUpJob::ApplyLockReport(report)));
        }
        let peers = std::iter::from_fn(|| queue.pop_job(0)).map(|(peer, _)| peer.0);
        assert_eq!(Vec::from_iter(peers), [1, 2, 3]);
    }
}
