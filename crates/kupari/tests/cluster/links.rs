//! Members that have no link to each other, or too thin a link.

use std::net::TcpListener;
use std::sync::Arc;
use std::time::Duration;

use kupari_client::api::LinkQuality;
use kupari_client::{NodeClient, TrustRoots, create_http_client};
use kupari_files::{Address, AddressBook, read_json, write_json};
use kupari_node::transport::bind_listener;
use tokio::io::{self, AsyncReadExt, AsyncWriteExt};
use tokio::net::TcpStream;
use tokio::sync::Mutex;
use tokio::task::JoinSet;
use tokio::time::{MissedTickBehavior, interval, sleep};

use crate::harness::{Cluster, wait_until};
use crate::scenario::create_uniform_options;

#[tokio::test]
async fn members_that_only_dial_out_get_each_others_payment_details() {
    let cluster = Cluster::create(&create_uniform_options(4, 1)).await;
    // It never answers, like a firewall that drops inbound connections.
    let firewall = TcpListener::bind("127.0.0.1:0").unwrap();
    cluster.edit_config(cluster.list_nodes()[0], |config| {
        let mut book: AddressBook = read_json(&config.address_book_file).unwrap();
        for member in [0, 1] {
            let addresses = vec![firewall.local_addr().unwrap().into()];
            book.0.insert(cluster.get_name(member).to_owned(), addresses);
        }
        write_json(&config.address_book_file, &book).unwrap();
    });
    cluster.start_missing_processes().await.unwrap();

    for (payer, payee) in [(0, 1), (1, 0)] {
        cluster.pay("invoice-1001", payer, payee, 5).await;
        let received = wait_until("the payee has the event", async || {
            cluster.list_received(payee).await.pop()
        });
        assert_eq!(received.await.id.as_deref(), Some("invoice-1001"));
        let status = cluster.create_client(payee).call(NodeClient::get_status).await.unwrap();
        assert_eq!(status.member_status.unwrap().connected_member_count, 3);
    }
}

/// Forwards connections to `target`. While `is_thin` is set, the answers of all proxies that share
/// it get 2.5 KB/s together.
async fn run_proxy(listener: tokio::net::TcpListener, target: Address, is_thin: Arc<Mutex<bool>>) {
    let mut connections = JoinSet::<io::Result<()>>::new();
    while let Ok((mut client, _)) = listener.accept().await {
        let (target, is_thin) = (target.clone(), is_thin.clone());
        connections.spawn(async move {
            let mut server = TcpStream::connect(target.as_str()).await?;
            [&client, &server].into_iter().try_for_each(|stream| stream.set_nodelay(true))?;
            let ((mut client_reader, mut client_writer), mut buffer) = (client.split(), [0; 250]);
            let (mut server_reader, mut server_writer) = server.split();
            let copy_answers = async {
                while let byte_count @ 1.. = server_reader.read(&mut buffer).await? {
                    let link = is_thin.lock().await;
                    if *link {
                        sleep(Duration::from_micros(400 * byte_count as u64)).await;
                    }
                    drop(link);
                    client_writer.write_all(&buffer[..byte_count]).await?;
                }
                Ok(())
            };
            tokio::select! {
                result = io::copy(&mut client_reader, &mut server_writer) => result.map(drop),
                result = copy_answers => result,
            }
        });
    }
}

#[tokio::test]
async fn member_whose_link_cannot_carry_the_load_says_so_and_still_pays_and_receives() {
    const THIN_MEMBER: u16 = 0;
    let cluster = Cluster::create(&create_uniform_options(4, 1)).await;
    let (firewall, is_thin) =
        (TcpListener::bind("127.0.0.1:0").unwrap(), Arc::new(Mutex::new(false)));
    let (node, mut proxies) = (cluster.list_member_nodes(THIN_MEMBER)[0], JoinSet::new());
    cluster.edit_config(node, |config| {
        let mut book: AddressBook = read_json(&config.address_book_file).unwrap();
        book.0.insert(
            cluster.get_name(THIN_MEMBER).to_owned(),
            vec![firewall.local_addr().unwrap().into()],
        );
        write_json(&config.address_book_file, &book).unwrap();
        for address in book.0.values_mut().flatten() {
            let listener = bind_listener("127.0.0.1:0".parse().unwrap()).unwrap();
            let target = std::mem::replace(address, listener.local_addr().unwrap().into());
            proxies.spawn(run_proxy(listener, target, is_thin.clone()));
        }
        config.address_book_file.set_file_name("proxied-addresses.json");
        write_json(&config.address_book_file, &book).unwrap();
    });
    cluster.start_missing_processes().await.unwrap();
    let client = cluster.create_node_client(node);
    let wait_for_overload = async |is_expected: bool| {
        let probe = async || {
            let status = client.get_status().await.ok()?;
            let is_overloaded = status.member_status?.link_quality == LinkQuality::Overloaded;
            (is_overloaded == is_expected).then_some(status.warnings.concat())
        };
        wait_until(&format!("overloaded is {is_expected}"), probe).await
    };
    cluster.pay("before", THIN_MEMBER, 3, 5).await;
    let http = create_http_client(&TrustRoots::None).unwrap();
    wait_until("the metrics have a round trip", async || {
        let metrics = http.get(format!("{}/metrics", cluster.get_url(node))).send().await.ok()?;
        metrics.text().await.ok()?.find(r#"kupari_peer_round_trip_seconds{peer="3"}"#)
    })
    .await;

    // With their certificates, these 4 bundles per second are about 4 KB/s.
    let offer_load = async {
        let (payer, mut ticks) = (cluster.create_client(3), interval(Duration::from_millis(250)));
        ticks.set_missed_tick_behavior(MissedTickBehavior::Skip);
        for call_index in 0.. {
            ticks.tick().await;
            let create_payment = |index: u64| {
                cluster.create_payment(
                    &format!("{call_index}-{index}"),
                    1,
                    if index == 0 { 256 } else { 1 },
                )
            };
            let payments: Vec<_> = (0..200).map(create_payment).collect();
            payer.call(|node| node.submit_payments(&payments, Duration::ZERO)).await.unwrap();
        }
    };
    let check_member = async {
        *is_thin.lock().await = true;
        assert!(wait_for_overload(true).await.contains("cannot carry the network's load"));
        for (payer, payee) in [(THIN_MEMBER, 2), (2, THIN_MEMBER)] {
            cluster.pay("during", payer, payee, 5).await;
            let received = wait_until("the payee has the event", async || {
                cluster.list_received(payee).await.pop()
            });
            assert_eq!(received.await.id.as_deref(), Some("during"));
        }
        *is_thin.lock().await = false;
        wait_for_overload(false).await;
    };
    tokio::select! {
        () = offer_load => unreachable!("the load has no end"),
        () = check_member => {}
    }
}
