//! Restores of a real directory, with the members' views given directly.

use kupari_contract::AuthenticatedTransaction;
use kupari_types::encoding::encode;
use kupari_types::ledger::{SignedTransaction, Transaction};
use kupari_types::testing::TestNetwork;
use kupari_types::{AccountId, Digest, Domain, Genesis};
use tempfile::TempDir;

use super::*;
use crate::storage::replace_checked_file;

const LEDGER_SEED: [u8; 32] = [9; 32];
const STRICT: RestoreOptions =
    RestoreOptions { member_count: None, may_forget_ids: false, may_discard_forks: false };
const FORGET_IDS: RestoreOptions = RestoreOptions { may_forget_ids: true, ..STRICT };
const DISCARD_FORKS: RestoreOptions = RestoreOptions { may_discard_forks: true, ..STRICT };

/// One data directory of the ledger of four members.
struct Directory {
    membership: Arc<Membership>,
    config: Config,
    _directory: TempDir,
}

impl Directory {
    fn new() -> Self {
        let ledger_key = SecretKeys::from_seed(&LEDGER_SEED).get_public_key();
        let genesis =
            Genesis { ledger_key, ..TestNetwork::new(4, 0).membership.config.genesis().clone() };
        let directory = tempfile::tempdir().unwrap();
        let config = serde_json::json!({
            "genesis_file": "", "key_file": "", "listen_address": "127.0.0.1:0",
            "data_directory": directory.path(),
        });
        Self {
            membership: Membership::from_verified_keys(genesis).unwrap().into(),
            config: serde_json::from_value(config).unwrap(),
            _directory: directory,
        }
    }

    fn open(&self) -> Restore {
        self.try_open().unwrap()
    }

    fn try_open(&self) -> Result<Restore> {
        let keys = SecretKeys::from_seed(&LEDGER_SEED);
        Restore::open(&self.config, self.membership.clone(), keys.into())
    }

    /// Runs the ledger for one block, which credits 1 to member 0 under each of `ids`.
    fn execute_credits(&self, ids: std::ops::Range<u64>) -> Arc<LedgerView> {
        let Restore { membership, keys, mut storage, stored, .. } = self.open();
        let mut contract = stored.unwrap();
        let credits = ids.map(|id| {
            let id = Digest::compute(Domain::DepositId, &id);
            let credit = Transaction::Credit { id, member: AccountId(0), amount: 1 };
            let signed = SignedTransaction::sign(&membership, AccountId::ISSUER, &*keys, 0, credit);
            AuthenticatedTransaction::new(&membership, signed).unwrap()
        });
        commit_base_block(&mut storage, (&membership, &keys), &mut contract, 1, credits.collect())
            .unwrap();
        contract.create_view().into()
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
    fn restore(&self, views: [&LedgerView; 4], options: RestoreOptions) -> Result<RestoreSummary> {
        let restore = self.try_open()?;
        let mut collector = restore.create_collector()?;
        views.into_iter().for_each(|view| collector.add_view(view.clone()));
        for (member, view) in self.membership.registry.accounts().zip(views) {
            assert!(collector.add_follower(member, view.get_block_id()));
        }
        restore.commit_chain(&collector, options)
    }
}

#[test]
fn ids_beyond_the_recent_ones_come_from_the_directory_or_are_forgotten_explicitly() {
    let (directory, empty_directory) = (Directory::new(), Directory::new());
    directory.execute_credits(0..1_000);
    let view = directory.execute_credits(900..1_100);
    let error = empty_directory.restore([&view; 4], STRICT).unwrap_err().to_string();
    assert!(error.contains("the ids of 76 deposits and credits"), "{error}");
    assert_eq!(empty_directory.restore([&view; 4], FORGET_IDS).unwrap().forgotten_id_count, 76);

    std::fs::write(directory.config.data_directory.join("state"), "damaged").unwrap();
    assert_eq!(directory.restore([&view; 4], STRICT).unwrap().forgotten_id_count, 0);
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
        let view = directory.execute_credits(0..1_024);
        let later_view = directory.execute_credits(1_024..1_025);
        replace_checked_file(&get_path("lost-block"), &encode(&*later_view)).unwrap();
        if is_state_damaged {
            std::fs::write(get_path("state"), "damaged").unwrap();
        }
        // A read of a link to itself fails with ELOOP, but a rename can replace it.
        std::fs::rename(get_path(name), get_path("original")).unwrap();
        std::os::unix::fs::symlink(get_path(name), get_path(name)).unwrap();
        let error = directory.restore([&view; 4], FORGET_IDS).expect_err(name);
        let expected = format!("cannot read {}", get_path(name).display());
        assert!(error.to_string().starts_with(&expected), "{error}");

        std::fs::rename(get_path("original"), get_path(name)).unwrap();
        directory.restore([&view; 4], STRICT).unwrap();
        assert_eq!(directory.execute_credits(0..1).accounts[0].wallet, 1_025, "{name}");
    }
}

#[test]
fn ids_that_an_earlier_restore_forgot_do_not_offset_missing_ones() {
    let [original, backup, restored] = [(); 3].map(|()| Directory::new());
    original.execute_credits(0..100);
    backup.copy_files(&original, &["state"]);
    let view = original.execute_credits(100..1_100);
    restored.restore([&view; 4], FORGET_IDS).unwrap();
    let view = restored.execute_credits(1_100..1_150);
    let error = backup.restore([&view; 4], STRICT).unwrap_err().to_string();
    assert!(error.contains("the ids of 26 deposits and credits"), "{error}");
}

#[test]
fn ids_of_an_uncommitted_block_are_not_restored() {
    for is_state_damaged in [false, true] {
        let [original, crashed, backup] = [(); 3].map(|()| Directory::new());
        original.execute_credits(0..0);
        crashed.copy_files(&original, &["state"]);
        crashed.execute_credits(0..1_024);
        backup.copy_files(&original, &["state"]);
        backup.copy_files(&crashed, &["transfers/0"]);
        if is_state_damaged {
            std::fs::write(backup.config.data_directory.join("state"), "damaged").unwrap();
        }
        let view = original.execute_credits(2_000..2_001);
        backup.restore([&view; 4], STRICT).unwrap();
        assert_eq!(backup.execute_credits(0..1).accounts[0].wallet, 2, "{is_state_damaged}");
    }
}

#[test]
fn latest_view_of_any_member_is_continued() {
    let (lost, directory) = (Directory::new(), Directory::new());
    let [earlier, latest] = [0..1, 1..2].map(|ids| lost.execute_credits(ids));
    let summary = directory.restore([&earlier, &latest, &earlier, &earlier], STRICT).unwrap();
    assert_eq!((summary.height, summary.member_count), (latest.height, 4));
    assert_eq!(directory.execute_credits(0..1).accounts[0].wallet, 2);
}

#[test]
fn view_that_appears_after_a_restore_is_discarded_and_no_fork_in_the_next() {
    let (lost, directory) = (Directory::new(), Directory::new());
    let [common_view, late_view] = [0..1, 1..2].map(|ids| lost.execute_credits(ids));
    directory.restore([&common_view; 4], STRICT).unwrap();
    let view = directory.execute_credits(10..20);
    assert!(view.has_discarded_view(&late_view) && !late_view.has_discarded_view(&view));
    let summary = directory.restore([&view, &view, &view, &late_view], STRICT).unwrap();
    assert_eq!((summary.member_count, summary.discarded_block_count), (3, 0));
    assert_eq!(directory.execute_credits(0..2).accounts[0].wallet, 12);
}

#[test]
fn fork_is_refused_and_never_merged() {
    let [original, forked, empty] = [(); 3].map(|()| Directory::new());
    original.execute_credits(0..1);
    forked.copy_files(&original, &["state"]);
    let view = original.execute_credits(1..2);
    let [_, fork] = [10..20, 20..30].map(|ids| forked.execute_credits(ids));
    let error = forked.restore([&view; 4], DISCARD_FORKS).unwrap_err().to_string();
    assert!(error.contains("forks from the members' chain at block 2"), "{error}");
    assert_eq!(forked.open().stored.unwrap().create_view(), *fork);

    let views = [&*view, &view, &view, &fork];
    let error = empty.restore(views, STRICT).unwrap_err().to_string();
    assert!(error.contains("--discard-forks"), "{error}");
    assert_eq!(empty.restore(views, DISCARD_FORKS).unwrap().discarded_block_count, 2);
    assert_eq!(empty.execute_credits(0..2).accounts[0].wallet, 2);
}

#[test]
fn unsigned_view_counts_only_as_far_as_an_honest_member_must_have_it() {
    let directory = Directory::new();
    let (membership, mut collector) =
        (&directory.membership, directory.open().create_collector().unwrap());
    let genesis = LedgerView::from_genesis(membership);
    let create_view = |height, time_ms| LedgerView { height, time_ms, ..genesis.clone() };
    for (member, view, expected) in [
        (0, create_view(7, 70), (0, 0)),
        (3, LedgerView { forfeited: 1, ..create_view(7, 70) }, (0, 0)),
        (3, create_view(6, u64::MAX), (6, 70)),
        (3, create_view(99, 990), (7, 70)),
        (1, create_view(8, 80), (8, 80)),
    ] {
        collector.add_unsigned_view(membership, AccountId(member), view);
        let latest = &collector.find_main_chain().unwrap().view;
        assert_eq!((latest.height, latest.time_ms, latest.forfeited), (expected.0, expected.1, 0));
    }
}
