//! Members that have no link to each other.

use std::net::TcpListener;

use kupari_client::NodeClient;
use kupari_files::{AddressBook, read_json, write_json};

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
