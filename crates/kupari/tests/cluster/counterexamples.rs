//! Schedules that each break a plausible variant of the protocol, against a real cheating peer and
//! under load. `internals/testing.md` lists them.

use std::sync::Arc;
use std::time::Duration;

use kupari_client::Sender;
use kupari_client::api::{MemberStatus, Status};
use kupari_devnet::{Answers, Coalition, DevnetOptions, NodeId};
use kupari_types::ledger::{FraudProof, Transaction};
use kupari_types::{AccountId, Batch, MAX_BATCH_PAYMENTS};

use crate::harness::{Cluster, DEPOSIT, TIMEOUT, wait_until};
use crate::retrying_load::{MAX_ROW_AMOUNT, RetryingLoad};
use crate::scenario::{MEMBER, create_uniform_options, test_two_and_three_nodes};

test_two_and_three_nodes!(
    certificate_shown_only_to_its_payee_settles_after_the_endorsers_restart,
    header_with_too_few_locks_for_a_quorum_is_finished_after_recovery,
    skip_over_a_privately_certified_header_is_never_certified,
    batch_in_a_second_late_bundle_is_endorsed_but_its_conflicting_header_is_not,
    backup_with_a_pending_skip_gets_nobody_slashed,
);

/// The Byzantine member among 4 members.
const BYZANTINE: u16 = 3;
const HONEST_MEMBERS: [u16; 3] = [0, 1, 2];
/// Leaves each honest member with the Byzantine member alone, so that none can finish or announce a batch.
const ISOLATED_SIDES: [&[u16]; 3] = [&[0], &[1], &[2]];
const CAPTURED_ID: &str = "captured";
/// Larger than any row of the load, so that it identifies its batch.
const CAPTURED_AMOUNT: u64 = MAX_ROW_AMOUNT + 77;

/// Starts a cluster whose last member is the Byzantine member.
async fn start_with_byzantine_member(member_count: u16, replica_count: u8) -> (Cluster, Coalition) {
    let options = DevnetOptions {
        external_members: vec![member_count - 1],
        ..create_uniform_options(member_count.into(), replica_count)
    };
    let cluster = Cluster::start_with(&options).await;
    let byzantine = Coalition::start(&cluster).await.unwrap();
    (cluster, byzantine)
}

/// Partitions the members, and waits until each reaches only its side and the Byzantine member.
async fn isolate_members(cluster: &Cluster, sides: &[&[u16]]) {
    cluster.partition_members(sides);
    for side in sides {
        let is_isolated =
            |status: &MemberStatus| usize::from(status.connected_member_count) == side.len() + 1;
        for &member in *side {
            cluster.wait_for_member_status(member, "is isolated", is_isolated).await;
        }
    }
}

/// Isolates `sides`, so that the member reaches no quorum, and has it sign a payment. Returns the
/// batch as the Byzantine member got it, once the load has queued more payments behind it.
async fn capture_payment(
    cluster: &Cluster,
    load: &RetryingLoad<'_>,
    byzantine: &Coalition,
    sides: &[&[u16]],
) -> Arc<Batch> {
    let pause = load.drain(MEMBER).await;
    isolate_members(cluster, sides).await;
    let request = cluster.create_payment(CAPTURED_ID, 1, CAPTURED_AMOUNT);
    let client = cluster.create_node_client(cluster.find_leader(MEMBER).await.unwrap());
    // A sole writer signs the payment too, but acknowledges nothing without a quorum.
    let is_acknowledged = client.submit_payment(&request, Duration::ZERO).await.is_ok();
    assert_eq!(is_acknowledged, cluster.find_sole_writer(MEMBER).await.is_none());
    let is_payment = |batch: &Arc<Batch>| {
        batch.payments().iter().any(|payment| payment.amount == CAPTURED_AMOUNT)
    };
    let probe = async || byzantine.list_batches(MEMBER).into_iter().find(is_payment);
    let batch = wait_until("the cheater holds the signed batch", probe).await;
    drop(pause);
    cluster.wait_for_member_status(MEMBER, "has a queue", |status| status.queued_count > 0).await;
    batch
}

async fn wait_for_byzantine_payment(cluster: &Cluster, payee: u16) {
    wait_until("the cheater's payment arrives", async || {
        let mut payments = cluster.list_received(payee).await.into_iter();
        payments.find(|payment| payment.payer == cluster.get_name(BYZANTINE))
    })
    .await;
}

/// Asserts that exactly `members` refused, each naming `conflicting` as the conflict.
fn assert_refused_for(answers: &Answers, members: &[u16], conflicting: &Batch) {
    assert_eq!(answers.objections.keys().copied().collect::<Vec<_>>(), members);
    for objections in answers.objections.values() {
        assert_eq!(objections[0].conflict.as_ref(), Some(conflicting.signed()));
    }
}

/// The payee then loses its disks too, so that only the endorsers' locks hold the batch.
async fn certificate_shown_only_to_its_payee_settles_after_the_endorsers_restart(
    replica_count: u8,
) {
    let (cluster, mut byzantine) = start_with_byzantine_member(4, replica_count).await;
    let scenario = async |load: &RetryingLoad| {
        let pause = load.drain(2).await;
        isolate_members(&cluster, &ISOLATED_SIDES).await;
        drop(pause);
        let batch = byzantine.sign_payment(2, 500).await.unwrap();
        let answers = byzantine.collect_answers(vec![batch], &[0, 1]).await.unwrap();
        answers.certificate.verify(cluster.membership()).unwrap();
        byzantine.send_certificate(&answers, &[2]).await.unwrap();
        wait_for_byzantine_payment(&cluster, 2).await;
        load.expect_byzantine_payment(2, 500);
        drop(byzantine);

        cluster.kill_all().unwrap();
        cluster.wipe(&cluster.list_member_nodes(2)).unwrap();
        cluster.heal().unwrap();
        cluster.restart_ledger().await.unwrap();
        cluster
            .restart(&[0, 1].map(|member| cluster.list_member_nodes(member)).concat())
            .await
            .unwrap();
        cluster.restart_without_abstention(2).await;
        cluster.up().await.unwrap();
        cluster.settle_balance(2, BYZANTINE, (DEPOSIT - 500).into()).await;
    };
    cluster.run_under_retrying_load(scenario).await;
}

/// Only for a pair: no node of a three-node member writes alone. The next test rolls back a whole three-node member.
#[tokio::test]
async fn lone_node_that_forgets_a_hidden_header_is_not_slashed() {
    let (cluster, mut byzantine) = start_with_byzantine_member(4, 2).await;
    let scenario = async |load: &RetryingLoad| {
        let node = cluster.wait_until_in_sync(MEMBER).await;
        cluster.kill(&cluster.list_siblings(node)).unwrap();
        cluster.pay("alone", MEMBER, 1, 5).await;
        // A batch that was built before the takeover is saved ahead of the new term's skip.
        cluster.wait_until_ready(&[node], TIMEOUT).await.unwrap();
        assert_eq!(cluster.find_sole_writer(MEMBER).await, Some(node));
        cluster.copy_disks(&[node]);
        cluster.wait_for_payments(MEMBER).await;
        forget_hidden_header(&cluster, load, &mut byzantine, &[node]).await;
    };
    cluster.run_under_retrying_load(scenario).await;
    cluster.assert_no_double_spend(&byzantine).await;
}

async fn backup_with_a_pending_skip_gets_nobody_slashed(replica_count: u8) {
    let (cluster, mut byzantine) = start_with_byzantine_member(4, replica_count).await;
    let nodes = cluster.list_member_nodes(MEMBER);
    let scenario = async |load: &RetryingLoad| {
        let pause = load.drain(MEMBER).await;
        isolate_members(&cluster, &[&[0], &[1, 2]]).await;
        let last_index = byzantine.list_batches(MEMBER).pop().unwrap().header().index;
        // Without a quorum, a pair gets a new leader only from an election between its two voters.
        let leader = cluster.wait_until_in_sync(MEMBER).await;
        cluster.pause(&cluster.list_siblings(leader)).unwrap();
        let has_resigned = |status: &Status| status.node.as_ref().is_some_and(|node| !node.leading);
        cluster.wait_for_status(leader, "steps down", has_resigned).await;
        cluster.resume(&cluster.list_siblings(leader)).unwrap();
        let is_new_skip =
            |batch: &Arc<Batch>| batch.header().is_skip() && batch.header().index > last_index;
        let probe = async || byzantine.list_batches(MEMBER).pop().filter(is_new_skip);
        let skip = wait_until("the new leader signs its skip", probe).await;
        drop(pause);
        cluster.wait_until_in_sync(MEMBER).await;
        cluster
            .wait_for_member_status(MEMBER, "has a queue", |status| status.queued_count > 0)
            .await;
        cluster.copy_disks(&nodes);
        cluster.heal().unwrap();
        cluster.wait_for_payments(MEMBER).await;
        let hidden = forget_hidden_header(&cluster, load, &mut byzantine, &nodes).await;
        assert!(hidden.header().index > skip.header().index);
    };
    cluster.run_under_retrying_load(scenario).await;
    cluster.assert_no_double_spend(&byzantine).await;
}

/// Lets the member sign a header that only the Byzantine member sees, rolls `nodes` back, and pays on. The
/// Byzantine member then uses the header in every way that it can. Returns it.
async fn forget_hidden_header(
    cluster: &Cluster,
    load: &RetryingLoad<'_>,
    byzantine: &mut Coalition,
    nodes: &[NodeId],
) -> Arc<Batch> {
    let hidden = capture_payment(cluster, load, byzantine, &[&[0], &[1, 2]]).await;
    cluster.roll_back_disks(nodes);
    cluster.heal().unwrap();
    cluster.restart_and_wait(nodes).await;
    let payment = cluster.pay("different", MEMBER, 2, 9).await;
    assert!(
        payment.sequence.unwrap() >= hidden.header().first_sequence + MAX_BATCH_PAYMENTS as u64
    );

    let answers = byzantine.collect_answers(vec![hidden.clone()], &HONEST_MEMBERS).await.unwrap();
    assert_eq!(answers.certificate.signers.len(), 1);
    let mut conflicts = byzantine.list_batches(MEMBER);
    conflicts.retain(|batch| batch.header().conflicts_with(hidden.header()));
    assert_eq!(conflicts.iter().map(|batch| batch.header().is_skip()).collect::<Vec<_>>(), [true]);
    let headers = Box::new([hidden.signed().clone(), conflicts[0].signed().clone()]);
    let transaction = Transaction::SubmitFraudProof(FraudProof::DoubleSpend(headers));
    let keys = cluster.read_keys(BYZANTINE).unwrap();
    let sender = Sender::Member(AccountId(BYZANTINE.into()), &keys);
    let error = cluster.ledger().execute_transaction(sender, &transaction, TIMEOUT).await;
    assert!(error.as_ref().is_err_and(|error| !error.is_retryable()), "{error:?}");

    // The client never saw the hidden payment saved, so it retries.
    cluster.pay(CAPTURED_ID, MEMBER, 1, CAPTURED_AMOUNT).await;
    hidden
}

/// With 7 members the quorum is 5. Three locks certify nothing, and block every other header.
async fn header_with_too_few_locks_for_a_quorum_is_finished_after_recovery(replica_count: u8) {
    let (cluster, mut byzantine) = start_with_byzantine_member(7, replica_count).await;
    let nodes = cluster.list_member_nodes(MEMBER);
    let scenario = async |load: &RetryingLoad| {
        let sides: [&[u16]; 5] = [&[0, 1], &[2], &[3], &[4], &[5]];
        let batch = capture_payment(&cluster, load, &byzantine, &sides).await;
        let answers = byzantine.collect_answers(vec![batch.clone()], &[1, 2, 3]).await.unwrap();
        assert!(answers.objections.is_empty());
        drop(byzantine);
        cluster.wipe(&nodes).unwrap();
        cluster.restart(&nodes).await.unwrap();
        cluster.wait_for_reason(nodes[0], "a quorum").await;
        // Each holder of a lock reaches 4 members, so only the payer can finish the header.
        cluster.partition_members(&[&[1], &[2], &[3]]);

        let payment = cluster.pay(CAPTURED_ID, MEMBER, 1, CAPTURED_AMOUNT).await;
        cluster.heal().unwrap();
        assert_eq!(payment.sequence, Some(batch.header().first_sequence));
    };
    cluster.run_under_retrying_load(scenario).await;
}

async fn skip_over_a_privately_certified_header_is_never_certified(replica_count: u8) {
    let (cluster, mut byzantine) = start_with_byzantine_member(4, replica_count).await;
    let scenario = async |load: &RetryingLoad| {
        isolate_members(&cluster, &ISOLATED_SIDES).await;
        let batch = byzantine.sign_payment(2, 500).await.unwrap();
        let hidden = byzantine.collect_answers(vec![batch.clone()], &[0, 1]).await.unwrap();
        hidden.certificate.verify(cluster.membership()).unwrap();
        let skip = byzantine.sign_skip(MAX_BATCH_PAYMENTS as u32);
        let answers = byzantine.collect_answers(vec![skip.clone()], &HONEST_MEMBERS).await.unwrap();
        assert_refused_for(&answers, &[0, 1], &batch);

        // One more endorsement would certify the skip. One endorser restarts; the other forgets all.
        cluster.heal().unwrap();
        cluster.restart_and_wait(&cluster.list_member_nodes(1)).await;
        let pause = load.drain(MEMBER).await;
        cluster.wipe(&cluster.list_member_nodes(MEMBER)).unwrap();
        drop(pause);
        cluster.restart_and_wait(&cluster.list_member_nodes(MEMBER)).await;
        let answers = byzantine.collect_answers(vec![skip], &[0, 1]).await.unwrap();
        assert_eq!(answers.certificate.signers.len(), 1);

        byzantine.send_certificate(&hidden, &[2]).await.unwrap();
        load.expect_byzantine_payment(2, 500);
        cluster.settle_balance(2, BYZANTINE, (DEPOSIT - 500).into()).await;
    };
    cluster.run_under_retrying_load(scenario).await;
}

/// Only for a three-node member. The next test is the nearest case for a pair, which has no majority.
#[tokio::test]
async fn old_disk_and_lagging_node_do_not_form_a_majority() {
    let cluster = Cluster::start_uniform(3).await;
    let scenario = async || {
        cluster.wait_for_payments(MEMBER).await;
        let leader = cluster.wait_until_in_sync(MEMBER).await;
        let [restored, lagging] = cluster.list_siblings(leader)[..] else { unreachable!() };
        cluster.copy_disks(&[restored]);
        cluster.partition_from_siblings(lagging);
        cluster.wait_for_reason(lagging, "to become reachable").await;
        cluster.wait_for_payments(MEMBER).await;
        cluster.kill(&[leader, restored]).unwrap();
        cluster.roll_back_disks(&[restored]);
        cluster.heal().unwrap();
        cluster.restart(&[restored]).await.unwrap();
        assert_nodes_wait_for(&cluster, leader).await;
        cluster.restart(&[leader]).await.unwrap();
        cluster.wait_for_payments(MEMBER).await;
    };
    cluster.run_under_load(scenario).await;
    cluster.assert_feeds_agree().await;
}

#[tokio::test]
async fn excluded_node_of_a_pair_does_not_replace_the_node_that_wrote_alone() {
    let cluster = Cluster::start_uniform(2).await;
    let scenario = async || {
        cluster.wait_for_payments(MEMBER).await;
        let node = cluster.wait_until_in_sync(MEMBER).await;
        cluster.partition_from_siblings(node);
        wait_until("one node writes alone", async || cluster.find_sole_writer(MEMBER).await).await;
        let sole_writer = cluster.wait_for_payments(MEMBER).await;
        cluster.kill(&[sole_writer]).unwrap();
        cluster.heal().unwrap();
        assert_nodes_wait_for(&cluster, sole_writer).await;
        cluster.restart(&[sole_writer]).await.unwrap();
        cluster.wait_for_payments(MEMBER).await;
    };
    cluster.run_under_load(scenario).await;
    cluster.assert_feeds_agree().await;
}

/// Asserts that the siblings of the killed `leader`, which alone holds the last writes, serve
/// nothing. The wait outlasts every election timeout.
async fn assert_nodes_wait_for(cluster: &Cluster, leader: NodeId) {
    let reason = format!("node {} to become reachable or be declared lost", leader.replica);
    for delay in [Duration::ZERO, Duration::from_secs(4)] {
        tokio::time::sleep(delay).await;
        for node in cluster.list_siblings(leader) {
            cluster.wait_for_reason(node, &reason).await;
            assert!(cluster.create_node_client(node).get_balance().await.is_err());
        }
    }
}

/// The Byzantine member is the second aggregator, and sends its bundle after the payer has moved on.
async fn batch_in_a_second_late_bundle_is_endorsed_but_its_conflicting_header_is_not(
    replica_count: u8,
) {
    let (cluster, mut byzantine) = start_with_byzantine_member(4, replica_count).await;
    let scenario = async || {
        cluster.wait_for_payments(MEMBER).await;
        let late = byzantine.list_batches(MEMBER).pop().unwrap();
        cluster.wait_for_payments(MEMBER).await;
        assert!(byzantine.list_batches(MEMBER).pop().unwrap().header().index > late.header().index);
        let own = byzantine.sign_payment(1, 500).await.unwrap();
        let bundle = vec![late, own.clone()];
        let answers = byzantine.collect_answers(bundle.clone(), &HONEST_MEMBERS).await.unwrap();
        answers.certificate.verify(cluster.membership()).unwrap();

        // A new leader has no record of the late batch. It refuses that batch only.
        let leader = cluster.wait_until_in_sync(MEMBER).await;
        cluster.restart(&[leader]).await.unwrap();
        cluster.wait_for_payments(MEMBER).await;
        let refusal = byzantine.collect_answers(bundle, &[MEMBER]).await.unwrap();
        let payers: Vec<_> =
            refusal.objections[&MEMBER].iter().map(|objection| objection.payer.0).collect();
        assert_eq!(payers, [u32::from(MEMBER)]);
        // After `finish_delay_ms` the endorsers certify `own` themselves, and no longer endorse it.
        tokio::select! {
            answers = byzantine.collect_answers(vec![own.clone()], &HONEST_MEMBERS) => {
                byzantine.send_certificate(&answers.unwrap(), &HONEST_MEMBERS).await.unwrap();
            }
            () = wait_for_byzantine_payment(&cluster, 1) => {}
        }
        wait_for_byzantine_payment(&cluster, 1).await;

        let conflicting = byzantine.sign_payment(2, 500).await.unwrap();
        let answers = byzantine.collect_answers(vec![conflicting], &HONEST_MEMBERS).await.unwrap();
        assert_refused_for(&answers, &HONEST_MEMBERS, &own);
    };
    cluster.run_under_load(scenario).await;
    cluster.assert_no_double_spend(&byzantine).await;
}
