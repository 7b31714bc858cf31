//! The promises about a member's feed, its cursors, and the balances that refer to it.

use std::collections::{HashMap, HashSet};

use super::projection::get_binding_status;
use super::{Checker, ViolationKind, require};
use crate::history::Status;
use crate::transcript::{Answer, Event, Exchange, MemberTranscript, Successor};

/// Proof that the feed had more than `index` events when `exchange` was answered.
struct Sighting {
    exchange: Exchange,
    index: usize,
}

impl Checker<'_> {
    pub(super) fn check_feeds(&mut self) {
        for (index, member) in self.transcript.members.iter().enumerate() {
            self.check_feed_copies(member);
            let mut sightings = self.check_own_events(index, member);
            let mut feed_ends = self.check_balances(index, member);
            for pass in member.feed_passes.iter().filter(|pass| pass.lost_cursor.is_none()) {
                sightings.extend(
                    pass.events
                        .iter()
                        .enumerate()
                        .map(|(index, &(exchange, _))| Sighting { exchange, index }),
                );
                feed_ends.extend(&pass.empty_pages);
            }
            self.check_feed_ends(member, sightings, feed_ends);
        }
    }

    /// Every node and every reader has the same feed, whose cursors only a rollback invalidates.
    fn check_feed_copies(&mut self, member: &MemberTranscript) {
        let (name, events) = (&member.name, member.get_final_events());
        let mut ids = HashSet::new();
        for event in events {
            require!(self, ids.insert(&event.id), InconsistentFeed, "{name} repeats {event:?}");
        }
        let mut copies =
            Vec::from_iter(member.final_views.iter().map(|view| Vec::from_iter(&view.events)));
        for pass in &member.feed_passes {
            let Some(loss) = pass.lost_cursor else {
                copies.push(pass.events.iter().map(|(_, event)| event).collect());
                continue;
            };
            let issued_ms = pass.events.last().map_or(0, |(exchange, _)| exchange.requested_ms);
            require!(
                self,
                member.has_rollback_between(issued_ms, loss.answered_ms),
                InconsistentFeed,
                "{name} lost a cursor without a rollback in {loss:?}"
            );
        }
        for copy in copies {
            let difference =
                copy.iter().enumerate().find(|&(index, &event)| events.get(index) != Some(event));
            require!(
                self,
                difference.is_none(),
                InconsistentFeed,
                "{name} served {difference:?}, and later {:?}",
                difference.map(|(index, _)| events.get(index))
            );
        }

        let is_reported = events.iter().any(|event| event.kind == "member.rolled_back");
        // Erased disks are revealed only by a header that the member had signed.
        let is_evident = member.rollbacks.last().is_some_and(|rollback| {
            let mut sightings = member.feed_passes.iter().flat_map(|pass| &pass.events);
            sightings.any(|(exchange, event)| {
                event.kind == "payment.saved" && exchange.answered_ms < rollback.stopped_ms
            })
        });
        let is_right = if is_reported { !member.rollbacks.is_empty() } else { !is_evident };
        require!(
            self,
            is_right,
            WrongRollbackReport,
            "{name} had {:?}; reported: {is_reported}",
            member.rollbacks
        );
    }

    /// Checks that each final status has its event. Returns when those events must have existed.
    fn check_own_events(
        &mut self,
        member_index: usize,
        member: &MemberTranscript,
    ) -> Vec<Sighting> {
        let events = member.get_final_events();
        let own_events = events
            .iter()
            .enumerate()
            .filter(|(_, event)| event.data.status.is_some() && !event.data.is_in_doubt());
        let indexes: HashMap<_, _> =
            own_events.map(|(index, event)| (event.data.amount_minor, index)).collect();
        let ranges =
            Vec::from_iter(events.iter().filter(|event| event.kind == "payment.unrecovered_range"));
        let mut sightings = Vec::new();
        for call in self
            .transcript
            .calls
            .iter()
            .filter(|call| usize::from(call.exchange.node.member) == member_index)
        {
            let is_final = get_binding_status(self.transcript, call) >= Some(Status::Saved);
            let (Answer::Payment(payment), true) = (&call.answer, is_final) else { continue };
            let covers_payment = |Event { data, .. }: &&Event| {
                data.payee == payment.payee
                    && (data.first_sequence..=data.last_sequence).contains(&payment.sequence)
            };
            match indexes.get(&payment.amount_minor) {
                Some(&index) => sightings.push(Sighting { exchange: call.exchange, index }),
                None => require!(
                    self,
                    ranges.iter().any(covers_payment),
                    MissingEvent,
                    "{} has no event for {call:?}",
                    member.name
                ),
            }
        }
        sightings
    }

    /// Checks that each balance is the sum of the events before its cursor. Returns their numbers.
    fn check_balances(
        &mut self,
        member_index: usize,
        member: &MemberTranscript,
    ) -> Vec<(Exchange, usize)> {
        let events = member.get_final_events();
        let indexes: HashMap<_, _> = events.iter().map(|event| &event.cursor).zip(0..).collect();
        let mut sums = vec![self.get_opening_balance(member_index)];
        for (index, event) in events.iter().enumerate() {
            sums.push(sums[index] + event.get_balance_change());
        }
        let mut feed_ends = Vec::new();
        for read in &member.balance_reads {
            let balance = &read.balance;
            let expected = balance.saved_minor - balance.pending_out_minor;
            require!(
                self,
                balance.available_minor == expected,
                WrongBalance,
                "{read:?} should have {expected} available"
            );
            let event_count = match &read.successor {
                Some(Successor::Event { cursor }) => indexes.get(cursor).copied(),
                Some(Successor::EndOfFeed) => Some(events.len()),
                Some(Successor::UnknownCursor) | None => None,
            };
            let Some(event_count) = event_count else {
                let is_excused = member.find_undoing_rollback(&read.exchange).is_some();
                require!(
                    self,
                    is_excused,
                    InconsistentFeed,
                    "the cursor of {read:?} is not in the feed"
                );
                continue;
            };
            let expected = sums[event_count];
            require!(
                self,
                balance.saved_minor - balance.unreported_minor == expected,
                BalanceDiffersFromFeed,
                "{read:?} follows {event_count} events, which add up to {expected}"
            );
            feed_ends.push((read.exchange, event_count));
        }
        feed_ends
    }

    /// A read that names the end of the feed sees every event that existed before it began.
    fn check_feed_ends(
        &mut self,
        member: &MemberTranscript,
        mut sightings: Vec<Sighting>,
        mut feed_ends: Vec<(Exchange, usize)>,
    ) {
        sightings.sort_by_key(|sighting| sighting.exchange.answered_ms);
        feed_ends.sort_by_key(|(exchange, _)| exchange.requested_ms);
        let (mut sightings, mut latest) = (sightings.iter().peekable(), None::<&Sighting>);
        for (exchange, event_count) in feed_ends {
            // A rollback takes events back, and recovery adds them again at later indexes.
            let is_binding = |sighting: &&Sighting| {
                !member.has_rollback_between(sighting.exchange.requested_ms, exchange.answered_ms)
            };
            let earlier = std::iter::from_fn(|| {
                sightings.next_if(|sighting| sighting.exchange.answered_ms < exchange.requested_ms)
            });
            latest = earlier.chain(latest).filter(is_binding).max_by_key(|sighting| sighting.index);
            if let Some(Sighting { exchange: earlier, index }) = latest {
                require!(
                    self,
                    *index < event_count,
                    StaleRead,
                    "the feed ended after {event_count} events in {exchange:?}, but had event {index} in {earlier:?}"
                );
            }
        }
    }
}
