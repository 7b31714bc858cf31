//! Port leases, which keep the devnets of one user apart even while their nodes are down.

use std::fs::DirBuilder;
use std::net::Ipv4Addr;
use std::ops::Range;
use std::os::unix::fs::{DirBuilderExt, MetadataExt};
use std::path::{Path, PathBuf};

use anyhow::{Context, bail, ensure};
use kupari_files::{read_json, write_json};
use serde::{Deserialize, Serialize};
use tokio::net::TcpSocket;

use super::lock_file;

/// These lie below the ephemeral ports of Linux and macOS, so no outgoing connection takes one.
const PORTS: Range<u16> = 10_000..32_768;

#[derive(Serialize, Deserialize)]
struct Lease {
    directory: PathBuf,
    ports: Range<u16>,
    /// Whether the network was stopped. Its ports are reassigned only if no others are left.
    is_idle: bool,
}

/// Leases `count` consecutive free ports to the network in `directory`.
pub fn allocate_ports(directory: &Path, count: usize) -> anyhow::Result<Range<u16>> {
    update_leases(|leases| {
        leases.retain(|lease| lease.directory != directory);
        let ports = find_free_ports(count, leases.iter())
            .or_else(|| find_free_ports(count, leases.iter().filter(|lease| !lease.is_idle)))
            .with_context(|| {
                format!(
                    "there are no {count} consecutive free ports in {PORTS:?}; stop another devnet"
                )
            })?;
        leases.push(Lease { directory: directory.into(), ports: ports.clone(), is_idle: false });
        Ok(ports)
    })
}

/// Renews the lease of the network in `directory` before any of its processes starts.
pub(super) fn claim_ports(directory: &Path, ports: &Range<u16>) -> anyhow::Result<()> {
    update_leases(|leases| {
        leases.retain(|lease| lease.directory != directory);
        let is_conflict = |lease: &&Lease| {
            !lease.is_idle && lease.ports.start < ports.end && ports.start < lease.ports.end
        };
        if let Some(lease) = leases.iter().find(is_conflict) {
            bail!(
                "the devnet in {} uses ports {:?}; stop it",
                lease.directory.display(),
                lease.ports
            );
        }
        leases.push(Lease { directory: directory.into(), ports: ports.clone(), is_idle: false });
        Ok(())
    })
}

/// Marks the lease of the stopped network in `directory` as idle.
pub(super) fn release_ports(directory: &Path) -> anyhow::Result<()> {
    update_leases(|leases| {
        leases
            .iter_mut()
            .filter(|lease| lease.directory == directory)
            .for_each(|lease| lease.is_idle = true);
        Ok(())
    })
}

fn find_free_ports<'a>(
    count: usize,
    leases: impl Iterator<Item = &'a Lease>,
) -> Option<Range<u16>> {
    let mut is_leased = vec![false; 1 << u16::BITS];
    leases
        .flat_map(|lease| lease.ports.clone())
        .for_each(|port| is_leased[usize::from(port)] = true);
    let mut start = PORTS.start;
    for port in PORTS {
        if is_leased[usize::from(port)] || !is_bindable(port) {
            start = port + 1;
        } else if usize::from(port + 1 - start) == count {
            return Some(start..port + 1);
        }
    }
    None
}

/// The probe does not listen: a child that another thread is spawning holds a copy of the socket
/// until it executes, and a listening copy would keep the node from binding.
fn is_bindable(port: u16) -> bool {
    let bind_socket = |socket: TcpSocket| {
        socket.set_reuseaddr(true)?;
        socket.bind((Ipv4Addr::LOCALHOST, port).into())
    };
    TcpSocket::new_v4().and_then(bind_socket).is_ok()
}

fn update_leases<T>(
    update: impl FnOnce(&mut Vec<Lease>) -> anyhow::Result<T>,
) -> anyhow::Result<T> {
    // Not `TMPDIR`: ports belong to the machine, so every shell must find the same registry.
    let user_id = rustix::process::getuid().as_raw();
    let directory = PathBuf::from(format!("/tmp/kupari-ports-{user_id}"));
    let name = directory.display();
    let created = DirBuilder::new().recursive(true).mode(0o700).create(&directory);
    created.with_context(|| format!("cannot create {name}"))?;
    ensure!(directory.symlink_metadata()?.uid() == user_id, "{name} belongs to another user");
    let _lock = lock_file(&directory.join("leases.lock"))?;
    let path = directory.join("leases.json");
    let mut leases: Vec<Lease> = if path.exists() { read_json(&path)? } else { Vec::new() };
    leases.retain(|lease| lease.directory.exists());
    let result = update(&mut leases)?;
    write_json(&path, &leases)?;
    Ok(result)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn concurrent_networks_get_disjoint_ports_without_listening() {
        let directories: Vec<_> = (0..8).map(|_| tempfile::tempdir().unwrap()).collect();
        let mut ranges: Vec<_> = std::thread::scope(|scope| {
            let spawn_thread =
                |directory| scope.spawn(move || allocate_ports(directory, 5).unwrap());
            let threads: Vec<_> =
                directories.iter().map(|entry| spawn_thread(entry.path())).collect();
            threads.into_iter().map(|thread| thread.join().unwrap()).collect()
        });
        let error = claim_ports(directories[1].path(), &ranges[0]).unwrap_err();
        assert!(error.to_string().contains("stop it"), "{error}");
        release_ports(directories[0].path()).unwrap();
        claim_ports(directories[1].path(), &ranges[0]).unwrap();
        ranges.sort_by_key(|range| range.start);
        assert!(ranges.windows(2).all(|pair| pair[0].end <= pair[1].start));
    }
}
