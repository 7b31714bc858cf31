//! Finds out whether a member runs without the node that a command acts on.

use std::net::{TcpStream, ToSocketAddrs};
use std::time::Duration;

use anyhow::Result;
use kupari_files::AddressBook;
use kupari_node::Setup;
use kupari_node::storage::{has_end_record, is_node_running};
use kupari_types::ledger::ReplicaId;

const CONNECT_TIMEOUT: Duration = Duration::from_secs(2);

/// Returns another node of the member whose peer address accepts a connection.
pub fn find_running_sibling(setup: &Setup) -> Result<Option<ReplicaId>> {
    find_listening_replica(setup, |replica| replica != setup.config.replica)
}

/// Returns whether the node of `setup` runs. A proxy may accept connections for a stopped node, so
/// its peer address decides only if its release holds no lock that shows it.
pub fn is_own_node_running(setup: &Setup) -> Result<bool> {
    let directory = &setup.config.data_directory;
    Ok(is_node_running(directory)?
        || !has_end_record(directory)
            && find_listening_replica(setup, |replica| replica == setup.config.replica)?.is_some())
}

fn find_listening_replica(
    setup: &Setup,
    is_candidate: impl Fn(ReplicaId) -> bool,
) -> Result<Option<ReplicaId>> {
    if setup.config.is_light_node() {
        return Ok(None);
    }
    let addresses = AddressBook::load(&setup.config.address_book_file, &setup.membership)?;
    let is_listening = |replica: ReplicaId| {
        let address = addresses[setup.member.index()].get(usize::from(replica));
        let resolved = address.and_then(|address| address.as_str().to_socket_addrs().ok());
        let mut resolved = resolved.into_iter().flatten();
        resolved.any(|address| TcpStream::connect_timeout(&address, CONNECT_TIMEOUT).is_ok())
    };
    let mut replicas = setup.list_replicas().into_iter();
    Ok(replicas.find(|&replica| is_candidate(replica) && is_listening(replica)))
}
