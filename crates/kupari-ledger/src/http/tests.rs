//! Requests to a ledger on the loopback address.

use std::net::SocketAddr;
use std::sync::Barrier;

use kupari_types::AccountId;
use kupari_types::ledger::api::BLOCK_DIGEST_HEADER;
use kupari_types::ledger::{Credential, LedgerView, UpdateQuery};
use kupari_types::testing::TestNetwork;
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::{TcpListener, TcpStream};

use super::*;
use crate::producer::Producer;
use crate::producer::tests::TestMachines;

const HONEST: AccountId = AccountId(0);
/// An outsider, and a member.
const FLOODERS: [Option<AccountId>; 2] = [None, Some(AccountId(1))];
const TIMEOUT: Duration = Duration::from_secs(20);

struct Ledger {
    machines: TestMachines,
    producer: Producer,
    address: SocketAddr,
}

impl Ledger {
    async fn start(max_connections: usize) -> Self {
        Self::start_after_blocks(max_connections, 0).await
    }

    /// Starts a ledger on a chain of `block_count` blocks that an earlier process has produced.
    async fn start_after_blocks(max_connections: usize, block_count: u64) -> Self {
        let machines = TestMachines::new();
        let (membership, keys) = (&machines.network.membership, &machines.network.ledger_keys);
        let mirror = machines.start_mirror("mirror").await;
        machines.start_producer("earlier", mirror).await.produce_blocks(0..block_count, 4).await;
        let producer = machines.start_producer("ledger", mirror).await;
        let access =
            AccessControl::new(kupari_types::LatestMembership::new(membership.clone()), false)
                .into();
        let router = create_router(access, producer.get_shared());
        let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
        let (address, tls) = (listener.local_addr().unwrap(), create_tls_acceptor(keys).unwrap());
        tokio::spawn(accept_connections(listener, tls, router, max_connections));
        Self { machines, producer, address }
    }

    async fn produce_blocks(self, block_count: u64) -> Self {
        Self { producer: self.producer.produce_blocks(0..block_count, 4).await, ..self }
    }

    /// Returns the response to `request_line` with the `header_lines` and `body`.
    async fn send_request(&self, request_line: &str, header_lines: &str, body: &[u8]) -> String {
        let mut stream = TcpStream::connect(self.address).await.unwrap();
        let head = format!(
            "{request_line} HTTP/1.0\r\n{header_lines}content-length: {}\r\n\r\n",
            body.len()
        );
        stream.write_all(&[head.as_bytes(), body].concat()).await.unwrap();
        read_response(&mut stream).await
    }

    /// Returns the response to the query of `member` for the block after `view`.
    async fn query_update(&self, member: AccountId, view: &LedgerView) -> String {
        let query =
            UpdateQuery { after: view.get_block_id(), has_view: true, ..Default::default() };
        let authorization = self.fetch_authorization(Some(member)).await;
        let headers = format!("{authorization}{BLOCK_DIGEST_HEADER}: {}\r\n", view.block_digest);
        self.send_request("POST /v1/updates", &headers, &encode(&query)).await
    }

    async fn is_height_confirmed(&self) -> bool {
        let header = format!("{ABSTAINER_HEADER}: {}\r\n", HONEST.0);
        has_status(&self.send_request("GET /v1/height?nonce=1", &header, &[]).await, 200)
    }

    fn encode_closing(&self) -> Vec<u8> {
        let TestNetwork { membership, keys, .. } = &self.machines.network;
        let keys = &*keys[HONEST.index()];
        encode(&SignedTransaction::sign(membership, HONEST, keys, 0, Transaction::CloseAccount))
    }

    /// Returns the header line that identifies `sender`, which is empty for an outsider.
    async fn fetch_authorization(&self, sender: Option<AccountId>) -> String {
        let Some(member) = sender else { return String::new() };
        let mut stream = TcpStream::connect(self.address).await.unwrap();
        stream.write_all(b"GET /v1/view HTTP/1.0\r\n\r\n").await.unwrap();
        let response = read_response(&mut stream).await;
        let challenge = response.lines().find_map(|line| line.strip_prefix("www-authenticate: "));
        let TestNetwork { membership, keys, .. } = &self.machines.network;
        let credential =
            Credential::sign_challenge(membership, &keys[member.index()], challenge.unwrap());
        format!("authorization: {}\r\n", credential.unwrap())
    }

    /// Sends the head of a submission, and waits until the ledger asks for the body.
    async fn start_upload(&self, authorization: &str, byte_count: usize) -> TcpStream {
        let mut stream = TcpStream::connect(self.address).await.unwrap();
        let head = format!(
            "POST /v1/transactions HTTP/1.1\r\nhost: ledger\r\nconnection: close\r\n\
             expect: 100-continue\r\n{authorization}content-length: {byte_count}\r\n\r\n"
        );
        stream.write_all(head.as_bytes()).await.unwrap();
        let mut interim_response = *b"HTTP/1.1 100 Continue\r\n\r\n";
        stream.read_exact(&mut interim_response).await.unwrap();
        assert!(interim_response.starts_with(b"HTTP/1.1 100"));
        stream
    }

    /// Checks that an upload of [`HONEST`] outlasts `upload_count` incomplete ones of `flooder`.
    async fn assert_upload_arrives(
        &self,
        flooder: Option<AccountId>,
        upload_count: usize,
        byte_count: usize,
    ) {
        let body = self.encode_closing();
        let authorization = self.fetch_authorization(Some(HONEST)).await;
        let mut upload = self.start_upload(&authorization, body.len()).await;
        upload.write_all(&body[..1]).await.unwrap();

        let (authorization, filler) =
            (self.fetch_authorization(flooder).await, vec![0; byte_count]);
        let mut streams = Vec::new();
        for _ in 0..upload_count {
            let mut stream = self.start_upload(&authorization, byte_count + 1).await;
            stream.write_all(&filler).await.unwrap();
            streams.push(stream);
        }
        let responses = streams.iter_mut().map(|stream| Box::pin(read_response(stream)));
        let (response, ..) = futures_util::future::select_all(responses).await;
        assert!(response.is_empty() || response.contains("overloaded"), "{response}");

        // This fails if the ledger has closed the connection, which the response shows too.
        drop(upload.write_all(&body[1..]).await);
        let response = read_response(&mut upload).await;
        assert!(response.starts_with("HTTP/1.1 200"), "flooder {flooder:?}: {response:?}");
    }
}

fn has_status(response: &str, status: u16) -> bool {
    response.split(' ').nth(1) == Some(&status.to_string())
}

/// Returns what arrives until the connection is closed or reset.
async fn read_response(stream: &mut TcpStream) -> String {
    let mut bytes = Vec::new();
    let result = tokio::time::timeout(TIMEOUT, stream.read_to_end(&mut bytes)).await;
    drop(result.expect("the ledger closes the connection"));
    String::from_utf8_lossy(&bytes).into_owned()
}

#[tokio::test]
async fn light_accounts_are_opened_only_before_version_9() {
    let legacy_network = TestNetwork::new(4, 100);
    for (network, is_opened) in
        [(legacy_network, true), (TestNetwork::new(4, 100).with_current_genesis(), false)]
    {
        let machines = TestMachines::from_network(network);
        let producer =
            machines.start_producer("ledger", machines.start_mirror("mirror").await).await;
        let TestNetwork { membership, ledger_keys, .. } = &machines.network;
        let application = machines.network.create_application(AccountId::FIRST_LIGHT, 1);
        let opening = Transaction::OpenLightAccounts(vec![application]);
        let signed =
            SignedTransaction::sign(membership, AccountId::ISSUER, &**ledger_keys, 0, opening);
        match admit_transaction(&producer.get_shared(), &encode(&signed), None) {
            Ok(_) => assert!(is_opened),
            Err(error) => assert!(!is_opened && matches!(error, ApiError::LightOpening), "{error}"),
        }
    }
}

#[tokio::test]
async fn flood_of_connections_does_not_close_the_upload_of_a_member() {
    const MAX_CONNECTIONS: usize = 16;
    for flooder in FLOODERS {
        let ledger = Ledger::start(MAX_CONNECTIONS).await;
        ledger.assert_upload_arrives(flooder, 2 * MAX_CONNECTIONS, 1).await;
    }
}

#[tokio::test]
async fn flood_of_bodies_does_not_evict_the_upload_of_a_member() {
    for flooder in FLOODERS {
        let ledger = Ledger::start(1_000).await;
        let byte_count =
            Limits::from_membership(&ledger.machines.network.membership).max_transaction_bytes - 1;
        let upload_count = MAX_BUFFERED_BYTES / byte_count + 2;
        ledger.assert_upload_arrives(flooder, upload_count, byte_count).await;
    }
}

#[tokio::test]
async fn flood_of_transactions_leaves_a_thread_for_a_member() {
    for flooder in FLOODERS {
        let ledger = Ledger::start(1_000).await;
        // The lock stands for expensive transactions, each of which holds its thread.
        let (shared, barrier) = (ledger.producer.get_shared(), Arc::new(Barrier::new(2)));
        let holder_barrier = barrier.clone();
        std::thread::spawn(move || {
            let _mempool = shared.lock_mempool();
            (0..2).for_each(|_| _ = holder_barrier.wait());
        });
        barrier.wait();
        let (authorization, body) =
            (ledger.fetch_authorization(flooder).await, ledger.encode_closing());
        let mut streams = Vec::new();
        for _ in 0..4 * MAX_MEMPOOL_THREADS {
            let mut stream = ledger.start_upload(&authorization, body.len()).await;
            stream.write_all(&body).await.unwrap();
            streams.push(stream);
        }
        // A body that is no transaction needs a thread, but not the lock.
        let authorization = ledger.fetch_authorization(Some(HONEST)).await;
        let request = ledger.send_request("POST /v1/transactions", &authorization, &[7]);
        let response = tokio::time::timeout(TIMEOUT / 2, request).await;
        barrier.wait();
        assert!(has_status(&response.expect("the member gets a thread"), 400));
    }
}

#[tokio::test]
async fn reference_height_does_not_expire_during_the_upload_of_its_sender() {
    for (uploader, expected) in [(Some(HONEST), 200), (Some(AccountId(1)), 409), (None, 409)] {
        let mut ledger = Ledger::start(16).await;
        let (authorization, body) =
            (ledger.fetch_authorization(uploader).await, ledger.encode_closing());
        let mut upload = ledger.start_upload(&authorization, body.len()).await;
        let (first_bytes, last_bytes) = body.split_at(33);
        for &byte in first_bytes {
            upload.write_u8(byte).await.unwrap();
            ledger = ledger.produce_blocks(1).await;
        }
        upload.write_all(last_bytes).await.unwrap();
        let response = read_response(&mut upload).await;
        assert!(has_status(&response, expected), "{uploader:?}: {response}");
    }
}

#[tokio::test]
async fn restarted_ledger_ends_an_abstention_only_after_a_quorum_of_others_has_followed_it() {
    let ledger = Ledger::start_after_blocks(16, 2).await;
    let genesis = LedgerView::from_genesis(&ledger.machines.network.membership);
    let latest = ledger.producer.get_view();
    assert!(has_status(&ledger.send_request("GET /v1/height?nonce=1", "", &[]).await, 200));
    for (member, view) in [(0, &*latest), (1, &latest), (2, &latest), (3, &genesis), (3, &latest)] {
        assert!(!ledger.is_height_confirmed().await);
        assert!(has_status(&ledger.query_update(AccountId(member), view).await, 200));
    }
    assert!(ledger.is_height_confirmed().await);
}

#[tokio::test]
async fn member_that_withholds_its_queries_prolongs_an_abstention_by_at_most_one_closing_window() {
    let ledger = Ledger::start_after_blocks(16, 2).await;
    let parameters = ledger.machines.network.membership.config.genesis().parameters;
    let ledger = ledger.produce_blocks(parameters.closing_window_blocks - 1).await;
    assert!(!ledger.is_height_confirmed().await);
    assert!(ledger.produce_blocks(1).await.is_height_confirmed().await);
}

#[tokio::test]
async fn ledger_that_has_reused_the_id_of_a_block_stops_and_refuses_to_start() {
    let ledger = Ledger::start(16).await.produce_blocks(2).await;
    let (own_view, shared) = (ledger.producer.get_view(), ledger.producer.get_shared());
    let lost_view = LedgerView { block_digest: Digest([7; 32]), ..LedgerView::clone(&own_view) };
    let TestNetwork { membership, ledger_keys, .. } = &ledger.machines.network;
    for (view, expected) in [(&*own_view, [200, 204]), (&lost_view, [409, 503])] {
        assert!(has_status(&ledger.query_update(HONEST, view).await, expected[0]));
        let body = encode(&LedgerSigned::sign(membership, &**ledger_keys, view.clone()));
        let response = ledger.send_request("POST /v1/view/confirm", "", &body).await;
        assert!(has_status(&response, expected[1]), "{response}");
    }
    assert!(shared.rollback.wait_for_rollback().await.is_err());
    assert!(shared.rollback.check_marker(&own_view).is_err());
}
