//! Decides where and when the member's signed batches are submitted and retried.
//!
//! A payer stays with one aggregator, and resends its window when it moves. If a batch is late, the
//! payer moves to the next one in the ranking, and also submits to the owner of each backup slot until
//! that batch is certified. So further bad aggregators cost a batch one slot each, and not a timeout.
//! The owner that certifies it then [substitutes](crate::aggregation::ranking) for the primary.
//! If that fails too, the payer collects its own quorum, which no f members can prevent.

use std::sync::Arc;

use kupari_types::{AccountId, Batch, Header};

use crate::aggregation::aggregator::BUNDLE_BYTE_LIMITS;
use crate::aggregation::ranking::Ranking;
use crate::chain::Chain;
use crate::chain::pacemaker::ticks::{TickReport, TickTracker};
use crate::chain::pacemaker::{MAX_SLOT_MS, Pacemaker};
use crate::chain::seals::is_chain_sealed;
use crate::message::AggregationMessage;
use crate::step::Step;

/// An overloaded link can hardly send a bundle to everybody, so it makes only one attempt in this many.
const OVERLOADED_SOLO_PERIOD: u32 = 4;

/// While an aggregator certifies many payers' batches, a late batch more likely shows a slow machine than
/// an attack. If all payers retried, their small bundles would keep every member late. So the timeouts for
/// leaving the primary and for using backup slots are then longer by these factors.
const BUSY_PRIMARY_FACTOR: u64 = 2;
const BUSY_BACKUP_FACTOR: u64 = 3;

/// A slow aggregator sends few bundles. One that certifies this many without a batch is censoring it.
const CENSORED_SKIP_COUNT: u32 = 3;

/// The aggregator that has the outstanding batches.
struct Primary {
    aggregator: AccountId,
    since_ms: u64,
    /// The time of its latest message as an aggregator.
    heard_ms: u64,
    /// The certified bundles that it has started without the first outstanding batch, although it had that.
    skip_count: u32,
    /// The index and the send time of each batch that went to it first, until it has answered.
    unanswered: Vec<(u64, u64)>,
}

impl Primary {
    fn is_censoring(&self) -> bool {
        self.skip_count >= CENSORED_SKIP_COUNT
    }
}

/// The attempts beside the primary to get a late batch certified.
struct Backup {
    /// The latest batch that was outstanding when they began. They end with its certificate.
    last_index: u64,
    started_ms: u64,
    /// On the ledger's clock.
    slot_start_ms: Option<u64>,
    /// No slot is used before this, unless `unanswered` times out.
    first_slot_ms: u64,
    /// The primary when they began, and by when it must show that it works. `None` once it has.
    unanswered: Option<(AccountId, u64)>,
    solo_round_ms: u64,
    solo_round_count: u32,
}

#[derive(Default)]
pub(crate) struct Submitter {
    /// The signed batches above the member's head. Each extends the one before, and the first the head.
    batches: Vec<Arc<Batch>>,
    /// When each of `batches` was first submitted.
    submitted_times_ms: Vec<u64>,
    /// Since when the first batch has been the first while a quorum could have endorsed it.
    waiting_since_ms: u64,
    primary: Option<Primary>,
    backup: Option<Backup>,
    ticks: TickTracker,
    /// The aggregator whose ticks those are.
    timed_aggregator: Option<AccountId>,
    /// When the next batch is built, while there is something to batch.
    build_ms: Option<u64>,
    /// When the latest batch was due.
    due_ms: Option<u64>,
    /// When the latest submitted batch was built.
    built_ms: u64,
    /// The start of the latest wave that a step has seen, and whether that is this step.
    wave_started_ms: u64,
    is_wave_start: bool,
    is_solo_round_due: bool,
}

impl Submitter {
    pub fn get_batches(&self) -> &[Arc<Batch>] {
        &self.batches
    }

    /// Returns the first uncertified header, and for how long a quorum could have endorsed it.
    pub fn get_outstanding(&self, now_ms: u64) -> Option<(&Header, u64)> {
        Some((self.batches.first()?.header(), now_ms - self.waiting_since_ms))
    }

    /// Returns whether no outstanding batch is older than a working aggregator explains. Further ones would only
    /// multiply what a retry sends. In a congested network, none may be outstanding.
    pub fn is_on_time(&self, now_ms: u64, pacemaker: &Pacemaker) -> bool {
        let first_ms = self.submitted_times_ms.first();
        first_ms.is_none_or(|first_ms| {
            !pacemaker.is_congested() && now_ms < first_ms + pacemaker.get_silence_timeout_ms()
        })
    }

    /// Returns whether the first outstanding batch has outlasted several aggregators.
    pub fn is_stalled(&self) -> bool {
        self.backup.as_ref().is_some_and(|backup| backup.solo_round_count > 0)
    }

    /// Returns whether to build the next batch in this step, and otherwise schedules the step that does.
    /// The payer calls it only if it has something to batch and room in its window.
    pub fn is_batch_due(
        &mut self,
        step: &mut Step,
        pacemaker: &Pacemaker,
        ranking: &Ranking,
    ) -> bool {
        let now_ms = step.now_ms();
        self.aim_at_aggregator(step, ranking);
        let is_idle = self.batches.is_empty() && !pacemaker.is_ticking(now_ms);
        // A link that cannot carry the bundles cannot carry a window to every aggregator either.
        if pacemaker.is_overloaded() && !self.batches.is_empty() {
            return false;
        }
        if let Some(wave) = pacemaker.get_wave(now_ms) {
            // A batch that is built between certificates costs a sync of its own, and misses the next bundle.
            let is_overdue = self.batches.is_empty()
                && step.poll_deadline(wave.started_ms + pacemaker.get_timeout_ms() / 3);
            // A second batch in flight would only add to the work.
            let is_wave_start = self.is_wave_start && self.batches.is_empty();
            self.build_ms = None;
            step.wake_at(pacemaker.get_busy_until_ms());
            return is_wave_start || is_overdue;
        }

        if !self.batches.is_empty()
            && !step.poll_deadline(self.built_ms + pacemaker.get_overlap_delay_ms())
        {
            return false;
        }
        let build_ms = *self.build_ms.get_or_insert_with(|| {
            let interval_ms = pacemaker.get_interval_ms();
            // Each slot's bundle repeats all uncertified batches, so fewer are built meanwhile.
            if self.backup.is_some() {
                return self.built_ms + 2 * interval_ms;
            }
            let timed_ms = self.ticks.find_build_time_ms(now_ms, self.built_ms + interval_ms / 3);
            timed_ms.unwrap_or(self.built_ms + interval_ms)
        });
        let is_due = is_idle || step.poll_deadline(build_ms);
        if is_due {
            (self.build_ms, self.due_ms) = (None, Some(now_ms));
        }
        is_due
    }

    /// Times the next batches for the selected aggregator.
    fn aim_at_aggregator(&mut self, step: &Step, ranking: &Ranking) {
        let new = ranking.select_aggregator(step);
        if let Some(old) = self.timed_aggregator.replace(new).filter(|&old| old != new) {
            let [old_ms, new_ms] =
                [old, new].map(|it| i64::from(ranking.topology.get_base_round_trip_ms(it)));
            self.ticks.change_aggregator((new_ms - old_ms) / 2);
            self.build_ms = None;
        }
    }

    /// Submits a signed `batch` that extends the outstanding ones.
    pub fn submit_batch(&mut self, step: &mut Step, ranking: &Ranking, batch: Arc<Batch>) {
        if !ranking.is_incomplete {
            self.follow_ranking(step, ranking);
        }
        if self.batches.is_empty() {
            self.waiting_since_ms = step.now_ms();
        }
        let due_ms = self.due_ms.take();
        if let Some(due_ms) = due_ms {
            step.stage_times.add_time("signing", step.now_ms() - due_ms);
            self.ticks.handle_signing(step.now_ms() - due_ms);
        }
        self.built_ms = due_ms.unwrap_or(step.now_ms());
        if let Some(primary) = &mut self.primary {
            let first_index = self.batches.first().unwrap_or(&batch).header().index;
            primary.unanswered.retain(|&(index, _)| index >= first_index);
            primary.unanswered.extend(due_ms.map(|_| (batch.header().index, step.now_ms())));
            step.send(primary.aggregator, AggregationMessage::Submit(batch.clone()));
        }
        self.batches.push(batch);
        self.submitted_times_ms.push(step.now_ms());
        step.wake_at(0);
    }

    /// Notes a message that shows `aggregator` to be at work.
    pub fn handle_aggregator_progress(&mut self, now_ms: u64, aggregator: AccountId) {
        if let Some(primary) = self.primary.as_mut().filter(|it| it.aggregator == aggregator) {
            primary.heard_ms = now_ms;
        }
        if let Some(backup) = &mut self.backup {
            backup.unanswered.take_if(|&mut (awaited, _)| awaited == aggregator);
        }
    }

    /// Notes that a bundle, which arrived from `aggregator` at `received_ms`, is certified and applied.
    pub fn handle_certified_bundle(
        &mut self,
        now_ms: u64,
        pacemaker: &Pacemaker,
        aggregator: AccountId,
        received_ms: u64,
    ) {
        self.handle_aggregator_progress(now_ms, aggregator);
        // A large batch may wait for its payer's share of bytes.
        if let Some(primary) = self.primary.as_mut().filter(|it| it.aggregator == aggregator)
            && self.batches.first().is_some_and(|batch| {
                batch.estimate_size() as u64 <= BUNDLE_BYTE_LIMITS.reserved_burst
            })
            && received_ms
                >= self.submitted_times_ms[0].max(primary.since_ms) + pacemaker.get_round_ms()
        {
            primary.skip_count += 1;
        }
    }

    /// Takes the answer of `aggregator` to the batch at `index`.
    pub fn handle_report(
        &mut self,
        now_ms: u64,
        pacemaker: &Pacemaker,
        aggregator: AccountId,
        index: u64,
        report: TickReport,
    ) {
        self.handle_aggregator_progress(now_ms, aggregator);
        let Some(primary) = self.primary.as_mut().filter(|it| it.aggregator == aggregator) else {
            return;
        };
        if let Some((_, sent_ms)) = primary.unanswered.extract_if(.., |it| it.0 == index).next()
            && self.timed_aggregator == Some(aggregator)
        {
            self.ticks.handle_report(now_ms, sent_ms, report, 2 * pacemaker.get_interval_ms());
            // The new phase applies to the next batch, unless that is about to be built.
            self.build_ms.take_if(|build_ms| *build_ms > now_ms + pacemaker.get_interval_ms() / 4);
        }
    }

    /// Drops the batches that the member's head has decided, and retries the others if they are late.
    pub fn advance(
        &mut self,
        step: &mut Step,
        chain: &Chain,
        pacemaker: &Pacemaker,
        ranking: &mut Ranking,
    ) {
        let started_ms = pacemaker.get_wave(step.now_ms()).map_or(0, |wave| wave.started_ms);
        self.is_wave_start = std::mem::replace(&mut self.wave_started_ms, started_ms) != started_ms;
        self.drop_decided_batches(step);
        if self.batches.is_empty() {
            return;
        }
        let now_ms = step.now_ms();
        if !step.has_quorum_connected() || chain.get_endorsement_blocker(step).is_some() {
            self.waiting_since_ms = now_ms;
        }
        if !step.has_quorum_connected() || ranking.is_incomplete || is_chain_sealed(step) {
            // No aggregator is to blame. The window is resent once the links are back.
            self.submitted_times_ms.fill(now_ms);
            (self.primary, self.backup) = (None, None);
            return;
        }
        let is_busy = self.poll_primary_busy(step, pacemaker, ranking);
        let is_primary_late = self.poll_primary_timeout(step, pacemaker, ranking, is_busy);
        // An aggregator whose turn has ended still bundles what it has. On shared cores, that would delay the next one.
        let is_handover = |primary: &Primary| {
            self.backup.is_none()
                && pacemaker.get_shared_wave(now_ms).is_none()
                && ranking.is_likely_primary(step, primary.aggregator)
        };
        if !self.primary.as_ref().is_some_and(is_handover) {
            self.follow_ranking(step, ranking);
        }
        let timeout_ms = pacemaker.get_timeout_ms();
        let is_backup_due = match is_busy {
            true => step.poll_deadline(self.waiting_since_ms + BUSY_BACKUP_FACTOR * timeout_ms),
            false => is_primary_late || step.poll_deadline(self.submitted_times_ms[0] + timeout_ms),
        };
        if self.backup.is_none() && is_backup_due {
            self.backup = self.batches.last().map(|last| Backup {
                last_index: last.header().index,
                started_ms: now_ms,
                slot_start_ms: None,
                first_slot_ms: now_ms + pacemaker.get_first_slot_delay_ms(now_ms),
                unanswered: (self.primary.as_ref())
                    .filter(|primary| primary.heard_ms == 0)
                    .map(|it| (it.aggregator, now_ms + pacemaker.get_answer_timeout_ms(now_ms))),
                solo_round_ms: now_ms + pacemaker.get_solo_round_delay_ms(0),
                solo_round_count: 0,
            });
        }
        self.advance_backup(step, chain, pacemaker, ranking);
    }

    /// Returns the batches for which the member must now collect its own quorum.
    pub fn take_solo_batches(&mut self) -> Vec<Arc<Batch>> {
        let is_due = std::mem::take(&mut self.is_solo_round_due);
        if is_due { self.batches.clone() } else { Vec::new() }
    }

    fn drop_decided_batches(&mut self, step: &mut Step) {
        if !self.batches.first().is_some_and(|batch| step.is_applied(batch)) {
            return;
        }
        let cut = step.state().cut();
        let head_digest = cut.get_head_digest(step.member);
        let child = self.batches.iter().position(|batch| batch.header().previous == *head_digest);
        let decided_count = child.unwrap_or(self.batches.len());
        self.batches.drain(..decided_count);
        self.is_wave_start |= self.batches.is_empty();
        self.backup
            .take_if(|backup| child.is_none() || backup.last_index <= cut.get_index(step.member));
        self.waiting_since_ms = step.now_ms();
        for submitted_ms in self.submitted_times_ms.drain(..decided_count) {
            step.stage_times.add_time("certification", step.now_ms() - submitted_ms);
        }
        self.primary.iter_mut().for_each(|primary| primary.skip_count = 0);
    }

    /// Returns whether the primary counts as slow instead of faulty. It does for a while after the latest large
    /// certificate, and for longer if it still sends bundles.
    fn poll_primary_busy(&self, step: &mut Step, pacemaker: &Pacemaker, ranking: &Ranking) -> bool {
        let is_suspect =
            |it: &Primary| it.is_censoring() || ranking.is_on_probation(step, it.aggregator);
        if self.primary.as_ref().is_some_and(is_suspect) {
            return false;
        }
        let heard_ms = self.primary.as_ref().map_or(0, |primary| primary.heard_ms);
        let until_ms = pacemaker.get_serving_until_ms();
        !step.poll_deadline(
            (heard_ms + pacemaker.get_silence_timeout_ms())
                .clamp(until_ms, until_ms + pacemaker.get_timeout_ms()),
        )
    }

    /// Leaves the primary and returns true, if it is silent or has had the first batch for too long.
    fn poll_primary_timeout(
        &mut self,
        step: &mut Step,
        pacemaker: &Pacemaker,
        ranking: &mut Ranking,
        is_busy: bool,
    ) -> bool {
        let Some(primary) = &self.primary else { return false };
        let sent_ms = self.submitted_times_ms[0].max(primary.since_ms);
        let heard_ms = if primary.is_censoring() { 0 } else { primary.heard_ms };
        // The timeout already allows for a slow quorum if that is minimal.
        let factor =
            if is_busy && !pacemaker.is_quorum_minimal() { BUSY_PRIMARY_FACTOR } else { 1 };
        // An aggregator on a timer bundles at every tick, but one that runs in waves is silent between them.
        let silence_factor = if pacemaker.get_wave(step.now_ms()).is_some() { factor } else { 1 };
        let silence_ms =
            sent_ms.max(heard_ms) + silence_factor * pacemaker.get_silence_timeout_ms();
        // In an outage every aggregator is late, and all payers resend their windows to each.
        let backoff_ms = self.backup.as_ref().map_or(0, |backup| {
            pacemaker.get_retry_backoff_ms(sent_ms.saturating_sub(backup.started_ms))
        });
        let is_late = step.poll_deadline(
            silence_ms.min(sent_ms + factor * pacemaker.get_timeout_ms()) + backoff_ms,
        );
        if is_late {
            let censorship_ms = u64::from(primary.is_censoring()) * pacemaker.get_timeout_ms();
            ranking.mark_late(step, primary.aggregator, censorship_ms);
            self.primary = None;
        }
        is_late
    }

    /// Moves the outstanding batches to the selected aggregator, unless they are there.
    fn follow_ranking(&mut self, step: &mut Step, ranking: &Ranking) {
        let aggregator = ranking.select_aggregator(step);
        if self.primary.as_ref().is_none_or(|primary| primary.aggregator != aggregator) {
            let new = Primary {
                aggregator,
                since_ms: step.now_ms(),
                heard_ms: 0,
                skip_count: 0,
                unanswered: Vec::new(),
            };
            // After a handover, the new aggregator has locked what the payer has.
            let is_handover = self.primary.replace(new).is_some() && self.backup.is_none();
            let locks = &step.state().get_locked_chain(step.member).batches;
            let is_locked = |batch: &&Arc<Batch>| is_handover && locks.contains(batch);
            let locked_count = self.batches.iter().take_while(is_locked).count();
            send_batches(step, aggregator, &self.batches[locked_count..]);
            step.wake_at(0);
        }
    }

    fn advance_backup(
        &mut self,
        step: &mut Step,
        chain: &Chain,
        pacemaker: &Pacemaker,
        ranking: &Ranking,
    ) {
        let Some(backup) = &mut self.backup else { return };
        let slot_ms = pacemaker.get_slot_ms(step.now_ms() - backup.started_ms);
        let time_ms = ranking.get_time_ms(step);
        let slot_start_ms = time_ms - time_ms % slot_ms;
        step.schedule(slot_ms - time_ms % slot_ms);
        // A thin link must be able to drain.
        let is_useful =
            !pacemaker.is_overloaded() && (slot_ms < MAX_SLOT_MS || !pacemaker.is_congested());
        // Every aggregator that has the proof excludes such a payer.
        let is_excluded = chain.has_conflicting_headers(step, step.member);
        if backup.unanswered.take_if(|&mut (_, due_ms)| step.poll_deadline(due_ms)).is_some() {
            backup.first_slot_ms = step.now_ms();
        }
        if step.poll_deadline(backup.first_slot_ms)
            && backup.slot_start_ms.replace(slot_start_ms) != Some(slot_start_ms)
            && !is_excluded
            && is_useful
        {
            let owner = ranking.get_slot_owner(step, slot_start_ms);
            send_batches(step, owner, &self.batches);
        }
        if is_excluded && backup.solo_round_count == 0 || step.poll_deadline(backup.solo_round_ms) {
            backup.solo_round_count += 1;
            backup.solo_round_ms =
                step.schedule(pacemaker.get_solo_round_delay_ms(backup.solo_round_count));
            self.is_solo_round_due = is_excluded
                || !pacemaker.is_overloaded()
                || backup.solo_round_count.is_multiple_of(OVERLOADED_SOLO_PERIOD);
        }
    }
}

fn send_batches(step: &mut Step, aggregator: AccountId, batches: &[Arc<Batch>]) {
    for batch in batches {
        step.send(aggregator, AggregationMessage::Submit(batch.clone()));
    }
}
