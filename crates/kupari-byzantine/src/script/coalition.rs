//! The exchanges between scripted members and honest ones.

use std::collections::BTreeMap;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::time::Duration;

use anyhow::Result;
use kupari_devnet::ByzantineLinks;
use kupari_node::Setup;
use kupari_protocol::message::{
    AggregationMessage, BundleNotice, CatchUpMessage, ChainMessage, CutRequest, CutScope,
    FeedMessage, PeerMessage, ReceiptPage, RelayTask, Shard, ShardLayout,
};
use kupari_types::{AccountId, Cut, Digest, Domain, MerkleTree, Receipt};
use tokio::sync::{broadcast, mpsc};
use tokio::time::{Instant, sleep_until};

use super::chain::SignedBatch;
use super::command::Command;

pub struct Coalition {
    pub setups: BTreeMap<AccountId, Setup>,
    pub links: ByzantineLinks,
    pub certified_count: AtomicU64,
}

impl Coalition {
    /// Collects the endorsements of the coalition and of all `endorsers`, and sends no certificate.
    pub async fn certify_batch(
        &self,
        signed: &mut SignedBatch,
        endorsers: &[AccountId],
    ) -> Result<()> {
        let bundle_root = signed.create_bundle().build_tree().root();
        let parse_share = |message| match message {
            PeerMessage::Aggregation(AggregationMessage::Endorse { root, endorsement, .. }) => {
                (root == bundle_root).then_some(endorsement)
            }
            _ => None,
        };
        let (payer, request) =
            (signed.get_payer(), AggregationMessage::Bundle(signed.create_bundle()));
        let shares = self.links.collect_answers(payer, endorsers, request, parse_share).await?;
        signed.set_certificate(&self.links.create_certificate(bundle_root, shares)?);
        self.certified_count.fetch_add(1, Relaxed);
        Ok(())
    }

    pub async fn count_endorsements(
        &self,
        signed: &SignedBatch,
        endorsers: &[AccountId],
    ) -> Result<usize> {
        let parse_answer = |message| match message {
            PeerMessage::Aggregation(AggregationMessage::Endorse { .. }) => Some(1),
            PeerMessage::Aggregation(AggregationMessage::Refuse { .. }) => Some(0),
            _ => None,
        };
        let (payer, request) =
            (signed.get_payer(), AggregationMessage::Bundle(signed.create_bundle()));
        Ok(self
            .links
            .collect_answers(payer, endorsers, request, parse_answer)
            .await?
            .values()
            .sum())
    }

    pub fn send_certificate(&self, signed: &SignedBatch, recipients: &[AccountId]) {
        let message = ChainMessage::Certified(signed.get_head().certified.clone().into());
        self.links.send_message(signed.get_payer(), recipients, message);
    }

    pub fn submit_batch(&self, signed: &SignedBatch, aggregators: &[AccountId]) {
        let message = AggregationMessage::Submit(signed.batch.clone());
        self.links.send_message(signed.get_payer(), aggregators, message);
    }

    pub async fn certify_next_skip(
        &self,
        parent: &SignedBatch,
        endorsers: &[AccountId],
    ) -> SignedBatch {
        let setup = &self.setups[&parent.get_payer()];
        let skip = SignedBatch::new(setup, parent.cut.clone(), &Command::default());
        let mut skip = skip.expect("a skip has no payee");
        while self.certify_batch(&mut skip, endorsers).await.is_err() {}
        skip
    }

    /// Certifies pairs of skips through `endorsers`. It submits the first skip of each pair to
    /// `aggregators`, and publishes the certificate of the second after `interval`.
    pub async fn advance_by_pairs(
        &self,
        mut head: SignedBatch,
        endorsers: &[AccountId],
        aggregators: &[AccountId],
        interval: Duration,
    ) {
        let (pair_sender, mut pair_receiver) = mpsc::channel(5);
        let certify_pairs = async {
            loop {
                let first = self.certify_next_skip(&head, endorsers).await;
                head = self.certify_next_skip(&first, endorsers).await;
                let _ = pair_sender.send((first, head.clone())).await;
            }
        };
        let publish_pairs = async {
            let mut inbox = self.links.subscribe();
            let Some((mut first, mut second)) = pair_receiver.recv().await else { return };
            loop {
                self.submit_batch(&first, aggregators);
                let (deadline, mut is_due) = (Instant::now() + interval, false);
                let next_pair = loop {
                    tokio::select! {
                        biased;
                        Some(pair) = pair_receiver.recv(), if is_due => break pair,
                        () = sleep_until(deadline), if !is_due => is_due = true,
                        Ok((sender, message)) = inbox.recv() => {
                            if let PeerMessage::Aggregation(AggregationMessage::Bundle(bundle)) = message
                                && bundle.find_batch(first.get_payer()) == Some(&first.batch)
                            {
                                self.submit_batch(&first, &[sender]);
                            }
                        }
                    }
                };
                self.send_certificate(&second, endorsers);
                (first, second) = next_pair;
            }
        };
        tokio::join!(certify_pairs, publish_pairs);
    }

    /// Returns the chain of `payer` as `peer` has it, once its head is a seal.
    pub async fn fetch_seal(&self, payer: AccountId, peer: AccountId) -> Result<Cut> {
        let membership = &self.setups[&payer].membership;
        let request = CatchUpMessage::CutRequest(CutRequest {
            indexes: vec![0; membership.registry.account_count()].into(),
            scope: CutScope::Compact,
            view_height: None,
        });
        let parse_entry = |message| match message {
            PeerMessage::CatchUp(CatchUpMessage::CutReply(update)) => (update.entries.into_iter())
                .find(|entry| entry.payer() == payer && entry.head.header().is_seal()),
            _ => None,
        };
        let entries = self.links.collect_answers(payer, &[peer], request, parse_entry).await?;
        let mut cut = Cut::new(membership);
        cut.merge_entry(&entries[&peer]);
        Ok(cut)
    }

    /// Answers one receipt query per peer and `interval`, with a page of `receipts` that ends
    /// `step` sequence numbers later.
    pub async fn answer_receipt_queries(
        &self,
        mut inbox: broadcast::Receiver<(AccountId, PeerMessage)>,
        payer: AccountId,
        receipts: Vec<Receipt>,
        step: u64,
        interval: Duration,
    ) {
        let mut due_times = BTreeMap::new();
        loop {
            if let Ok((peer, PeerMessage::Feed(FeedMessage::ReceiptQuery(query)))) =
                inbox.recv().await
                && due_times.get(&peer).is_none_or(|&due_time| due_time <= Instant::now())
            {
                due_times.insert(peer, Instant::now() + interval);
                let next_sequence = query.from_sequence + step;
                let page =
                    ReceiptPage { query, receipts: receipts.clone(), next_sequence, gap: None };
                self.links.send_message(payer, &[peer], FeedMessage::ReceiptPage(page));
            }
        }
    }
}

/// Returns a request to forward one shard of `shard_bytes` to `recipients`.
pub fn create_relay_task(recipients: &[AccountId], shard_bytes: usize) -> AggregationMessage {
    let bytes = vec![0u8; shard_bytes];
    let leaf = Digest::compute(Domain::BundleShard, bytes.as_slice());
    let tree = MerkleTree::new(vec![leaf, Digest(rand::random())]);
    let root = tree.root();
    let layout = ShardLayout { root, payload_bytes: 1_000, data_count: 1, total_count: 2 };
    let notice = BundleNotice { root, digest: Digest(rand::random()), layout, sequence: 0 };
    let shards = vec![Shard { root, proof: tree.create_proof(0), bytes: bytes.into() }];
    let task =
        RelayTask { shards, recipients: recipients.iter().copied().collect(), signature: None };
    AggregationMessage::BundleNotice(notice.into(), Some(task.into()))
}
