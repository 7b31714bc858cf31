//! The two rules by which the manual tells clients to read the feed across rollbacks.

use std::collections::{BTreeMap, HashMap};

use super::{Checker, ViolationKind, require};
use crate::transcript::{Answer, Call, Event, MemberTranscript};

/// Returns the type and the counterparty of the running total that `event` reports.
fn find_total_key(event: &Event) -> Option<(&str, Option<&String>)> {
    match event.kind.as_str() {
        "payment.received" | "payment.missing_range" => Some(("in", event.data.payer.as_ref())),
        "payment.saved" | "payment.unrecovered_range" => Some(("out", event.data.payee.as_ref())),
        kind => kind.starts_with("account.").then_some((kind, None)),
    }
}

/// Iterates over the index and the id of each restart in `events`.
fn iter_restarts<'a>(
    events: impl Iterator<Item = &'a Event>,
) -> impl Iterator<Item = (usize, &'a String)> {
    let restarts = events.enumerate().filter(|(_, event)| event.kind == "member.restarted");
    restarts.map(|(index, event)| (index, &event.id))
}

impl Checker<'_> {
    pub(super) fn check_consumers(&mut self) {
        let mut calls_by_payment = HashMap::<u32, Vec<&Call>>::new();
        for call in &self.transcript.calls {
            calls_by_payment.entry(call.payment).or_default().push(call);
        }
        let mut losses = vec![Vec::new(); self.transcript.members.len()];
        for calls in calls_by_payment.values() {
            let is_denial = |call: &&&Call| match &call.answer {
                Answer::Payment(payment) => payment.replayed == Some(false),
                answer => *answer == Answer::NotFound,
            };
            for &denial in calls.iter().filter(is_denial) {
                let sightings = calls.iter().filter(|call| {
                    matches!(call.answer, Answer::Payment(_))
                        && call.exchange.answered_ms < denial.exchange.requested_ms
                });
                let sighting = sightings.max_by_key(|call| call.exchange.requested_ms);
                losses[usize::from(denial.exchange.node.member)]
                    .extend(sighting.map(|&sighting| [sighting, denial]));
            }
        }
        for (member, losses) in self.transcript.members.iter().zip(losses) {
            self.check_totals(member);
            // Without a rollback, the loss is itself a violation.
            if !member.rollbacks.is_empty() {
                self.check_restart_events(member, &losses);
            }
        }
    }

    /// Each total is the sum of its own reading, and crediting the increases of all readings gives
    /// the sums of the final one.
    fn check_totals(&mut self, member: &MemberTranscript) {
        let passes = member.feed_passes.iter();
        let readings =
            passes.map(|pass| Vec::from_iter(pass.events.iter().map(|(_, event)| event)));
        let (name, mut credited, mut sums) = (&member.name, BTreeMap::new(), BTreeMap::new());
        for events in readings.chain([Vec::from_iter(member.get_final_events())]) {
            sums.clear();
            for event in events {
                let Some(key) = find_total_key(event) else { continue };
                let (sum, total) = (sums.entry(key).or_insert(0), event.data.total_minor);
                *sum += u128::from(event.data.amount_minor);
                require!(self, total == *sum, WrongTotal, "{name} has {event:?}, expected {sum}");
                let credited = credited.entry(key).or_insert(0);
                *credited += total.saturating_sub(*credited);
            }
        }
        require!(self, credited == sums, WrongTotal, "{name} credits {credited:?} for {sums:?}");
    }

    /// A reading that reaches the end of the feed after a `denial` has a restart that no client had
    /// read before the `sighting` of that payment.
    fn check_restart_events(&mut self, member: &MemberTranscript, losses: &[[&Call; 2]]) {
        let mut first_read_ms = HashMap::<_, u32>::new();
        // When each end of the feed was requested, and the restarts before it.
        let final_ids = iter_restarts(member.get_final_events().iter()).map(|(_, id)| id);
        let mut feed_ends = vec![(u32::MAX, Vec::from_iter(final_ids))];
        for pass in &member.feed_passes {
            let restarts =
                Vec::from_iter(iter_restarts(pass.events.iter().map(|(_, event)| event)));
            for &(index, id) in &restarts {
                let read_ms = first_read_ms.entry(id).or_insert(u32::MAX);
                *read_ms = pass.events[index].0.answered_ms.min(*read_ms);
            }
            feed_ends.extend(pass.empty_pages.iter().map(|(exchange, event_count)| {
                let earlier = restarts.iter().filter(|(index, _)| index < event_count);
                (exchange.requested_ms, earlier.map(|&(_, id)| id).collect())
            }));
        }
        for [sighting, denial] in losses {
            let is_new =
                |id| first_read_ms.get(id).is_none_or(|&ms| ms >= sighting.exchange.requested_ms);
            let is_reported = feed_ends.iter().all(|(requested_ms, ids)| {
                *requested_ms <= denial.exchange.answered_ms || ids.iter().any(is_new)
            });
            require!(self, is_reported, UnreportedLoss, "{denial:?} follows {sighting:?}");
        }
    }
}
