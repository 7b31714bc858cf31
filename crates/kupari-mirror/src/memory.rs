//! A disk and a link in memory, with faults, for simulations and tests.

use std::cell::RefCell;
use std::collections::BTreeMap;
use std::io;
use std::ops::RangeInclusive;
use std::rc::Rc;

use crate::{Disk, FileName, Link, Manifest, Mirror, Primary, Request, Response, SessionId, Store};

/// A disk. A clone is a snapshot.
#[derive(Clone, Default)]
pub struct MemoryDisk {
    manifest: Manifest,
    /// Whether the manifest fails its checksum.
    pub is_manifest_corrupt: bool,
    /// The immutable files.
    pub files: BTreeMap<FileName, Rc<[u8]>>,
    /// The number of writes that succeed before a crash, if one is scheduled.
    pub remaining_write_count: Option<u32>,
}

impl MemoryDisk {
    /// Opens the disk as a new process would.
    pub fn open_store(mut self) -> Store<Self> {
        self.remaining_write_count = None;
        let manifest = match self.is_manifest_corrupt {
            true => Err("the manifest is corrupt".to_owned()),
            false => Ok(self.manifest.clone()),
        };
        Store::open(self, manifest).expect("no crash is scheduled")
    }

    fn count_write(&mut self) -> io::Result<()> {
        if let Some(count) = &mut self.remaining_write_count {
            *count = count.checked_sub(1).ok_or(io::Error::other("the process crashed"))?;
        }
        Ok(())
    }
}

impl Disk for MemoryDisk {
    fn write_manifest(&mut self, manifest: &Manifest) -> io::Result<()> {
        self.count_write()?;
        (self.manifest, self.is_manifest_corrupt) = (manifest.clone(), false);
        Ok(())
    }

    fn write_file(&mut self, name: FileName, contents: &[u8]) -> io::Result<()> {
        self.count_write()?;
        self.files.insert(name, contents.into());
        Ok(())
    }

    fn remove_file(&mut self, name: FileName) -> io::Result<()> {
        self.files.remove(&name);
        Ok(())
    }

    fn retain_blocks(&mut self, heights: RangeInclusive<u64>) -> io::Result<()> {
        self.files.retain(|name, _| !matches!(name, FileName::Block(it) if !heights.contains(it)));
        Ok(())
    }

    fn has_file(&self, name: FileName) -> bool {
        self.files.contains_key(&name)
    }

    fn read_file(&self, name: FileName) -> Option<Vec<u8>> {
        self.files.get(&name).map(|contents| contents.to_vec())
    }
}

/// What happens to one request.
#[derive(Clone, Copy)]
pub enum LinkFault {
    /// It times out, and stays in the network until [`MirrorHost::deliver_delayed_request`].
    DelayRequest,
    /// It takes effect, but times out.
    DropResponse,
    /// It arrives just after the oldest delayed request.
    FollowDelayedRequest,
}

/// The mirror's machine and the network in front of it.
pub struct MirrorHost {
    mirror: Mirror<MemoryDisk>,
    /// Counts the starts of the process, each of which closes all connections.
    start_count: u64,
    delayed_requests: Vec<(SessionId, Request)>,
    /// Whether connections and requests fail.
    pub is_unreachable: bool,
    /// The faults of the next requests, last first.
    pub link_faults: Vec<Option<LinkFault>>,
}

impl Default for MirrorHost {
    fn default() -> Self {
        Self {
            mirror: Mirror::new(MemoryDisk::default().open_store()),
            start_count: 0,
            delayed_requests: Vec::new(),
            is_unreachable: false,
            link_faults: Vec::new(),
        }
    }
}

impl MirrorHost {
    /// Returns the mirror's disk.
    pub fn disk_mut(&mut self) -> &mut MemoryDisk {
        &mut self.mirror.store.disk
    }

    /// Starts a new process on `disk`.
    pub fn restart_process(&mut self, disk: MemoryDisk) {
        self.mirror = Mirror::new(disk.open_store());
        self.start_count += 1;
        self.delayed_requests.clear();
    }

    /// Reverts the memory and the disk to the state of `disk`, but keeps every connection open.
    pub fn resume_snapshot(&mut self, disk: MemoryDisk) {
        self.mirror.store = disk.open_store();
    }

    /// Delivers the oldest request that was delayed, if there is one.
    pub fn deliver_delayed_request(&mut self) {
        if !self.delayed_requests.is_empty() {
            let (session, request) = self.delayed_requests.remove(0);
            let _ = self.deliver_request(session, request);
        }
    }

    fn deliver_request(&mut self, session: SessionId, request: Request) -> io::Result<Response> {
        let result = self.mirror.handle_request(session, request);
        result.inspect_err(|_| self.restart_process(self.mirror.store.disk.clone()))
    }
}

/// A connection to a [`MirrorHost`].
#[derive(Clone)]
pub struct MemoryLink {
    host: Rc<RefCell<MirrorHost>>,
    /// The host's `start_count` when the session started.
    connection: Option<(u64, SessionId)>,
}

impl Link for MemoryLink {
    fn reconnect(&mut self) -> io::Result<()> {
        let mut host = self.host.borrow_mut();
        self.connection =
            (!host.is_unreachable).then(|| (host.start_count, host.mirror.start_session()));
        self.connection.map(drop).ok_or(io::ErrorKind::ConnectionRefused.into())
    }

    fn send_request(&mut self, request: &Request) -> io::Result<Response> {
        let mut host = self.host.borrow_mut();
        let fault = host.link_faults.pop().flatten();
        if let Some(LinkFault::FollowDelayedRequest) = fault {
            host.deliver_delayed_request();
        }
        let (_, session) = (self.connection)
            .filter(|&(start_count, _)| start_count == host.start_count && !host.is_unreachable)
            .ok_or(io::ErrorKind::ConnectionReset)?;
        match fault {
            Some(LinkFault::DelayRequest) => host.delayed_requests.push((session, request.clone())),
            Some(LinkFault::DropResponse) => drop(host.deliver_request(session, request.clone())),
            _ => return host.deliver_request(session, request.clone()),
        }
        Err(io::ErrorKind::TimedOut.into())
    }
}

/// A primary in memory. A clone is a snapshot of its memory and disk.
pub type MemoryPrimary = Primary<MemoryDisk, MemoryLink>;

impl MemoryPrimary {
    /// Starts a process on `disk`, whose mirror runs on `host`.
    pub fn start_process(disk: MemoryDisk, host: &Rc<RefCell<MirrorHost>>) -> Self {
        Self::new(disk.open_store(), MemoryLink { host: host.clone(), connection: None })
    }

    /// Returns the primary's disk.
    pub fn disk_mut(&mut self) -> &mut MemoryDisk {
        &mut self.store.disk
    }
}
