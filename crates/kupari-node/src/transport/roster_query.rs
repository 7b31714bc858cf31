//! Lets a node that cannot reach the ledger get the roster from another node.
//!
//! The query is a hello whose dialer is its listener. Every release refuses that, and this one then sends its
//! roster. The roster is public and has the ledger's signature, so the exchange needs no key.

use std::io;
use std::sync::Arc;

use kupari_files::Address;
use kupari_types::encoding::encode;
use kupari_types::ledger::INITIAL_FORMAT_VERSION;
use kupari_types::{AccountId, Membership};
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::TcpStream;

use super::NodeId;
use super::dual_stack::race_attempts;
use super::handshake::Handshaker;
use super::hello::{HandshakeError, Hello, Process, Refusal};

/// Above the size of a roster in which each of the most members has replaced its key most often.
const MAX_ROSTER_BYTES: u64 = 32 << 20;

fn create_query(membership: &Membership) -> Hello {
    let node = NodeId { member: AccountId(0), replica: 0 };
    Hello {
        network_id: *membership.config.network_id(),
        dialer: node,
        listener: node,
        replica_count: 0,
        process: Process { id: 0, is_leading: false },
    }
}

/// Returns the connection, once a node of this network has refused the query.
pub(crate) async fn send_query(known: &Membership, address: &Address) -> Option<TcpStream> {
    let resolved = kupari_client::resolve_address(address.as_str()).await.ok()?;
    let mut stream = race_attempts(resolved.into_iter().map(TcpStream::connect)).await.ok()?;
    let verdict = create_query(known).send(&mut stream, INITIAL_FORMAT_VERSION).await;
    matches!(verdict, Err(HandshakeError::Refused(Refusal::WrongNode))).then_some(stream)
}

/// Returns `known` with the roster of the node at `address`, if that sends a valid one.
pub(crate) async fn query_roster(
    known: &Arc<Membership>,
    address: &Address,
) -> Option<Arc<Membership>> {
    let stream = send_query(known, address).await?;
    let mut bytes = Vec::new();
    stream.take(MAX_ROSTER_BYTES).read_to_end(&mut bytes).await.ok()?;
    known.with_encoded_roster(&bytes)
}

impl Handshaker {
    /// Sends the roster if the refused `hello` is a query.
    pub(super) async fn answer_roster_query(
        &self,
        hello: &Hello,
        stream: &mut TcpStream,
    ) -> io::Result<()> {
        let membership = self.membership.get();
        if *hello == create_query(&membership) && self.lock_policy().admission.admit_roster_query()
        {
            stream.write_all(&encode(membership.roster())).await?;
        }
        Ok(())
    }
}
