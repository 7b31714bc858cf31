//! All members but one are killed under load.

use kupari_devnet::{BenchOptions, Load, WorkloadKind, WorkloadOptions, run_bench};
use kupari_types::CutEntry;

use super::*;
use crate::harness::DEPOSIT;

const MEMBER_COUNT: u16 = 7;
const SURVIVOR: u16 = 1;
const BYZANTINE: u16 = 2;
const PAYMENTS_PER_CALL: u64 = 20;

/// Makes every member pay the others as fast as its calls return. Never finishes.
async fn generate_load(cluster: &Cluster) {
    let pay_forever = async |payer: u16| {
        let client = cluster.create_client(payer);
        for call_index in 0.. {
            let create_payment = |index: u64| {
                let payee = (payer + 1 + index as u16 % (MEMBER_COUNT - 1)) % MEMBER_COUNT;
                cluster.create_payment(
                    &format!("{call_index}-{index}"),
                    payee,
                    1 + index + u64::from(payer),
                )
            };
            let payments: Vec<_> = (0..PAYMENTS_PER_CALL).map(create_payment).collect();
            client
                .call(|node| node.submit_payments(&payments, Duration::from_secs(1)))
                .await
                .unwrap();
        }
    };
    futures_util::future::join_all((0..MEMBER_COUNT).map(pay_forever)).await;
}

/// Runs `load`, and kills every member but the survivor after at least `min_duration` of it. Returns
/// a cut from the start of the load, and the sums by payer that the survivor reported as received.
async fn kill_others_under_load(
    cluster: &Cluster,
    load: impl Future<Output = ()>,
    min_duration: Duration,
) -> (Cut, Vec<u64>) {
    let wait_for_received = async |count| {
        let probe = async || {
            Some(cluster.list_received(SURVIVOR).await).filter(|received| received.len() >= count)
        };
        wait_until("the survivor has received payments", probe).await
    };
    let kill_others = async {
        wait_for_received(50).await;
        let stale = read_state(cluster, NodeId::new(BYZANTINE, 0)).cut().clone();
        let count = cluster.list_received(SURVIVOR).await.len() + 500;
        tokio::join!(wait_for_received(count), tokio::time::sleep(min_duration));
        kill_members(
            cluster,
            (0..cluster.member_count() as u16).filter(|&member| member != SURVIVOR),
        );
        stale
    };
    let stale = tokio::select! {
        stale = kill_others => stale,
        () = load => panic!("the load finished before the kill"),
    };
    let mut sums = vec![0; cluster.member_count()];
    for payment in cluster.list_received(SURVIVOR).await {
        sums[cluster.membership().registry.find_account(&payment.payer).unwrap().index()] +=
            payment.amount_minor;
    }
    (stale, sums)
}

/// Asserts that `cut` has every reported payment, and waits until it is the ledger's matured cut.
async fn assert_settled(cluster: &Cluster, cut: &Cut, received_sums: &[u64]) {
    for member in cluster.membership().registry.accounts() {
        assert!(
            cut.get_totals(member).get(AccountId(SURVIVOR.into())) >= received_sums[member.index()]
        );
        let expected = u128::from(DEPOSIT) + cut.get_inflow(member) - cut.get_outflow(member);
        wait_for_account(cluster, member.0 as u16, "settled", |account| {
            account.settled + account.released == expected
        })
        .await;
    }
}

#[tokio::test]
async fn survivor_defeats_a_stale_checkpoint_a_forged_one_and_an_early_close() {
    let cluster = Cluster::start_with(&create_closing_options(MEMBER_COUNT.into())).await;
    attack_survivor(&cluster, generate_load(&cluster), Duration::ZERO).await;
}

#[tokio::test(flavor = "multi_thread")]
#[ignore = "starts 750 processes; run it with --release on 32 cores"]
async fn survivor_of_300_members_at_peak_load_defeats_the_same_attacks() {
    let options = DevnetOptions {
        block_interval: Duration::from_secs(1),
        challenge_window: Some(Duration::from_secs(20)),
        closing_window: Some(Duration::from_secs(40)),
        ..create_options(300)
    };
    let cluster = Cluster::start_with(&options).await;
    // The survivor needs 500 payments, which a member with a low rank would not get in time.
    let workload =
        WorkloadOptions { kind: WorkloadKind::Uniform, ..WorkloadOptions::new(6_000, 2 * TIMEOUT) };
    let options =
        BenchOptions { load: Load::Generated(workload), ..BenchOptions::new(6_000, 2 * TIMEOUT) };
    let load = async { drop(run_bench(&cluster, &options).await.unwrap()) };
    attack_survivor(&cluster, load, Duration::from_secs(30)).await;
}

/// Kills the other members under `load`. The Byzantine member then submits a forged checkpoint and a stale
/// one, and closes its account.
async fn attack_survivor(
    cluster: &Cluster,
    load: impl Future<Output = ()>,
    min_duration: Duration,
) {
    let start = std::time::Instant::now();
    let (stale, received_sums) = kill_others_under_load(cluster, load, min_duration).await;
    println!("killed the other members after {:?}", start.elapsed());
    let byzantine = AccountId(BYZANTINE.into());

    let mut forged = stale.clone();
    let network = load_network(cluster);
    let batch = network.create_batch(&stale, byzantine, &[(AccountId(3), DEPOSIT / 2)]);
    forged.apply_batch(&batch, network.certify(&batch, &[byzantine, AccountId(3)]));
    let result =
        execute_transaction(cluster, BYZANTINE, &create_checkpoint(cluster, &forged)).await;
    assert!(matches!(result, Err(LedgerError::Rejected { .. })), "{result:?}");

    // Nobody tells the survivor to answer.
    let stale_checkpoint = create_checkpoint(cluster, &stale);
    let stale_height = execute_transaction(cluster, BYZANTINE, &stale_checkpoint).await.unwrap();
    let view = wait_for_view(cluster, "the survivor answers", |view| {
        view.checkpoint_height > stale_height
    })
    .await;
    println!("the survivor answered in {} blocks", view.checkpoint_height - stale_height);

    execute_transaction(cluster, BYZANTINE, &Transaction::CloseAccount).await.unwrap();
    let CutEntry { head, .. } = stale.get_entry(byzantine).unwrap();
    let fork = create_lock_transaction(
        cluster,
        Header { outflow: 1, ..head.header().clone() },
        &PaymentList::default(),
    );
    let account = act_until_closed(cluster, BYZANTINE, &[stale_checkpoint, fork]).await;

    let state = read_state(cluster, NodeId::new(SURVIVOR, 0));
    let mut cut = state.cut().clone();
    // The seal has also executed the batch that was in flight.
    if let Some(lock) = state.get_lock(byzantine) {
        cut.apply_batch(lock, load_network(cluster).certify(lock, &[byzantine]));
    }
    let payers = cluster.membership().registry.accounts();
    let sequence_count: u64 = payers.map(|payer| cut.get_next_sequence(payer) - 1).sum();
    println!("the survivor's cut has {sequence_count} sequence numbers");
    assert!(cut.get_outflow(byzantine) > stale.get_outflow(byzantine));
    assert_eq!(account.accepted_outflow, cut.get_outflow(byzantine));
    assert_settled(cluster, &cut, &received_sums).await;
    let client = cluster.create_client(SURVIVOR);
    let balance = client.call(|node| node.get_balance()).await.unwrap();
    wait_for_settled_balance(cluster, SURVIVOR, balance.saved_minor).await;
}

#[tokio::test]
async fn one_stopped_node_settles_from_its_data_directory() {
    let cluster = Cluster::start(MEMBER_COUNT.into()).await;
    let (stale, received_sums) =
        kill_others_under_load(&cluster, generate_load(&cluster), Duration::ZERO).await;
    kill_members(&cluster, [SURVIVOR]);
    execute_transaction(&cluster, BYZANTINE, &create_checkpoint(&cluster, &stale)).await.unwrap();
    let node = NodeId::new(SURVIVOR, 1);
    for command in ["challenge", "settle"] {
        let output =
            run_json_command(&[command, "--config", &get_config_file(&cluster, node)]).await;
        assert!(output.to_string().contains("accepted"), "{output}");
        assert_settled(&cluster, read_state(&cluster, node).cut(), &received_sums).await;
    }
}

#[tokio::test]
async fn one_restarted_node_answers_a_close_without_its_siblings() {
    let options = DevnetOptions {
        closing_window: Some(Duration::from_secs(15)),
        ..create_closing_options(MEMBER_COUNT.into())
    };
    let cluster = Cluster::start_with(&options).await;
    let (_, received_sums) =
        kill_others_under_load(&cluster, generate_load(&cluster), Duration::ZERO).await;
    kill_members(&cluster, [SURVIVOR]);
    let node = NodeId::new(SURVIVOR, 1);
    let cut = read_state(&cluster, node).cut().clone();
    cluster.restart(&[node]).await.unwrap();
    execute_transaction(&cluster, BYZANTINE, &Transaction::CloseAccount).await.unwrap();
    assert_settled(&cluster, &cut, &received_sums).await;
}

#[tokio::test]
async fn close_keeps_the_saved_payments_of_a_member_while_every_node_is_down() {
    let cluster = Cluster::start_with(&create_closing_options(4)).await;
    cluster.pay("last", 0, 1, 600).await;
    kill_members(&cluster, [2, 3]);
    let (client, payment) = (cluster.create_client(0), cluster.create_payment("pending", 1, 50));
    client.call(|node| node.submit_payment(&payment, Duration::ZERO)).await.unwrap();
    let node = NodeId::new(0, 0);
    let probe = async || {
        (read_state(&cluster, node).get_lock(AccountId(0))?.header().outflow == 650).then_some(())
    };
    wait_until("the payer has locked its pending batch", probe).await;
    kill_members(&cluster, [0, 1]);
    run_json_command(&["close", "--config", &get_config_file(&cluster, node), "--yes"]).await;
    let account = wait_for_account(&cluster, 0, "released", |account| account.released > 0).await;
    assert_eq!(account.released, u128::from(DEPOSIT - 650));
}
