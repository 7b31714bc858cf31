//! One honest member among 1,000, while f others keep the lane full. Transactions only state their
//! sizes, because real ones would have gigabytes.

use kupari_types::Cut;
use kupari_types::ledger::SignedTransaction;
use kupari_types::testing::TestNetwork;

use super::*;
use crate::limits::MAX_LOCKED_BYTES;

const MEMBER_COUNT: u32 = 1_000;
const SPAMMER_COUNT: u32 = 333;
const HONEST: AccountId = AccountId(MEMBER_COUNT - 1);
/// The defaults of one hour and seven days.
const CHALLENGE_WINDOW_BLOCKS: usize = 120;
const CLOSING_WINDOW_BLOCKS: usize = 20_160;
/// The measured size with payments between all pairs.
const CHECKPOINT_BYTES: usize = 4_161_009;

struct Fixture {
    network: TestNetwork,
    checkpoint: Transaction,
    locks: Transaction,
    max_bytes: usize,
}

impl Fixture {
    fn new() -> Self {
        let network = TestNetwork::new(MEMBER_COUNT as usize, 0);
        let mut cut = Cut::new(&network.membership);
        let skip = network.create_batch(&cut, HONEST, &[]);
        cut.apply_batch(&skip, network.certify(&skip, &[HONEST]));
        let entries = Vec::from_iter(cut.get_entry(HONEST));
        Self {
            checkpoint: Transaction::SubmitCheckpoint { entries, locks: Vec::new() },
            locks: Transaction::SubmitLocks {
                payer: AccountId(0),
                head: None,
                batches: Vec::new(),
            },
            max_bytes: Limits::from_membership(&network.membership).max_transaction_bytes,
            network,
        }
    }

    /// Returns how often `transaction` is selected in `block_count` blocks. Before each block, every
    /// spammer submits `spam`, and then [`HONEST`] submits once, as its watcher does.
    fn count_inclusions(
        &self,
        (transaction, byte_count): (&Transaction, usize),
        (spam, spam_bytes): (&Transaction, usize),
        block_count: usize,
    ) -> usize {
        let create_transaction = |sender: AccountId, transaction: &Transaction, byte_count| {
            let transaction = transaction.clone();
            let signed =
                SignedTransaction { authorization: None, reference_height: 0, transaction };
            let id = Digest::compute(kupari_types::Domain::DepositId, &sender);
            AuthenticatedTransaction { id, byte_count, signed }
        };
        let membership = &self.network.membership;
        let (mut lane, view) =
            (CheckpointLane::new(membership), LedgerView::from_genesis(membership));
        let honest = create_transaction(HONEST, transaction, byte_count);
        let run_block = |_| {
            for spammer in (0..SPAMMER_COUNT).map(AccountId) {
                let _ = lane.push(spammer, create_transaction(spammer, spam, spam_bytes));
            }
            let _ = lane.push(HONEST, honest.clone());
            let selection = lane.select_transactions(&view, &mut LaneBudget::new());
            let block_bytes: usize = selection.iter().map(|selected| selected.byte_count).sum();
            assert!(block_bytes <= CHECKPOINT_LANE_BYTES);
            selection.iter().filter(|selected| selected.id == honest.id).count()
        };
        (0..block_count).map(run_block).sum()
    }
}

/// Each spammer can close with a full window of locks, and any of those may have a hidden certificate.
#[test]
fn lone_member_submits_the_locks_of_f_payers_within_half_the_closing_window() {
    const BLOCK_COUNT: usize = 700;
    let fixture = Fixture::new();
    let locks = (&fixture.locks, MAX_LOCKED_BYTES);
    let checkpoints = [1, 2, 3, 6].map(|count_per_block| {
        (&fixture.checkpoint, fixture.max_bytes.min(CHECKPOINT_LANE_BYTES / count_per_block))
    });
    for spam @ (_, spam_bytes) in checkpoints.into_iter().chain([locks]) {
        let count = fixture.count_inclusions(locks, spam, BLOCK_COUNT);
        assert!(
            count * CLOSING_WINDOW_BLOCKS / 2 / BLOCK_COUNT >= SPAMMER_COUNT as usize,
            "{count} lock submissions in {BLOCK_COUNT} blocks, with spam_bytes {spam_bytes}"
        );
    }
}

#[test]
fn spam_of_locks_does_not_keep_a_checkpoint_out() {
    let fixture = Fixture::new();
    let (checkpoint, spam) =
        ((&fixture.checkpoint, CHECKPOINT_BYTES), (&fixture.locks, MAX_LOCKED_BYTES));
    let bound = Limits::new(MEMBER_COUNT as usize).get_inclusion_bound(SPAMMER_COUNT as usize);
    assert!(fixture.count_inclusions(checkpoint, spam, bound) > 0);
}

/// A known issue: a block has room for only one of the largest checkpoints.
#[test]
#[should_panic(expected = "spam delays the checkpoint beyond the challenge window")]
fn checkpoint_among_1000_members_is_included_within_the_challenge_window() {
    let fixture = Fixture::new();
    let [checkpoint, spam] =
        [CHECKPOINT_BYTES, fixture.max_bytes].map(|byte_count| (&fixture.checkpoint, byte_count));
    let count = fixture.count_inclusions(checkpoint, spam, CHALLENGE_WINDOW_BLOCKS);
    assert!(count > 0, "spam delays the checkpoint beyond the challenge window");
}
