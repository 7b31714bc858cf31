//! A payer that fails while it has several uncertified headers.

use std::time::Duration;

use kupari_client::api::{NewPayment, Payment, PaymentStatus};

use crate::harness::{Cluster, wait_until};
use crate::scenario::MEMBER;

const PAYEE: u16 = 1;
/// Without these two of the four members, no quorum answers.
const PAUSED_MEMBERS: [u16; 2] = [2, 3];
const BATCH_COUNT: usize = 2;
/// A window stops growing after a timeout. An attempt that misses it ends after this many polls.
const MAX_POLL_COUNT: usize = 100;

impl Cluster {
    async fn start_four_members(replica_count: u8) -> Self {
        let cluster =
            Self::create(&crate::scenario::create_uniform_options(4, replica_count)).await;
        cluster.up().await.unwrap();
        cluster
    }

    fn set_quorum_paused(&self, is_paused: bool) {
        for nodes in PAUSED_MEMBERS.map(|member| self.list_member_nodes(member)) {
            if is_paused { self.pause(&nodes) } else { self.resume(&nodes) }.unwrap();
        }
    }

    /// Submits `request` until it is pending, which puts it into a later batch than every earlier request.
    async fn submit_until_pending(&self, request: &NewPayment) -> Option<Payment> {
        let client = self.create_client(MEMBER);
        for _ in 0..MAX_POLL_COUNT {
            let submission = client.call(|node| node.submit_payment(request, Duration::ZERO)).await;
            let payment = submission.unwrap().payment;
            if payment.status == PaymentStatus::Pending {
                return Some(payment);
            }
            tokio::time::sleep(Duration::from_millis(10)).await;
        }
        None
    }

    /// Pauses the quorum, and returns one pending payment of each of [`BATCH_COUNT`] batches.
    async fn open_window(&self) -> Vec<Payment> {
        let mut attempt = 0;
        wait_until("the payer has several uncertified batches", async || {
            attempt += 1;
            self.pay(&format!("drain-{attempt}"), MEMBER, PAYEE, 1).await;
            self.set_quorum_paused(true);
            let mut payments = Vec::new();
            for index in 0..BATCH_COUNT {
                let request = self.create_payment(&format!("window-{attempt}-{index}"), PAYEE, 7);
                payments.extend(self.submit_until_pending(&request).await);
            }
            let is_open = payments.len() == BATCH_COUNT;
            self.set_quorum_paused(is_open);
            is_open.then_some(payments)
        })
        .await
    }

    /// Resubmits `payments`, and returns their sequence numbers once each has arrived exactly once.
    async fn finish_payments(&self, payments: &[Payment]) -> Vec<Option<u64>> {
        let mut sequences = Vec::new();
        for payment in payments {
            sequences.push(self.pay(&payment.id, MEMBER, PAYEE, 7).await.sequence);
        }
        self.pay("last", MEMBER, PAYEE, 1).await;
        let ids = wait_until("the payee has the last payment", async || {
            let ids = Vec::from_iter(self.list_received(PAYEE).await.into_iter().map(|it| it.id));
            ids.contains(&Some("last".to_owned())).then_some(ids)
        });
        let ids = ids.await;
        assert!(ids.iter().all(Option::is_some), "{ids:?}");
        for payment in payments {
            assert_eq!(ids.iter().flatten().filter(|id| **id == payment.id).count(), 1, "{ids:?}");
        }
        sequences
    }
}

#[tokio::test]
async fn window_keeps_its_sequence_numbers_through_a_failover_and_a_restart() {
    for is_restart in [false, true] {
        let cluster = Cluster::start_four_members(3).await;
        let payments = cluster.open_window().await;
        let nodes = match is_restart {
            true => cluster.list_member_nodes(MEMBER),
            false => vec![cluster.wait_until_in_sync(MEMBER).await],
        };
        cluster.kill(&nodes).unwrap();
        cluster.set_quorum_paused(false);
        if is_restart {
            cluster.restart_and_wait(&nodes).await;
        }
        let expected = Vec::from_iter(payments.iter().map(|payment| payment.sequence));
        assert_eq!(cluster.finish_payments(&payments).await, expected);
    }
}

#[tokio::test]
async fn window_is_paid_once_after_the_loss_of_every_disk() {
    let cluster = Cluster::start_four_members(1).await;
    let payments = cluster.open_window().await;
    let nodes = cluster.list_member_nodes(MEMBER);
    cluster.wipe(&nodes).unwrap();
    cluster.set_quorum_paused(false);
    cluster.restart_and_wait(&nodes).await;
    cluster.finish_payments(&payments).await;
}
