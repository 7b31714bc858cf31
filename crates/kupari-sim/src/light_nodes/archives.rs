//! The archive of each member's node, which loses what it has not synced when the node crashes.

use std::collections::BTreeMap;
use std::io;

use kupari_protocol::{ArchiveStore, ArchiveTask, Input};
use rand::RngExt;

use super::LightEvent;
use crate::host::ProcessId;
use crate::report::{Outcome, violation};
use crate::simulation::Simulation;

#[derive(Default)]
pub(crate) struct Archive {
    entries: BTreeMap<Vec<u8>, Vec<u8>>,
    /// The keys that have changed since the latest sync, each with its earlier value.
    undo_log: Vec<(Vec<u8>, Option<Vec<u8>>)>,
    /// The process that has the archive open.
    process: Option<ProcessId>,
    /// They wait for the next sync.
    acks: Vec<Input>,
}

impl ArchiveStore for Archive {
    fn find_next(&self, key: &[u8]) -> io::Result<Option<(Vec<u8>, Vec<u8>)>> {
        self.entries.find_next(key)
    }

    fn set_value(&mut self, key: &[u8], value: Option<&[u8]>) -> io::Result<()> {
        self.undo_log.push((key.to_vec(), self.entries.get(key).cloned()));
        self.entries.set_value(key, value)
    }
}

impl Simulation {
    pub fn run_archive_task(&mut self, id: ProcessId, task: ArchiveTask) -> Outcome {
        // One lost archive is within the fault model, unless a Byzantine member may withhold another.
        let is_volatile = self.light_nodes.is_random
            && self.checker.byzantine.is_empty()
            && self.hosts[id.host].member.index() == 0;
        let archive = self.light_nodes.archives.entry(id.host).or_default();
        if archive.process.replace(id) != Some(id) {
            for (key, value) in std::mem::take(&mut archive.undo_log).into_iter().rev() {
                archive.entries.set_value(&key, value.as_deref()).expect("a map has no errors");
            }
            archive.entries.retain(|_, _| !is_volatile);
            archive.acks.clear();
        }
        let process = self.hosts[id.host].process.as_ref().expect("the process has just run");
        let needs_sync = task.needs_sync();
        let reply = (task.run(process.node.membership(), archive))
            .map_err(|error| violation!(NodeContract, "an archive has failed: {error}"))?;
        let Some(input) = reply.map(|(to, reply)| Input::ArchiveReply { to, reply }) else {
            return Ok(());
        };
        if needs_sync {
            archive.acks.push(input);
            let delay_ms = self.rng.random_range(1..=self.config.max_sync_ms);
            self.schedule_light_event(delay_ms, LightEvent::SyncArchive(id));
        } else {
            self.deliver_input(id, input);
        }
        Ok(())
    }

    pub(super) fn sync_archive(&mut self, id: ProcessId) {
        if self.hosts[id.host].get_process(id).is_some()
            && let Some(archive) = self.light_nodes.archives.get_mut(&id.host)
        {
            archive.undo_log.clear();
            std::mem::take(&mut archive.acks).into_iter().for_each(|it| self.deliver_input(id, it));
        }
    }
}
