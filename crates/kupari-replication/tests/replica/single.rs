//! A member with one node.

use crate::cluster::Cluster;

#[test]
fn commits_only_what_is_durable_and_confirms_rounds_without_the_disk() {
    let mut cluster = Cluster::start(1);
    assert!(cluster.get_replica(0).get_status().is_sole_writer);
    cluster.nodes[0].is_disk_stalled = true;
    let position = cluster.append(0, 1);
    cluster.run_for(30_000);
    assert!(!cluster.checker.is_committed(position));

    let round = cluster.get_process(0).replica.request_round();
    cluster.run_step();
    assert_eq!(cluster.get_replica(0).get_confirmed_round(), round);

    cluster.nodes[0].is_disk_stalled = false;
    cluster.run_step();
    assert!(cluster.checker.is_committed(position));
}

#[test]
fn every_restart_is_a_recovery() {
    let mut cluster = Cluster::start(1);
    let position = cluster.commit(0, 1);
    cluster.restart(0);
    cluster.wait_for_sync(100);
    assert!(cluster.checker.is_committed(position));
    assert_eq!(cluster.checker.recovery_count, 2);
}
