//! The checks of a member's event feed.

use std::collections::{BTreeMap, BTreeSet};

use kupari_protocol::api::{
    BalanceCrossing, Event, EventBody, EventStart, Failure, FeedRequest, PaymentStatus, Request,
    RequestError, Response,
};
use kupari_types::AccountId;
use rand::RngExt;
use rand::seq::IndexedRandom;

use super::books::Books;
use super::payments::ViewSource;
use super::{AMOUNT_UNIT, Call, CallKind, TotalKey, create_id};
use crate::report::{Outcome, require, violation};
use crate::simulation::{GroupId, Simulation};

/// What a client has read of its member's feed.
#[derive(Default)]
pub(crate) struct Feed {
    /// The number of times that the client started again because its member was rolled back.
    generation: u32,
    events: Vec<Event>,
    /// The member's rollbacks before the latest call that confirmed all of `events`.
    rollback_count: u32,
    /// By payer.
    received: BTreeMap<AccountId, Received>,
    /// By the index of the client's payment.
    final_statuses: BTreeMap<usize, PaymentStatus>,
    is_balance_low: bool,
    /// The sums of the amounts in `events`.
    pub(super) sums: BTreeMap<TotalKey, u128>,
    pub(super) books: Books,
    /// When the latest call was sent that got an empty page, and the number of events before that page.
    end: Option<(u64, usize)>,
}

/// What a feed has reported of one payer.
#[derive(Default)]
struct Received {
    next_sequence: u64,
    total: u64,
    /// The sequence number and amount of each certified payment that the feed has passed over. The
    /// next missing range must account for them.
    omitted: Vec<(u64, u64)>,
    /// The same of each payment that the feed has reported without its details.
    undetailed: BTreeSet<(u64, u64)>,
}

impl Feed {
    #[cfg(test)]
    pub fn events(&self) -> &[Event] {
        &self.events
    }

    pub fn get_received_total(&self, payer: AccountId) -> u64 {
        self.received.get(&payer).map_or(0, |received| received.total)
    }

    /// Returns how many payments of `payer` the feed has reported without their details so far.
    pub fn count_undetailed(&self, payer: AccountId) -> usize {
        self.received.get(&payer).map_or(0, |received| received.undetailed.len())
    }

    /// Returns whether the feed has reported the end of the client's payment at `index`.
    pub fn has_finished_event(&self, index: usize) -> bool {
        self.final_statuses.contains_key(&index)
    }

    /// Returns whether every incoming payment so far came with its details.
    #[cfg(test)]
    pub fn has_all_details(&self) -> bool {
        !self.events.iter().any(|event| {
            matches!(
                event.body,
                EventBody::Missing(_) | EventBody::Received { remittance: None, .. }
            )
        })
    }

    fn restart(&mut self, rollback_count: u32) {
        *self = Self { generation: self.generation + 1, rollback_count, ..Self::default() };
    }
}

impl Simulation {
    pub(super) fn poll_feed(&mut self, group: GroupId) {
        self.request_feed_page(group, self.groups[group].client.feed.events.len());
    }

    /// Reads an earlier part again, usually from another node.
    pub(super) fn reread_feed(&mut self, group: GroupId) {
        let start_index = self.rng.random_range(0..=self.groups[group].client.feed.events.len());
        self.request_feed_page(group, start_index);
    }

    fn request_feed_page(&mut self, group: GroupId, start_index: usize) {
        let feed = &self.groups[group].client.feed;
        let cursor = feed.events[..start_index].last().map(|event| event.cursor);
        let request = Request::Feed(FeedRequest::GetEvents {
            after: EventStart::Cursor(cursor.unwrap_or_default()),
            limit: *[1, 7, 1_000].choose(&mut self.rng).unwrap(),
            wait_ms: *[0, 500].choose(&mut self.rng).unwrap(),
        });
        let is_binding =
            self.checker.is_intact_since(self.groups[group].member, feed.rollback_count);
        let kind = CallKind::Events {
            generation: feed.generation,
            start_index,
            known_count: if is_binding { feed.events.len() } else { 0 },
        };
        self.send_request(group, 1, request, kind);
    }

    /// Checks an empty page, which asserts that the feed had `start_index` events when `call` was sent.
    pub(super) fn check_feed_end(
        &mut self,
        group: GroupId,
        start_index: usize,
        known_count: usize,
        call: &Call,
    ) -> Outcome {
        let member = self.groups[group].member;
        require!(
            start_index >= known_count
                || !self.checker.is_intact_since(member, call.rollback_count),
            Feed,
            "feed of member {member} ends after {start_index} events, but had {known_count}"
        );
        let feed = &mut self.groups[group].client.feed;
        feed.end = feed.end.max(Some((call.sent_ms, start_index)));
        self.check_restart_events(group, call)
    }

    pub(super) fn check_feed_page(
        &mut self,
        group: GroupId,
        generation: u32,
        start_index: usize,
        call: &Call,
        result: Result<Response, RequestError>,
    ) -> Outcome {
        let member = self.groups[group].member;
        let feed = &mut self.groups[group].client.feed;
        if generation != feed.generation {
            return Ok(());
        }
        let known = &feed.events[start_index..];
        let rollback_count = self.checker.get_rollback_count(member);
        match result {
            Ok(Response::Events { events, next_cursor })
                if known.iter().zip(&events).all(|(a, b)| a == b) =>
            {
                let ends_at_last_event = events.len() >= known.len();
                let mut new_events = events.into_iter().skip(known.len());
                new_events.try_for_each(|event| self.check_new_event(group, event, call))?;
                if ends_at_last_event {
                    self.groups[group].client.feed.rollback_count = call.rollback_count;
                    self.check_booked_cursor(group, next_cursor)
                } else {
                    Ok(())
                }
            }
            Ok(Response::Events { .. }) | Err(RequestError::UnknownCursor)
                if feed.rollback_count.min(call.rollback_count) < rollback_count =>
            {
                feed.restart(rollback_count);
                self.report.increment("feed restarted after a rollback");
                Ok(())
            }
            other => {
                Err(violation!(Feed, "feed of member {member} changed from {known:?} to {other:?}"))
            }
        }
    }

    fn check_new_event(&mut self, group: GroupId, event: Event, call: &Call) -> Outcome {
        let member = self.groups[group].member;
        if let Some((end_ms, event_count)) = self.groups[group].client.feed.end {
            require!(
                !self.is_denied_after_recording(member, event.time_ms, end_ms),
                Feed,
                "feed of member {member} ended after {event_count} events, later than {event:?}"
            );
        }
        self.consume_event(group, &event)?;
        self.book_event(group, &event.body)?;
        match &event.body {
            EventBody::RevisedAccount(..) | EventBody::StatementsDiscarded(_) => {
                panic!("the simulated ledger discards no block, but a feed has {event:?}")
            }
            EventBody::Correction(_) => panic!("no member ran 0.1.0, but a feed has {event:?}"),
            EventBody::Restarted(_) => self.report.increment("restart reported"),
            EventBody::Account(_) => self.report.increment("account changed"),
            EventBody::RevisedStatement(..) if !self.ledger.view().lineage.has_restore() => {
                panic!("the ledger was not restored, but a feed has {event:?}")
            }
            EventBody::Statement(_) | EventBody::RevisedStatement(..) => {
                self.report.increment("statement created")
            }
            EventBody::Received { payer, sequence, amount, remittance } => {
                require!(
                    !self.checker.is_honest(*payer)
                        || remittance
                            .as_ref()
                            .is_none_or(|remittance| remittance.id == create_id(*amount)),
                    Feed,
                    "member {member} has the wrong remittance in {event:?}"
                );
                self.report.increment("payment received");
                self.report.add_count("remittance missing", remittance.is_none().into());
                let earlier = self.groups[group].client.feed.received.get(payer);
                let is_in_order =
                    earlier.is_none_or(|received| *sequence >= received.next_sequence);
                let received = self.advance_feed(group, *payer, *sequence, *amount);
                received.undetailed.extend(remittance.is_none().then_some((*sequence, *amount)));
                require!(
                    is_in_order
                        && received.omitted.pop() == Some((*sequence, *amount))
                        && received.omitted.is_empty(),
                    Feed,
                    "member {member} reported {event:?} after omitting {:?}",
                    received.omitted
                );
            }
            EventBody::Missing(range) => {
                self.report.increment("range missing");
                let earlier = self.groups[group].client.feed.received.get(&range.counterparty);
                let is_in_order =
                    earlier.is_none_or(|earlier| range.first_sequence >= earlier.next_sequence);
                let received =
                    self.advance_feed(group, range.counterparty, range.last_sequence, range.amount);
                let omitted = std::mem::take(&mut received.omitted);
                received.undetailed.extend(&omitted);
                let sequences = range.first_sequence..=range.last_sequence;
                let is_complete = omitted.iter().all(|(sequence, _)| sequences.contains(sequence));
                require!(
                    is_complete
                        && is_in_order
                        && omitted.iter().map(|(_, amount)| amount).sum::<u64>() == range.amount,
                    Feed,
                    "member {member} reported {range:?} for {omitted:?}"
                );
            }
            EventBody::DetailsReceived { payer, sequence, amount, remittance } => {
                self.report.increment("details received late");
                let received = self.groups[group].client.feed.received.entry(*payer).or_default();
                let was_undetailed = received.undetailed.remove(&(*sequence, *amount));
                require!(
                    was_undetailed && remittance.id == create_id(*amount)
                        || !self.checker.is_honest(*payer),
                    Feed,
                    "member {member} reported {event:?} for no payment that lacked these details"
                );
            }
            EventBody::Unrecovered(_) => {
                self.report.increment("range unrecovered");
                let is_intact = self.checker.is_intact(member);
                require!(!is_intact, Feed, "member {member} lost no write, but has {event:?}");
            }
            EventBody::RolledBack(_) => {
                self.report.increment("rollback reported");
                let is_intact = self.checker.is_intact(member);
                require!(!is_intact, Feed, "member {member} lost no write, but has {event:?}");
            }
            EventBody::Balance(BalanceCrossing { is_low, available, alert }) => {
                self.report.increment("balance crossed a level");
                let feed = &mut self.groups[group].client.feed;
                let level = if *is_low { alert.low_below } else { alert.restored_at };
                require!(
                    std::mem::replace(&mut feed.is_balance_low, *is_low) != *is_low
                        && *is_low == (*available < level.into()),
                    Feed,
                    "member {member} reported {event:?} without a change of its alert's state"
                );
            }
            EventBody::Finished(view) => {
                let index = (view.amount % AMOUNT_UNIT) as usize;
                let earlier =
                    self.groups[group].client.feed.final_statuses.insert(index, view.status);
                // A payee may return the original after its retry was refused.
                let is_recovered = earlier
                    == Some(PaymentStatus::Failed(Failure::PossibleDuplicate))
                    && !matches!(view.status, PaymentStatus::Failed(_));
                require!(
                    earlier.is_none() || is_recovered,
                    Feed,
                    "member {member} reported {event:?} after {earlier:?}"
                );
                let is_binding = self.checker.is_intact_since(member, call.rollback_count);
                self.check_payment_view(group, index, view, is_binding, ViewSource::Event)?;
            }
        }
        self.groups[group].client.feed.events.push(event);
        Ok(())
    }

    /// Moves the feed of `payer` past `last_sequence`, and adds the certified payments on the way to
    /// the omitted ones.
    fn advance_feed(
        &mut self,
        group: GroupId,
        payer: AccountId,
        last_sequence: u64,
        amount: u64,
    ) -> &mut Received {
        let member = self.groups[group].member;
        let received = self.groups[group].client.feed.received.entry(payer).or_default();
        let payments = self.checker.chains.get_payments(payer).range(received.next_sequence..);
        let incoming = payments
            .take_while(|(sequence, _)| **sequence <= last_sequence)
            .filter(|(_, (payee, _))| *payee == member);
        received.omitted.extend(incoming.map(|(&sequence, &(_, amount))| (sequence, amount)));
        received.next_sequence = received.next_sequence.max(last_sequence + 1);
        received.total += amount;
        received
    }
}
