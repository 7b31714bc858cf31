//! Crashes, link faults, two live primaries, and one disk or memory-snapshot fault at a time.

use rand::rngs::Xoshiro256PlusPlus;
use rand::seq::{IndexedRandom, IteratorRandom};
use rand::{RngExt, SeedableRng};

use super::*;
use crate::memory::LinkFault;

/// The memory and disk of a ledger process.
#[derive(Clone)]
struct Process {
    primary: MemoryPrimary,
    phase: Phase,
}

#[derive(Clone)]
enum Phase {
    Idle,
    Executed(Commit),
    Committed(Commit),
}

struct Simulation {
    rng: Xoshiro256PlusPlus,
    host: Host,
    process: Process,
    /// A machine that was replaced, but still runs.
    replaced_process: Option<Process>,
    process_snapshots: Vec<Process>,
    mirror_snapshots: Vec<MemoryDisk>,
    /// The tags of the longest published chain.
    published: Vec<u8>,
    /// Whether the primary has reported two complete copies since the latest disk fault.
    is_redundant: bool,
}

impl Simulation {
    fn new(seed: u64) -> Self {
        let (primary, host) = create_chain(&[]);
        let process = Process { primary, phase: Phase::Idle };
        Self {
            rng: Xoshiro256PlusPlus::seed_from_u64(seed),
            host,
            process_snapshots: vec![process.clone()],
            process,
            replaced_process: None,
            mirror_snapshots: vec![MemoryDisk::default()],
            published: Vec::new(),
            is_redundant: true,
        }
    }

    fn restart_primary(&mut self, disk: MemoryDisk) {
        let primary = MemoryPrimary::start_process(disk, &self.host);
        self.process = Process { primary, phase: Phase::Idle };
    }

    fn publish_chain(&mut self, tags: &[u8]) {
        assert!(tags.iter().zip(&self.published).all(|(new, old)| new == old), "the chain forked");
        if tags.len() > self.published.len() {
            self.published = tags.to_vec();
        }
    }

    fn confirm_head(&mut self) -> Result<(), Error> {
        let height = self.process.primary.confirm_head()?.height;
        assert!(height >= self.published.len() as u64, "the confirmed height is stale");
        let tags = self.process.primary.store().state().to_vec();
        self.publish_chain(&tags);
        Ok(())
    }

    fn advance_block(&mut self) -> Result<(), Error> {
        let primary = &mut self.process.primary;
        self.process.phase = match self.process.phase.clone() {
            Phase::Idle => Phase::Executed(create_commit(primary, self.rng.random())),
            Phase::Executed(commit) => match primary.commit_block(&commit)? {
                true => Phase::Committed(commit),
                false => Phase::Idle,
            },
            Phase::Committed(commit) => {
                self.publish_chain(&commit.state);
                Phase::Idle
            }
        };
        Ok(())
    }

    fn check_settlement(&mut self, index: usize) -> Result<(), Error> {
        let contents = self.process.primary.read_file(FileName::Settlement(index as u64 + 1))?;
        assert_eq!(contents, [self.published[index]]);
        Ok(())
    }

    fn run_primary_step(&mut self) {
        let result = match self.rng.random_range(0..8) {
            0 => self.confirm_head().and_then(|()| {
                let index = (0..self.published.len()).choose(&mut self.rng);
                index.map_or(Ok(()), |index| self.check_settlement(index))
            }),
            1 => self.process.primary.advance_repair(),
            _ => self.advance_block(),
        };
        match result {
            Ok(()) | Err(Error::Unavailable(_)) => {}
            Err(Error::Write(_)) => {
                self.restart_primary(self.process.primary.store().disk().clone())
            }
            Err(error) => panic!("the ledger halted: {error}"),
        }
    }

    /// Does what an operator does between two disk faults: waits for the status, after a scrub pass.
    fn wait_for_redundancy(&mut self) {
        self.replaced_process = None;
        self.host.borrow_mut().link_faults.clear();
        self.host.borrow_mut().disk_mut().remaining_write_count = None;
        self.process.primary.disk_mut().remaining_write_count = None;
        self.confirm_head().unwrap();
        for _ in 0..2 + self.published.len() / 8 {
            self.process.primary.advance_scrub().unwrap();
        }
        finish_repairs(&mut self.process.primary);
        assert_eq!(self.process.primary.get_repair_status().lost_files, []);
        self.is_redundant = true;
    }

    fn inject_transient_fault(&mut self) {
        use LinkFault::{DelayRequest, DropResponse, FollowDelayedRequest};
        let (host, count) = (self.host.clone(), self.rng.random_range(0..4));
        match self.rng.random_range(0..9) {
            0 => self.restart_primary(self.process.primary.store().disk().clone()),
            1 => self.process.primary.disk_mut().remaining_write_count = Some(count),
            2 => host.borrow_mut().disk_mut().remaining_write_count = Some(count),
            3 => host.borrow_mut().deliver_delayed_request(),
            _ => {
                let faults =
                    [None, Some(DelayRequest), Some(DropResponse), Some(FollowDelayedRequest)];
                let faults = (0..=count).map(|_| *faults.choose(&mut self.rng).unwrap());
                host.borrow_mut().link_faults = faults.collect();
            }
        }
    }

    fn corrupt_disk(&mut self, mut disk: MemoryDisk) -> MemoryDisk {
        // With no block, an unreadable manifest is rightly fatal.
        disk.is_manifest_corrupt = !self.published.is_empty() && self.rng.random();
        disk.files.retain(|_, _| self.rng.random_ratio(7, 8));
        let corrupted = disk.files.values_mut().filter(|_| self.rng.random_ratio(1, 8));
        corrupted.for_each(|contents| *contents = [0, 0].into());
        disk
    }

    fn inject_disk_fault(&mut self) {
        let mut snapshot = self.process_snapshots.choose(&mut self.rng).unwrap().clone();
        let mirror_disk = self.mirror_snapshots.choose(&mut self.rng).unwrap().clone();
        let host = self.host.clone();
        match self.rng.random_range(0..9) {
            0 => self.restart_primary(MemoryDisk::default()),
            1 => self.restart_primary(snapshot.primary.disk_mut().clone()),
            2 => self.process = snapshot,
            3 => {
                let disk = self.corrupt_disk(self.process.primary.store().disk().clone());
                self.restart_primary(disk);
            }
            4 => {
                self.replaced_process = Some(self.process.clone());
                self.restart_primary(MemoryDisk::default());
            }
            5 => host.borrow_mut().restart_process(MemoryDisk::default()),
            6 => host.borrow_mut().restart_process(mirror_disk),
            7 => host.borrow_mut().resume_snapshot(mirror_disk),
            _ => {
                let disk = self.corrupt_disk(host.borrow_mut().disk_mut().clone());
                host.borrow_mut().restart_process(disk);
            }
        }
        self.is_redundant = false;
    }

    fn run_step(&mut self) {
        match self.rng.random_range(0..20) {
            0..3 => self.inject_transient_fault(),
            3 if self.is_redundant => self.inject_disk_fault(),
            3 => self.wait_for_redundancy(),
            4 | 5 => {
                // Recent snapshots are the dangerous ones, because their sessions are still open.
                let start = self.process_snapshots.len().saturating_sub(3);
                self.process_snapshots.drain(..start);
                self.mirror_snapshots.drain(..start);
                self.process_snapshots.push(self.process.clone());
                self.mirror_snapshots.push(self.host.borrow_mut().disk_mut().clone());
            }
            6..12 if self.replaced_process.is_some() => {
                let current =
                    std::mem::replace(&mut self.process, self.replaced_process.take().unwrap());
                self.run_primary_step();
                self.replaced_process = Some(std::mem::replace(&mut self.process, current));
            }
            _ => self.run_primary_step(),
        }
    }
}

#[test]
fn seeded_faults_cause_no_fork_stale_height_lost_file_or_halt() {
    let mut block_count = 0;
    for seed in 0..2_000 {
        println!("seed {seed}");
        let mut simulation = Simulation::new(seed);
        (0..300).for_each(|_| simulation.run_step());
        simulation.wait_for_redundancy();
        // The mirror alone has everything.
        simulation.restart_primary(MemoryDisk::default());
        simulation.confirm_head().unwrap();
        (0..simulation.published.len())
            .for_each(|index| simulation.check_settlement(index).unwrap());
        block_count += simulation.published.len();
    }
    assert!(block_count > 50_000, "only {block_count} blocks were published");
}
