//! Calls whose client has closed the connection, and may since have made a later call to another node.

use std::time::Duration;

use borsh::BorshDeserialize;
use kupari_node::handle::Call;
use kupari_protocol::api::{
    AccessRequest, AccountRequest, Balance, Operation, Request, RequestError, Response,
};
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::TcpStream;

use crate::fixture::Server;

/// Sends a request and the start of a pipelined one. hyper then does not read the socket while the
/// handler runs, just as if the thread that polls the sockets were not scheduled.
async fn send_with_unread_input(server: &Server, method_and_path: &str, body: &str) -> TcpStream {
    let request = format!(
        "{method_and_path} HTTP/1.1\r\nHost: node\r\nConnection: close\r\n\
         Authorization: Bearer {}\r\nContent-Length: {}\r\n\r\n{body}GET",
        server.token,
        body.len()
    );
    let mut stream = TcpStream::connect(server.address).await.unwrap();
    stream.write_all(request.as_bytes()).await.unwrap();
    stream
}

/// Closes the sending half of `stream`, and returns once the server's kernel has acknowledged that.
async fn close_sending_half(stream: &mut TcpStream) {
    stream.shutdown().await.unwrap();
    let port = stream.local_addr().unwrap().port();
    let server_port = stream.peer_addr().unwrap().port();
    let close_wait_entry = format!(":{server_port:04X} 0100007F:{port:04X} 08 ");
    while !std::fs::read_to_string("/proc/net/tcp").unwrap().contains(&close_wait_entry) {
        tokio::time::sleep(Duration::from_millis(1)).await;
    }
}

/// Returns the change that the server sends to the core, or `None` if it ends the request without one.
async fn receive_change(server: &mut Server, stream: &mut TcpStream) -> Option<Call> {
    let mut response = Vec::new();
    tokio::select! {
        biased;
        call = server.receive_call() => Some(call),
        _ = stream.read_to_end(&mut response) => None,
    }
}

#[tokio::test]
async fn alert_is_changed_only_while_the_connection_is_open() {
    for (method_and_path, body) in
        [("PUT /v1/balance/alert", r#"{"low_below_minor":"1"}"#), ("DELETE /v1/balance/alert", "")]
    {
        let mut server = Server::start().await;
        let mut stream = send_with_unread_input(&server, method_and_path, body).await;
        let answer_read = |call: Call, change_count| {
            assert_eq!(call.request, AccountRequest::GetBalance.into());
            let mut balance = Balance::deserialize_reader(&mut std::io::repeat(0)).unwrap();
            balance.alert_version.1 = change_count;
            call.responder.send(Ok(Response::Balance(balance))).unwrap();
        };
        answer_read(server.receive_call().await, 7);
        let change = receive_change(&mut server, &mut stream).await.unwrap();
        let Request::Access(AccessRequest::Execute(
            _,
            Operation::Account(AccountRequest::SetBalanceAlert { expected_version, .. }),
        )) = change.request
        else {
            panic!("{:?}", change.request)
        };
        assert_eq!(expected_version.unwrap().1, 7);

        close_sending_half(&mut stream).await;
        change.responder.send(Err(RequestError::AlertChanged)).unwrap();
        answer_read(server.receive_call().await, 8);
        let change = receive_change(&mut server, &mut stream).await;
        assert_eq!(change.map(|call| call.request), None, "{method_and_path}");
    }
}
