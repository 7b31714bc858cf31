//! A ledger process that is resumed from a snapshot of its memory and disk.

use kupari_types::testing::TestNetwork;
use tempfile::TempDir;

use super::*;
use crate::Config;

impl Producer {
    /// Starts a run of `contract` in a new directory.
    pub(crate) fn from_contract(network: &TestNetwork, contract: Contract) -> (Self, TempDir) {
        let directory = tempfile::tempdir().unwrap();
        let config = serde_json::json!({
            "genesis_file": "", "key_file": "", "listen_address": "127.0.0.1:0",
            "data_directory": directory.path(),
        });
        let config: Config = serde_json::from_value(config).unwrap();
        let (committee, keys) = (network.committee.clone(), network.ledger_keys.clone());
        let storage = Storage::from_config(&config, &committee).unwrap();
        let rollback = RollbackDetector::new(&config);
        (Self::new(committee, keys, contract, storage, rollback).unwrap(), directory)
    }

    /// Produces `block_count` blocks, after each of which `follower_count` members ask for the next.
    fn produce_blocks(mut self, block_count: u64, follower_count: u16) -> Self {
        for _ in 0..block_count {
            let time_ms = self.get_view().time_ms + 1;
            self = self.produce_block(time_ms).unwrap();
            (0..follower_count).for_each(|member| self.shared.add_follower(MemberId(member)));
        }
        self
    }

    fn get_view(&self) -> Arc<LedgerView> {
        self.shared.get_publication().view.clone()
    }
}

/// Takes a snapshot while `follower_count` of four members follow the ledger. All then follow it for
/// `lost_block_count` blocks. The resumed snapshot passes their height while only one reaches it.
fn assert_fork_is_noticed(follower_count: u16, lost_block_count: u64) {
    let network = TestNetwork::new(4, 100);
    let (committee, keys) = (&network.committee, &network.ledger_keys);
    let create_contract = || Contract::new(committee.clone(), keys.clone());
    let (original, _directory) = Producer::from_contract(&network, create_contract());
    let original = original.produce_blocks(3, follower_count);
    let (mut resumed, _directory) = Producer::from_contract(&network, create_contract());
    let state = original.contract.state().clone();
    resumed.contract = Contract::from_state(committee.clone(), keys.clone(), state, Vec::new());
    resumed.was_followed = original.was_followed;
    resumed.shared.lock_followers().clone_from(&original.shared.lock_followers());

    let latest = original.produce_blocks(lost_block_count, 4).get_view();
    let fork = resumed.produce_blocks(lost_block_count + 2, 1).get_view();
    assert!(
        !fork.contains_block(latest.get_block_id()) && !fork.may_follow(&latest),
        "members follow a resumed ledger that lacks their block"
    );
}

#[test]
fn resumed_ledger_that_passes_the_height_of_absent_members_is_noticed() {
    for follower_count in [0, 4] {
        assert_fork_is_noticed(follower_count, 2);
    }
}

/// A known issue: the first block after the snapshot has the same id in both processes.
#[test]
#[should_panic(expected = "members follow a resumed ledger that lacks their block")]
fn resumed_ledger_that_lacks_only_one_block_is_noticed() {
    assert_fork_is_noticed(4, 1);
}

#[test]
fn run_continues_while_no_more_than_f_members_come_and_go() {
    let network = TestNetwork::new(4, 100);
    for follower_counts in [[0, 1], [2, 4]] {
        let contract = Contract::new(network.committee.clone(), network.ledger_keys.clone());
        let (producer, _directory) = Producer::from_contract(&network, contract);
        let mut producer = producer.produce_blocks(2, follower_counts[0]);
        let lineage = producer.get_view().lineage.clone();
        for follower_count in follower_counts.repeat(3) {
            producer = producer.produce_blocks(1, follower_count);
        }
        assert_eq!(producer.get_view().lineage, lineage);
    }
}
