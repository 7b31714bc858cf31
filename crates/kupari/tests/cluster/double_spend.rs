//! A Byzantine member sends conflicting payments to the two sides of a partition.

use kupari_devnet::{Branch, Coalition, DevnetOptions, Target};
use kupari_types::ledger::api::Status;

use crate::harness::{
    Cluster, DEPOSIT, acquire_cluster_slot, create_options, expect_success, run_kupari, wait_until,
};

const INFLOW: u64 = 700;

/// Splits the honest members into sides of `side_sizes`. The other `colluder_count` members reach
/// both sides and endorse both payments; the first of them is the payer.
async fn check_double_spend(side_sizes: [u16; 2], colluder_count: u16, is_first_saved: bool) {
    let byzantine = side_sizes[0] + side_sizes[1];
    let member_count = byzantine + colluder_count;
    let external_members = (byzantine..member_count).collect();
    let options = DevnetOptions { external_members, ..create_options(member_count.into()) };
    let cluster = Cluster::start_with(&options).await;
    let mut coalition = Coalition::start(&cluster).await.unwrap();
    cluster.pay("to-the-cheater", 1, byzantine, INFLOW).await;

    let audiences = [0..side_sizes[0], side_sizes[0]..byzantine];
    let sides = audiences.clone().map(|members| members.map(Target::Member).collect());
    cluster.partition(&sides).unwrap();
    let branches = audiences.map(|members| Branch {
        payee: members.start,
        amount: DEPOSIT,
        audience: members.collect(),
    });
    let signer_counts = coalition.double_spend(&branches).await.unwrap();
    assert_eq!(signer_counts, side_sizes.map(|size| usize::from(size + colluder_count)));
    if is_first_saved {
        wait_until("the first payment arrives", async || cluster.list_received(0).await.pop())
            .await;
    }

    cluster.heal().unwrap();
    let get_accounts = async || cluster.ledger().get_accounts().await.unwrap().data;
    let is_slashed = async || {
        (get_accounts().await[usize::from(byzantine)].status == Status::Slashed).then_some(())
    };
    wait_until("the cheater is slashed", is_slashed).await;

    // The honest members go on without the coalition, and one of them settles.
    drop(coalition);
    cluster.pay("afterwards", 1, 0, 1).await;
    let paid = if is_first_saved { DEPOSIT } else { 0 };
    let mut expected = vec![DEPOSIT; member_count.into()];
    (expected[0], expected[1]) = (DEPOSIT + paid + 1, DEPOSIT - INFLOW - 1);
    // The seal releases the rest, and reserves the deposit unless a certificate decides the fork.
    expected[usize::from(byzantine)] = DEPOSIT - paid;
    cluster.create_client(1).call(|node| node.request_settlement()).await.unwrap();
    let accounts = wait_until("every saved payment settles", async || {
        let accounts = get_accounts().await;
        accounts
            .iter()
            .map(|account| account.settled_minor as u64)
            .eq(expected.iter().copied())
            .then_some(accounts)
    })
    .await;
    assert!(accounts[..byzantine.into()].iter().all(|account| account.status == Status::Active));
    assert_eq!(accounts[usize::from(byzantine)].bond_minor, 0);
    let client = cluster.create_client(0);
    let count_conflicts = async || {
        client.nodes()[0].get_status().await.ok()?.node.filter(|node| node.conflict_count > 0)
    };
    wait_until("the status counts the conflict", count_conflicts).await;
    assert_eq!(cluster.list_received(branches[1].payee).await, []);
}

#[tokio::test]
async fn even_split_without_colluders_saves_neither() {
    check_double_spend([3, 3], 1, false).await;
}

/// Both payments get 2f + 1 = 5 endorsements, but the quorum of 8 members is 6.
#[tokio::test]
async fn even_split_with_f_colluders_saves_neither() {
    check_double_spend([3, 3], 2, false).await;
}

#[tokio::test]
async fn uneven_split_with_f_colluders_saves_one() {
    check_double_spend([3, 2], 2, true).await;
}

#[tokio::test]
async fn split_with_one_isolated_payee_saves_one() {
    check_double_spend([4, 1], 2, true).await;
}

#[cfg(target_os = "linux")]
#[tokio::test]
async fn byzantine_members_have_no_links_to_each_other() {
    use std::fs;
    use std::process::Stdio;
    use tokio::io::{AsyncBufReadExt, BufReader};

    let options = DevnetOptions {
        external_members: (9..13).collect(),
        replica_count: Some(1),
        ..create_options(13)
    };
    let cluster = Cluster::start_with(&options).await;
    let mut command = tokio::process::Command::new(crate::harness::EXECUTABLE);
    command.args("devnet double-spend --side 0 --delay 1h --directory".split(' '));
    command.arg(cluster.directory()).stderr(Stdio::piped()).kill_on_drop(true);
    let mut child = command.spawn().unwrap();
    let mut lines = BufReader::new(child.stderr.take().unwrap()).lines();
    while !lines.next_line().await.unwrap().unwrap().contains("the cheaters are connected") {}

    let entries = fs::read_dir(format!("/proc/{}/fd", child.id().unwrap())).unwrap();
    let targets = entries.filter_map(|entry| fs::read_link(entry.ok()?.path()).ok());
    let socket_count =
        targets.filter(|target| target.to_string_lossy().starts_with("socket:")).count();
    // 36 links to honest members. Links among the 4 Byzantine members would take 12 more sockets.
    assert!((36..48).contains(&socket_count), "{socket_count}");
}

#[tokio::test]
async fn demo_ends_with_the_byzantine_member_slashed() {
    let _slot = acquire_cluster_slot().await;
    let output = expect_success(run_kupari(["demo"]).await);
    assert!(output.contains("member-3  slashed"), "{output}");
}
