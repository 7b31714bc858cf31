//! The leader's state, which is ahead of the committed one.

use kupari_types::{Digest, Header};

use super::{HistorySink, MemberState, Record};
use crate::chain::record::ChainRecord;
use crate::feed::record::FeedRecord;
use crate::history::{HistoryEntry, HistoryRecord};
use crate::payments::failure_backup::FailureKey;
use crate::payments::id_registry::IdRegistry;
use crate::payments::record::PaymentsRecord;

/// Includes records that are not committed yet. Nothing that depends on it leaves the node, except
/// through the gate or as data that verifies itself.
pub(crate) struct WorkingState {
    state: MemberState,
    /// Updated here, so that no record can use an id without the registry's knowledge.
    pub ids: IdRegistry,
    pub failure_key: FailureKey,
    cut_version: u64,
    lock_record_count: u64,
}

impl WorkingState {
    pub fn new(
        state: MemberState,
        uncommitted_entries: &[HistoryEntry],
        member_secret: Digest,
    ) -> Self {
        let ids = IdRegistry::new(state.outbox(), uncommitted_entries);
        Self {
            state,
            ids,
            failure_key: FailureKey(member_secret),
            cut_version: 0,
            lock_record_count: 0,
        }
    }

    pub fn state(&self) -> &MemberState {
        &self.state
    }

    /// Iterates over the member's own uncertified headers, which alone the gate may sign.
    pub fn iter_pending_headers(&self) -> impl Iterator<Item = &Header> + Clone {
        self.state.outbox().pending().iter().map(|batch| &batch.header)
    }

    /// Increases whenever the cut or the ledger view changes.
    pub fn cut_version(&self) -> u64 {
        self.cut_version
    }

    /// Increases whenever the cut, the ledger view or a locked chain changes.
    pub fn chain_version(&self) -> u64 {
        self.cut_version + self.lock_record_count
    }

    /// Applies `record` at the Unix time `time_ms`, and passes it to `log_record` together with the
    /// records that it implies. Returns whether it adds an event to the history.
    pub fn apply(
        &mut self,
        time_ms: u64,
        record: Record,
        mut log_record: impl FnMut(Record),
    ) -> bool {
        // The preview omits incoming payments.
        let mut has_event = matches!(record, Record::Feed(FeedRecord::Deliver(_)));
        self.cut_version +=
            u64::from(matches!(&record, Record::Chain(record) if record.changes_cut_or_view()));
        self.lock_record_count += u64::from(matches!(&record, Record::Chain(ChainRecord::Lock(_))));
        let time_record =
            (self.state.time_ms() != time_ms).then(|| HistoryRecord::SetTime(time_ms).into());
        let (mut records, mut failed_ids) = (time_record.into_iter().chain([record]), Vec::new());
        // A failure and its fingerprint are in one log entry.
        while let Some(record) = records
            .next()
            .or_else(|| failed_ids.pop().map(|id| PaymentsRecord::LogFailedId(id).into()))
        {
            let mut note_entry = |entry: &_| {
                has_event = true;
                self.ids.note_recorded(entry);
                failed_ids.extend(self.failure_key.find_failed_id(entry));
            };
            self.state.apply(&record, &mut HistorySink::Preview(&mut note_entry));
            log_record(record.shorten(&self.state));
        }
        has_event
    }

    #[cfg(test)]
    pub fn begin_test_recovery(&mut self) {
        self.state.begin_recovery();
    }
}
