//! Machines that fail without closing their connections. Node 0 leads at first.

use crate::cluster::Cluster;
use crate::fitness::run_load;

#[test]
fn member_under_load_replaces_a_dead_machine_in_half_the_election_timeout() {
    for (node_count, dead_node) in [(3, 0), (2, 0), (2, 1)] {
        let mut cluster = Cluster::start(node_count);
        run_load(&mut cluster, 1_000);
        cluster.crash(dead_node);
        cluster.unreachable_nodes.insert(dead_node);
        run_load(&mut cluster, 400);
        cluster.wait_for_leader(1 - dead_node, 100);
    }
}

#[test]
fn stalled_process_on_a_running_machine_is_not_replaced_early() {
    for (node_count, stalled_node) in [(3, 0), (2, 0), (2, 1)] {
        let mut cluster = Cluster::start(node_count);
        run_load(&mut cluster, 1_000);
        cluster.nodes[stalled_node].is_paused = true;
        run_load(&mut cluster, 800);
        cluster.nodes[stalled_node].is_paused = false;
        run_load(&mut cluster, 2_000);
        assert_eq!(cluster.checker.term_count, 1);
    }
}

#[test]
fn link_that_has_delayed_a_message_causes_no_failover_by_losing_probes() {
    let mut cluster = Cluster::start(3);
    cluster.unreachable_nodes.insert(0);
    for stall_ms in [300, 800, 800] {
        run_load(&mut cluster, 1_000);
        cluster.nodes[0].is_paused = true;
        cluster.run_for(stall_ms);
        cluster.nodes[0].is_paused = false;
    }
    run_load(&mut cluster, 11_000);
    assert_eq!(cluster.checker.term_count, 1);

    cluster.crash(0);
    cluster.wait_for_leader(1, 500);
}

#[test]
fn idle_pair_waits_for_its_unreachable_leader() {
    let mut cluster = Cluster::start(2);
    cluster.run_for(2_000);
    cluster.crash(0);
    cluster.unreachable_nodes.insert(0);
    cluster.run_for(4_000);
    assert_eq!(cluster.checker.term_count, 1);
}

#[test]
fn pair_under_load_replaces_a_dead_machine_without_a_client_while_probes_are_suspended() {
    let mut cluster = Cluster::start(2);
    cluster.nodes[0].is_paused = true;
    cluster.run_for(500);
    cluster.nodes[0].is_paused = false;
    run_load(&mut cluster, 1_000);
    cluster.crash(0);
    cluster.unreachable_nodes.insert(0);
    cluster.run_for(800);
    assert_eq!(cluster.checker.term_count, 1);
    cluster.wait_for_leader(1, 500);
}
