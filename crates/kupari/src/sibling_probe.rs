//! Finds out whether a member runs without the node that a command acts on.

use std::net::{TcpStream, ToSocketAddrs};
use std::time::Duration;

use anyhow::Result;
use kupari_files::AddressBook;
use kupari_node::Setup;
use kupari_types::ledger::ReplicaId;

const CONNECT_TIMEOUT: Duration = Duration::from_secs(2);

/// Returns another node of the member whose peer address accepts a connection.
pub fn find_running_sibling(setup: &Setup) -> Result<Option<ReplicaId>> {
    let addresses = AddressBook::load(&setup.config.address_book_file, &setup.committee)?;
    let is_listening = |replica: ReplicaId| {
        let address = addresses[setup.member.index()].get(usize::from(replica));
        let resolved = address.and_then(|address| address.as_str().to_socket_addrs().ok());
        let mut resolved = resolved.into_iter().flatten();
        resolved.any(|address| TcpStream::connect_timeout(&address, CONNECT_TIMEOUT).is_ok())
    };
    let mut replicas = setup.list_replicas().into_iter();
    Ok(replicas.find(|&replica| replica != setup.config.replica && is_listening(replica)))
}
