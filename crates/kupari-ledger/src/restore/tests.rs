//! Restores of a real directory, with the members' votes given directly.

mod forgotten_ids;

use kupari_contract::AuthenticatedTransaction;
use kupari_types::encoding::encode;
use kupari_types::ledger::{
    AccountStatus, SignedTransaction, Transaction, TransferKind, WalletTransfer,
};
use kupari_types::testing::TestNetwork;
use kupari_types::{Digest, Domain, Genesis, MemberId};
use tempfile::TempDir;

use super::*;
use crate::storage::replace_checked_file;

const LEDGER_SEED: [u8; 32] = [9; 32];

/// One data directory of the ledger of four members.
struct Directory {
    committee: Arc<Committee>,
    config: Config,
    _directory: TempDir,
}

impl Directory {
    fn new() -> Self {
        let ledger_key = SecretKeys::from_seed(&LEDGER_SEED).get_public_key();
        let genesis = Genesis { ledger_key, ..TestNetwork::new(4, 0).committee.genesis().clone() };
        let directory = tempfile::tempdir().unwrap();
        let config = serde_json::json!({
            "genesis_file": "", "key_file": "", "listen_address": "127.0.0.1:0",
            "data_directory": directory.path(),
        });
        Self {
            committee: Committee::from_verified_keys(genesis).unwrap().into(),
            config: serde_json::from_value(config).unwrap(),
            _directory: directory,
        }
    }

    fn open(&self) -> Restore {
        self.try_open().unwrap()
    }

    fn try_open(&self) -> Result<Restore> {
        let keys = SecretKeys::from_seed(&LEDGER_SEED);
        Restore::open(&self.config, self.committee.clone(), keys.into())
    }

    /// Runs the ledger for one block, which credits 1 to member 0 under each of `ids`.
    fn execute_credits(&self, ids: std::ops::Range<u64>) -> Arc<LedgerView> {
        let Restore { committee, keys, storage, rollback, stored, .. } = self.open();
        let producer = Producer::new(committee, keys, stored.unwrap(), storage, rollback).unwrap();
        let (shared, issuer) = (producer.get_shared(), SecretKeys::from_seed(&LEDGER_SEED));
        let height = shared.get_publication().view.height;
        for id in ids.map(|id| Digest::compute(Domain::DepositId, &id)) {
            let credit = Transaction::Credit { id, member: MemberId(0), amount: 1 };
            let signed =
                SignedTransaction::sign(&self.committee, MemberId::ISSUER, &issuer, height, credit);
            let transaction = AuthenticatedTransaction::new(&self.committee, signed).unwrap();
            shared.lock_mempool().admit_transaction(transaction).unwrap();
        }
        producer.produce_block(1).unwrap();
        shared.get_publication().view.clone()
    }

    /// Replaces the files `names` with those of `source`.
    fn copy_files(&self, source: &Self, names: &[&str]) {
        drop(self.open());
        for name in names {
            let [from, to] = [source, self].map(|side| side.config.data_directory.join(name));
            std::fs::copy(from, to).unwrap();
        }
    }

    /// Restores the directory, while each member presents its entry of `views`.
    fn restore(&self, views: [&LedgerView; 4], may_forget_ids: bool) -> Result<RestoreSummary> {
        let restore = self.try_open()?;
        let mut election = restore.create_election()?;
        for (member, view) in self.committee.members().zip(views) {
            if !election.add_vote(member, view.get_block_id(), true) {
                election.add_candidate(view.clone());
            }
        }
        restore.commit_winner(&election, may_forget_ids)
    }
}

#[test]
fn ids_beyond_the_recent_ones_come_from_the_directory_or_are_forgotten_explicitly() {
    let (directory, empty_directory) = (Directory::new(), Directory::new());
    directory.execute_credits(0..1_000);
    let view = directory.execute_credits(900..1_100);
    let error = empty_directory.restore([&view; 4], false).unwrap_err().to_string();
    assert!(error.contains("the ids of 76 deposits and credits"), "{error}");
    assert_eq!(empty_directory.restore([&view; 4], true).unwrap().forgotten_id_count, 76);

    std::fs::write(directory.config.data_directory.join("state"), "damaged").unwrap();
    assert_eq!(directory.restore([&view; 4], false).unwrap().forgotten_id_count, 0);
    directory.execute_credits(0..10);
    assert_eq!(directory.execute_credits(1_090..1_101).accounts[0].wallet, 1_101);
}

#[test]
fn failed_read_stops_a_restore_and_its_repeat_loses_nothing() {
    for (name, is_state_damaged) in
        [("state", false), ("transfers/0", false), ("transfers/0", true), ("lost-block", false)]
    {
        let directory = Directory::new();
        let get_path = |name| directory.config.data_directory.join(name);
        let view = directory.execute_credits(0..1);
        let later_view = directory.execute_credits(1..2);
        replace_checked_file(&get_path("lost-block"), &encode(&*later_view)).unwrap();
        if is_state_damaged {
            replace_checked_file(&get_path("state"), b"invalid encoding").unwrap();
        }
        // A read of a link to itself fails with ELOOP, but a rename can replace it.
        std::fs::rename(get_path(name), get_path("original")).unwrap();
        std::os::unix::fs::symlink(get_path(name), get_path(name)).unwrap();
        let error = directory.restore([&view; 4], true).expect_err(name);
        assert_eq!(error.to_string(), format!("cannot read {}", get_path(name).display()));

        std::fs::rename(get_path("original"), get_path(name)).unwrap();
        directory.restore([&view; 4], false).unwrap();
        assert_eq!(directory.execute_credits(0..1).accounts[0].wallet, 2, "{name}");
    }
}

#[test]
fn block_that_turns_up_after_a_restore_is_discarded_by_the_next_one() {
    let (lost_directory, directory) = (Directory::new(), Directory::new());
    let common_view = lost_directory.execute_credits(0..1);
    let late_view = [1..2, 2..3, 3..4].map(|ids| lost_directory.execute_credits(ids))[2].clone();
    directory.restore([&common_view; 4], false).unwrap();
    let view = directory.execute_credits(10..20);
    assert!(late_view.height > view.height && !view.may_follow(&late_view));

    let summary = directory.restore([&view, &view, &view, &late_view], false).unwrap();
    assert_eq!((summary.member_count, summary.discarded_block_count), (3, 3));
    let next_view = directory.execute_credits(0..1);
    assert_eq!(next_view.height, late_view.height + 2);
    assert!(next_view.has_discarded_block(late_view.get_block_id()));
    assert!(next_view.may_follow(&view) && next_view.may_follow(&late_view));
    assert_eq!(next_view.accounts[0].wallet, 14);
    assert_eq!(directory.execute_credits(0..4).accounts[0].wallet, 14);
}

#[test]
fn ids_that_an_earlier_restore_forgot_do_not_offset_missing_ones() {
    let [original, backup, restored] = [(); 3].map(|()| Directory::new());
    original.execute_credits(0..100);
    backup.copy_files(&original, &["state", "transfers/0"]);
    let view = original.execute_credits(100..1_100);
    restored.restore([&view; 4], true).unwrap();
    let view = restored.execute_credits(1_100..1_150);
    let error = backup.restore([&view; 4], false).unwrap_err().to_string();
    assert!(error.contains("the ids of 26 deposits and credits"), "{error}");
}

#[test]
fn id_of_an_uncommitted_block_is_not_restored() {
    for is_state_damaged in [false, true] {
        let [original, crashed, backup] = [(); 3].map(|()| Directory::new());
        original.execute_credits(0..0);
        crashed.copy_files(&original, &["state"]);
        crashed.execute_credits(0..1);
        original.execute_credits(0..0);
        backup.copy_files(&original, &["state"]);
        if is_state_damaged {
            std::fs::write(backup.config.data_directory.join("state"), "damaged").unwrap();
        }
        backup.copy_files(&crashed, &["transfers/0"]);
        let view = original.execute_credits(1..2);
        backup.restore([&view; 4], false).unwrap();
        assert_eq!(backup.execute_credits(0..2).accounts[0].wallet, 2, "{is_state_damaged}");
    }
}

#[test]
fn unsigned_view_counts_once_an_honest_member_must_have_attested_it() {
    let (lost_directory, directory) = (Directory::new(), Directory::new());
    let view = LedgerView::clone(&lost_directory.execute_credits(0..1));
    let later_view = LedgerView { height: view.height + 1, ..view.clone() };
    let mut invented_view = view.clone();
    invented_view.accounts[0].wallet += 1;
    let restore = directory.open();
    let mut election = restore.create_election().unwrap();
    let mut attest_view = |member, view: &LedgerView| {
        election.add_vote(MemberId(member), view.get_block_id(), true);
        election.add_attestation(&directory.committee, MemberId(member), view.clone());
        election.find_winner().map_or(0, |(_, supporter_count)| supporter_count)
    };
    assert_eq!([0; 2].map(|member| attest_view(member, &invented_view)), [0, 0]);
    assert_eq!(attest_view(1, &later_view), 0);
    assert_eq!(attest_view(2, &view), 2);
    restore.commit_winner(&election, false).unwrap();
    let next_view = directory.execute_credits(0..0);
    assert!(next_view.may_follow(&view) && next_view.may_follow(&later_view));
    assert_eq!(next_view.accounts[0].wallet, 1);
}

#[test]
fn running_ledger_keeps_the_credits_of_a_later_block_of_a_discarded_run() {
    let (lost_directory, directory) = (Directory::new(), Directory::new());
    let common_view = lost_directory.execute_credits(0..1);
    let discarded_view = lost_directory.execute_credits(1..2);
    let mut late_view = LedgerView::clone(&lost_directory.execute_credits(2..3));
    late_view.lineage = discarded_view.lineage.clone();
    directory.restore([&common_view; 4], false).unwrap();
    let view = directory.execute_credits(0..0);
    directory.restore([&view, &view, &view, &discarded_view], false).unwrap();

    let Restore { committee, keys, storage, rollback, stored, .. } = directory.open();
    let mut producer = Producer::new(committee, keys, stored.unwrap(), storage, rollback).unwrap();
    let shared = producer.get_shared();
    assert!(shared.get_publication().view.has_discarded_block(late_view.get_block_id()));
    for _ in 0..2 {
        shared.add_discarded_view(late_view.clone());
        producer = producer.produce_block(1).unwrap();
        assert_eq!(shared.get_publication().view.accounts[0].wallet, 3);
    }
}

#[test]
fn forgotten_ids_hide_only_the_transfers_of_a_late_view_that_they_may_duplicate() {
    for is_forgotten_after_fork in [false, true] {
        let [original, first, second] = [(); 3].map(|()| Directory::new());
        original.execute_credits(0..1_000);
        let common_view = original.execute_credits(1_000..1_100);
        let discarded_view = original.execute_credits(1_100..1_101);
        let mut late_view = LedgerView::clone(&original.execute_credits(1_101..1_102));
        late_view.lineage = discarded_view.lineage.clone();
        late_view.accounts[1].status = AccountStatus::Closing;
        late_view.accounts[2].is_slashed = true;
        first.restore([&common_view; 4], true).unwrap();
        let view = first.execute_credits(0..0);
        first.restore([&view, &view, &view, &discarded_view], true).unwrap();
        let (mut directory, mut expected_wallet) = (&first, 1_102);
        if is_forgotten_after_fork {
            first.execute_credits(2_000..3_000);
            second
                .restore([&first.execute_credits(3_000..3_100); 4].map(|it| &**it), true)
                .unwrap();
            (directory, expected_wallet) = (&second, 1_101 + 1_100);
        }

        let Restore { committee, keys, storage, rollback, stored, .. } = directory.open();
        let producer = Producer::new(committee, keys, stored.unwrap(), storage, rollback).unwrap();
        let shared = producer.get_shared();
        shared.add_discarded_view(late_view);
        producer.produce_block(1).unwrap();
        let accounts = &shared.get_publication().view.accounts;
        assert_eq!((accounts[1].status, accounts[2].is_slashed), (AccountStatus::Closing, true));
        assert_eq!(accounts[0].wallet, expected_wallet);
    }
}

#[test]
fn later_run_of_a_discarded_fork_repeats_no_credit_whose_id_is_forgotten() {
    let [original, first, second] = [(); 3].map(|()| Directory::new());
    let [common_view, discarded_view, late_view] =
        [0..1, 1..2, 2_000..2_003].map(|ids| original.execute_credits(ids));
    first.restore([&common_view; 4], false).unwrap();
    let view = first.execute_credits(0..0);
    first.restore([&view, &view, &view, &discarded_view], false).unwrap();
    first.execute_credits(2..1_000);
    second.restore([&*first.execute_credits(1_000..1_100); 4], true).unwrap();
    let view = second.execute_credits(0..0);
    assert!(is_missed_by_restore(&view, &late_view));
    second.restore([&view, &view, &view, &late_view], false).unwrap();
    // The 3 credits of the later run are executed, and that of the discarded run is not repeated.
    assert_eq!(second.execute_credits(0..0).accounts[0].wallet, 1_103);
}

#[test]
fn restore_is_unseen_only_if_a_quorum_names_earlier_blocks_within_half_the_closing_window() {
    let directory = Directory::new();
    let earlier_view = directory.execute_credits(0..1);
    directory.restore([&earlier_view; 4], false).unwrap();
    let view = directory.open().stored.unwrap().create_view();
    let parameters = directory.committee.genesis().parameters;
    let max_age_ms = parameters.closing_window_blocks / 2 * parameters.block_interval_ms;
    let (height, _) = directory.open().height_store.read_height().unwrap();
    let is_unseen = |votes: &[&LedgerView], restore_age| {
        let mut election = directory.open().create_election().unwrap();
        for (member, vote) in directory.committee.members().zip(votes) {
            election.add_vote(member, earlier_view.get_block_id(), true);
            election.add_vote(member, vote.get_block_id(), false);
        }
        election.is_restore_unseen(&directory.committee, &view, restore_age)
    };
    let (vote, restore_age) = (&*earlier_view, Some((height, max_age_ms - 1)));
    assert!(is_unseen(&[vote; 3], restore_age));
    assert!(!is_unseen(&[vote; 2], restore_age));
    assert!(!is_unseen(&[vote, vote, &view], restore_age));
    for restore_age in [Some((height, max_age_ms)), Some((height + 1, 0)), None] {
        assert!(!is_unseen(&[vote; 3], restore_age), "{restore_age:?}");
    }
}

#[test]
fn only_a_block_that_forks_at_or_before_the_latest_restore_repeats_it() {
    let [original, restored, backup] = [(); 3].map(|()| Directory::new());
    let common_view = original.execute_credits(0..1);
    let withheld_view = original.execute_credits(1..2);
    assert!(!is_missed_by_restore(&common_view, &withheld_view));
    restored.restore([&common_view; 4], false).unwrap();
    backup.copy_files(&restored, &["state", "transfers/0"]);
    let view = restored.execute_credits(0..0);
    assert!(is_missed_by_restore(&view, &withheld_view));
    assert!(!is_missed_by_restore(&backup.execute_credits(0..0), &view));
    original.restore([&withheld_view, &withheld_view, &withheld_view, &view], false).unwrap();
    assert!(!is_missed_by_restore(&view, &original.execute_credits(0..0)));
}

#[test]
fn longer_fork_that_one_node_fetched_does_not_outvote_its_member() {
    let (directory, fork_directory) = (Directory::new(), Directory::new());
    let view = directory.execute_credits(0..1);
    let fork = [1..2, 2..3].map(|ids| fork_directory.execute_credits(ids))[1].clone();
    let mut election = directory.open().create_election().unwrap();
    election.add_candidate(LedgerView::clone(&fork));
    for member in directory.committee.members() {
        election.add_vote(member, fork.get_block_id(), false);
        election.add_vote(member, view.get_block_id(), true);
    }
    assert_eq!(election.find_winner(), Some((view, 4)));
}

#[test]
fn earlier_transfers_of_a_discarded_fork_come_from_the_directory_or_are_lost_explicitly() {
    let [original, restored] = [(); 2].map(|()| Directory::new());
    let common_view = original.execute_credits(0..5);
    original.execute_credits(5..1_000);
    let fork = original.execute_credits(1_000..1_100);
    restored.restore([&common_view; 4], false).unwrap();
    let view = restored.execute_credits(0..0);
    let views = [&*view, &view, &view, &fork];
    let error = restored.restore(views, false).unwrap_err().to_string();
    assert!(error.contains("up to 71 deposits and credits"), "{error}");
    assert_eq!(restored.restore(views, true).unwrap().lost_transfer_count, 71);
    assert_eq!(restored.execute_credits(0..100).accounts[0].wallet, 1_100);

    assert_eq!(original.restore(views, false).unwrap().lost_transfer_count, 0);
    assert_eq!(original.execute_credits(0..0).accounts[0].wallet, 1_100);
}

#[test]
fn pending_deposit_in_the_backup_of_a_discarded_fork_is_executed_once() {
    // After the backup, the fork's credits fund none, a part or all of the deposit of 5.
    // Data version 5 never executes a part.
    for (credit_count, is_version_5) in [(0, true), (5, true), (0, false), (2, false), (5, false)] {
        let [lost, winner, fork, backup] = [(); 4].map(|()| Directory::new());
        let common_view = lost.execute_credits(0..0);
        let mut lost_view = LedgerView::clone(&lost.execute_credits(0..0));
        lost_view.discarded_funds.pending_deposits.push(WalletTransfer {
            height: lost_view.height,
            member: MemberId(0),
            kind: TransferKind::Deposit,
            id: Digest::compute(Domain::DepositId, &0u64),
            amount: 5,
        });
        let [view, first_fork_view] = [&winner, &fork].map(|directory| {
            directory.restore([&common_view; 4], false).unwrap();
            directory.execute_credits(0..0)
        });
        let votes = [&*first_fork_view, &first_fork_view, &first_fork_view, &lost_view];
        fork.restore(votes, false).unwrap();
        backup.copy_files(&fork, &["state"]);
        // A block executes pending deposits before its own transactions.
        fork.execute_credits(0..credit_count);
        let mut fork_view = LedgerView::clone(&fork.execute_credits(0..0));
        assert_eq!(fork_view.accounts[0].deposited, u128::from(credit_count));
        if is_version_5 {
            fork_view.discarded_funds = Default::default();
        }

        backup.restore([&view, &view, &view, &fork_view], false).unwrap();
        backup.execute_credits(0..20);
        let deposited = backup.execute_credits(0..0).accounts[0].deposited;
        assert_eq!(deposited, 5, "credit_count {credit_count}, is_version_5 {is_version_5}");
    }
}

#[test]
fn split_election_is_decided_only_if_no_absent_member_can_change_the_winner() {
    let directories = [Directory::new(), Directory::new()];
    let views = directories.each_ref().map(|directory| directory.execute_credits(0..1));
    let mut election = ChainElection::new(4);
    for (member, index) in [(0, 0), (1, 0), (2, 1), (3, 1)] {
        election.add_vote(MemberId(member), views[index].get_block_id(), true);
        election.add_candidate((*views[index]).clone());
        assert_eq!(election.is_decided(), member == 3);
    }
}
