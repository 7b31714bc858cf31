//! The statement of any run of days, in any time zone.

use std::io;
use std::ops::Range;

use axum::http::Version;
use axum::response::Response;
use jiff::tz::TimeZone;
use kupari_client::api::{Date, ErrorCode, PeriodQuery, PeriodStatement, Statement};
use kupari_protocol::api as core;

use super::ApiState;
use super::authorization::Caller;
use super::daily_statements::get_date;
use super::error::ApiError;
use super::extract::Query;
use super::statements::{read_catalog, stream_statement};
use crate::clock::to_unix_ms;
use crate::reports::{Period, RollUp, summarize_statement};

/// An export holds all of its statements in memory, each with a total for every member.
const MAX_STATEMENT_COUNT: usize = 10_000;

/// Export a period as one statement
///
/// It has the entries of the statements that were settled from the start of `from` to the end of `to`.
/// Until the period is `complete`, a later export may have more, and the file says that it is incomplete.
#[utoipa::path(
    get, path = "/v1/period-statement", tag = "statements", params(PeriodQuery),
    responses((status = 200, description = "The statement.", content(
        (Statement = "application/json"), (String = "text/csv"), (String = "application/xml"),
    ))),
)]
pub(super) async fn get_period_statement(
    api: ApiState,
    _: Caller,
    Query(PeriodQuery { from, to, time_zone, format }): Query<PeriodQuery>,
    version: Version,
) -> Result<Response, ApiError> {
    let zone = time_zone.map_or(Ok(TimeZone::UTC), |name| find_zone(&name))?;
    let times_ms = compute_times_ms(from, to, &zone).ok_or_else(|| {
        let detail = format!("to is {to}, but must be from {from} to the year 9998");
        ApiError::new(ErrorCode::InvalidParameter, "to", detail)
    })?;
    let membership = api.node.membership();
    let found =
        read_catalog(&api, u64::MAX, Some(get_date(times_ms.end)), move |catalog, listing| {
            let [start, end] = [times_ms.start, times_ms.end]
                .map(|time_ms| catalog.ids.partition_point(|id| id.time_ms < time_ms));
            if end == 0 {
                let detail =
                    format!("nothing was settled up to {to}; /v1/daily-statements lists the days");
                return Ok(Err(ApiError::new(ErrorCode::NotFound, "to", detail)));
            } else if end - start > MAX_STATEMENT_COUNT {
                let detail = format!(
                    "the period has {} settlements, and the limit is {MAX_STATEMENT_COUNT}",
                    end - start
                );
                return Ok(Err(ApiError::new(ErrorCode::InvalidParameter, "from", detail)));
            }
            let (statement, parts) = if start < end {
                let parts = (start..end).map(|index| catalog.read_statement(index).cloned());
                let parts = parts.collect::<io::Result<_>>()?;
                (catalog.merge_statements(start..end)?, parts)
            } else {
                let last = catalog.read_statement(end - 1)?;
                let unchanged =
                    core::Statement { opening: Some(last.closing.clone()), ..last.clone() };
                (unchanged.clone(), vec![unchanged])
            };
            let summary = PeriodStatement {
                from,
                to,
                time_zone: zone.iana_name().unwrap_or("UTC").to_owned(),
                complete: end < catalog.ids.len() || times_ms.end <= listing.settled_time_ms,
                first_number: match start < end {
                    true => catalog.ids[start].number,
                    false => statement.closing.block.number + 1,
                },
                summary: summarize_statement(&membership, &statement),
            };
            let period =
                Period::new(membership, statement).with_roll_up(RollUp::Days(summary, zone), parts);
            Ok(Ok((period, listing)))
        });
    let (period, listing) = found.await??;
    stream_statement(&api, period, listing, format.unwrap_or_default(), version).await
}

fn find_zone(name: &str) -> Result<TimeZone, ApiError> {
    TimeZone::get(name).ok().filter(|zone| !zone.is_unknown()).ok_or_else(|| {
        let detail = format!(
            "time_zone {name:?} is not in this node's IANA database, as Europe/Helsinki should be"
        );
        ApiError::new(ErrorCode::InvalidParameter, "time_zone", detail)
    })
}

/// Returns the Unix times of the days from `from` to `to`, unless there is no such day.
fn compute_times_ms(from: Date, to: Date, zone: &TimeZone) -> Option<Range<u64>> {
    let get_start_ms = |date: Date| Some(to_unix_ms(zone.to_timestamp(date.into()).ok()?));
    (from <= to).then(|| Some(get_start_ms(from)?..get_start_ms(to.tomorrow().ok()?)?))?
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn period_follows_the_zones_midnights() {
        let zone = TimeZone::posix("EET-2EEST,M3.5.0/3,M10.5.0/4").unwrap();
        let [first, last] = [1, 31].map(|day| Date::constant(2027, 3, day));
        let [start, end] = ["2027-02-28T22:00Z", "2027-03-31T21:00Z"]
            .map(|text| to_unix_ms(text.parse().unwrap()));
        assert_eq!(compute_times_ms(first, last, &zone), Some(start..end));
        assert_eq!(compute_times_ms(last, first, &zone), None);
        assert_eq!(compute_times_ms(first, Date::MAX, &zone), None);
    }
}
