//! A ledger process that is resumed from a snapshot of its memory and disk.

use std::net::SocketAddr;

use kupari_contract::AuthenticatedTransaction;
use kupari_types::ledger::{OwnerAction, OwnerRequest, SignedTransaction, Transaction};
use kupari_types::testing::TestNetwork;
use tempfile::TempDir;

use super::*;
use crate::mirror::serve_mirror;
use crate::storage::{Paths, TRANSFERS_PER_FILE};

/// The machines of one ledger, each of which is a subdirectory.
pub(crate) struct TestMachines {
    pub(crate) network: TestNetwork,
    directory: TempDir,
}

impl TestMachines {
    pub(crate) fn new() -> Self {
        Self::from_network(TestNetwork::new(4, 100))
    }

    pub(crate) fn from_network(network: TestNetwork) -> Self {
        Self { network, directory: tempfile::tempdir().unwrap() }
    }

    pub(crate) async fn start_mirror(&self, name: &str) -> SocketAddr {
        let (membership, keys) =
            (self.network.membership.clone(), self.network.ledger_keys.clone());
        let paths =
            Paths { data_directory: &self.directory.path().join(name), settlement_directory: None };
        let storage = open_storage(paths, &membership, &keys).unwrap();
        let listener = tokio::net::TcpListener::bind("127.0.0.1:0").await.unwrap();
        let address = listener.local_addr().unwrap();
        tokio::spawn(serve_mirror(listener, storage, membership, keys));
        address
    }

    pub(crate) async fn start_producer(&self, name: &str, mirror_address: SocketAddr) -> Producer {
        let config = serde_json::json!({
            "genesis_file": "", "key_file": "", "listen_address": "127.0.0.1:0",
            "data_directory": self.directory.path().join(name), "mirror_address": mirror_address,
        });
        let (membership, keys) =
            (self.network.membership.clone(), self.network.ledger_keys.clone());
        Producer::new(membership, keys, &serde_json::from_value(config).unwrap()).await.unwrap()
    }

    /// Starts no process, which would inherit the directory locks of concurrent tests until its exec.
    fn copy_disk(&self, source: &str, destination: &str) {
        let [source_path, destination_path] =
            [source, destination].map(|name| self.directory.path().join(name));
        if source_path.is_file() {
            std::fs::copy(source_path, destination_path).unwrap();
            return;
        }
        std::fs::create_dir(destination_path).unwrap();
        for entry in std::fs::read_dir(source_path).unwrap() {
            let name = entry.unwrap().file_name().into_string().unwrap();
            self.copy_disk(&format!("{source}/{name}"), &format!("{destination}/{name}"));
        }
    }

    /// Returns a copy of the memory and disk of `original`, which runs on the machine `ledger`.
    async fn take_snapshot(&self, original: &Producer, mirror_address: SocketAddr) -> Producer {
        self.copy_disk("ledger", "snapshot");
        let mut snapshot = self.start_producer("snapshot", mirror_address).await;
        snapshot.was_followed = original.was_followed;
        snapshot.shared.lock_followers().clone_from(&original.shared.lock_followers());
        snapshot
    }
}

impl Producer {
    /// Produces a block at each of `times_ms`, after which `follower_count` members ask for the next.
    pub(crate) async fn produce_blocks(
        mut self,
        times_ms: std::ops::Range<u64>,
        follower_count: u32,
    ) -> Self {
        for time_ms in times_ms {
            self = self.produce_block(time_ms).await.unwrap().0;
            (0..follower_count).for_each(|member| self.shared.add_follower(AccountId(member)));
        }
        self
    }

    pub(crate) fn get_view(&self) -> Arc<LedgerView> {
        self.shared.get_publication().view.clone()
    }
}

#[tokio::test]
async fn resumed_ledger_that_lacks_only_one_block_adopts_it() {
    let machines = TestMachines::new();
    let mirror = machines.start_mirror("mirror").await;
    let original = machines.start_producer("ledger", mirror).await.produce_blocks(1..4, 4).await;
    let resumed = machines.take_snapshot(&original, mirror).await;
    let latest = original.produce_blocks(4..5, 4).await.get_view();
    assert_eq!(resumed.produce_blocks(9..10, 1).await.get_view(), latest);
}

#[tokio::test]
async fn resumed_ledger_confirms_no_stale_height() {
    let machines = TestMachines::new();
    let mirror = machines.start_mirror("mirror").await;
    let original = machines.start_producer("ledger", mirror).await.produce_blocks(1..4, 4).await;
    let resumed = machines.take_snapshot(&original, mirror).await;
    let (latest, shared) =
        (original.produce_blocks(4..6, 4).await.get_view(), resumed.get_shared());
    tokio::select! {
        biased;
        confirmed = shared.confirm_publication() => assert!(confirmed.unwrap().view.contains_block(latest.get_block_id())),
        result = resumed.run(machines.directory.path()) => panic!("the ledger stopped: {result:?}"),
    }
}

#[derive(Clone, Copy, PartialEq)]
enum Restart {
    WithDisk,
    WithEmptyDisk,
}

/// Takes a snapshot of both machines while `follower_count` of four members follow the ledger. All then
/// follow it for `lost_block_count` blocks. The snapshots pass their height while only one reaches them.
/// With a `restart`, another process then continues their chain.
async fn is_double_rollback_noticed(
    follower_count: u32,
    lost_block_count: u64,
    restart: Option<Restart>,
) -> bool {
    let machines = TestMachines::new();
    let original = machines.start_producer("ledger", machines.start_mirror("mirror").await).await;
    let original = original.produce_blocks(1..4, follower_count).await;
    machines.copy_disk("mirror", "mirror-snapshot");
    let mirror = machines.start_mirror("mirror-snapshot").await;
    let resumed = machines.take_snapshot(&original, mirror).await;
    let latest = original.produce_blocks(4..4 + lost_block_count, 4).await.get_view();
    let mut resumed = resumed.produce_blocks(10..12 + lost_block_count, 1).await;
    if let Some(restart) = restart {
        if restart == Restart::WithDisk {
            machines.copy_disk("snapshot", "restarted");
        }
        resumed = machines.start_producer("restarted", mirror).await;
    }
    let (fork, block) = (resumed.get_view(), latest.get_block_id());
    let is_noticed = !resumed.shared.has_block(&fork, block, Some(latest.block_digest));
    // A restore can tell the chains apart only by their runs.
    is_noticed
        && (lost_block_count == 1 || !fork.contains_block(block) && !fork.may_follow(&latest))
}

#[tokio::test]
async fn resumed_pair_that_passes_the_height_of_absent_members_is_noticed() {
    for follower_count in [0, 4] {
        assert!(is_double_rollback_noticed(follower_count, 2, Some(Restart::WithEmptyDisk)).await);
    }
}

/// The first block after the snapshots has the same id in both chains.
#[tokio::test]
async fn resumed_pair_that_lacks_only_one_block_is_noticed() {
    for follower_count in [0, 4] {
        assert!(is_double_rollback_noticed(follower_count, 1, None).await);
    }
}

#[tokio::test]
async fn resumed_pair_that_lacks_only_one_block_is_noticed_after_a_restart() {
    for follower_count in [0, 4] {
        assert!(is_double_rollback_noticed(follower_count, 1, Some(Restart::WithDisk)).await);
    }
}

/// A stale or damaged digest would stop a ledger that has lost nothing.
#[tokio::test]
async fn stored_digests_refuse_no_block_of_the_chain() {
    let machines = TestMachines::new();
    let mirror = machines.start_mirror("mirror").await;
    let mut producer = machines.start_producer("ledger", mirror).await;
    let mut views = Vec::new();
    for time_ms in 1..5 {
        producer = producer.produce_blocks(time_ms..time_ms + 1, 4).await;
        views.push(producer.get_view());
    }
    let other = machines.start_producer("other", machines.start_mirror("other-mirror").await).await;
    other.produce_blocks(11..15, 4).await;
    let read_file = |name| std::fs::read(machines.directory.path().join(name)).unwrap();
    let intact = read_file("ledger/block-digests");
    let mut damaged = intact.clone();
    *damaged.last_mut().unwrap() ^= 1;
    for (index, contents) in [intact, damaged, read_file("other/block-digests")].iter().enumerate()
    {
        let name = format!("restarted-{index}");
        machines.copy_disk("ledger", &name);
        std::fs::write(machines.directory.path().join(&name).join("block-digests"), contents)
            .unwrap();
        let restarted = machines.start_producer(&name, mirror).await;
        let (shared, latest) = (&restarted.shared, restarted.get_view());
        for view in &views {
            assert!(shared.has_block(&latest, view.get_block_id(), Some(view.block_digest)));
        }
    }
}

/// A known issue: the mirror lacks the digests of the blocks.
#[tokio::test]
#[should_panic(expected = "members follow a ledger that lacks their block")]
async fn resumed_pair_that_lacks_only_one_block_is_noticed_after_a_disk_loss() {
    let is_noticed = is_double_rollback_noticed(4, 1, Some(Restart::WithEmptyDisk)).await;
    assert!(is_noticed, "members follow a ledger that lacks their block");
}

/// A handler authenticates a transaction before it locks the mempool, which has one queue for each account that it knows.
#[tokio::test]
async fn handlers_get_no_membership_before_the_mempool_does() {
    let machines = TestMachines::new();
    let TestNetwork { membership, keys, .. } = &machines.network;
    let mut producer =
        machines.start_producer("ledger", machines.start_mirror("mirror").await).await;
    let owner_key = Some(SecretKeys::from_seed(&[1; 32]).get_public_key());
    let freeze = OwnerAction::ChangeNodeKey { owner_key, node_keys: None };
    let request = OwnerRequest::new(membership, &producer.get_view(), AccountId(0), freeze);
    let transaction = Transaction::Owner(request.sign(membership, &*keys[0]));
    let signed = SignedTransaction { authorization: None, reference_height: 0, transaction };
    let transaction = AuthenticatedTransaction::new(membership, signed).unwrap();
    producer.shared.lock_mempool().admit_transaction(transaction).unwrap();
    let ((executed, _), shared) = (producer.execute_block(1), producer.get_shared());
    let is_frozen = || shared.membership.get().registry.is_key_frozen(AccountId(0));
    let was_frozen = std::thread::scope(|scope| {
        let _mempool = shared.lock_mempool();
        scope.spawn(|| producer.publish_block(&executed, Instant::now()).unwrap());
        // The publication locks the mempool next.
        while !shared.lock_evidence().has_other_block(1, Digest::default()) {
            std::thread::sleep(Duration::from_millis(1));
        }
        is_frozen()
    });
    assert_eq!((was_frozen, is_frozen()), (false, true));
}

#[tokio::test]
async fn run_continues_while_no_more_than_f_members_come_and_go() {
    for follower_counts in [[0, 1], [2, 4]] {
        let machines = TestMachines::new();
        let producer =
            machines.start_producer("ledger", machines.start_mirror("mirror").await).await;
        let mut producer = producer.produce_blocks(1..3, follower_counts[0]).await;
        let lineage = producer.get_view().lineage.clone();
        for follower_count in follower_counts.repeat(3) {
            producer = producer.produce_blocks(3..4, follower_count).await;
        }
        assert_eq!(producer.get_view().lineage, lineage);
    }
}

#[tokio::test]
async fn empty_ledger_gets_every_deposit_id_from_the_mirror() {
    let machines = TestMachines::new();
    let TestNetwork { membership, keys, ledger_keys, .. } = &machines.network;
    let mirror = machines.start_mirror("mirror").await;
    let mut original = machines.start_producer("ledger", mirror).await;
    let mut view = LedgerView::from_genesis(membership);
    view.accounts.iter_mut().for_each(|account| account.wallet = 1_000_000);
    original.chain.contract =
        Contract::from_view(membership.clone(), ledger_keys.clone(), &view, Vec::new());
    for height in 0..40 {
        for member in (0..8).flat_map(|_| membership.registry.accounts()) {
            let deposit = Transaction::Deposit { id: Digest(rand::random()), amount: 1 };
            let signed = SignedTransaction::sign(
                membership,
                member,
                &*keys[member.index()],
                height,
                deposit,
            );
            let transaction = AuthenticatedTransaction::new(membership, signed).unwrap();
            original.shared.lock_mempool().admit_transaction(transaction).unwrap();
        }
        original = original.produce_blocks(1..2, 4).await;
    }
    let replacement = machines.start_producer("replacement", mirror).await;
    assert!(original.chain.contract.transfers().len() > TRANSFERS_PER_FILE);
    assert_eq!(replacement.chain.contract.transfers(), original.chain.contract.transfers());
}
