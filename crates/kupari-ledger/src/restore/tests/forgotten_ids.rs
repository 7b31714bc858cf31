//! Known issues: a chain that has forgotten ids cannot tell whether it has executed a fork's transfer.

use super::*;

/// Executes credits 2 to 1,099 in `directory`, and returns a restore of it that has forgotten the earliest ids.
fn forget_ids(directory: &Directory) -> Directory {
    let restored = Directory::new();
    directory.execute_credits(2..1_000);
    restored.restore([&*directory.execute_credits(1_000..1_100); 4], true).unwrap();
    restored
}

/// Restores `directory` while one member presents `fork`, and returns the amount that this credits.
fn discard_fork(directory: &Directory, fork: &LedgerView) -> u128 {
    let view = directory.execute_credits(0..0);
    directory.restore([&view, &view, &view, fork], true).unwrap();
    directory.execute_credits(0..0).accounts[0].wallet - view.accounts[0].wallet
}

#[test]
#[should_panic(expected = "credit 1 is executed twice")]
fn forgotten_credit_is_not_repeated_for_a_fork_that_has_it_too() {
    let [original, directory] = [(); 2].map(|()| Directory::new());
    let [common_view, fork] = [0..1, 1..2].map(|ids| original.execute_credits(ids));
    directory.restore([&common_view; 4], false).unwrap();
    directory.execute_credits(1..2);
    assert_eq!(discard_fork(&forget_ids(&directory), &fork), 0, "credit 1 is executed twice");
}

#[test]
#[should_panic(expected = "credit 1 is skipped")]
fn later_credit_of_a_discarded_run_is_kept_although_ids_are_forgotten() {
    let [original, directory] = [(); 2].map(|()| Directory::new());
    let [common_view, fork, late_view] =
        [0..1, 0..0, 1..2].map(|ids| original.execute_credits(ids));
    let late_view = LedgerView { lineage: fork.lineage.clone(), ..LedgerView::clone(&late_view) };
    directory.restore([&common_view; 4], false).unwrap();
    assert_eq!(discard_fork(&directory, &fork), 0);
    assert_eq!(discard_fork(&forget_ids(&directory), &late_view), 1, "credit 1 is skipped");
}
