//! The ledger's two copies, with the real mirror protocol and one disk fault at a time.

use std::cell::RefCell;
use std::rc::Rc;

use kupari_contract::{Contract, MemoryLedger};
use kupari_mirror::memory::{MemoryDisk, MemoryPrimary, MirrorHost};
use kupari_mirror::{Commit, Error};
use kupari_types::encoding::{decode, encode};
use kupari_types::ledger::Block;
use rand::rngs::Xoshiro256PlusPlus;
use rand::{RngExt, SeedableRng};

use crate::crypto::get_ledger_keys;
use crate::simulation::Simulation;

pub(crate) struct Storage {
    primary: MemoryPrimary,
    mirror: Rc<RefCell<MirrorHost>>,
    snapshots: (MemoryPrimary, MemoryDisk),
    rng: Xoshiro256PlusPlus,
}

impl Storage {
    pub fn new(seed: u64) -> Self {
        let mirror = Rc::default();
        let primary = MemoryPrimary::start_process(MemoryDisk::default(), &mirror);
        let snapshots = (primary.clone(), MemoryDisk::default());
        Self { primary, mirror, snapshots, rng: Xoshiro256PlusPlus::seed_from_u64(seed) }
    }

    pub fn commit_block(&mut self, block: &Block, contract: &Contract) {
        let commit = Commit {
            previous: self.primary.store().head(),
            state: encode(&(contract.transfers(), contract.state())),
            block: encode(block),
            files: Vec::new(),
        };
        let result = self.primary.commit_block(&commit);
        assert!(matches!(result, Ok(true)), "the ledger cannot commit: {result:?}");
        if self.rng.random_ratio(1, 8) {
            self.snapshots = (self.primary.clone(), self.mirror.borrow_mut().disk_mut().clone());
        }
    }

    fn inject_fault(&mut self) -> &'static str {
        let (mut primary, mirror_disk) = self.snapshots.clone();
        let start_primary = |disk| MemoryPrimary::start_process(disk, &self.mirror);
        match self.rng.random_range(0..5) {
            0 => self.primary = start_primary(MemoryDisk::default()),
            1 => self.primary = start_primary(primary.disk_mut().clone()),
            2 => self.primary = primary,
            kind => {
                let disk = if kind == 3 { MemoryDisk::default() } else { mirror_disk };
                self.mirror.borrow_mut().restart_process(disk);
                return "fault: mirror rollback";
            }
        }
        "fault: ledger rollback"
    }

    fn refill_copies(&mut self) -> Result<(), Error> {
        self.primary.confirm_head()?;
        while self.primary.get_repair_status().pending_file_count > 0 {
            self.primary.advance_repair()?;
        }
        Ok(())
    }
}

impl Simulation {
    /// Reverts or empties one of the ledger's machines, and continues from what it then has stored.
    pub fn restart_ledger(&mut self) {
        let storage = &mut self.ledger.storage;
        self.report.increment(storage.inject_fault());
        storage.refill_copies().expect("one lost copy is refilled");
        let (transfers, state) =
            decode(storage.primary.store().state()).expect("the first block precedes every fault");
        let membership = self.membership.clone();
        let contract =
            Contract::from_state(membership.clone(), get_ledger_keys(), state, transfers);
        assert!(
            contract.create_view() == **self.ledger.view(),
            "the ledger lost a published block"
        );
        self.ledger.server = MemoryLedger::from_contract(membership, contract);
    }
}
