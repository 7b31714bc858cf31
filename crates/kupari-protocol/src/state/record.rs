//! The changes that the leader replicates.

use super::MemberState;
use crate::access::record::AccessRecord;
use crate::chain::record::ChainRecord;
use crate::feed::record::FeedRecord;
use crate::formats::define_tagged_union;
use crate::history::HistoryRecord;
use crate::light::record::LightNodeRecord;
use crate::migration::record::MigrationRecord;
use crate::payments::record::PaymentsRecord;

define_tagged_union! {
    /// One change to a [`MemberState`]. The leader verifies everything in a record
    /// before it creates one, and its siblings trust it.
    ///
    /// The tag and the encoding of a released record, and the history entries that it produces, never
    /// change, because siblings replay it from different snapshots and must get identical histories.
    #[derive(Clone)]
    pub(crate) enum Record {
        History(HistoryRecord),
        Chain(ChainRecord),
        Payments(PaymentsRecord),
        Feed(FeedRecord),
        Access(AccessRecord),
        Light(LightNodeRecord),
Migration(MigrationRecord),
    }
}

impl Record {
    /// Returns the shortest record with the same effect, given the `state` that it results in.
    pub fn shorten(self, state: &MemberState) -> Self {
        match self {
            Self::Feed(record) => record.shorten(state).into(),
            record => record,
        }
    }
}
