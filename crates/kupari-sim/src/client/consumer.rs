//! The two rules by which the manual tells clients to read the feed across rollbacks.

use std::collections::{BTreeMap, BTreeSet};

use kupari_protocol::api::{AccountChangeKind, Event, EventBody, PaymentStatus};
use kupari_types::AccountId;

use super::Call;
use crate::report::{Outcome, require};
use crate::simulation::{GroupId, Simulation};

/// One of the running totals of a feed.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) enum TotalKey {
    /// A payer and a payee.
    Pair(AccountId, AccountId),
    Account(AccountChangeKind),
}

/// What a client keeps when it reads the feed again.
#[derive(Default)]
pub(crate) struct Consumer {
    credited_totals: BTreeMap<TotalKey, u128>,
    /// The entry checksums of the restart events that the client has read.
    restarts: BTreeSet<u64>,
    /// The size that `restarts` must have at the end of the feed, by the time after which that holds.
    required_restart_counts: Vec<(u64, usize)>,
}

impl Consumer {
    pub fn get_credited_total(&self, key: TotalKey) -> u128 {
        self.credited_totals.get(&key).copied().unwrap_or(0)
    }

    pub fn get_restart_count(&self) -> usize {
        self.restarts.len()
    }

    /// Notes at `now_ms` the loss of a payment that the member had after the client had read
    /// `restart_count` restarts.
    pub fn require_restart(&mut self, now_ms: u64, restart_count: usize) {
        self.required_restart_counts.push((now_ms, restart_count + 1));
    }
}

/// Returns the key, the amount and the total of an `event` of `member` that moves money.
fn find_total(member: AccountId, event: &Event) -> Option<(TotalKey, u128, u128)> {
    let (payer, payee, amount) = match &event.body {
        EventBody::Received { payer, amount, .. } => (*payer, member, *amount),
        EventBody::Missing(range) => (range.counterparty, member, range.amount),
        EventBody::Unrecovered(range) => (member, range.counterparty, range.amount),
        EventBody::Finished(view) if matches!(view.status, PaymentStatus::Saved { .. }) => {
            (member, view.payee, view.amount)
        }
        EventBody::Account(change) => {
            return Some((TotalKey::Account(change.kind), change.amount, change.total));
        }
        _ => return None,
    };
    Some((TotalKey::Pair(payer, payee), amount.into(), event.total.into()))
}

impl Simulation {
    /// Checks that the total of `event` is the sum of this reading, and credits its increase.
    pub(super) fn consume_event(&mut self, group: GroupId, event: &Event) -> Outcome {
        let member = self.groups[group].member;
        let client = &mut self.groups[group].client;
        if let EventBody::Restarted(_) = event.body {
            client.consumer.restarts.insert(event.cursor.entry_checksum);
        }
        let Some((key, amount, total)) = find_total(member, event) else { return Ok(()) };
        let sum = client.feed.sums.entry(key).or_default();
        *sum += amount;
        require!(*sum == total, Feed, "member {member} has {event:?}, expected the total {sum}");
        let credited = client.consumer.credited_totals.entry(key).or_default();
        self.report.add_count("amount repeated", (total < *credited + amount).into());
        *credited += total.saturating_sub(*credited);
        Ok(())
    }

    /// Checks that the feed, whose end `call` has found, has a restart for each payment that was lost.
    pub(super) fn check_restart_events(&self, group: GroupId, call: &Call) -> Outcome {
        let (member, consumer) = (self.groups[group].member, &self.groups[group].client.consumer);
        for &(loss_ms, restart_count) in &consumer.required_restart_counts {
            require!(
                call.sent_ms <= loss_ms || consumer.restarts.len() >= restart_count,
                Feed,
                "member {member} had lost an accepted payment at {loss_ms} ms, without a restart event"
            );
        }
        Ok(())
    }
}
