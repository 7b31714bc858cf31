//! Daily roll-ups of statements.
//!
//! The ledger's sums are cumulative, so a day's figures are the difference between its last
//! settlement and the last one before it. They therefore equal the sums of the day's statements.

use axum::Json;
use axum::http::Version;
use axum::response::Response;
use jiff::tz::Offset;
use kupari_client::api::{
    DailyStatement, DailyStatementPage, DailyStatementQuery, Date, ErrorCode, ExportQuery,
    Statement,
};
use kupari_types::ledger::api::SettlementQuery;
use kupari_types::ledger::{DAY_MS, MAX_DAILY_LIMIT, Settlement};
use kupari_types::{Committee, MemberId};

use super::ApiState;
use super::authorization::Caller;
use super::error::ApiError;
use super::extract::{Path, Query, check_limit};
use super::statements::{fetch_settlements, stream_statement};
use crate::clock::to_timestamp;
use crate::reports::summarize_settlement;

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
    let limit = check_limit(query.limit, MAX_DAILY_LIMIT as u32 - 1)?;
    // Read first, so that the list has every settlement up to this time.
    let ledger_time_ms = api.node.get_local_status().node.map_or(0, |node| node.ledger_time_ms);
    let query = create_daily_query(query.cursor, limit);
    let settlements = fetch_settlements(&api, query).await?;
    let (committee, member) = (api.node.committee(), api.node.member());
    Ok(Json(create_page(committee, member, &settlements, limit as usize, ledger_time_ms)))
}

/// Export a day as one statement
///
/// It has the entries of all of the day's statements, and the number and the time of the last. Until
/// the day is `complete`, a later export may have more.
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
    let query = SettlementQuery { with_pairs: true, ..create_daily_query(Some(date), 1) };
    let settlements = fetch_settlements(&api, query).await?;
    let last = settlements.first().filter(|last| get_date(last) == date).ok_or_else(|| {
        let detail = format!("{date} has no statement; /v1/daily-statements lists the days");
        ApiError::new(ErrorCode::NotFound, "date", detail)
    })?;
    let (label, format) = (date.to_string(), format.unwrap_or_default());
    stream_statement(&api, last, settlements.get(1), &label, format, version).await
}

/// Selects the last settlement of each of `day_count` days up to `last_day`, and of one more.
fn create_daily_query(last_day: Option<Date>, day_count: u32) -> SettlementQuery {
    SettlementQuery {
        last: u64::MAX,
        limit: u64::from(day_count) + 1,
        is_daily: true,
        before_ms: last_day.map(get_day_end_ms),
        ..SettlementQuery::default()
    }
}

fn get_day_end_ms(date: Date) -> u64 {
    let day_count = date.duration_since(Date::constant(1970, 1, 1)).as_hours() / 24 + 1;
    u64::try_from(day_count).unwrap_or(0) * DAY_MS
}

fn get_date(settlement: &Settlement) -> Date {
    Offset::UTC.to_datetime(to_timestamp(settlement.block.time_ms)).date()
}

/// `settlements` has the last one of each day, newest first, and one beyond `limit` if it exists.
fn create_page(
    committee: &Committee,
    member: MemberId,
    settlements: &[Settlement],
    limit: usize,
    ledger_time_ms: u64,
) -> DailyStatementPage {
    let days = settlements.iter().enumerate().take(limit).map(|(index, last)| {
        let (date, previous) = (get_date(last), settlements.get(index + 1));
        DailyStatement {
            date,
            complete: index > 0 || ledger_time_ms >= get_day_end_ms(date),
            first_number: previous.map_or(1, |it| it.block.number + 1),
            summary: summarize_settlement(committee, member, last, previous),
        }
    });
    DailyStatementPage { data: days.collect(), next_cursor: settlements.get(limit).map(get_date) }
}

#[cfg(test)]
mod tests {
    use kupari_types::ledger::{SettledAccount, SettlementBlock};
    use kupari_types::testing::TestNetwork;

    use super::*;

    #[test]
    fn days_chain_and_are_complete_from_midnight() {
        let committee = TestNetwork::new(4, 100).committee;
        let days = [(9, 4 * DAY_MS - 1, 70), (5, DAY_MS, 30), (2, DAY_MS - 1, 10)];
        let settlements = days.map(|(number, time_ms, received)| Settlement {
            block: SettlementBlock {
                number,
                height: number,
                time_ms,
                block_digest: Default::default(),
                checkpoint_height: 0,
            },
            account: SettledAccount { deposited: 100, received, ..Default::default() },
            pairs: Vec::new(),
        });
        let list_days =
            |limit, time_ms| create_page(&committee, MemberId(0), &settlements, limit, time_ms);
        let figures = list_days(3, 4 * DAY_MS - 1).data.into_iter().map(|day| {
            let amounts =
                [day.summary.opening_minor, day.summary.received_minor, day.summary.closing_minor];
            (day.date.day(), day.complete, day.first_number..=day.summary.number, amounts)
        });
        let expected = [
            (4, false, 6..=9, [130, 40, 170]),
            (2, true, 3..=5, [110, 20, 130]),
            (1, true, 1..=2, [100, 10, 110]),
        ];
        assert_eq!(figures.collect::<Vec<_>>(), expected);
        let page = list_days(1, 4 * DAY_MS);
        assert!(page.data[0].complete);
        assert_eq!(page.next_cursor.map(get_day_end_ms), Some(2 * DAY_MS));
        assert_eq!(get_day_end_ms(Date::MIN), 0);
    }
}
