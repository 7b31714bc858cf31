//! Explains every change of the member's balance by an entry in its history.

pub(crate) mod account_changes;
pub(crate) mod ancestor_paths;
pub(crate) mod backfill;
pub(crate) mod checkpoints;
pub(crate) mod handler;
pub(crate) mod imports;
pub(crate) mod incoming;
pub(crate) mod light_payers;
pub(crate) mod message;
pub(crate) mod page_check;
pub(crate) mod receipt_backup;
pub(crate) mod record;
pub(crate) mod request;
pub(crate) mod row_fetcher;
pub(crate) mod stalls;
pub(crate) mod state;
pub(crate) mod statements;

use crate::feed::ancestor_paths::PathFetcher;
use crate::feed::backfill::Backfill;
use crate::feed::checkpoints::FeedCheckpointer;
use crate::feed::imports::Importer;
use crate::feed::incoming::Inboxes;
use crate::feed::page_check::PageChecker;
use crate::feed::receipt_backup::{
    BackupReplica, CopyStore, QueueCopier, QueueFetcher, ReceiptAcknowledger, ReceiptBackup,
    ReceiptReplicator, SegmentSender,
};
use crate::feed::row_fetcher::RowFetcher;
use crate::feed::statements::StatementKeeper;
use crate::step::Step;

/// The roles of this domain.
pub(crate) struct Feed {
    pub inboxes: Inboxes,
    pub checkpointer: FeedCheckpointer,
    pub backfill: Backfill,
    pub importer: Importer,
    pub row_fetcher: RowFetcher,
    pub statements: StatementKeeper,
    pub page_checker: PageChecker,
    pub receipt_backup: ReceiptBackup,
    pub backup_replica: BackupReplica,
    pub receipt_replicator: ReceiptReplicator,
    pub receipt_acknowledger: ReceiptAcknowledger,
    pub copy_store: CopyStore,
    pub segment_sender: SegmentSender,
    pub path_fetcher: PathFetcher,
    pub queue_copier: QueueCopier,
    pub queue_fetcher: Option<QueueFetcher>,
}

impl Feed {
    pub fn new(step: &mut Step) -> Self {
        Self {
            inboxes: Inboxes::new(step),
            checkpointer: FeedCheckpointer::default(),
            backfill: Backfill::default(),
            importer: Importer::default(),
            row_fetcher: RowFetcher::default(),
            statements: StatementKeeper::new(step),
            page_checker: PageChecker::new(step),
            receipt_backup: ReceiptBackup::default(),
            backup_replica: BackupReplica::default(),
            receipt_replicator: ReceiptReplicator::new(step),
            receipt_acknowledger: ReceiptAcknowledger::default(),
            segment_sender: SegmentSender::default(),
            copy_store: CopyStore::new(step),
            path_fetcher: PathFetcher::default(),
            queue_copier: QueueCopier::default(),
            queue_fetcher: QueueFetcher::start_if_due(step, false),
        }
    }
}
