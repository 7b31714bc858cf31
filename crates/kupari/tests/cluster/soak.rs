//! The soak test, at the smallest size that tolerates its absent members.

use std::time::Duration;

use kupari_devnet::{DevnetOptions, SoakOptions, run_soak};

use crate::harness::{Cluster, TIMEOUT, create_options};

const MEMBER_COUNT: usize = 16;

#[tokio::test(flavor = "multi_thread")]
async fn members_return_and_one_node_settles_for_all() {
    let options = DevnetOptions {
        closing_window: Some(Duration::from_secs(10)),
        block_interval: Duration::from_secs(1),
        // No automatic checkpoint may take the survivor's payments.
        settlement_interval: Duration::from_secs(1 << 40),
        ..create_options(MEMBER_COUNT)
    };
    let cluster = Cluster::start_with(&options).await;
    let options = SoakOptions {
        rate: 100,
        seed: 1,
        offline_count: 1,
        warmup: Duration::from_secs(6),
        absence: Duration::from_secs(6),
        return_duration: Duration::from_secs(3),
        catch_up_timeout: TIMEOUT,
    };
    let output_directory = cluster.directory().join("soak");
    let report = run_soak(&cluster, &options, &output_directory).await.unwrap();
    println!("{report}");

    assert_eq!((report.bench.violation_count, report.bench.is_settlement_checked), (0, true));
    assert_eq!((report.saved_count, report.exact_balance_count), (1_500, MEMBER_COUNT));
    assert_eq!(report.returns.len(), 3);
    for times in &report.returns {
        assert!(times.endorses_ms.max(times.pays_ms).max(times.feed_complete_ms) < f64::MAX);
    }
    assert!(report.returns[0].missed_count > 100);
    let survivor = report.survivor.as_ref().unwrap();
    assert!(survivor.is_stale_checkpoint_applied && survivor.is_byzantine_closed);
    assert!((1_000..1_500).contains(&survivor.payment_count));
    let read_output = |name| std::fs::read_to_string(output_directory.join(name)).unwrap();
    assert_eq!(read_output("report.txt"), report.to_string());
    assert_eq!(read_output("samples.jsonl").lines().count(), report.samples.len());
    assert!(report.samples[0].usage.median_node_memory_bytes > 0 && report.disk.history_bytes > 0);
}
