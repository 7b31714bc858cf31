//! Storage faults, backup and restore under load, for a three-node and a two-node member.
//!
//! Each fault hits every node of the member in turn, so the leader is among them, and the member's
//! data survives only if each node was really repaired before the next one fails.

#[cfg(target_os = "linux")]
mod archive;
mod backup;
mod commands;
#[cfg(target_os = "linux")]
mod disk_errors;
mod file_damage;
mod partial_history;
mod removal;

use std::time::Duration;

use kupari_client::api::NewPayment;
use kupari_devnet::NodeId;
use kupari_node::storage::read_stored_log;
use kupari_protocol::MemberState;
use rand::SeedableRng;
use rand::distr::{Alphanumeric, SampleString};
use rand::rngs::StdRng;

use crate::harness::{Cluster, wait_until};

const THREE_NODE_MEMBER: u16 = 0;
const TWO_NODE_MEMBER: u16 = 1;
const PAYEE: u16 = 2;

/// A cluster in which one member has history that its logs can no longer recreate.
struct Scenario {
    cluster: Cluster,
    member: u16,
    early_payments: Vec<NewPayment>,
}

impl Scenario {
    /// Pays from `member` until each of its nodes has a snapshot that refers to some history.
    async fn start(member: u16) -> Self {
        let cluster = Cluster::start(4).await;
        let mut scenario = Self { cluster, member, early_payments: Vec::new() };
        while !scenario.list_nodes().into_iter().all(|node| scenario.has_snapshot(node)) {
            assert!(scenario.early_payments.len() < 200_000, "the nodes took no snapshot");
            scenario.add_early_payments().await;
        }
        scenario
    }

    fn has_snapshot(&self, node: NodeId) -> bool {
        let (_, stored) =
            read_stored_log(&self.cluster.get_process(node).get_data_directory()).unwrap();
        stored
            .snapshot
            .is_some_and(|snapshot| MemberState::read_history_end(&snapshot).unwrap().offset > 0)
    }

    async fn add_early_payments(&mut self) {
        // The history would compress texts that resemble each other.
        let mut rng = StdRng::seed_from_u64(self.early_payments.len() as u64);
        let create_payment = |_| NewPayment {
            reference: Alphanumeric.sample_string(&mut rng, 140),
            ..self.cluster.create_payment(&Alphanumeric.sample_string(&mut rng, 200), PAYEE, 1)
        };
        let payments: Vec<_> = (0..2_000).map(create_payment).collect();
        submit_until_saved(&self.cluster, self.member, &payments).await;
        self.early_payments.extend(payments);
        wait_until_received(&self.cluster, PAYEE, self.early_payments.len()).await;
    }

    fn list_nodes(&self) -> Vec<NodeId> {
        self.cluster.list_member_nodes(self.member)
    }

    /// Runs `faults` while checked load is offered. Then asserts that the member still knows its
    /// early payments, so that repeating them pays nothing.
    async fn run_under_load(&self, faults: impl Future<Output = ()>) {
        let scenario = async || {
            self.cluster.wait_for_payments(self.member).await;
            faults.await;
            self.cluster.wait_for_payments(self.member).await;
        };
        self.cluster.run_under_load(scenario).await;

        let received = self.cluster.list_received(PAYEE).await;
        for payments in self.early_payments.chunks(2_000) {
            submit_until_saved(&self.cluster, self.member, payments).await;
        }
        self.cluster.pay("last", self.member, PAYEE, 7).await;
        let received_count = wait_until("the last payment arrives", async || {
            let received = self.cluster.list_received(PAYEE).await;
            received
                .last()
                .is_some_and(|payment| payment.amount_minor == 7)
                .then_some(received.len())
        });
        assert_eq!(received_count.await, received.len() + 1);
    }
}

/// A payer can see a payment saved before its payee does, and the benchmark's checker would count
/// such a payment as one that nobody sent.
async fn wait_until_received(cluster: &Cluster, payee: u16, expected_count: usize) {
    wait_until(&format!("member {payee} has received {expected_count} payments"), async || {
        (cluster.list_received(payee).await.len() == expected_count).then_some(())
    })
    .await;
}

async fn submit_until_saved(cluster: &Cluster, member: u16, payments: &[NewPayment]) {
    let client = cluster.create_client(member);
    wait_until("the payments are saved", async || {
        let call = client.call(|node| node.submit_payments(payments, Duration::from_secs(1)));
        let mut results = call.await.unwrap().into_iter();
        results.all(|result| result.is_ok_and(|row| row.payment.status.is_saved())).then_some(())
    })
    .await;
}
