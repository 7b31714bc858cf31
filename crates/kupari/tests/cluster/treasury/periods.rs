//! Deposits through a node, and the statement of a period.

use jiff::ToSpan;
use jiff::tz::TimeZone;
use kupari_client::NodeClient;
use kupari_client::api::{Date, Statement};
use serde_json::Value;

use super::statements::{read_statements, settle_member};
use crate::harness::{Cluster, DEPOSIT, expect_failure, expect_success, wait_until};

#[tokio::test]
async fn top_up_moves_wallet_funds_once_under_the_id_of_a_deposit() {
    let cluster = Cluster::start(4).await;
    let client = cluster.create_client(0);
    let wallet_minor = client.call(NodeClient::get_balance).await.unwrap().wallet_minor;
    for command in ["top-up", "top-up", "deposit"] {
        expect_success(
            cluster.run_as_member(0, &format!("{command} --id January --amount 7")).await,
        );
    }
    let error = expect_failure(cluster.run_as_member(0, "top-up --id January --amount 8").await);
    assert!(error.contains("409 deposit_rejected"), "{error}");
    expect_success(cluster.run_as_member(0, "top-up --id February --amount 0.01").await);
    let balance = wait_until("the member sees the last deposit", async || {
        Some(client.call(NodeClient::get_balance).await.unwrap())
            .filter(|it| it.saved_minor % 100 == 1)
    })
    .await;
    assert_eq!(
        (balance.saved_minor, balance.wallet_minor),
        (u128::from(DEPOSIT) + 701, wallet_minor - 701)
    );
    let audit = expect_success(cluster.run_as_member(0, "audit").await);
    assert!(audit.contains("devnet,deposit.requested,February,,0.01"), "{audit}");
}

#[tokio::test]
async fn period_has_the_statements_of_its_days_in_its_time_zone() {
    let cluster = Cluster::start(4).await;
    for id in ["a", "b"] {
        cluster.pay(id, 0, 1, 5).await;
        settle_member(&cluster, 0).await;
    }
    let statements = read_statements(&cluster, 0).await;
    let export_period = async |from: Date, to: Date, zone: &str, format: &str| {
        let command =
            format!("statement --from {from} --to {to} --time-zone {zone} --format {format}");
        cluster.run_as_member(0, &command).await
    };
    // These two zones never have the same date.
    for zone in ["Pacific/Kiritimati", "Pacific/Pago_Pago"] {
        let get_date =
            |it: &Statement| TimeZone::get(zone).unwrap().to_datetime(it.summary.settled_at).date();
        let (first, last) = (get_date(&statements[0]), get_date(statements.last().unwrap()));
        let text = expect_success(export_period(first, last + 1.day(), zone, "json").await);
        let period: Statement = serde_json::from_str(&text).unwrap();
        let ids = Vec::from_iter(period.entries.iter().filter_map(|entry| entry.id.as_deref()));
        assert_eq!((ids, period.summary.closing_minor), (vec!["a", "b"], u128::from(DEPOSIT) - 10));
        let summary = &serde_json::from_str::<Value>(&text).unwrap()["summary"];
        assert_eq!((&summary["complete"], &summary["time_zone"]), (&false.into(), &zone.into()));
        let text = expect_success(export_period(first, last + 1.day(), zone, "camt053").await);
        assert!(
            text.contains(&format!("<BookgDt><Dt>{last}</Dt>"))
                && text.contains("incomplete period")
        );
        let start = TimeZone::get(zone).unwrap().to_timestamp(first.into()).unwrap();
        assert!(text.contains(&format!("<FrDtTm>{start:.3}</FrDtTm>")), "{text}");
        let mut ids = Vec::new();
        for day in [last + 2.days(), last + 3.days()] {
            let text = expect_success(export_period(day, day, zone, "camt053").await);
            ids.extend(
                text.split(['<', '>']).skip_while(|it| *it != "Id").nth(1).map(str::to_owned),
            );
        }
        assert_ne!(ids[0], ids[1]);

        let error =
            expect_failure(export_period(first - 9.days(), first - 1.day(), zone, "csv").await);
        assert!(error.contains("nothing was settled"), "{error}");
        let text =
            expect_success(export_period(last + 2.days(), last + 3.days(), zone, "json").await);
        let Statement { summary, entries, .. } = serde_json::from_str(&text).unwrap();
        let expected = period.summary.closing_minor;
        assert_eq!(
            (summary.opening_minor, summary.closing_minor, entries),
            (expected, expected, vec![])
        );
    }
    let error = expect_failure(export_period(Date::ZERO, Date::ZERO, "Europe/Oulu", "csv").await);
    assert!(error.contains("time_zone \"Europe/Oulu\""), "{error}");
}
