//! A member returns after its peers have stopped retaining the batches that it missed.

use kupari_client::api::MemberStatus;

use crate::harness::{Cluster, wait_until};
use crate::scenario::{MEMBER, create_uniform_options, test_two_and_three_nodes};

test_two_and_three_nodes!(
    returning_member_merges_a_cut_and_fills_its_feed_in_order,
    returning_member_pays_while_an_offline_payer_delays_its_feed,
);

/// From one payer.
const MISSED_PAYMENT_COUNT: usize = 40;
/// A batch counts as more than 600 bytes, so a leader retains fewer than 14.
const RETAINED_BATCH_BYTES: usize = 8 << 10;
/// Each wait for payments spans two batches.
const OVERFLOW_WAIT_COUNT: usize = 8;
/// The line that a node logs when it takes heads without their batches.
const MERGE_MESSAGE: &str = "merged a peer's cut";

async fn start_with_short_retention(replica_count: u8) -> Cluster {
    let cluster = Cluster::create(&create_uniform_options(4, replica_count)).await;
    for node in cluster.list_nodes() {
        cluster
            .edit_config(node, |config| config.retained_batch_bytes = Some(RETAINED_BATCH_BYTES));
    }
    cluster.up().await.unwrap();
    cluster
}

/// Kills the member, and waits until its peers, which keep running, have evicted batches that were
/// certified since.
async fn outlast_retention(cluster: &Cluster) {
    cluster.wait_for_payments(MEMBER).await;
    cluster.kill(&cluster.list_member_nodes(MEMBER)).unwrap();
    let count_payments = async || {
        let payments = cluster.list_saved(1).await;
        payments.iter().filter(|payment| payment.payee == cluster.get_name(MEMBER)).count()
    };
    let expected_count = count_payments().await + MISSED_PAYMENT_COUNT;
    for _ in 0..OVERFLOW_WAIT_COUNT {
        cluster.wait_for_payments(1).await;
    }
    let has_missed = async || (count_payments().await >= expected_count).then_some(());
    wait_until("member 1 has paid the absent member", has_missed).await;
}

fn count_merges(cluster: &Cluster) -> usize {
    let count_lines = |node| {
        let log = std::fs::read_to_string(cluster.get_process(node).get_log_file()).unwrap();
        log.matches(MERGE_MESSAGE).count()
    };
    cluster.list_member_nodes(MEMBER).into_iter().map(count_lines).sum()
}

async fn returning_member_merges_a_cut_and_fills_its_feed_in_order(replica_count: u8) {
    let cluster = start_with_short_retention(replica_count).await;
    let scenario = async || {
        outlast_retention(&cluster).await;
        let merge_count = count_merges(&cluster);
        cluster.restart(&cluster.list_member_nodes(MEMBER)).await.unwrap();
        cluster.wait_for_payments(MEMBER).await;
        assert!(count_merges(&cluster) > merge_count);
        // Without member 3, the quorum needs the endorsements of the one that returned.
        cluster.partition_members(&[&[3]]);
        cluster.wait_for_payments(1).await;
        cluster.heal().unwrap();
    };
    cluster.run_under_load(scenario).await;
    cluster.assert_feeds_agree().await;
}

async fn returning_member_pays_while_an_offline_payer_delays_its_feed(replica_count: u8) {
    let cluster = start_with_short_retention(replica_count).await;
    let payer_nodes = cluster.list_member_nodes(1);
    let scenario = async || {
        outlast_retention(&cluster).await;
        cluster.kill(&payer_nodes).unwrap();
        cluster.restart(&cluster.list_member_nodes(MEMBER)).await.unwrap();
        let lacks_one_feed =
            |status: &MemberStatus| status.accepting && status.incomplete_feed_count == 1;
        cluster.wait_for_member_status(MEMBER, "lacks one feed", lacks_one_feed).await;
        // The next leader must know what is still missing.
        let leader = cluster.wait_until_in_sync(MEMBER).await;
        cluster.restart(&[leader]).await.unwrap();
        cluster.wait_for_payments(MEMBER).await;
        cluster.wait_for_member_status(MEMBER, "still lacks one feed", lacks_one_feed).await;
        cluster.restart_and_wait(&payer_nodes).await;
    };
    cluster.run_under_load(scenario).await;
    cluster.assert_feeds_agree().await;
}
