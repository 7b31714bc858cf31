//! A short run of `kupari fault-test`, with one fault of each kind.

use kupari_devnet::FaultKind;
use serde_json::Value;
use tempfile::TempDir;

use crate::harness::{acquire_cluster_slot, expect_success, run_kupari};

#[tokio::test]
async fn promises_hold_under_every_kind_of_fault() {
    let _slot = acquire_cluster_slot().await;
    let mut directory = TempDir::with_prefix_in("cluster-", env!("CARGO_TARGET_TMPDIR")).unwrap();
    directory.disable_cleanup(true);
    let arguments = format!(
        "fault-test --json --seed 1 --clients 3 --fault-count {} --directory",
        FaultKind::list_defaults().len()
    );
    let output = run_kupari(arguments.split(' ').chain(directory.path().to_str())).await;
    println!("{}", String::from_utf8_lossy(&output.stdout));
    let report: Value = serde_json::from_str(&expect_success(output)).unwrap();
    // Without these, the checks would have had nothing to check.
    for name in [
        "answers replayed",
        "answers id_conflict",
        "answers unknown",
        "events payment.received",
        "events payment.cancelled",
        "events member.rolled_back",
        "balances",
        "statements",
    ] {
        assert!(report["counts"][name].as_u64() > Some(0), "the run has no {name}");
    }
    directory.disable_cleanup(false);
}

#[tokio::test]
async fn promises_hold_while_members_join_leave_and_replace_their_keys() {
    let _slot = acquire_cluster_slot().await;
    let mut directory = TempDir::with_prefix_in("cluster-", env!("CARGO_TARGET_TMPDIR")).unwrap();
    directory.disable_cleanup(true);
    let arguments = "fault-test --seed 1 --clients 3 --fault-count 4 --faults \
                     rotate-keys,change-committee,change-committee-without-member,restore-member --directory";
    expect_success(run_kupari(arguments.split(' ').chain(directory.path().to_str())).await);
    directory.disable_cleanup(false);
}

#[tokio::test]
async fn promises_hold_for_light_accounts() {
    let _slot = acquire_cluster_slot().await;
    let mut directory = TempDir::with_prefix_in("cluster-", env!("CARGO_TARGET_TMPDIR")).unwrap();
    directory.disable_cleanup(true);
    let arguments = "fault-test --seed 1 --clients 2 --light-accounts 2 --fault-count 6 --faults \
                     kill-member,kill-all,kill-node-of-each-member,wipe-node,wipe-member,restore-member --directory";
    expect_success(run_kupari(arguments.split(' ').chain(directory.path().to_str())).await);
    directory.disable_cleanup(false);
}
