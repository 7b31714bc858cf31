//! Daily roll-ups of statements.
//!
//! The ledger's sums are cumulative, so a day's figures are the difference between its last
//! settlement and the last one before it. They therefore equal the sums of the day's statements.

use std::io;
use std::ops::Range;

use axum::Json;
use axum::http::Version;
use axum::response::Response;
use jiff::tz::Offset;
use kupari_client::api::{
    DailyStatement, DailyStatementPage, DailyStatementQuery, Date, ErrorCode, ExportQuery,
    Statement,
};
use kupari_protocol::api::StatementId;
use kupari_types::Membership;

use super::ApiState;
use super::authorization::Caller;
use super::error::ApiError;
use super::extract::{Path, Query, check_limit};
use super::statements::{read_catalog, stream_statement};
use crate::clock::to_timestamp;
use crate::reports::{Period, RollUp, StatementCatalog, summarize_statement};

const MAX_LIMIT: u32 = 31;

/// List daily roll-ups of the statements
///
/// A statement belongs to the UTC day of its `settled_at`. A day without one is left out.
#[utoipa::path(
    get, path = "/v1/daily-statements", tag = "statements", params(DailyStatementQuery),
    responses((status = 200, description = "One page of days.", body = DailyStatementPage)),
)]
pub(super) async fn list_daily_statements(
    api: ApiState,
    _: Caller,
    Query(query): Query<DailyStatementQuery>,
) -> Result<Json<DailyStatementPage>, ApiError> {
    let limit = check_limit(query.limit, MAX_LIMIT)?;
    let membership = api.node.membership();
    let page = read_catalog(&api, u64::MAX, query.cursor, move |catalog, listing| {
        let ids = catalog.ids.clone();
        let mut days = iter_days(&ids, query.cursor, listing.settled_time_ms);
        let roll_up = |day: Day| day.roll_up(&membership, catalog);
        let data = days.by_ref().take(limit as usize).map(roll_up).collect::<io::Result<_>>()?;
        Ok(DailyStatementPage { data, next_cursor: days.next().map(|day| day.date) })
    });
    page.await.map(Json)
}

/// Export a day as one statement
///
/// It has the entries of all of the day's statements, each with the number and the time of its own.
/// Until the day is `complete`, a later export may have more, and the file says that it is incomplete.
#[utoipa::path(
    get, path = "/v1/daily-statements/{date}", tag = "statements",
    params(("date" = String, Path, description = "A UTC day.", format = Date), ExportQuery),
    responses((status = 200, description = "The statement.", content(
        (Statement = "application/json"), (String = "text/csv"), (String = "application/xml"),
    ))),
)]
pub(super) async fn get_daily_statement(
    api: ApiState,
    _: Caller,
    Query(ExportQuery { format }): Query<ExportQuery>,
    Path(date): Path<Date>,
    version: Version,
) -> Result<Response, ApiError> {
    let membership = api.node.membership();
    let found = read_catalog(&api, u64::MAX, Some(date), move |catalog, listing| {
        let day = iter_days(&catalog.ids, Some(date), listing.settled_time_ms).next();
        let Some(day) = day.filter(|day| day.date == date) else { return Ok(None) };
        let parts = day.indexes.clone().map(|index| catalog.read_statement(index).cloned());
        let parts = parts.collect::<io::Result<_>>()?;
        let roll_up = day.roll_up(&membership, catalog)?;
        let period = Period::new(membership, catalog.merge_statements(day.indexes)?);
        Ok(Some((period.with_roll_up(RollUp::Day(roll_up), parts), listing)))
    });
    let (period, listing) = found.await?.ok_or_else(|| {
        let detail = format!("{date} has no statement; /v1/daily-statements lists the days");
        ApiError::new(ErrorCode::NotFound, "date", detail)
    })?;
    stream_statement(&api, period, listing, format.unwrap_or_default(), version).await
}

struct Day {
    date: Date,
    is_complete: bool,
    /// Of the day's statements.
    indexes: Range<usize>,
}

impl Day {
    fn roll_up(
        &self,
        membership: &Membership,
        catalog: &mut StatementCatalog,
    ) -> io::Result<DailyStatement> {
        Ok(DailyStatement {
            date: self.date,
            complete: self.is_complete,
            first_number: catalog.ids[self.indexes.start].number,
            summary: summarize_statement(
                membership,
                &catalog.merge_statements(self.indexes.clone())?,
            ),
        })
    }
}

pub(super) fn get_date(unix_ms: u64) -> Date {
    Offset::UTC.to_datetime(to_timestamp(unix_ms)).date()
}

/// Iterates over the days of `ids` up to `last_date`, newest first. `ids` has every statement up to
/// `settled_time_ms`.
fn iter_days(
    ids: &[StatementId],
    last_date: Option<Date>,
    settled_time_ms: u64,
) -> impl Iterator<Item = Day> {
    let mut end = ids
        .partition_point(|id| last_date.is_none_or(|last_date| get_date(id.time_ms) <= last_date));
    std::iter::from_fn(move || {
        let date = get_date(ids[..end].last()?.time_ms);
        let indexes = ids.partition_point(|id| get_date(id.time_ms) < date)..end;
        end = indexes.start;
        Some(Day {
            date,
            is_complete: indexes.end < ids.len() || date < get_date(settled_time_ms),
            indexes,
        })
    })
}

#[cfg(test)]
mod tests {
    use kupari_types::ledger::DAY_MS;

    use super::*;

    #[test]
    fn days_chain_and_are_complete_from_midnight() {
        let times = [5, DAY_MS - 1, DAY_MS, DAY_MS, 3 * DAY_MS, 4 * DAY_MS - 1];
        let ids = Vec::from_iter(
            (1..).zip(times).map(|(number, time_ms)| StatementId { number, time_ms }),
        );
        let list_days = |last_date, time_ms| {
            Vec::from_iter(
                iter_days(&ids, last_date, time_ms)
                    .map(|day| (day.date.day(), day.is_complete, day.indexes)),
            )
        };
        let expected = [(4, false, 4..6), (2, true, 2..4), (1, true, 0..2)];
        assert_eq!(list_days(None, 4 * DAY_MS - 1), expected);
        assert_eq!(list_days(None, 4 * DAY_MS)[0], (4, true, 4..6));
        assert_eq!(list_days(Some(Date::constant(1970, 1, 3)), 0), expected[1..]);
        assert_eq!(list_days(Some(Date::MIN), 0), []);
    }
}
