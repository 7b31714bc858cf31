//! A random workload that drives a `Storage` and the reference implementations side by side.

use std::io;
use std::path::Path;
use std::sync::mpsc::{Receiver, channel};
use std::sync::{Arc, LazyLock};

use kupari_protocol::api::{Failure, PaymentRequest};
use kupari_protocol::history::{
    AcceptedPayment, HistoryBody, HistoryEntry, HistoryPosition, HistoryStore, MemoryHistory,
    SentBatch,
};
use kupari_replication::{Entry, Payload, Position, Snapshot, StoredLog, Term, Write};
use kupari_types::encoding::encode;
use kupari_types::testing::TestNetwork;
use kupari_types::{AccountId, CertifiedHeader, Cut, Digest, Remittance};
use rand::rngs::StdRng;
use rand::{Rng, RngExt, SeedableRng};

use crate::storage::directory::LockedDirectory;
use crate::storage::history::{EntrySource, IndexOptions};
use crate::storage::recovery::recover_storage;
use crate::storage::{DiskHistory, Identity, LogQueue, Repair, StorageError, get_history_position};

pub const IDENTITY: Identity =
    Identity { network_id: Digest([7; 32]), member: AccountId(3), replica: 0 };

/// Small enough that a few dozen entries cause flushes and compactions.
const INDEX_OPTIONS: IndexOptions = IndexOptions {
    max_memtable_keys: 48,
    max_unflushed_history_bytes: 1 << 20,
    // Each fingerprint has several ids.
    fingerprint_mask: 0x3f << 58,
};

/// Few enough that keys are often replaced.
const ID_COUNT: u32 = 400;

static CERTIFIED_HEADER: LazyLock<CertifiedHeader> = LazyLock::new(|| {
    let network = TestNetwork::new(4, 100);
    let batch = network.create_batch(&Cut::new(&network.membership), AccountId(0), &[]);
    network.certify(&batch, &[AccountId(0), AccountId(1), AccountId(2)]).certified.clone()
});

/// An open storage whose log thread is running.
pub struct TestNode {
    pub stored: StoredLog,
    pub history: DiskHistory,
    pub repair: Option<Repair>,
    pub is_restored: bool,
    pub log: LogQueue,
    pub reports: Receiver<io::Result<u64>>,
    submitted_count: u64,
}

impl TestNode {
    pub fn open(path: &Path) -> Result<Self, StorageError> {
        Self::open_locked(LockedDirectory::lock(path)?)
    }

    pub fn open_locked(directory: LockedDirectory) -> Result<Self, StorageError> {
        Self::open_with_sibling(directory, &mut |_| Ok(None))
    }

    pub fn open_with_sibling(
        directory: LockedDirectory,
        fetch_entry: EntrySource,
    ) -> Result<Self, StorageError> {
        let storage = recover_storage(Arc::new(directory), IDENTITY, INDEX_OPTIONS, fetch_entry)?;
        let (sender, reports) = channel();
        let log = storage.log.start(move |report| sender.send(report).unwrap_or_default())?;
        let (stored, history, repair) = (storage.stored, storage.history, storage.repair);
        let is_restored = storage.is_restored;
        Ok(Self { stored, history, repair, is_restored, log, reports, submitted_count: 0 })
    }

    /// Submits `writes` as one group and waits until they are durable.
    pub fn commit_writes(&mut self, writes: Vec<Write>) -> io::Result<()> {
        self.submitted_count += writes.len() as u64;
        self.log.submit(writes);
        assert_eq!(self.reports.recv().unwrap()?, self.submitted_count);
        Ok(())
    }
}

/// What the storage is expected to hold.
#[derive(Clone)]
pub struct Model {
    pub history: MemoryHistory,
    /// The log after each submitted group, starting with the empty log.
    pub logs: Vec<StoredLog>,
    /// The index into `logs` of the last group that was reported durable.
    pub durable_index: usize,
    /// Entries have the default term. With any other, snapshots look as if a leader had sent them.
    pub snapshot_term: Term,
    /// The version marker and version of each snapshot. It is empty for version 2.
    pub snapshot_prefix: Vec<u8>,
}

pub fn create_random(seed: u64) -> StdRng {
    StdRng::seed_from_u64(seed)
}

pub fn create_payment(id: String, reference: String) -> AcceptedPayment {
    let request = PaymentRequest {
        remittance: Remittance::new(id, reference),
        payee: AccountId(1),
        amount: 1,
        options: Default::default(),
    };
    AcceptedPayment { request, accepted_at_ms: 0 }
}

pub fn create_batch_entry(
    first_sequence: u64,
    payments: Vec<AcceptedPayment>,
) -> Arc<HistoryEntry> {
    let mut certified = CERTIFIED_HEADER.clone();
    certified.header.first_sequence = first_sequence;
    let signature = kupari_types::crypto::Signature([0; 64]);
    let payments = payments.into_iter().map(Arc::new).collect();
    let body = HistoryBody::Sent(SentBatch {
        certified,
        signature,
        salt_seed: [0; 16],
        payments,
        rows: Default::default(),
    });
    Arc::new(HistoryEntry { time_ms: 0, body })
}

fn create_history_entry(random: &mut StdRng) -> Arc<HistoryEntry> {
    let (payment_count, first_sequence) =
        (random.random_range(0..12), random.random_range(1..1_000));
    let mut create_random_payment = || {
        create_payment(random.random_range(0..ID_COUNT).to_string(), random.next_u64().to_string())
    };
    if payment_count == 0 {
        let body = HistoryBody::Failed(create_random_payment(), Failure::Expired);
        return Arc::new(HistoryEntry { time_ms: 0, body });
    }
    create_batch_entry(
        first_sequence,
        (0..payment_count).map(|_| create_random_payment()).collect(),
    )
}

fn create_bytes(random: &mut StdRng) -> Vec<u8> {
    let mut bytes = vec![0; 1 << random.random_range(0..13)];
    random.fill_bytes(&mut bytes);
    bytes
}

fn create_log_entries(random: &mut StdRng) -> Vec<Entry> {
    let count = random.random_range(1..4);
    let create_entry =
        |_| Entry { term: Term::default(), payload: Payload::Data(create_bytes(random).into()) };
    (0..count).map(create_entry).collect()
}

/// Returns every entry of `history` with its start.
pub fn read_entries(
    history: &mut impl HistoryStore,
) -> io::Result<Vec<(HistoryPosition, Arc<HistoryEntry>)>> {
    let (mut entries, mut start) = (Vec::new(), HistoryPosition::default());
    while start != history.get_end() {
        let (entry, next) = history.read(start)?;
        entries.push((std::mem::replace(&mut start, next), entry));
    }
    Ok(entries)
}

impl Model {
    pub fn new() -> Self {
        Self {
            history: MemoryHistory::default(),
            logs: vec![StoredLog::default()],
            durable_index: 0,
            snapshot_prefix: encode(&(u64::MAX, 4u32)),
            snapshot_term: Term { number: 1, ..Term::default() },
        }
    }

    pub fn get_log(&self) -> &StoredLog {
        self.logs.last().unwrap()
    }

    pub fn append_history(
        &mut self,
        node: &mut TestNode,
        random: &mut StdRng,
        count: usize,
    ) -> io::Result<()> {
        (0..count).map(|_| create_history_entry(random)).try_for_each(|entry| {
            self.history.append(entry.clone())?;
            node.history.append(entry)
        })
    }

    /// Commits an append that sometimes overwrites uncommitted entries.
    pub fn commit_append(&mut self, node: &mut TestNode, random: &mut StdRng) -> io::Result<()> {
        let log = self.get_log();
        let last_index = log.get_snapshot_index() + log.entries.len() as u64;
        let first_index = random.random_range(log.committed_index..=last_index) + 1;
        let committed_index = random.random_range(log.committed_index..=first_index);
        let entries = create_log_entries(random);
        self.commit_writes(node, vec![Write::Append { first_index, entries, committed_index }])
    }

    /// Commits a snapshot that refers to `history_end`, sometimes between two appends.
    pub fn commit_snapshot(
        &mut self,
        node: &mut TestNode,
        random: &mut StdRng,
        history_end: HistoryPosition,
    ) -> io::Result<()> {
        let index = self.get_log().committed_index;
        let state = [self.snapshot_prefix.clone(), encode(&history_end), create_bytes(random)]
            .concat()
            .into();
        let snapshot =
            Some(Snapshot { position: Position { term: self.snapshot_term, index }, state });
        let mut writes = vec![Write::Replace { snapshot, entries: create_log_entries(random) }];
        for position in [1, 0] {
            if random.random() {
                let entries = create_log_entries(random);
                writes.insert(
                    position,
                    Write::Append { first_index: index + 1, entries, committed_index: index },
                );
            }
        }
        self.commit_writes(node, writes)
    }

    pub fn commit_writes(&mut self, node: &mut TestNode, writes: Vec<Write>) -> io::Result<()> {
        let mut log = self.get_log().clone();
        writes.iter().for_each(|write| log.apply(write.clone()));
        self.logs.push(log);
        node.commit_writes(writes)?;
        self.durable_index = self.logs.len() - 1;
        Ok(())
    }

    /// Runs `snapshot_count` rounds of history entries, a snapshot and log appends.
    pub fn run_workload(
        &mut self,
        node: &mut TestNode,
        random: &mut StdRng,
        snapshot_count: usize,
    ) -> io::Result<()> {
        for _ in 0..snapshot_count {
            self.append_history(node, random, 12)?;
            self.commit_snapshot(node, random, self.history.get_end())?;
            self.append_history(node, random, 8)?;
            (0..4).try_for_each(|_| self.commit_append(node, random))?;
        }
        Ok(())
    }

    /// Asserts that the newly opened `node` holds one of the submitted logs, and makes that the
    /// model's state. Returns the log's index into `logs`.
    pub fn adopt_recovered_state(&mut self, node: &TestNode) -> usize {
        let index = self.logs.iter().rposition(|log| *log == node.stored).expect("a submitted log");
        self.logs.truncate(index + 1);
        self.durable_index = index;
        self.history.truncate(get_history_position(&node.stored).unwrap()).unwrap();
        assert_eq!(node.history.get_end(), self.history.get_end());
        index
    }

    /// Asserts that every query that `history` answers has the model's answer.
    pub fn compare_history(&mut self, history: &mut DiskHistory) -> io::Result<()> {
        let entries = read_entries(&mut self.history)?;
        assert_eq!(read_entries(history)?, entries);
        for (start, _) in entries {
            assert!(history.contains(start)?);
            assert!(!history.contains(HistoryPosition { checksum: !start.checksum, ..start })?);
            assert!(!history.contains(HistoryPosition { offset: start.offset + 1, ..start })?);
        }
        for key in (0..ID_COUNT).map(|id| format!("i{id}").into_bytes()).chain([Vec::new()]) {
            assert_eq!(history.find(&key)?, self.history.find(&key)?);
        }
        let ids = Vec::from_iter((0..ID_COUNT).step_by(3).map(|id| id.to_string()));
        let ids = Vec::from_iter(ids.iter().map(String::as_str));
        let [found, expected] = [history.find_payments(&ids)?, self.history.find_payments(&ids)?];
        for id in ids {
            assert_eq!(found.get(id).map(|it| &it.view), expected.get(id).map(|it| &it.view));
            assert_eq!(history.find_id_state(id)?, self.history.find_id_state(id)?);
        }
        for (first, last) in [("", "z"), ("s", "t"), ("z", "a")] {
            for limit in [0, 1, 7, usize::MAX] {
                let (first, last) = (first.as_bytes(), last.as_bytes());
                let expected = self.history.find_range(first, last, limit)?;
                assert_eq!(history.find_range(first, last, limit)?, expected);
            }
        }
        Ok(())
    }
}
