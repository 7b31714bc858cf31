//! What happens to light nodes and their disks, and what a Byzantine gateway does to their messages.

use kupari_protocol::message::LightMessage;
use kupari_types::encoding::{decode, encode};
use kupari_types::ledger::Transaction;
use rand::RngExt;

use super::MachineId;
use crate::disk::DiskImage;
use crate::simulation::Simulation;

/// The mean number of ticks between the faults of one machine.
const MEAN_FAULT_TICK_COUNT: u32 = 60;
const MAX_OUTAGE_MS: u64 = 4_000;

impl Simulation {
    /// Once the faults have ended, each account keeps only its first machine.
    pub(super) fn inject_light_fault(&mut self, id: MachineId) {
        let machines = &mut self.light_nodes.machines;
        let account = machines[id].account;
        let is_copy = machines[..id].iter().any(|machine| machine.account == account);
        if !self.light_nodes.is_random || self.is_healed && !is_copy {
            return;
        } else if self.is_healed {
            return self.crash_machine(id, u64::MAX);
        } else if !self.rng.random_ratio(1, MEAN_FAULT_TICK_COUNT) {
            return;
        }
        let resume_ms = self.queue.now_ms() + self.rng.random_range(0..MAX_OUTAGE_MS);
        let has_copy = machines.iter().filter(|machine| machine.account == account).count() > 1;
        let name = match self.rng.random_range(0..9) {
            0 => {
                self.crash_machine(id, resume_ms);
                "fault: light node crashed"
            }
            1 => {
                self.replace_light_disk(id, DiskImage::default());
                "fault: light node's disk lost"
            }
            2 | 3 => match machines[id].backup.clone() {
                Some(backup) => {
                    self.replace_light_disk(id, backup);
                    "fault: light node's disk restored"
                }
                None => return machines[id].backup = Some(machines[id].disk.durable.clone()),
            },
            4 if !has_copy => {
                let image = machines[id].disk.durable.clone();
                self.add_machine(account, image);
                "fault: light node's disk copied"
            }
            5 => {
                machines[id].resume_ms = resume_ms;
                "fault: light node paused"
            }
            6 => {
                let generation = self.ledger.view().get_account(account).generation;
                self.submit_as_member(account, Transaction::RequestSeal { generation });
                "fault: light account's chain sealed"
            }
            _ => {
                self.close_light_link(id);
                "fault: light node's link closed"
            }
        };
        tracing::info!(%account, id, name);
        self.report.increment(name);
    }

    /// Cuts the power of `id` until `resume_ms`.
    pub fn crash_machine(&mut self, id: MachineId, resume_ms: u64) {
        let machine = &mut self.light_nodes.machines[id];
        machine.disk.crash(self.rng.random_range(0..=machine.disk.get_unsynced_count()));
        (machine.process, machine.resume_ms) = (None, resume_ms);
    }

    pub fn replace_light_disk(&mut self, id: MachineId, image: DiskImage) {
        self.crash_machine(id, 0);
        self.light_nodes.machines[id].disk.durable = image;
    }

    /// Returns a machine whose process has the memory of that on `id`, as when an image of it is resumed.
    #[cfg(test)]
    pub fn clone_machine(&mut self, id: MachineId) -> crate::report::Outcome<MachineId> {
        let machine = &self.light_nodes.machines[id];
        let (account, image) = (machine.account, machine.disk.durable.clone());
        let original = machine.process.as_ref().expect("the process runs");
        assert_eq!(machine.disk.get_unsynced_count(), 0);
        let (steps, started_ms, write_count) =
            (original.steps.clone(), original.started_ms, original.completed_write_count);
        let mut process = self.create_light_process(original.origin.clone())?;
        for (now, inputs) in steps {
            process.run_step(now, inputs).expect("the original has run this step");
        }
        (process.started_ms, process.completed_write_count) = (started_ms, write_count);
        let copy = self.add_machine(account, image);
        self.light_nodes.machines[copy].process = Some(process);
        Ok(copy)
    }

    /// Drops `message`, keeps its texts from the honest archives, or changes one byte. Returns whether it is delivered.
    pub(super) fn corrupt_light_message(&mut self, message: &mut LightMessage) -> bool {
        match (self.rng.random_range(0..6), &mut *message) {
            (0, _) => return false,
            (
                1..=3,
                LightMessage::Submit { archives, .. } | LightMessage::Store { archives, .. },
            ) => archives.retain(|&member| !self.checker.is_honest(member)),
            (1 | 2, _) => {
                let mut bytes = encode(message);
                let index = self.rng.random_range(0..bytes.len());
                bytes[index] ^= 1 << self.rng.random_range(0..8);
                return decode(&bytes).map(|corrupted| *message = corrupted).is_ok();
            }
            _ => {}
        }
        true
    }
}
