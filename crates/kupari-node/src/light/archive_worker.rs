//! Runs a member's [`ArchiveTask`]s on a thread of their own, in a database that the first task creates.
//!
//! All queued tasks share one transaction. An acknowledgement leaves after that is synced, and other writes are
//! synced within a second. An account has several archives, so this one drops tasks when it is overloaded.

use std::io;
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::sync::mpsc::{Receiver, RecvTimeoutError, Sender, channel};
use std::time::{Duration, Instant};

use kupari_protocol::message::QueryReply;
use kupari_protocol::{ArchiveStore, ArchiveTask, Input};
use kupari_types::encoding::get_encoded_size;
use kupari_types::{AccountId, LatestMembership};
use redb::{Database, DatabaseError, ReadableTable, StorageError, Table, TableDefinition};
use tokio::sync::{OwnedSemaphorePermit, Semaphore, mpsc};
use tracing::warn;

const FILE_NAME: &str = "light-archive.redb";
const TABLE: TableDefinition<&[u8], &[u8]> = TableDefinition::new("archive-2");
const CACHE_BYTES: usize = 32 << 20;
const MAX_QUEUED_BYTES: usize = 64 << 20;
/// What a queued task costs beyond its encoding.
const TASK_BYTES: usize = 512;
const MAX_TRANSACTION_TASK_COUNT: usize = 1_024;
const SYNC_INTERVAL: Duration = Duration::from_secs(1);
/// The least time between the syncs of a busy archive. A certificate takes longer than this.
const BUSY_SYNC_INTERVAL: Duration = Duration::from_millis(60);

type QueuedTask = (ArchiveTask, OwnedSemaphorePermit);

pub(crate) struct ArchiveWorker {
    /// Until the first task.
    unstarted: Option<Worker>,
    tasks: Sender<QueuedTask>,
    /// In bytes.
    capacity: Arc<Semaphore>,
}

struct Worker {
    path: PathBuf,
    membership: LatestMembership,
    tasks: Receiver<QueuedTask>,
    inputs: mpsc::Sender<Input>,
}

impl ArchiveWorker {
    /// The replies go to `inputs`.
    pub fn new(
        data_directory: &Path,
        membership: LatestMembership,
        inputs: mpsc::Sender<Input>,
    ) -> Self {
        let (sender, tasks) = channel();
        let worker = Worker { path: data_directory.join(FILE_NAME), membership, tasks, inputs };
        Self {
            unstarted: Some(worker),
            tasks: sender,
            capacity: Semaphore::new(MAX_QUEUED_BYTES).into(),
        }
    }

    pub fn submit_task(&mut self, task: ArchiveTask) {
        if let Some(worker) = self.unstarted.take()
            && let Err(error) = std::thread::Builder::new()
                .name("light-archive".into())
                .spawn(|| worker.run_tasks())
        {
            warn!(%error, "cannot start the archive of light accounts");
        }
        let cost = u32::try_from(TASK_BYTES + get_encoded_size(&task)).unwrap_or(u32::MAX);
        if let Ok(permit) = self.capacity.clone().try_acquire_many_owned(cost) {
            // An error means that the thread did not start.
            let _ = self.tasks.send((task, permit));
        }
    }
}

impl Worker {
    /// Reopens the database after an error. Ends with the [`ArchiveWorker`].
    fn run_tasks(self) {
        while let Err(error) = self.open_database().and_then(|it| self.run_transactions(&it)) {
            warn!(error = format!("{error:#}"), "the archive of light accounts has failed");
            std::thread::sleep(SYNC_INTERVAL);
            if self.inputs.is_closed() {
                return;
            }
        }
    }

    fn send_reply(&self, (to, reply): (AccountId, QueryReply)) {
        // An error means that the core has stopped.
        let _ = self.inputs.blocking_send(Input::ArchiveReply { to, reply });
    }

    fn open_database(&self) -> anyhow::Result<Database> {
        let result = Database::builder().set_cache_size(CACHE_BYTES).create(&self.path);
        let is_damaged = match &result {
            Err(DatabaseError::Storage(StorageError::Io(error))) => {
                error.kind() == io::ErrorKind::InvalidData
            }
            result => matches!(result, Err(DatabaseError::Storage(StorageError::Corrupted(_)))),
        };
        if is_damaged {
            std::fs::rename(&self.path, self.path.with_extension("damaged"))?;
        }
        Ok(result?)
    }

    /// A transaction stays open until its sync is due, because a commit costs more than many tasks.
    fn run_transactions(&self, database: &Database) -> anyhow::Result<()> {
        let (mut earliest_sync, mut is_stopping) = (Instant::now(), false);
        while !is_stopping {
            let transaction = database.begin_write()?;
            let mut store = TableStore { table: transaction.open_table(TABLE)?, is_changed: false };
            let (mut acks, mut sync_deadline) = (Vec::new(), None::<Instant>);
            for _ in 0..MAX_TRANSACTION_TASK_COUNT {
                let wait = sync_deadline.map(|it| it.saturating_duration_since(Instant::now()));
                let result = self.tasks.recv_timeout(wait.unwrap_or(Duration::MAX));
                is_stopping = matches!(result, Err(RecvTimeoutError::Disconnected));
                let Ok((task, _permit)) = result else { break };
                let needs_sync = task.needs_sync();
                match task.run(self.membership.get(), &mut store)? {
                    Some(reply) if needs_sync => acks.push(reply),
                    reply => reply.into_iter().for_each(|reply| self.send_reply(reply)),
                }
                if store.is_changed {
                    sync_deadline.get_or_insert_with(|| Instant::now() + SYNC_INTERVAL);
                }
                sync_deadline = if acks.is_empty() { sync_deadline } else { Some(earliest_sync) };
            }
            let is_changed = store.is_changed;
            drop(store);
            if is_changed {
                // Only a busy archive waits, so that a single batch is acknowledged at once.
                let is_busy = acks.len() > 1 || earliest_sync.elapsed() < BUSY_SYNC_INTERVAL / 4;
                transaction.commit()?;
                earliest_sync = Instant::now() + BUSY_SYNC_INTERVAL * u32::from(is_busy);
            } else {
                transaction.abort()?;
            }
            acks.into_iter().for_each(|ack| self.send_reply(ack));
        }
        Ok(())
    }
}

struct TableStore<'a> {
    table: Table<'a, &'static [u8], &'static [u8]>,
    is_changed: bool,
}

impl ArchiveStore for TableStore<'_> {
    fn find_next(&self, key: &[u8]) -> io::Result<Option<(Vec<u8>, Vec<u8>)>> {
        let entry = self.table.range(key..).and_then(|mut entries| entries.next().transpose());
        let entry = entry.map_err(io::Error::other)?;
        Ok(entry.map(|(key, value)| (key.value().to_vec(), value.value().to_vec())))
    }

    fn set_value(&mut self, key: &[u8], value: Option<&[u8]>) -> io::Result<()> {
        self.is_changed = true;
        let result = match value {
            Some(value) => self.table.insert(key, value),
            None => self.table.remove(key),
        };
        result.map(drop).map_err(io::Error::other)
    }
}
