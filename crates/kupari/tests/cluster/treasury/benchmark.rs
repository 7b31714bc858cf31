//! Search, a payment run and an export on a member with 10 million payments, and the finality of its
//! other payments meanwhile. It prints times and asserts only results. `docs/treasury.md` has the figures.

use std::collections::BTreeMap;
use std::fs;
use std::time::{Duration, Instant};

use futures_util::future::join_all;
use kupari_client::NodeClient;
use kupari_client::api::{Direction, Order, PaymentQuery, PaymentStatus, Timestamp};
use kupari_devnet::DevnetOptions;
use rand::rngs::StdRng;
use rand::{RngExt, SeedableRng};
use serde_json::Value;
use tokio::task::JoinSet;

use super::statements::settle_member;
use crate::harness::{Cluster, TIMEOUT, create_options, expect_success};

const FILE_ROW_COUNT: u64 = 1_000_000;
const FILE_COUNT: u64 = 10;
const ROUND_COUNT: u64 = 3;
const SEARCH_CLIENT_COUNT: u64 = 9;
const SEARCH_DURATION: Duration = Duration::from_secs(10);
const PROBE_INTERVAL: Duration = Duration::from_millis(100);

/// A name, the number of results unless a page may be short, and the filters for a payment's index
/// and a time in the history.
type SearchCase = (&'static str, Option<usize>, fn(&mut PaymentQuery, u64, Timestamp));

const SEARCH_CASES: &[SearchCase] = &[
    ("id", Some(1), |query, index, _| query.id = Some(format!("payment-{index}"))),
    ("reference", Some(1), |query, index, _| query.reference = Some(format!("Shipment {index}"))),
    ("reference_contains", None, |query, _, _| query.reference_contains = Some("absent".into())),
    ("invoice", Some(1), |query, index, _| query.invoice = Some(format!("INV-{index}"))),
    ("leg", None, |query, index, _| query.leg = Some((index % 4).to_string())),
    ("memo_contains", None, |query, _, _| query.memo_contains = Some("absent".into())),
    ("counterparty", None, |query, index, _| query.counterparty = Some(name_payee(index))),
    ("direction", None, |query, _, _| query.direction = Some(Direction::Incoming)),
    ("status settled", None, |query, _, _| query.status = Some(PaymentStatus::Settled)),
    ("status refused", None, |query, _, _| query.status = Some(PaymentStatus::Refused)),
    ("until", None, |query, _, time| query.until = Some(time)),
    ("since", None, |query, _, time| {
        (query.since, query.order) = (Some(time), Some(Order::Oldest))
    }),
    ("limit 1,000", None, |query, _, _| query.limit = Some(1_000)),
];

fn name_payee(index: u64) -> String {
    format!("member-{}", 1 + index % 3)
}

fn describe_times(mut times: Vec<Duration>) -> String {
    times.sort_unstable();
    let [p50, p99, max] = [50, 99, 100].map(|percent| times[(times.len() - 1) * percent / 100]);
    format!("p50 {p50:.1?}, p99 {p99:.1?}, max {max:.1?} of {}", times.len())
}

/// Pays `row_count` new rows from `first_index` on with `kupari pay --file`, and returns its time.
async fn pay_file(cluster: &Cluster, first_index: u64, row_count: u64) -> Duration {
    let path = cluster.directory().join(format!("run-{first_index}.csv"));
    let rows = (first_index..first_index + row_count).map(|index| {
        format!(
            "payment-{index},{},0.01,Shipment {index},INV-{index},{}\n",
            name_payee(index),
            index % 4
        )
    });
    fs::write(
        &path,
        "id,payee,amount,reference,invoice,leg\n".to_owned() + &rows.collect::<String>(),
    )
    .unwrap();
    let (arguments, start) =
        (format!("pay --yes --json --file {}", path.display()), Instant::now());
    let summary: Value =
        expect_success(cluster.run_as_member(0, &arguments).await).parse().unwrap();
    let duration = start.elapsed();
    assert!(summary["saved_count"] == row_count && summary["replayed_count"] == 0, "{summary}");
    if summary["resent_count"] != 0 {
        println!("a request was interrupted: {summary}");
    }
    [path.with_extension("result.csv"), path].iter().try_for_each(fs::remove_file).unwrap();
    duration
}

/// Runs `job` while member 0 sends and receives a payment every [`PROBE_INTERVAL`]. Finality runs
/// from the scheduled time until the payee serves the receipt.
async fn measure_finality(cluster: &Cluster, name: &str, job: impl Future<Output = ()>) {
    let mut probes = JoinSet::new();
    let start_probes = async {
        let mut interval = tokio::time::interval(PROBE_INTERVAL);
        let clients = [0, 1].map(|member| std::sync::Arc::new(cluster.create_client(member)));
        loop {
            let scheduled = interval.tick().await;
            for (payer, payee) in [(0, 1), (1, 0)] {
                let request = cluster.create_payment(&format!("{name} {}", probes.len()), payee, 1);
                let [payer, payee] =
                    [payer, payee].map(|member| clients[usize::from(member)].clone());
                probes.spawn(async move {
                    let submit = payer.call(|node| node.submit_payment(&request, TIMEOUT));
                    let payment = submit.await.unwrap().payment;
                    let (name, sequence) = (&payment.payer, payment.sequence.unwrap());
                    while payee.call(|node| node.get_receipt(name, sequence)).await.is_err() {
                        assert!(scheduled.elapsed() < TIMEOUT, "{payment:?} has not arrived");
                    }
                    scheduled.elapsed()
                });
            }
        }
    };
    tokio::select! { () = job => {}, _ = start_probes => {} }
    println!("{name}: finality {}", describe_times(probes.join_all().await));
}

/// Searches without pause, and returns the name and the time of each page.
async fn search_repeatedly(
    node: NodeClient,
    seed: u64,
    [first_time, last_time]: [Timestamp; 2],
) -> Vec<(&'static str, Duration)> {
    let (mut rng, mut times, start) = (StdRng::seed_from_u64(seed), Vec::new(), Instant::now());
    while start.elapsed() < SEARCH_DURATION {
        let (name, expected_count, set_filters) =
            SEARCH_CASES[rng.random_range(..SEARCH_CASES.len())];
        let time = first_time + last_time.duration_since(first_time).mul_f64(rng.random());
        let mut query = PaymentQuery::default();
        set_filters(&mut query, rng.random_range(..FILE_COUNT * FILE_ROW_COUNT), time);
        let page_start = Instant::now();
        let page = node.list_payments(&query).await.unwrap();
        times.push((name, page_start.elapsed()));
        assert!(expected_count.is_none_or(|count| count == page.data.len()), "{query:?}: {page:?}");
    }
    times
}

async fn measure_searches(cluster: &Cluster, round: u64, time_range: [Timestamp; 2]) {
    let nodes = cluster.list_member_nodes(0);
    let clients = (0..SEARCH_CLIENT_COUNT).zip(nodes.iter().cycle()).map(|(index, &node)| {
        let seed = round * SEARCH_CLIENT_COUNT + index;
        search_repeatedly(cluster.create_node_client(node), seed, time_range)
    });
    let mut times_by_name = BTreeMap::<_, Vec<_>>::new();
    for (name, time) in clients.collect::<JoinSet<_>>().join_all().await.concat() {
        times_by_name.entry(name).or_default().push(time);
    }
    for (name, times) in times_by_name {
        println!("  {name}: {}", describe_times(times));
    }
}

/// Returns the sum of the resident sizes of member 0's nodes.
fn read_resident_kb(cluster: &Cluster) -> u64 {
    let read_node = |node| {
        let pid = cluster.get_process(node).get_pid()?;
        let text = fs::read_to_string(format!("/proc/{pid}/status")).ok()?;
        text.split_whitespace().skip_while(|word| *word != "VmRSS:").nth(1)?.parse::<u64>().ok()
    };
    cluster.list_member_nodes(0).into_iter().map(|node| read_node(node).unwrap()).sum()
}

async fn measure_export(cluster: &Cluster, number: u64) {
    let path = cluster.directory().join("statement.csv");
    let arguments = format!("statement {number} --output-file {}", path.display());
    let (start, start_kb, mut peak_kb) = (Instant::now(), read_resident_kb(cluster), 0);
    let sample_memory = async {
        loop {
            peak_kb = peak_kb.max(read_resident_kb(cluster));
            tokio::time::sleep(PROBE_INTERVAL).await;
        }
    };
    tokio::select! {
        output = cluster.run_as_member(0, &arguments) => drop(expect_success(output)),
        _ = sample_memory => {}
    }
    let rate = (FILE_COUNT * FILE_ROW_COUNT) as f64 / start.elapsed().as_secs_f64();
    println!("  {rate:.0} entries/s; the three nodes grew from {start_kb} to {peak_kb} KB");
    tokio::fs::remove_file(path).await.unwrap();
}

#[tokio::test(flavor = "multi_thread", worker_threads = 4)]
#[ignore = "a benchmark that needs a release build, several minutes and 10 GB of disk"]
async fn measure_member_with_ten_million_payments() {
    let (block_interval, settlement_interval) =
        (Duration::from_secs(1), Duration::from_secs(1 << 30));
    let options = DevnetOptions { block_interval, settlement_interval, ..create_options(4) };
    let (cluster, first_time) = (&Cluster::start_with(&options).await, Timestamp::now());
    let fill_history = async {
        for first_file in (0..FILE_COUNT).step_by(2) {
            let pay = |file: u64| pay_file(cluster, file * FILE_ROW_COUNT, FILE_ROW_COUNT);
            println!(
                "  two runs of a million rows: {:.1?}",
                join_all([first_file, first_file + 1].map(pay)).await
            );
        }
    };
    measure_finality(cluster, "fill", fill_history).await;
    let time_range = [first_time, Timestamp::now()];
    settle_member(cluster, 0).await;
    let (client, query) = (cluster.create_client(0), Default::default());
    let statements = client.call(|node| node.list_statements(&query)).await.unwrap().data;
    let statement = statements
        .iter()
        .find(|statement| statement.sent_minor >= (FILE_COUNT * FILE_ROW_COUNT).into());

    for round in 0..ROUND_COUNT {
        println!("load average: {}", fs::read_to_string("/proc/loadavg").unwrap().trim());
        let searches = measure_searches(cluster, round, time_range);
        measure_finality(cluster, &format!("search {round}"), searches).await;
        let run = async {
            let first_index = (FILE_COUNT + round) * FILE_ROW_COUNT;
            println!("  100,000 rows in {:.1?}", pay_file(cluster, first_index, 100_000).await);
        };
        measure_finality(cluster, &format!("run {round}"), run).await;
        let export = measure_export(cluster, statement.unwrap().number);
        measure_finality(cluster, &format!("export {round}"), export).await;
    }
}
