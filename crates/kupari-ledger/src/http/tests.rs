//! A member's slow upload to a ledger on the loopback address, while others fill its limits.

use std::net::SocketAddr;

use kupari_types::AccountId;
use kupari_types::ledger::{Credential, SignedTransaction, Transaction};
use kupari_types::testing::TestNetwork;
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::{TcpListener, TcpStream};

use super::*;
use crate::producer::tests::TestMachines;

const HONEST: AccountId = AccountId(0);
/// An outsider, and a member.
const FLOODERS: [Option<AccountId>; 2] = [None, Some(AccountId(1))];
const TIMEOUT: Duration = Duration::from_secs(20);

struct Ledger {
    machines: TestMachines,
    address: SocketAddr,
}

impl Ledger {
    async fn start(max_connections: usize) -> Self {
        let machines = TestMachines::new();
        let (membership, keys) = (&machines.network.membership, &machines.network.ledger_keys);
        let producer =
            machines.start_producer("ledger", machines.start_mirror("mirror").await).await;
        let access =
            AccessControl::new(kupari_types::LatestMembership::new(membership.clone()), false)
                .into();
        let router = create_router(access, producer.get_shared());
        let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
        let (address, tls) = (listener.local_addr().unwrap(), create_tls_acceptor(keys).unwrap());
        tokio::spawn(accept_connections(listener, tls, router, max_connections));
        Self { machines, address }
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
        let (membership, keys) =
            (&self.machines.network.membership, &*self.machines.network.keys[HONEST.index()]);
        let body = encode(&SignedTransaction::sign(
            membership,
            HONEST,
            keys,
            0,
            Transaction::CloseAccount,
        ));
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
        match admit_transaction(&producer.get_shared(), &encode(&signed)) {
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
