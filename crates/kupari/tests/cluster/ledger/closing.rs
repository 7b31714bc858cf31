//! A payer closes its account while the certificate of its last payment is hidden.

use kupari_client::api::ReceiptDocument;
use kupari_types::{Head, Receipt};

use super::*;
use crate::harness::DEPOSIT;

const BYZANTINE: u16 = 0;
const ENDORSERS: [u16; 3] = [1, 2, 3];
const PAYEE: u16 = 4;
const BYSTANDER: u16 = 5;
const ACCOMPLICE: u16 = 6;
const EARLIER_AMOUNT: u64 = 100;
const INFLOW: u64 = 800;
/// More than the deposit, so it depends on `INFLOW`, which is not settled yet.
const HIDDEN_AMOUNT: u64 = DEPOSIT + 500;
const PAYEE_BALANCE: u64 = DEPOSIT + EARLIER_AMOUNT + HIDDEN_AMOUNT;
const RELEASABLE: u64 = DEPOSIT + INFLOW - EARLIER_AMOUNT - HIDDEN_AMOUNT;

struct HiddenPayment {
    /// The endorsers' cut.
    cut: Cut,
    batch: Arc<Batch>,
    head: Arc<Head>,
}

/// Gets real nodes to endorse a payment that is one vote short of the quorum, and adds the
/// accomplice's vote in private. The endorsers are then restarted, and the Byzantine member closes.
async fn hide_payment_and_close(cluster: &Cluster) -> HiddenPayment {
    cluster.pay("earlier", BYZANTINE, PAYEE, EARLIER_AMOUNT).await;
    cluster.pay("inflow", ENDORSERS[0], BYZANTINE, INFLOW).await;
    let probe = async || (cluster.list_received(BYZANTINE).await.len() == 1).then_some(());
    wait_until("the cheater has its inflow", probe).await;
    kill_members(cluster, [PAYEE, BYSTANDER, ACCOMPLICE]);
    let (client, payment) =
        (cluster.create_client(BYZANTINE), cluster.create_payment("hidden", PAYEE, HIDDEN_AMOUNT));
    client.call(|node| node.submit_payment(&payment, Duration::ZERO)).await.unwrap();
    let find_lock = |member| {
        let state = read_state(cluster, NodeId::new(member, 0));
        let batch = state.get_lock(AccountId(BYZANTINE.into()))?.clone();
        (batch.header().outflow > HIDDEN_AMOUNT.into()).then(|| (state.cut().clone(), batch))
    };
    let probe = async || ENDORSERS.into_iter().map(find_lock).collect::<Option<Vec<_>>>()?.pop();
    let (cut, batch) = wait_until("every endorser has locked the payment", probe).await;
    kill_members(cluster, [BYZANTINE]);
    // BLS is deterministic, so an endorser's key gives the endorsement that its lock permits.
    let signers: Vec<_> =
        [BYZANTINE, ACCOMPLICE].into_iter().chain(ENDORSERS).map(AccountId::from).collect();
    let head = load_network(cluster).certify(&batch, &signers);
    cluster.restart(&kill_members(cluster, ENDORSERS)).await.unwrap();
    execute_transaction(cluster, BYZANTINE, &Transaction::CloseAccount).await.unwrap();
    HiddenPayment { cut, batch, head }
}

async fn assert_payee_is_paid(cluster: &Cluster) {
    wait_for_settled_balance(cluster, PAYEE, PAYEE_BALANCE).await;
    let view = cluster.ledger().get_view().await.unwrap();
    let account = view.get_account(AccountId(BYZANTINE.into()));
    assert_eq!((account.withdrawn, account.settled), (RELEASABLE.into(), 0));
    assert_eq!(view.get_account(AccountId(ACCOMPLICE.into())).settled, DEPOSIT.into());
}

#[tokio::test]
async fn moved_total_old_fork_and_decoy_do_not_rob_the_offline_payee() {
    let cluster = Cluster::start_with(&create_closing_options(7)).await;
    let hidden = hide_payment_and_close(&cluster).await;
    let header = hidden.batch.header();
    let empty_cut = Cut::new(cluster.membership());
    let moved = load_network(&cluster).create_batch(
        &empty_cut,
        header.payer,
        &[(AccountId(ACCOMPLICE.into()), EARLIER_AMOUNT + 1)],
    );
    let Header { totals_digest, outflow, .. } = *moved.header();
    let false_locks = [
        Header { totals_digest, outflow, ..header.clone() },
        Header { index: header.index - 1, outflow: 1, ..header.clone() },
        Header { index: header.index + 1_000, outflow: 1, ..header.clone() },
    ];
    let transactions = false_locks
        .map(|header| create_lock_transaction(&cluster, header, hidden.batch.payments()));
    let account = act_until_closed(&cluster, BYZANTINE, &transactions).await;
    assert!(
        account.accepted_outflow == header.outflow && account.withdrawn <= RELEASABLE.into(),
        "{account:?}"
    );

    // The payee returns after the window, with the receipt that the Byzantine member showed it.
    let returning = [PAYEE, BYSTANDER].map(|member| cluster.list_member_nodes(member)).concat();
    cluster.restart_and_wait(&returning).await;
    let receipt =
        Receipt::new(hidden.head.as_ref().clone(), &hidden.batch, AccountId(PAYEE.into())).unwrap();
    let document = ReceiptDocument::new(cluster.membership(), &receipt, header.first_sequence);
    let path = cluster.directory().join("receipt.json");
    kupari_files::write_json(&path, &document.unwrap()).unwrap();
    run_json_as_member(&cluster, PAYEE, &["receipt", "import", path.to_str().unwrap()]).await;
    let client = cluster.create_client(PAYEE);
    let probe = async || {
        let balance = client.call(|node| node.get_balance()).await.unwrap();
        (balance.saved_minor == PAYEE_BALANCE.into()).then_some(())
    };
    wait_until("the payee has saved the hidden payment", probe).await;
    run_json_as_member(&cluster, PAYEE, &["settle"]).await;
    assert_payee_is_paid(&cluster).await;
}

#[tokio::test]
async fn unfunded_header_and_late_inflow_do_not_keep_the_hidden_payment_out() {
    // The inflow matures only after the closing window.
    let challenge_window = Some(Duration::from_secs(12));
    let cluster =
        Cluster::start_with(&DevnetOptions { challenge_window, ..create_closing_options(7) }).await;
    let HiddenPayment { mut cut, batch, head } = hide_payment_and_close(&cluster).await;
    wait_for_account(&cluster, BYZANTINE, "paid its late inflow", |account| account.withdrawn > 0)
        .await;
    let account = wait_for_account(&cluster, BYZANTINE, "sealed", |account| {
        account.accepted_outflow == batch.header().outflow
    })
    .await;
    assert_eq!(account.withdrawn, RELEASABLE.into());

    let unfunded = Header { outflow: u128::MAX, ..batch.header().clone() };
    execute_transaction(
        &cluster,
        BYZANTINE,
        &create_lock_transaction(&cluster, unfunded, batch.payments()),
    )
    .await
    .unwrap();
    cut.apply_batch(&batch, head);
    execute_transaction(&cluster, PAYEE, &create_checkpoint(&cluster, &cut)).await.unwrap();
    assert_payee_is_paid(&cluster).await;
}

/// No endorser reaches the ledger for a whole closing window, which the fault model excludes.
#[tokio::test]
async fn members_follow_the_ledger_after_a_seal_has_omitted_a_payment_that_they_applied() {
    let (payer, payee) = (ENDORSERS[1], ENDORSERS[2]);
    let cluster = Cluster::start_with(&create_closing_options(4)).await;
    cluster.pay("omitted", BYZANTINE, ENDORSERS[0], EARLIER_AMOUNT).await;
    cluster.kill(&cluster.list_nodes()).unwrap();
    execute_transaction(&cluster, BYZANTINE, &Transaction::CloseAccount).await.unwrap();
    let account = wait_for_account(&cluster, BYZANTINE, "released", |it| it.released > 0).await;
    assert_eq!(account.released, DEPOSIT.into());

    // A member whose view stayed behind would endorse nothing, and three are the quorum.
    cluster
        .restart(&ENDORSERS.map(|member| cluster.list_member_nodes(member)).concat())
        .await
        .unwrap();
    cluster.pay("later", payer, payee, 5).await;
    // The command names the payer of the omitted payment if this node had applied that, and has noticed.
    let output = cluster.run_as_member(payee, "settle").await;
    let error = String::from_utf8_lossy(&output.stderr);
    let is_omission_reported = error.contains("saved payments of member-0 cannot settle");
    assert!(output.status.success() || is_omission_reported, "{error}");
    wait_for_settled_balance(&cluster, payee, DEPOSIT + 5).await;
}
