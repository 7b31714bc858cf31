//! The replicated state of the feed.

mod ancestors;
pub(crate) mod delivery;
pub(crate) mod deposits;
pub(crate) mod imports;
pub(crate) mod queue_copies;
pub(crate) mod receipt_copies;
pub(crate) mod statements;
pub(crate) mod unmatched;

use std::collections::BTreeMap;
use std::io;

use borsh::{BorshDeserialize, BorshSerialize};
use kupari_types::{AccountId, AccountMap, AncestorRun, Membership};

use crate::feed::receipt_backup::ReceiptBackups;
use crate::feed::state::deposits::Deposits;
use crate::feed::state::imports::ImportedReceipts;
use crate::feed::state::receipt_copies::CopyState;
use crate::feed::state::statements::Revisions;
use crate::feed::state::unmatched::UnmatchedRemittances;
use crate::formats::Section;
use crate::message::{Direction, ReceiptGap};
use crate::state::{MemberState, Statements};

#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub(crate) struct FeedState {
    /// By counterparty, the span of all ranges that were reported as a sum.
    pub gaps: BTreeMap<(Direction, AccountId), ReceiptGap>,
    /// The number of `FeedRecord::ImportDetails`, which shows whether one is not committed yet.
    pub import_count: u64,
    pub imported_receipts: ImportedReceipts,
    pub statements: Statements,
    pub revisions: Revisions,
    /// By payer, the totals that the member had received when its latest recovery that reported a
    /// rollback had ended. Empty until a leader records them.
    pub repeatable_totals: AccountMap<u64>,
    /// Whether the history has a correction for each amount that 0.1.0 left without an event.
    pub is_feed_corrected: bool,
    pub deposits: Deposits,
    /// The sums of the history's releases and rewards, if later ones wait for a statement.
    pub payout_backlog: Option<[u128; 2]>,
    /// The first and last number of each statement that covers lost settlements, oldest first.
    pub statement_gaps: Vec<(u64, u64)>,
    pub receipt_backups: ReceiptBackups,
    #[borsh(skip)]
    pub receipt_copies: CopyState,
    #[borsh(skip)]
    pub unmatched_remittances: UnmatchedRemittances,
    /// The member's latest certified headers, which are not in the history yet.
    #[borsh(skip)]
    pub ancestors: AncestorRun,
}

impl Section for FeedState {
    const NAME: &str = "feed";
    const VERSION: u32 = 1;

    fn write_extension(&self, bytes: &mut Vec<u8>) -> io::Result<()> {
        self.receipt_copies.serialize(bytes)?;
        self.unmatched_remittances.serialize(bytes)?;
        self.ancestors.serialize(bytes)?;
        Ok(())
    }

    fn read_extension(&mut self, bytes: &mut &[u8]) -> io::Result<()> {
        self.receipt_copies = BorshDeserialize::deserialize(bytes)?;
        self.unmatched_remittances = BorshDeserialize::deserialize(bytes)?;
        self.ancestors = BorshDeserialize::deserialize(bytes)?;
        Ok(())
    }
}

impl FeedState {
    pub fn new(membership: &Membership) -> Self {
        Self {
            gaps: BTreeMap::new(),
            import_count: 0,
            imported_receipts: ImportedReceipts::new(),
            statements: Statements::new(membership),
            revisions: Revisions::default(),
            repeatable_totals: AccountMap::default(),
            is_feed_corrected: false,
            deposits: Deposits::default(),
            payout_backlog: None,
            statement_gaps: Vec::new(),
            receipt_backups: ReceiptBackups::new(),
            receipt_copies: CopyState::default(),
            unmatched_remittances: UnmatchedRemittances::new(),
            ancestors: AncestorRun::default(),
        }
    }
}

impl MemberState {
    pub(crate) fn import_count(&self) -> u64 {
        self.feed.import_count
    }

    pub(crate) fn receipt_backups(&self) -> &ReceiptBackups {
        &self.feed.receipt_backups
    }

    pub(crate) fn is_feed_corrected(&self) -> bool {
        self.feed.is_feed_corrected
    }

    /// Returns the payments with `counterparty` that the history has only as a sum, if any.
    pub(crate) fn get_gap(
        &self,
        direction: Direction,
        counterparty: AccountId,
    ) -> Option<ReceiptGap> {
        self.feed.gaps.get(&(direction, counterparty)).copied()
    }

    /// Returns whether release 0.1.0 may have founded the network. Only its blocks have the run id 0.
    pub(crate) fn may_lack_events(&self) -> bool {
        self.ledger().lineage.get_block_id(1).run_id == 0
    }
}
