//! A reference consumer of the event feed, which books every amount exactly once.
//!
//! ```no_run
//! # async fn follow_feed(client: kupari_client::MemberClient) -> Result<(), kupari_client::NodeError> {
//! let mut consumer = kupari_client::feed::FeedConsumer::default();
//! loop {
//!     let update = consumer.poll_events(&client, std::time::Duration::from_secs(30)).await?;
//!     for (event, booking) in &update.events {
//!         println!("{}: {booking:?}", event.id);
//!     }
//!     // If `update.needs_resubmission`, submit every unfinished payment again with its id.
//!     // Then store the bookings and `consumer` in one transaction.
//! }
//! # }
//! ```

use std::collections::BTreeMap;
use std::time::Duration;

use serde::{Deserialize, Serialize};

use crate::api::{ErrorCode, Event, EventData};
use crate::{MemberClient, NodeError};

const PAGE_LIMIT: u32 = 1_000;

/// One of the running totals that `total_minor` reports.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum TotalKey {
    /// The payments from this payer.
    Received(String),
    /// The payments to this payee.
    Sent(String),
    /// The deposits since genesis.
    Deposited,
    /// What the ledger has paid out to the closed account.
    Released,
    /// The slashed bond.
    Slashed,
    /// The rewards for fraud proofs.
    Rewarded,
}

/// The part of an event's total that was not booked before.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Booking {
    /// The total that changes.
    pub key: TotalKey,
    /// Minor units. Negative only for a reversal that an earlier version stored.
    pub amount_minor: i128,
}

impl Booking {
    /// Returns what the booking adds to the member's balance.
    pub fn get_balance_change(&self) -> i128 {
        match self.key {
            TotalKey::Received(_) | TotalKey::Deposited => self.amount_minor,
            TotalKey::Sent(_) | TotalKey::Released => -self.amount_minor,
            TotalKey::Slashed | TotalKey::Rewarded => 0,
        }
    }
}

/// The result of [`FeedConsumer::poll_events`].
#[derive(Clone, Debug)]
pub struct FeedUpdate {
    /// The next events, each with what it adds to the books. Empty at the end of the feed.
    pub events: Vec<(Event, Option<Booking>)>,
    /// Whether the member may have forgotten payments that it had accepted and not finished.
    pub needs_resubmission: bool,
}

/// The position in the feed and the totals that are booked. Store it together with the bookings.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct FeedConsumer {
    cursor: Option<String>,
    #[serde(serialize_with = "serialize_totals", deserialize_with = "deserialize_totals")]
    totals: BTreeMap<TotalKey, u128>,
}

impl FeedConsumer {
    /// Returns the sum of the bookings with this `key`.
    pub fn get_total(&self, key: &TotalKey) -> u128 {
        self.totals.get(key).copied().unwrap_or(0)
    }

    /// Books the next page, and waits up to `wait` for its first event. If the member no longer knows
    /// the cursor, the feed is read again from its beginning. An error changes nothing.
    pub async fn poll_events(
        &mut self,
        client: &MemberClient,
        wait: Duration,
    ) -> Result<FeedUpdate, NodeError> {
        let fetch_page = |after| client.call(move |node| node.get_events(after, PAGE_LIMIT, wait));
        let page = match fetch_page(self.cursor.as_deref()).await {
            Err(error) if error.code() == Some(ErrorCode::UnknownCursor) => {
                fetch_page(None).await?
            }
            result => result?,
        };
        self.cursor = Some(page.next_cursor);
        let needs_resubmission = (page.data.iter())
            .any(|event| matches!(event.data, EventData::Restarted(_) | EventData::RolledBack(_)));
        let events = page.data.into_iter().map(|event| {
            let booking = self.book_event(&event.data);
            (event, booking)
        });
        Ok(FeedUpdate { events: events.collect(), needs_resubmission })
    }

    /// Books `max(0, total_minor - booked)`. Returns `None` if that changes nothing.
    pub fn book_event(&mut self, data: &EventData) -> Option<Booking> {
        let reverted_total = find_reverted_total(data);
        let is_reversal = reverted_total.is_some();
        let (key, total) = reverted_total.or_else(|| find_total(data))?;
        let booked = self.totals.entry(key.clone()).or_default();
        let total = if is_reversal { total.min(*booked) } else { total.max(*booked) };
        let amount_minor = total.wrapping_sub(std::mem::replace(booked, total)).cast_signed();
        (amount_minor != 0).then_some(Booking { key, amount_minor })
    }
}

fn find_total(data: &EventData) -> Option<(TotalKey, u128)> {
    use TotalKey::{Deposited, Received, Released, Rewarded, Sent, Slashed};
    Some(match data {
        EventData::Received(it) => (Received(it.payer.clone()), it.total_minor.into()),
        EventData::MissingRange(it) => (Received(it.payer.clone()), it.total_minor.into()),
        EventData::Saved(it) => (Sent(it.payee.clone()), it.total_minor.into()),
        EventData::UnrecoveredRange(it) => (Sent(it.payee.clone()), it.total_minor.into()),
        EventData::Deposited(change) => (Deposited, change.total_minor),
        EventData::Released(change) => (Released, change.total_minor),
        EventData::Slashed(change) => (Slashed, change.total_minor),
        EventData::Rewarded(change) => (Rewarded, change.total_minor),
        EventData::FeedCorrected(correction) => {
            let key = match correction.omitted_type.as_str() {
                "account.deposited" => Deposited,
                "account.released" => Released,
                "account.slashed" => Slashed,
                "account.rewarded" => Rewarded,
                _ => Sent(correction.payee.clone()?),
            };
            (key, correction.total_minor)
        }
        _ => return None,
    })
}

/// Returns the lower total after a reversal. Only earlier versions stored those.
fn find_reverted_total(data: &EventData) -> Option<(TotalKey, u128)> {
    Some(match data {
        EventData::DepositReverted(change) => (TotalKey::Deposited, change.total_minor),
        EventData::ReleaseReverted(change) => (TotalKey::Released, change.total_minor),
        EventData::SlashingReverted(change) => (TotalKey::Slashed, change.total_minor),
        EventData::RewardReverted(change) => (TotalKey::Rewarded, change.total_minor),
        _ => return None,
    })
}

/// Writes a list of pairs, because the keys of a JSON object must be strings.
fn serialize_totals<S: serde::Serializer>(
    totals: &BTreeMap<TotalKey, u128>,
    serializer: S,
) -> Result<S::Ok, S::Error> {
    serializer.collect_seq(totals)
}

fn deserialize_totals<'de, D: serde::Deserializer<'de>>(
    deserializer: D,
) -> Result<BTreeMap<TotalKey, u128>, D::Error> {
    Vec::deserialize(deserializer).map(BTreeMap::from_iter)
}

#[cfg(test)]
mod tests {
    use serde_json::json;

    use super::*;

    /// Returns an event of `event_type` between the payer `a` and the payee `b`.
    fn create_event(event_type: &str, total: u64) -> EventData {
        let data = json!({
            "payer": "a", "payee": "b", "sequence": 1, "first_sequence": 1, "last_sequence": 1,
            "amount_minor": "1", "total_minor": total.to_string(), "currency": "EUR",
            "ledger_height": 1, "omitted_type": "account.deposited",
        });
        serde_json::from_value(json!({"type": event_type, "data": data})).unwrap()
    }

    #[test]
    fn only_the_increase_of_each_total_is_booked() {
        let mut consumer = FeedConsumer::default();
        for (event_type, total, expected_change) in [
            ("payment.received", 1, 1),
            ("payment.missing_range", 321, 320),
            // After a rollback, the same money is divided differently.
            ("payment.missing_range", 21, 0),
            ("payment.missing_range", 4_321, 4_000),
            ("payment.received", 4_321, 0),
            ("payment.details_received", 9_999, 0),
            ("payment.unrecovered_range", 7, -7),
            ("feed.corrected", 40, 40),
            ("account.deposited", 100, 60),
            ("feed.corrected", 40, 0),
            ("account.deposit_reverted", 40, -60),
            ("account.deposited", 50, 10),
            ("account.released", 5, -5),
            ("account.slashed", 5, 0),
        ] {
            let booking = consumer.book_event(&create_event(event_type, total));
            let change = booking.map_or(0, |booking| booking.get_balance_change());
            assert_eq!(change, expected_change, "{event_type} with total {total}");
            consumer = serde_json::from_str(&serde_json::to_string(&consumer).unwrap()).unwrap();
        }
        assert_eq!(consumer.get_total(&TotalKey::Slashed), 5);
    }
}
