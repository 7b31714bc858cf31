//! Members and the ledger with many light accounts. The test signs for them, and forwards their batches as a member.
//!
//! `KUPARI_LIGHT_ACCOUNTS` and `KUPARI_LIGHT_PAYEES` set their number and the payees of each, for measurements.

use std::time::Instant;

use kupari_client::api::{AccountQuery, EventData, NewPayment, Payment};
use kupari_devnet::ByzantineLinks;
use kupari_node::Setup;
use kupari_node::transport::bind_listener;
use kupari_protocol::message::AggregationMessage;
use kupari_types::Digest;
use kupari_types::ledger::{LightQuery, MAX_OPENINGS_PER_TRANSACTION, OwnerAction, OwnerRequest};

use super::*;
use crate::harness::DEPOSIT;

const GATEWAY: u16 = 0;
const BROKER: u16 = 1;
const VENDOR: u16 = 2;
const SURVIVOR: u16 = 3;
const MEMBER_COUNT: u16 = 7;
/// What the broker pays each firm, which has no deposit.
const FREIGHT: u64 = 1_000;
const FIRMS_PER_WAVE: usize = 1_000;

fn read_setting(name: &str, default: usize) -> usize {
    std::env::var(name).map_or(default, |text| text.parse().unwrap())
}

/// Prints the time of a phase, and the processor time and peak memory so far of the ledger and the survivor.
fn report_phase(cluster: &Cluster, phase: &str, start: &mut Instant) {
    let processes = [cluster.get_ledger_process(), cluster.get_process(NodeId::new(SURVIVOR, 0))];
    let usage = processes.map(|process| {
        let read_file =
            |name| std::fs::read_to_string(format!("/proc/{}/{name}", process.get_pid()?)).ok();
        let (status, stat) = (read_file("status")?, read_file("stat")?);
        let ticks: u64 =
            stat.split(' ').skip(13).take(2).map(|it| it.parse::<u64>().unwrap()).sum();
        let peak = status.lines().find_map(|line| line.strip_prefix("VmHWM:"))?.trim().to_owned();
        Some(format!("{} ms, {peak}", 10 * ticks))
    });
    println!(
        "{phase}: {:?}; ledger and survivor: {usage:?}",
        std::mem::replace(start, Instant::now()).elapsed()
    );
}

async fn open_accounts(cluster: &Cluster, network: &TestNetwork, firms: &[AccountId]) {
    let issuer =
        kupari_files::read_key_file(&cluster.directory().join("ledger/ledger.key")).unwrap();
    for firms in firms.chunks(MAX_OPENINGS_PER_TRANSACTION) {
        let opening = Transaction::OpenLightAccounts(
            firms.iter().map(|&it| network.create_application(it, 0)).collect(),
        );
        cluster
            .ledger()
            .execute_transaction(Sender::Member(AccountId::ISSUER, &issuer), &opening, TIMEOUT)
            .await
            .unwrap();
    }
}

async fn list_names(cluster: &Cluster, prefix: &str, limit: u32) -> Vec<String> {
    let (client, mut names) = (cluster.create_client(BROKER), Vec::new());
    let mut query =
        AccountQuery { prefix: Some(prefix.to_owned()), cursor: None, limit: Some(limit) };
    loop {
        let page = client.call(|node| node.list_accounts(&query)).await.unwrap();
        names.extend(page.data.into_iter().map(|account| account.name));
        query.cursor = page.next_cursor;
        if query.cursor.is_none() {
            return names;
        }
    }
}

async fn get_saved_balance(cluster: &Cluster, member: u16) -> u128 {
    cluster.create_client(member).call(|node| node.get_balance()).await.unwrap().saved_minor
}

async fn pay_every_firm(cluster: &Cluster, firm_count: usize) {
    let create_payment = |index| NewPayment {
        id: format!("freight-{index}"),
        payee: format!("firm-{index}"),
        amount_minor: FREIGHT,
        ..NewPayment::default()
    };
    let (client, payments) =
        (cluster.create_client(BROKER), Vec::from_iter((0..firm_count).map(create_payment)));
    for payments in payments.chunks(1_000) {
        client.call(|node| node.submit_payments(payments, Duration::ZERO)).await.unwrap();
    }
    let expected = u128::from(DEPOSIT - FREIGHT * firm_count as u64);
    wait_until("the broker has paid", async || {
        (get_saved_balance(cluster, BROKER).await == expected).then_some(())
    })
    .await;
}

/// Returns the opening skip of `firm`, and a batch that pays 1 to the vendor and 2 to each of `payees`.
fn sign_batches(
    network: &TestNetwork,
    firm: AccountId,
    payees: impl Iterator<Item = AccountId>,
) -> [Arc<Batch>; 2] {
    let (cut, keys) = (Cut::new(&network.membership), network.get_keys(firm));
    let sign = |header: Header, list| Batch::new(header.sign(&network.membership, &*keys), list);
    let skip = sign(cut.create_skip_header(firm, 0, [0; 16]), PaymentList::default());
    let list = PaymentList::new(payees.map(|payee| (payee, 2)).chain([(VENDOR.into(), 1)]));
    let header =
        cut.get_tip(firm).append_checked([&skip]).create_payment_header(&list, Digest::default());
    [skip, sign(header.unwrap(), list)].map(Arc::new)
}

async fn connect_gateway(cluster: &Cluster) -> ByzantineLinks {
    let setup =
        Setup::load(&cluster.get_process(NodeId::new(GATEWAY, 0)).get_config_file()).unwrap();
    let mut links = ByzantineLinks::new(cluster.membership().clone(), vec![setup.member]);
    let listener = Arc::new(bind_listener(setup.config.peer_listen_address).unwrap());
    links
        .connect_member(&setup, listener, (1..MEMBER_COUNT).map(AccountId::from).collect())
        .await
        .unwrap();
    links
}

/// Forwards `chains` in waves, each until the vendor has its payments.
async fn forward_batches(cluster: &Cluster, links: &ByzantineLinks, chains: &[[Arc<Batch>; 2]]) {
    let mut expected = u128::from(DEPOSIT);
    for wave in chains.chunks(FIRMS_PER_WAVE) {
        expected += wave.len() as u128;
        let mut sent: Option<Instant> = None;
        wait_until("the vendor has a wave of payments", async || {
            if sent.is_none_or(|sent| sent.elapsed() > Duration::from_secs(3)) {
                sent = Some(Instant::now());
                for batch in wave.iter().flatten() {
                    links.send_message(
                        GATEWAY.into(),
                        &[BROKER.into()],
                        AggregationMessage::Submit(batch.clone()),
                    );
                }
            }
            (get_saved_balance(cluster, VENDOR).await == expected).then_some(())
        })
        .await;
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn member_that_was_away_catches_up_and_settles_every_firm_alone() {
    let (firm_count, payee_count) =
        (read_setting("KUPARI_LIGHT_ACCOUNTS", 600), read_setting("KUPARI_LIGHT_PAYEES", 20));
    let options = DevnetOptions {
        external_members: vec![GATEWAY],
        replica_count: Some(1),
        block_interval: Duration::from_millis(250.max(firm_count as u64 / 10)),
        closing_window: Some(Duration::from_secs(600)),
        ..create_closing_options(MEMBER_COUNT.into())
    };
    let cluster = Cluster::start_with(&options).await;
    let (network, links) = (load_network(&cluster), connect_gateway(&cluster).await);
    let (firms, start) =
        (Vec::from_iter((0..firm_count).map(AccountId::from_light_index)), &mut Instant::now());
    open_accounts(&cluster, &network, &firms).await;
    let lists_all = async || {
        (list_names(&cluster, "", 10_000).await.len() == firm_count + usize::from(MEMBER_COUNT))
            .then_some(())
    };
    wait_until("the broker lists every account", lists_all).await;
    let mut expected_names = Vec::from_iter((0..firm_count).map(|index| format!("firm-{index}")));
    expected_names.retain(|name| name.starts_with("firm-12"));
    expected_names.sort();
    assert_eq!(list_names(&cluster, "FIRM-12", 4).await, expected_names);
    report_phase(&cluster, "opened", start);

    let survivor = kill_members(&cluster, [SURVIVOR]);
    pay_every_firm(&cluster, firm_count).await;
    report_phase(&cluster, "the broker has paid every firm", start);
    let sign_chain = |index: usize| {
        let payees =
            (1..=payee_count).map(|distance| firms[(index + distance * distance) % firm_count]);
        sign_batches(&network, firms[index], payees)
    };
    let chains = Vec::from_iter((0..firm_count).map(sign_chain));
    report_phase(&cluster, "signed", start);
    forward_batches(&cluster, &links, &chains).await;
    report_phase(&cluster, "every firm has paid", start);

    cluster.restart(&survivor).await.unwrap();
    // The timeout applies to each step, because the whole can take minutes.
    let mut head_count = 0;
    while head_count < firm_count {
        let count_more_heads = async || {
            let state = read_state(&cluster, survivor[0]);
            let count = firms.iter().filter(|&&firm| state.cut().get_index(firm) == 2).count();
            (count > head_count).then_some(count)
        };
        head_count = wait_until("the survivor has more heads", count_more_heads).await;
    }
    cluster.wait_until_ready(&survivor, TIMEOUT).await.unwrap();
    report_phase(&cluster, "the survivor has caught up", start);
    let others = kill_members(&cluster, (1..MEMBER_COUNT).filter(|&member| member != SURVIVOR));
    let (first, last) = (firms[0], firms[firm_count - 1]);
    let fetch_view =
        async |firm| cluster.ledger().fetch_light_view(firm, rand::random()).await.ok();
    let first_height = fetch_view(first).await.unwrap().height;
    cluster.create_client(SURVIVOR).call(|node| node.request_settlement()).await.unwrap();
    let view = wait_until("the ledger has the last firm's head", async || {
        fetch_view(last).await.filter(|it| it.head.is_some())
    })
    .await;
    report_phase(&cluster, &format!("accepted after {} blocks", view.height - first_height), start);
    assert_eq!(view.incoming.len(), payee_count + 1);
    assert_eq!((view.incoming[0].0, view.incoming[0].1), (BROKER.into(), FREIGHT));

    cluster.restart_ledger().await.unwrap();
    let is_settled = |view: &LedgerView| {
        firms.iter().all(|&it| view.get_account(it).settled == u128::from(FREIGHT) - 1)
    };
    let view = wait_for_view(&cluster, "every firm has settled", is_settled).await;
    let found = cluster
        .ledger()
        .find_light_accounts(LightQuery::Names(vec!["Firm-0".to_owned()]))
        .await
        .unwrap();
    assert_eq!(found[0].0, first);

    // The firms' members come back, report on the seal, and see the account closed.
    let request = OwnerRequest::new(&network.membership, &view, first, OwnerAction::Leave);
    let closing = Transaction::Owner(
        request.sign(&network.membership, &TestNetwork::create_light_owner_keys(first)),
    );
    cluster.ledger().execute_transaction(Sender::Outsider, &closing, TIMEOUT).await.unwrap();
    cluster.restart(&others).await.unwrap();
    let has_collected = async || {
        fetch_view(first).await.filter(|it| it.account.released == u128::from(FREIGHT) - 1)
    };
    wait_until("the firm has collected its funds", has_collected).await;
    report_phase(&cluster, "closed", start);
    assert_eq!(cluster.list_unexpected_exits().unwrap(), []);
}

/// Returns a cluster whose member [`BROKER`] has paid the light account `firm-0`, and that payment.
async fn pay_one_firm() -> (Cluster, Payment) {
    let cluster = Cluster::start(4).await;
    open_accounts(&cluster, &load_network(&cluster), &[AccountId::FIRST_LIGHT]).await;
    let is_listed = async || list_names(&cluster, "firm-0", 1).await.pop();
    wait_until("the broker lists the account", is_listed).await;
    pay_every_firm(&cluster, 1).await;
    let client = cluster.create_client(BROKER);
    let payment = wait_until("the broker has the saved payment", async || {
        let payment = client.call(|node| node.get_payment("freight-0")).await;
        payment.ok().filter(|it| it.status.is_saved())
    })
    .await;
    (cluster, payment)
}

#[tokio::test]
async fn receipt_of_a_payment_to_a_firm_verifies_offline() {
    let (cluster, payment) = pay_one_firm().await;
    let sequence = payment.sequence.unwrap().to_string();
    let arguments = ["receipt", "export", "--payer", "member-1", "--sequence", &sequence];
    let path = cluster.directory().join("receipt.json");
    kupari_files::write_json(&path, &run_json_as_member(&cluster, BROKER, &arguments).await)
        .unwrap();
    cluster.kill_all().unwrap();
    let [path, genesis] = [&*path, cluster.genesis_file()].map(|it| it.to_str().unwrap());
    let output =
        expect_success(run_kupari(["receipt", "verify", path, "--genesis", genesis]).await);
    assert!(output.contains("member-1 paid firm-0 10.00 EUR"), "{output}");
}

/// A known issue: no member stores a copy of a receipt whose payee is a light account.
#[tokio::test]
#[should_panic(expected = "the id of a payment to a light account is lost")]
async fn payer_of_a_firm_gets_its_id_back_after_a_loss_of_its_disks() {
    let (cluster, payment) = pay_one_firm().await;
    run_json_as_member(&cluster, BROKER, &["settle"]).await;
    wait_for_settled_balance(&cluster, BROKER, DEPOSIT - FREIGHT).await;
    let nodes = cluster.list_member_nodes(BROKER);
    cluster.wipe(&nodes).unwrap();
    cluster.restart(&nodes).await.unwrap();
    let client = cluster.create_node_client(nodes[0]);
    let recovered = wait_until("the payment has returned or is reported as lost", async || {
        if let Ok(payment) = client.get_payment("freight-0").await {
            return Some(Some(payment));
        }
        let page = client.get_events(None, 1_000, Duration::ZERO).await.ok()?;
        page.data.iter().any(|it| matches!(it.data, EventData::UnrecoveredRange(_))).then_some(None)
    })
    .await;
    let recovered = recovered.expect("the id of a payment to a light account is lost");
    assert_eq!(recovered.sequence, payment.sequence);
}

/// A known issue: the commands know only the members.
#[tokio::test]
#[should_panic(expected = "is not a member")]
async fn owner_of_a_light_account_writes_a_redemption() {
    let cluster = Cluster::start(1).await;
    open_accounts(&cluster, &load_network(&cluster), &[AccountId::FIRST_LIGHT]).await;
    let path = cluster.directory().join("payout.json");
    let [path, genesis] = [&*path, cluster.genesis_file()].map(|it| it.to_str().unwrap());
    let command = "member redeem --member firm-0 --amount 1 --id payout".split(' ');
    let options = ["--genesis", genesis, "--ledger-url", cluster.ledger_url(), "--output", path];
    expect_success(run_kupari(command.chain(options)).await);
}
