//! Gets locked batches certified when their payer and aggregator have gone silent.
//!
//! A certificate may exist that only the payee has seen. Finishing the batch makes a second one,
//! which lets everybody apply it, and brings conflicting locks together as evidence.

use std::collections::BTreeMap;

use kupari_types::AccountId;

use super::aggregator::Aggregator;
use super::ranking::Ranking;
use crate::chain::pacemaker::Pacemaker;
use crate::message::AggregationMessage;
use crate::step::Step;

/// The extra delay for each member between the payer and this one, so that few act at once.
const STAGGER_MS: u64 = 100;
const MAX_BACKOFF_EXPONENT: u32 = 6;
/// Every fourth attempt uses this member as the aggregator.
const SELF_ATTEMPT_PERIOD: u32 = 4;
/// Every third attempt submits only the first lock, and the others the whole chain.
const FIRST_LOCK_PERIOD: u32 = 3;

/// Any number of light accounts may leave locks that no attempt finishes.
const MAX_LIGHT_ATTEMPTS_PER_SCAN: usize = 64;

#[derive(Clone, Default)]
struct LockTimer {
    index: u64,
    attempt_count: u32,
    due_ms: u64,
}

pub(crate) struct LockCompleter {
    /// By payer.
    timers: Vec<LockTimer>,
    /// By light account with a lock.
    light_timers: BTreeMap<AccountId, LockTimer>,
    next_scan_ms: u64,
}

impl LockCompleter {
    pub fn new(member_count: usize) -> Self {
        Self {
            timers: vec![LockTimer::default(); member_count],
            light_timers: BTreeMap::new(),
            next_scan_ms: 0,
        }
    }

    pub fn add_accounts(&mut self, account_count: usize) {
        self.timers.resize(account_count, LockTimer::default());
    }

    pub fn advance(
        &mut self,
        step: &mut Step,
        pacemaker: &Pacemaker,
        ranking: &Ranking,
        aggregator: &mut Aggregator,
    ) {
        if !step.poll_deadline(self.next_scan_ms) {
            return;
        }
        self.next_scan_ms = step.schedule(step.tuning.finish_delay_ms / 2);
        let member_count = step.membership.registry.account_count();
        // The payer must have had time to retry.
        let first_delay_ms = step.tuning.finish_delay_ms + pacemaker.get_backoff_timeout_ms();
        let light_payers = step.state().locked_light_payers();
        self.light_timers.retain(|payer, _| light_payers.contains(payer));
        light_payers.iter().for_each(|&payer| _ = self.light_timers.entry(payer).or_default());
        let mut light_timers =
            Vec::from_iter(self.light_timers.iter_mut().map(|(&payer, timer)| (payer, timer)));
        light_timers.sort_by_key(|(_, timer)| timer.due_ms);
        let mut light_attempt_count = 0;
        for (payer, timer) in (0..).map(AccountId).zip(&mut self.timers).chain(light_timers) {
            let Some(lock) = step.state().get_lock(payer) else { continue };
            let distance =
                (step.member.index() + member_count - payer.index() % member_count) % member_count;
            let delay_ms = first_delay_ms + distance as u64 * STAGGER_MS;
            if timer.index != lock.header().index || !step.has_quorum_connected() {
                let due_ms = step.now_ms() + delay_ms;
                *timer = LockTimer { index: lock.header().index, attempt_count: 0, due_ms };
            } else if timer.due_ms <= step.now_ms()
                && light_attempt_count < MAX_LIGHT_ATTEMPTS_PER_SCAN
            {
                light_attempt_count += usize::from(payer.is_light());
                // A member that pays nothing does not learn that the first ones in the ranking are silent.
                let other = match timer.attempt_count % SELF_ATTEMPT_PERIOD {
                    0 => Some(ranking.select_aggregator(step)),
                    phase if phase + 1 == SELF_ATTEMPT_PERIOD => None,
                    _ => Some(ranking.get_slot_owner(step, ranking.get_time_ms(step))),
                };
                let mut locks = step.state().get_locked_chain(payer).batches.clone();
                // A conflict higher in the chain must not keep the first lock uncertified.
                if timer.attempt_count % FIRST_LOCK_PERIOD == FIRST_LOCK_PERIOD - 1 {
                    locks.truncate(1);
                }
                match other {
                    Some(other) => locks
                        .into_iter()
                        .for_each(|lock| step.send(other, AggregationMessage::Submit(lock))),
                    // Solo rounds are few, and members need them.
                    None if payer.is_light() => locks
                        .into_iter()
                        .for_each(|lock| step.send(step.member, AggregationMessage::Submit(lock))),
                    None => aggregator.solo_rounds.request_round(step, locks),
                }
                let exponent = (timer.attempt_count / 2).min(MAX_BACKOFF_EXPONENT);
                timer.due_ms = step.now_ms() + (delay_ms << exponent);
                timer.attempt_count += 1;
            }
        }
    }
}
