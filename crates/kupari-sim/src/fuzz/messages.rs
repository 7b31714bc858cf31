//! Builds the dishonest member's messages around its batches, with valid signatures,
//! digests, paths and certificates.

use std::sync::Arc;

use kupari_protocol::PeerMessage;
use kupari_protocol::message::{
    AggregationMessage, Bundle, BundleNotice, CatchUpMessage, ChainMessage, CollectorGroup,
    CollectorPlan, CutUpdate, FeedMessage, LockReport, Objection, PartialSum, ReceiptGap,
    ReceiptPage, RelayTask, Shard, ShardLayout,
};
use kupari_types::crypto::{Signature, Signer};
use kupari_types::encoding::{encode, write_varint};
use kupari_types::ledger::{ObservedView, SignedView};
use kupari_types::{
    Batch, Certificate, CompactBatch, CutEntry, Digest, Domain, Head, MemberSet, MerkleTree,
    PackedBatches, Receipt, SignedHeader,
};
use rand::RngExt;

use super::traffic::Muting;
use super::{Action, Attacker, DISHONEST, EXTREME_VALUES};
use crate::crypto::{RecordingSigner, shift_endorsement};
use crate::ledger::sign_view;
use crate::report::Outcome;
use crate::simulation::START_UNIX_MS;

/// The time in which a message is delivered and, if it needs a commit, answered.
const ANSWER_DELAY_MS: u64 = 40;

impl Attacker {
    /// Returns a new bundle, whose root the checker knows.
    fn create_bundle(&mut self) -> Arc<Bundle> {
        let mut batches =
            Vec::from_iter((0..self.choose(&[1, 1, 1, 2, 3])).map(|_| self.choose_batch()));
        batches.sort_by_key(|batch| (batch.header().payer, batch.header().index));
        // A root covers neither the signatures nor the payments.
        if self.rng.random_ratio(1, 10) {
            let (mut signed, mut payments) =
                (batches[0].signed().clone(), batches[0].payments().clone());
            match self.rng.random() {
                true => signed.signature = Signature([0; 64]),
                false => payments = self.choose_batch().payments().clone(),
            }
            batches[0] = Arc::new(Batch::new(signed, payments));
        }
        self.register_bundle(batches)
    }

    fn register_bundle(&mut self, batches: Vec<Arc<Batch>>) -> Arc<Bundle> {
        let bundle = Arc::new(Bundle { batches });
        self.simulation.checker.observe_message(&AggregationMessage::Bundle(bundle.clone()).into());
        self.bundles.push(bundle.clone());
        bundle
    }

    /// Returns a recent bundle of this member or of an honest one.
    fn choose_bundle(&mut self) -> Arc<Bundle> {
        let own_index = self.choose_recent(self.bundles.len());
        match (self.traffic.find_latest("bundle"), own_index) {
            (Some((_, PeerMessage::Aggregation(AggregationMessage::Bundle(bundle)))), _)
                if self.rng.random_ratio(1, 3) =>
            {
                bundle
            }
            (_, Some(index)) => self.bundles[index].clone(),
            _ => self.create_bundle(),
        }
    }

    /// Returns the batches of all bundles of this member that a quorum has endorsed, oldest first.
    fn list_certified(&self) -> Vec<(Arc<Batch>, Arc<Head>)> {
        let list_heads = |bundle: &Arc<Bundle>| {
            let certificate = self.simulation.create_certificate(bundle)?;
            let heads = Head::create_all(&bundle.batches, &certificate, &bundle.build_tree());
            Some(bundle.batches.clone().into_iter().zip(heads))
        };
        self.bundles.iter().filter_map(list_heads).flatten().collect()
    }

    /// Returns a certified batch, whose head may have the certificate of its child.
    fn choose_certified(&mut self) -> Option<(Arc<Batch>, Arc<Head>)> {
        let mut certified = self.list_certified();
        let (batch, head) = certified.swap_remove(self.choose_recent(certified.len())?);
        let mut parents = self.batches.iter().filter_map(|parent| {
            let SignedHeader { header, signature } = parent.batch.signed();
            Some((parent.batch.clone(), Arc::new(head.certify_parent(header, *signature)?)))
        });
        let parent = parents.next().filter(|_| self.rng.random_ratio(1, 3));
        let (batch, mut head) = parent.unwrap_or((batch, head));
        // A certificate does not cover the signature.
        if head.header().payer == DISHONEST {
            Arc::make_mut(&mut head).signature = self.sign_header(batch.header(), 0.5);
        }
        Some((batch, head))
    }

    /// Returns the entry of the member's latest certified header, if the member can form its certificate.
    pub(super) fn find_own_entry(&self) -> Option<CutEntry> {
        let entry = self.simulation.checker.chains.cut().get_entry(DISHONEST)?;
        let mut heads = self.list_certified().into_iter().map(|(_, head)| head);
        Some(CutEntry { head: heads.rfind(|head| head.header() == entry.head.header())?, ..entry })
    }

    /// Gets a valid batch endorsed, and usually shows its certificate.
    pub(super) fn certify_next_batch(&mut self) -> Outcome {
        let batch = self.sign_next_batch(0.0);
        let (bundle, recipients) =
            (self.register_bundle(vec![batch.clone()]), self.choose_recipients());
        self.send_message(&recipients, AggregationMessage::Bundle(bundle.clone()));
        self.simulation.run_for(2 * ANSWER_DELAY_MS)?;
        let Some(certificate) = self.simulation.create_certificate(&bundle) else { return Ok(()) };
        self.simulation.report.increment(match batch.header().is_legacy() {
            true => "fuzz: certified format 2",
            false => "fuzz: certified format 3",
        });
        if self.rng.random_ratio(3, 4) {
            self.send_message(
                &recipients,
                AggregationMessage::Certificate { certificate, time_ms: 0 },
            );
        }
        self.simulation.run_for(ANSWER_DELAY_MS)
    }

    /// Has a valid batch locked, and then sends a distorted copy of it on any path.
    pub(super) fn send_conflicting_batch(&mut self) -> Outcome {
        let batch = self.sign_next_batch(0.0);
        self.next_batch = Some(batch.clone());
        self.send_bundle()?;
        let (header, payments) = (batch.header().clone(), batch.payments().clone());
        self.next_batch = Some(self.sign_distorted(header, payments, 1.0));
        let paths: [Action; 4] =
            [Self::submit_batch, Self::send_bundle, Self::send_shard, Self::send_copy];
        self.choose(&paths)(self)
    }

    pub(super) fn submit_batch(&mut self) -> Outcome {
        let (batch, recipients) = (self.choose_batch(), self.choose_recipients());
        self.send_message(&recipients, AggregationMessage::Submit(batch));
        self.simulation.run_for(ANSWER_DELAY_MS)
    }

    pub(super) fn send_bundle(&mut self) -> Outcome {
        let (bundle, recipients) = (self.create_bundle(), self.choose_recipients());
        self.send_message(&recipients, AggregationMessage::Bundle(bundle));
        self.simulation.run_for(ANSWER_DELAY_MS)
    }

    /// Returns the notice of `bundle`, and the one shard that has all of `payload`.
    fn create_notice(&mut self, bundle: &Bundle, payload: Vec<u8>) -> (Arc<BundleNotice>, Shard) {
        let tree = MerkleTree::new(vec![Digest::compute(Domain::BundleShard, &payload); 2]);
        let (root, payload_bytes) = (tree.root(), payload.len() as u32);
        let notice = BundleNotice {
            root: bundle.build_tree().root(),
            digest: bundle.compute_digest(),
            layout: ShardLayout { root, payload_bytes, data_count: 1, total_count: 2 },
            sequence: START_UNIX_MS + self.simulation.queue.now_ms(),
        };
        (notice.into(), Shard { root, proof: tree.create_proof(0), bytes: payload.into() })
    }

    /// Sends a bundle in its compact form, directly or through an honest relay.
    pub(super) fn send_shard(&mut self) -> Outcome {
        let bundle = self.create_bundle();
        let mut payload = encode(&(bundle.batches.len() as u32));
        for batch in &bundle.batches {
            let mut payments = batch.payments().as_legacy().into_iter().flat_map(|it| it.iter());
            let count = batch.payments().iter().len();
            if batch.header().is_legacy() && payments.any(|it| usize::from(it.offset) >= count) {
                // The packed form has no offsets.
                return Ok(());
            }
            write_varint(&mut payload, batch.header().index);
            payload.extend(encode(&CompactBatch::new(batch)));
        }
        if self.rng.random_ratio(1, 4) {
            self.mutate_bytes(&mut payload);
        }
        let ((notice, shard), recipients) =
            (self.create_notice(&bundle, payload), self.choose_recipients());
        if self.rng.random_ratio(1, 3) {
            let message = notice.get_signed_message(&self.simulation.membership);
            let signature = Some(RecordingSigner::new(DISHONEST).sign(&message));
            let recipients = MemberSet::from_iter(recipients);
            let task = Some(RelayTask { shards: vec![shard], recipients, signature }.into());
            let relay = self.choose_honest_member();
            self.send_message(&[relay], AggregationMessage::BundleNotice(notice, task));
        } else {
            self.send_message(&recipients, AggregationMessage::BundleNotice(notice, None));
            self.send_message(&recipients, AggregationMessage::Shard(shard));
        }
        self.simulation.run_for(ANSWER_DELAY_MS)
    }

    /// Announces a bundle to everybody, and sends some a copy. The others fetch it from those, and so does this member.
    pub(super) fn send_copy(&mut self) -> Outcome {
        let (bundle, members) =
            (self.create_bundle(), Vec::from_iter(self.simulation.iter_honest_members()));
        let ((notice, _), recipients) =
            (self.create_notice(&bundle, vec![0]), self.choose_recipients());
        let (digest, mask) = (notice.digest, self.choose(&EXTREME_VALUES));
        self.send_message(&members, AggregationMessage::BundleNotice(notice, None));
        self.simulation.run_for(10)?;
        self.send_message(&recipients, AggregationMessage::RelayedBundle(bundle));
        self.simulation.run_for(10)?;
        let request = self.choose(&[
            AggregationMessage::FetchShards { digest, mask },
            AggregationMessage::FetchBundle(digest),
            AggregationMessage::MissingShards { digest, mask },
        ]);
        self.send_message(&recipients, request);
        self.simulation.run_for(ANSWER_DELAY_MS)
    }

    pub(super) fn send_certificate(&mut self) -> Outcome {
        let Some((_, head)) = self.choose_certified() else { return Ok(()) };
        let (certificate, time_ms) =
            (head.certified.certificate.clone(), self.choose(&EXTREME_VALUES));
        let (aggregator, recipients) = (self.choose_account(), self.choose_recipients());
        let message = self.choose::<PeerMessage>(&[
            AggregationMessage::Certificate { certificate: certificate.clone(), time_ms }.into(),
            AggregationMessage::CollectedCertificate { aggregator, certificate, time_ms }.into(),
            ChainMessage::Certified(head.certified.clone().into()).into(),
            CatchUpMessage::AuditHead(head).into(),
        ]);
        self.send_message(&recipients, message);
        self.simulation.run_for(ANSWER_DELAY_MS)
    }

    /// Sends a share, a sum, a plan of collectors, an objection, a reduction or an audit.
    pub(super) fn send_round_message(&mut self) -> Outcome {
        let (bundle, recipients) = (self.choose_bundle(), self.choose_recipients());
        let (root, epoch) = (bundle.build_tree().root(), self.choose(&[0, 0, 0, 1, u32::MAX]));
        let message = Certificate::get_epoch_message(&self.simulation.membership, epoch, &root);
        let share = RecordingSigner::new(DISHONEST).endorse(&message);
        let endorsement = shift_endorsement(&share, self.choose(&[0, 1]));
        let (payer, other) = (self.choose(&bundle.batches).header().payer, self.choose_batch());
        let conflict = self.rng.random::<bool>().then(|| other.signed().clone());
        let objections = vec![Objection { payer, conflict }];
        let mut members = Vec::from_iter(self.simulation.membership.registry.accounts());
        members.rotate_left(self.rng.random_range(0..4));
        let groups = members.chunks(self.choose(&[2, 3, 5])).map(|members| CollectorGroup {
            collectors: [members.first().copied(), members.get(2).copied()],
            members: members.iter().copied().collect(),
        });
        let plan = CollectorPlan { groups: groups.collect(), is_delegated: self.rng.random() };
        let (signers, payers) = ([DISHONEST].into_iter().collect(), [payer].into_iter().collect());
        let sum = PartialSum { root, epoch, signers, sum: endorsement };
        let message = self.choose::<PeerMessage>(&[
            AggregationMessage::Endorse { root, epoch, endorsement }.into(),
            AggregationMessage::PartialSum(sum.into()).into(),
            AggregationMessage::Collectors(plan.into()).into(),
            AggregationMessage::Refuse { root, objections: objections.clone() }.into(),
            AggregationMessage::Reduce { root, omitted: objections }.into(),
            AggregationMessage::Defer { root, payers }.into(),
            CatchUpMessage::Audit(vec![other.signed().clone()].into()).into(),
        ]);
        self.send_message(&recipients, message);
        let duration_ms = self.choose(&[2, ANSWER_DELAY_MS]);
        self.simulation.run_for(duration_ms)
    }

    /// Claims a later head, and answers the requests for a cut and for locks that are open then.
    pub(super) fn send_cut(&mut self) -> Outcome {
        let (recipients, muting) =
            (self.choose_recipients(), self.traffic.replace_muting(Muting::Everything));
        self.send_message(&recipients, ChainMessage::Announce(vec![(DISHONEST, u64::MAX)]));
        self.simulation.run_for(2 * ANSWER_DELAY_MS)?;
        self.traffic.replace_muting(muting);
        let mut entries = Vec::from_iter(self.find_own_entry().filter(|_| self.rng.random()));
        // A member that has missed a block also needs the seals in it.
        let accepted = self.simulation.ledger.server.contract().accepted_cut();
        let others =
            accepted.iter_payers().filter(|&payer| payer != DISHONEST || entries.is_empty());
        entries.extend(Vec::from_iter(others.filter_map(|payer| accepted.get_entry(payer))));
        let certified = (0..self.choose(&[0, 1, 4])).filter_map(|_| self.choose_certified());
        let mut batches = Vec::from_iter(certified.map(|(it, head)| (head, it.payments().clone())));
        batches.sort_by_key(|(head, _)| (head.header().payer, head.header().index));
        batches.dedup_by_key(|(head, _)| (head.header().payer, head.header().index));
        let view = self.simulation.ledger.view().clone();
        let signature =
            Some(sign_view(&self.simulation.membership, &view)).filter(|_| self.rng.random());
        let view =
            ObservedView { view, signature }.to_signed().map(|it| SignedView::Whole(it.into()));
        let mut update = CutUpdate { entries, view, ..CutUpdate::default() };
        match self.rng.random() {
            true => update.batches = batches,
            false => {
                let batches = batches.iter().map(|(head, payments)| (&**head, payments));
                update.packed_batches = Some(PackedBatches::new(batches));
            }
        }
        if let Some(update) = self.transmit_value(&update, 0.3) {
            self.send_message(&recipients, CatchUpMessage::CutReply(update));
        }
        if let Some((peer, PeerMessage::CatchUp(CatchUpMessage::LockQuery { nonce, .. }))) =
            self.traffic.find_latest("lock_query")
        {
            let later_heads = vec![(self.choose_account(), self.choose(&EXTREME_VALUES))];
            let (locks, failed_ids) = (vec![self.choose_batch()], None);
            let report = LockReport { nonce, later_heads, locks, failed_ids };
            self.send_message(&[peer], CatchUpMessage::LockReport(report));
        }
        self.simulation.run_for(ANSWER_DELAY_MS)
    }

    /// Sends the remittances of a batch, or receipts in answer to the latest query.
    pub(super) fn send_details(&mut self) -> Outcome {
        let Some((batch, head)) = self.choose_certified() else { return Ok(()) };
        let own = self.batches.iter().find(|signed| signed.batch.digest() == batch.digest());
        let (index, proofs) = (batch.header().index, own.map(|it| it.remittances.clone()));
        for (payee, proof) in proofs.unwrap_or_default() {
            let receipt = Receipt::new(Head::clone(&head), &batch, payee);
            let Some(receipt) =
                receipt.filter(|_| self.simulation.membership.registry.contains(payee))
            else {
                continue;
            };
            let remittances = Some(proof.clone()).filter(|_| self.rng.random_ratio(3, 4));
            let receipt = Receipt { remittances, ..receipt };
            let receipts = match self.rng.random() {
                true => receipt.select_payments(|_| true),
                false => vec![receipt],
            };
            let [first_sequence, next_sequence, total] =
                [(); 3].map(|()| self.choose(&EXTREME_VALUES));
            let gap = Some(ReceiptGap { first_sequence, next_sequence, total });
            let message =
                match (self.rng.random_range(0..4), self.traffic.find_latest("receipt_query")) {
                    (0 | 1, Some((_, PeerMessage::Feed(FeedMessage::ReceiptQuery(query))))) => {
                        let (next_sequence, gap) =
                            (self.choose(&EXTREME_VALUES), gap.filter(|_| self.rng.random()));
                        FeedMessage::ReceiptPage(ReceiptPage {
                            query,
                            receipts,
                            next_sequence,
                            gap,
                        })
                    }
                    (2, _) => FeedMessage::BareReceipts(receipts),
                    _ => FeedMessage::Remittances { index, proof },
                };
            self.send_message(&[payee], message);
        }
        self.simulation.run_for(ANSWER_DELAY_MS)
    }
}
