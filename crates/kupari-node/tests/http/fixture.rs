//! An API server whose calls the test answers.

use std::net::SocketAddr;

use kupari_client::api::{NewPayment, Problem};
use kupari_client::{NodeClient, TrustRoots, create_http_client};
use kupari_node::handle::{Call, HandleBackend, NodeHandle};
use kupari_node::http::{ApiConfig, Environment, Scope, create_token, serve_listener};
use kupari_protocol::api::{
    AccessRequest, Operation, PaymentStatus, PaymentView, QueueRequest, Request, Response,
    Submission,
};
use kupari_types::AccountId;
use kupari_types::testing::TestNetwork;
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::{TcpListener, TcpStream};
use tokio::sync::mpsc;
use tokio::task::JoinHandle;
use tokio_util::sync::CancellationToken;

pub struct Server {
    pub address: SocketAddr,
    /// The token that requests use.
    pub token: String,
    pub second_token: String,
    pub backend: HandleBackend,
    pub shutdown: CancellationToken,
    pub task: JoinHandle<anyhow::Result<()>>,
}

impl Server {
    pub async fn start() -> Self {
        Self::start_with(ApiConfig::default()).await
    }

    pub async fn start_with(config: ApiConfig) -> Self {
        let (token, record) = create_token("test", Scope::Admin);
        let (second_token, second_record) = create_token("second", Scope::Admin);
        let (node, mut backend) =
            NodeHandle::new(TestNetwork::new(4, 0).membership, AccountId(0), 0);
        let (call_sender, call_receiver) = mpsc::channel(backend.calls.max_capacity());
        tokio::spawn(answer_token_calls(
            std::mem::replace(&mut backend.calls, call_receiver),
            call_sender,
        ));
        let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
        let address = listener.local_addr().unwrap();
        let (config, environment) =
            (ApiConfig { tokens: vec![record, second_record], ..config }, Environment::default());
        let shutdown = environment.shutdown.clone();
        let task = tokio::spawn(serve_listener(listener, config, node, environment));
        Self { address, token, second_token, backend, shutdown, task }
    }

    pub fn create_client(&self) -> NodeClient {
        NodeClient::new(&format!("http://{}", self.address), &self.token).unwrap()
    }

    /// Returns a GET request without a token.
    pub fn create_request(&self, path: &str) -> reqwest::RequestBuilder {
        create_http_client(&TrustRoots::None).unwrap().get(format!("http://{}{path}", self.address))
    }

    /// Opens a connection and sends a request's line and headers, but no body.
    pub async fn send_head(&self, method_and_path: &str, content_length: usize) -> TcpStream {
        let head = format!(
            "{method_and_path} HTTP/1.1\r\nHost: node\r\nConnection: close\r\n\
             Authorization: Bearer {}\r\nContent-Length: {content_length}\r\n\r\n",
            self.token
        );
        let mut stream = TcpStream::connect(self.address).await.unwrap();
        stream.write_all(head.as_bytes()).await.unwrap();
        stream
    }

    pub async fn receive_call(&mut self) -> Call {
        self.backend.calls.recv().await.unwrap()
    }

    /// Answers the next call, which must submit one payment, with the status `saved`.
    pub async fn save_next_payment(&mut self) {
        let Call { request, responder } = self.receive_call().await;
        let Request::Access(AccessRequest::Execute(
            _,
            Operation::Queue(QueueRequest::Submit { mut payments, .. }),
        )) = request
        else {
            panic!("{request:?}")
        };
        let request = payments.remove(0);
        let payment = PaymentView {
            remittance: request.remittance,
            payee: request.payee,
            amount: request.amount,
            options: request.options,
            accepted_at_ms: 0,
            status: PaymentStatus::Saved { sequence: 1 },
        };
        let results = vec![Ok(Submission { payment, is_replay: false })];
        responder.send(Ok(Response::Submitted(results))).unwrap();
    }
}

/// Answers that no token is revoked, and passes all other `calls` to `call_sender`.
async fn answer_token_calls(mut calls: mpsc::Receiver<Call>, call_sender: mpsc::Sender<Call>) {
    while let Some(call) = calls.recv().await {
        if matches!(call.request, Request::Access(AccessRequest::ListTokens { .. })) {
            _ = call.responder.send(Ok(Response::Tokens(None)));
        } else if call_sender.send(call).await.is_err() {
            return;
        }
    }
}

pub fn create_payment() -> NewPayment {
    NewPayment {
        id: "a".into(),
        payee: "member-1".into(),
        amount_minor: 5,
        ..NewPayment::default()
    }
}

/// Reads the last response of a connection, which must be an error.
pub async fn read_problem(mut stream: TcpStream) -> Problem {
    let mut response = String::new();
    stream.read_to_string(&mut response).await.unwrap();
    serde_json::from_str(response.split_once("\r\n\r\n").unwrap().1).unwrap()
}
