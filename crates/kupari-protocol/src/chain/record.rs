//! The log records that change the state of the payers' chains.

use std::io;
use std::sync::Arc;

use borsh::{BorshDeserialize, BorshSerialize};
use kupari_types::Digest;
use kupari_types::crypto::Signature;
use kupari_types::ledger::{BlockStamp, FraudProof, LedgerView, ViewChanges};
use kupari_types::{
    AccountId, Batch, Certificate, CertifiedHeader, CutEntry, Head, MemberRecord, PackedBatches,
    RemittanceProof, SignedHeader,
};

use crate::chain::state::logged_batch::LoggedBatch;
use crate::chain::state::{ChainEvent, ChainObserver};
use crate::formats::define_tagged_enum;
use crate::safety::Abstention;
use crate::state::{MemberState, Recovery};

define_tagged_enum! {
    /// One change to the [`ChainState`](super::state::ChainState).
    #[derive(Clone, Debug)]
    pub(crate) enum ChainRecord {
        /// Locks batches that extend their payers' locked chains.
        Lock(Vec<LoggedBatch>) = 5,
        /// Applies the next lock on each of `payers`, which repeats a payer for each lock. They are the whole
        /// certified bundle.
        CertifyLocks {
            certificate: Arc<Certificate>,
            payers: Vec<AccountId>,
            /// The resulting heads, which the leader's working and committed states share. Empty on a
            /// node that decoded the record.
            #[borsh(skip)]
            heads: Vec<Arc<Head>>,
        } = 7,
        /// A `CertifyLocks` of a bundle that also has batches that are applied already.
        CertifyRemainingLocks {
            certificate: Arc<Certificate>,
            payers: Vec<AccountId>,
            /// The leaf index and the digest of each such batch, in increasing order.
            repeated: Vec<(u32, Digest)>,
            /// As in `CertifyLocks`.
            #[borsh(skip)]
            heads: Vec<Arc<Head>>,
        } = 83,
        /// Merges `entries`, then applies `batches`. The resulting cut is solvent.
        Advance { entries: Vec<CutEntry>, batches: Vec<(Arc<Batch>, Arc<Head>)> } = 8,
        /// An `Advance` of the `batches` of one whole bundle, in a fifth of the bytes.
        ApplyBundle {
            certificate: Arc<Certificate>,
            batches: Vec<LoggedBatch>,
            /// As in `CertifyLocks`.
            #[borsh(skip)]
            heads: Vec<Arc<Head>>,
        } = 80,
        /// An `Advance` with many batches, in a third of the bytes.
        PackedAdvance {
            entries: Vec<CutEntry>,
            #[borsh(serialize_with = "write_packed_batches", deserialize_with = "read_packed_batches")]
            batches: Vec<(Arc<Batch>, Arc<Head>)>,
        } = 87,
        /// Keeps a fraud proof until the ledger acts on it.
        KeepEvidence(#[borsh(deserialize_with = "FraudProof::read_stored")] FraudProof) = 14,
        /// Ends [`Recovery::Locks`].
        FinishLockRecovery = 16,
        /// Ends [`Recovery::Skip`].
        FinishRecovery = 17,
        /// Notes that the log came from a backup or a repair, and so may lack committed writes.
        ReportRollback = 20,
        /// Takes a later ledger block, whose accepted cut the member's cut covers.
        ObserveView(Arc<LedgerView>) = 25,
        /// An `ObserveView` of a view that differs from the observed one only in its stamp.
        ObserveUnchangedView(BlockStamp) = 26,
        /// An `ObserveView` without the light accounts that are as in the observed view.
        ObserveViewChanges(Arc<ViewChanges>) = 95,
        /// Gives an abstention its height, or ends it.
        SetAbstention(Option<Abstention>) = 29,
        /// In released logs: a `StoreRemittancesAt` for the batch after the head of this payer.
        StoreRemittances(AccountId, RemittanceProof) = 32,
        /// Keeps signed headers for the audit.
        KeepReleasedHeaders(Vec<SignedHeader>) = 35,
        /// Notes that `peer` has been shown the released headers below `next_serial`.
        FinishPeerAudit { peer: AccountId, next_serial: u64 } = 36,
        /// Notes that an interrupted recovery has reported the rollback that this one may find.
        ResumeRollback = 37,
        /// Replaces the due report of a rollback, for which there is no evidence, by an abstention.
        AbstainWithoutRollback = 89,
        /// Keeps the ledger's signature of the observed view.
        SetViewSignature(Signature) = 44,
        /// Ends the endorsement of this payer's batches with `RemittanceLayout::Sorted` above this index.
        LimitSortedLayout(AccountId, u64) = 46,
        /// Keeps the ledger's accepted head of an unsettleable payer.
        KeepAcceptedHead(CutEntry) = 48,
        /// Notes that a forgotten header of the member with this index or the previous one belongs to the reported rollback.
        SetForgottenIndex(u64) = 57,
        /// Adds the accounts that the state lacks of these members, which are all that the ledger has admitted.
        AddAccounts { admitted: Vec<MemberRecord>, network_id: Digest } = 90,
        /// Notes that forgotten headers of the member that start below this sequence number belong to it too.
        SetForgottenEndSequence(u64) = 160,
        /// Supplies the signatures of the pending batches that the next `Advance` certifies through a descendant.
        SetAncestorSignatures(Vec<Signature>) = 161,
        /// Stores the unverified remittances of the batch of this payer at this index.
        StoreRemittancesAt((AccountId, u64), RemittanceProof) = 162,
    }
}

fn write_packed_batches(
    batches: &[(Arc<Batch>, Arc<Head>)],
    writer: &mut impl io::Write,
) -> io::Result<()> {
    PackedBatches::new(batches.iter().map(|(batch, head)| (&**head, batch.payments())))
        .serialize(writer)
}

fn read_packed_batches(reader: &mut impl io::Read) -> io::Result<Vec<(Arc<Batch>, Arc<Head>)>> {
    let batches = PackedBatches::deserialize_reader(reader)?.unpack(usize::MAX)?.into_iter();
    Ok(batches
        .map(|(head, payments)| (Batch::new(head.to_signed(), payments).into(), head))
        .collect())
}

impl ChainRecord {
    /// Returns the record that locks `batches`, each of which passed `Cut::check_extension`.
    pub fn create_lock(batches: impl IntoIterator<Item = Arc<Batch>>) -> Self {
        Self::Lock(batches.into_iter().map(LoggedBatch::Whole).collect())
    }

    /// Returns the shortest record that merges `entries` and then applies `batches`.
    pub fn create_advance(entries: Vec<CutEntry>, batches: &[(Arc<Batch>, Arc<Head>)]) -> Self {
        let Some(certificate) = batches.first().map(|(_, head)| &head.certified.certificate) else {
            return Self::Advance { entries, batches: Vec::new() };
        };
        let is_leaf = |(index, (batch, head)): (usize, &(Arc<Batch>, Arc<Head>))| {
            let CertifiedHeader { proof, descendants, .. } = &head.certified;
            head.certified.certificate == *certificate
                && (proof.leaf_index.into(), proof.leaf_count.into()) == (index, batches.len())
                && descendants.is_empty()
                && head.signature == batch.signed().signature
        };
        if !entries.is_empty() || !batches.iter().enumerate().all(is_leaf) {
            return Self::Advance { entries, batches: batches.to_vec() };
        }
        let (batches, heads) =
            batches.iter().cloned().map(|(batch, head)| (LoggedBatch::Whole(batch), head)).unzip();
        Self::ApplyBundle { certificate: certificate.clone(), batches, heads }
    }

    /// Replaces an `Advance` with many batches by a `PackedAdvance`, which needs format version 9.
    pub fn pack_batches(self) -> Self {
        match self {
            Self::Advance { entries, batches } if batches.len() >= PackedBatches::MIN_COUNT => {
                Self::PackedAdvance { entries, batches }
            }
            other => other,
        }
    }

    pub fn changes_cut_or_view(&self) -> bool {
        matches!(
            self,
            Self::CertifyLocks { .. }
                | Self::CertifyRemainingLocks { .. }
                | Self::AddAccounts { .. }
                | Self::Advance { .. }
                | Self::PackedAdvance { .. }
                | Self::ApplyBundle { .. }
                | Self::ObserveView(_)
                | Self::ObserveViewChanges(_)
                | Self::ObserveUnchangedView(_)
        )
    }
}

impl MemberState {
    pub(crate) fn apply_chain_record(
        &mut self,
        record: &ChainRecord,
        observer: &mut ChainObserver<'_>,
    ) {
        match record {
            ChainRecord::Lock(batches) => {
                for logged in batches {
                    let batch = logged.to_batch(self);
                    let payer = batch.header().payer;
                    self.chain.locked_light_payers.extend(payer.is_light().then_some(payer));
                    self.chain.locks[payer].push(batch);
                }
            }
            ChainRecord::StoreRemittances(payer, proof) => {
                let key = (*payer, self.chain.cut.get_index(*payer) + 1);
                self.chain.stored_remittances.insert(key, proof.clone());
            }
            ChainRecord::StoreRemittancesAt(key, proof) => {
                self.chain.stored_remittances.insert(*key, proof.clone());
            }
            &ChainRecord::SetForgottenEndSequence(sequence) => {
                self.chain.forgotten_end_sequence = sequence
            }
            ChainRecord::SetAncestorSignatures(signatures) => {
                self.chain.ancestor_signatures = signatures.clone()
            }
            ChainRecord::CertifyLocks { certificate, payers, heads } => {
                self.certify_locks(certificate, payers, &[], heads, observer);
            }
            ChainRecord::CertifyRemainingLocks { certificate, payers, repeated, heads } => {
                self.certify_locks(certificate, payers, repeated, heads, observer);
            }
            ChainRecord::ApplyBundle { certificate, batches, heads } => {
                let batches = LoggedBatch::expand_bundle(batches, &self.chain.cut);
                self.apply_bundle_batches(certificate, &batches, &[], heads, observer);
            }
            ChainRecord::Advance { entries, batches }
            | ChainRecord::PackedAdvance { entries, batches } => {
                for entry in entries {
                    self.advance_head(&entry.head, observer, |cut| _ = cut.merge_entry(entry));
                }
                for (batch, head) in batches {
                    self.apply_batch(batch, head.clone(), observer);
                }
            }
            ChainRecord::KeepReleasedHeaders(headers) => self.keep_released_headers(headers),
            &ChainRecord::FinishPeerAudit { peer, next_serial } => self
                .chain
                .released_headers
                .finish_peer_audit(self.chain.cut.account_count(), peer, next_serial),
            ChainRecord::KeepAcceptedHead(entry) => {
                self.chain.accepted_heads.insert(entry.payer(), entry.clone());
            }
            ChainRecord::KeepEvidence(proof) => self.keep_evidence(proof.clone()),
            ChainRecord::ObserveView(view) => self.observe_view(view.clone()),
            ChainRecord::ObserveViewChanges(changes) => {
                let view = changes.expand(&self.chain.ledger).expect("follows the observed view");
                self.observe_view(view.into())
            }
            ChainRecord::ObserveUnchangedView(stamp) => {
                (self.chain.ledger, self.chain.view_signature) =
                    (self.chain.ledger.with_stamp(*stamp).into(), None)
            }
            &ChainRecord::SetViewSignature(signature) => {
                self.chain.view_signature = Some(signature)
            }
            ChainRecord::FinishLockRecovery => {
                self.raise_floors();
                // Only a log of an earlier release can leave a rollback unreported here.
                (self.chain.recovery, self.chain.is_rollback_due) = (Some(Recovery::Skip), false);
            }
            ChainRecord::SetAbstention(abstention) => {
                self.raise_floors();
                self.chain.abstention = *abstention;
            }
            ChainRecord::FinishRecovery => self.chain.recovery = None,
            ChainRecord::ReportRollback => observer(self, ChainEvent::Rollback),
            &ChainRecord::LimitSortedLayout(payer, index) => {
                _ = self.chain.sorted_layout_limits.insert(payer, index)
            }
            &ChainRecord::SetForgottenIndex(index) => self.chain.forgotten_index = Some(index),
            ChainRecord::AddAccounts { admitted, network_id } => {
                self.add_accounts(admitted, network_id)
            }
            ChainRecord::ResumeRollback => self.resume_rollback(),
            ChainRecord::AbstainWithoutRollback => {
                (self.chain.is_rollback_due, self.chain.abstention) =
                    (false, Some(Abstention::AwaitingHeight))
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use kupari_types::encoding::{decode, encode};
    use kupari_types::testing::TestNetwork;
    use kupari_types::{Cut, MerkleTree};

    use super::*;
    use crate::state::{HistorySink, Record};

    #[test]
    fn decoded_certification_of_remaining_locks_equals_an_advance_of_their_heads() {
        let network = TestNetwork::new(4, 100);
        let mut cut = Cut::new(&network.membership);
        let payments: [(u32, &[_]); 5] =
            [(1, &[]), (1, &[(AccountId(2), 5)]), (2, &[]), (3, &[]), (3, &[(AccountId(2), 7)])];
        let batches =
            payments.map(|(payer, rows)| Arc::new(network.pay(&mut cut, AccountId(payer), rows)));
        let tree = MerkleTree::new(batches.iter().map(|batch| *batch.digest()).collect());
        let mut certificate = cut.get_head(AccountId(2)).unwrap().certified.certificate.clone();
        Arc::make_mut(&mut certificate).root = tree.root();
        let heads = Head::create_all(&batches, &certificate, &tree);
        let create_advance = |indexes: &[usize]| ChainRecord::Advance {
            entries: Vec::new(),
            batches: indexes.iter().map(|&it| (batches[it].clone(), heads[it].clone())).collect(),
        };
        let remaining = ChainRecord::CertifyRemainingLocks {
            certificate,
            payers: [1, 3].map(AccountId).into(),
            repeated: [0, 2, 3].map(|index| (index, *batches[index as usize].digest())).into(),
            heads: Vec::new(),
        };
        let [actual, expected] = [remaining, create_advance(&[1, 4])].map(|last| {
            let mut state = MemberState::new(&network.membership, AccountId(0));
            for record in
                [ChainRecord::create_lock(batches.clone()), create_advance(&[0, 2, 3]), last]
            {
                let decoded: Record = decode(&encode(&Record::from(record))).unwrap();
                state.apply(&decoded, &mut HistorySink::Discard);
            }
            state.encode_snapshot(Default::default())
        });
        assert_eq!(actual, expected);
    }

    #[test]
    fn decoded_advance_of_a_bundle_equals_that_of_its_heads() {
        let network = TestNetwork::new(4, 100);
        let mut cut = Cut::new(&network.membership);
        let payments: [(u32, &[_]); 4] =
            [(1, &[]), (1, &[(AccountId(2), 5)]), (1, &[(AccountId(3), 7)]), (2, &[])];
        let batches =
            payments.map(|(payer, rows)| Arc::new(network.pay(&mut cut, AccountId(payer), rows)));
        let tree = MerkleTree::new(batches.iter().map(|batch| *batch.digest()).collect());
        let mut certificate =
            Certificate::clone(&cut.get_head(AccountId(2)).unwrap().certified.certificate);
        certificate.root = tree.root();
        let heads = Head::create_all(&batches, &certificate.into(), &tree);
        let certified = Vec::from_iter(batches.into_iter().zip(heads));
        for (batch_count, expected_compact) in [(4, true), (3, false)] {
            let batches = &certified[..batch_count];
            let shortest = ChainRecord::create_advance(Vec::new(), batches);
            assert_eq!(matches!(shortest, ChainRecord::ApplyBundle { .. }), expected_compact);
            let full = ChainRecord::Advance { entries: Vec::new(), batches: batches.to_vec() };
            let [actual, expected] = [shortest, full].map(|record| {
                let mut state = MemberState::new(&network.membership, AccountId(0));
                let decoded: Record = decode(&encode(&Record::from(record))).unwrap();
                state.apply(&decoded, &mut HistorySink::Discard);
                state.encode_snapshot(Default::default())
            });
            assert_eq!(actual, expected);
        }
    }

    #[test]
    fn decoded_packed_advance_has_the_same_batches() {
        let (network, payer) = (TestNetwork::new(4, 100), AccountId(1));
        let mut cut = Cut::new(&network.membership);
        let batches = Vec::from_iter((0..PackedBatches::MIN_COUNT).map(|number| {
            let batch = network.pay(&mut cut, payer, &[(AccountId(2), 1)][..number.min(1)]);
            (Arc::new(batch), cut.get_head(payer).unwrap().clone())
        }));
        let record = ChainRecord::create_advance(Vec::new(), &batches).pack_batches();
        let decoded = decode(&encode(&record)).unwrap();
        assert!(matches!(decoded, ChainRecord::PackedAdvance { batches: it, .. } if it == batches));
    }
}
