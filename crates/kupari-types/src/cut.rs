//! One certified head per payer, with its totals.

use std::borrow::Cow;
use std::sync::Arc;

use borsh::{BorshDeserialize, BorshSerialize};

use crate::{
    AccountId, Batch, BatchError, CertificateError, CertificateVerifier, ChainTip, Digest, Head,
    Header, Membership, PaymentList, Totals,
};

/// One payer's part of a cut.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct CutEntry {
    /// The certified head.
    pub head: Arc<Head>,
    /// The totals that the head commits to.
    pub totals: Arc<Totals>,
}

/// Why a [`CutEntry`] is invalid.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
#[allow(missing_docs, reason = "the messages document the variants")]
pub enum CutError {
    #[error("payer {0} is not a member")]
    UnknownPayer(AccountId),
    #[error("totals of payer {0} do not match its head")]
    InvalidTotals(AccountId),
    #[error("head of payer {0} was executed by a seal, which replaces it")]
    SealedHead(AccountId),
    #[error("head of payer {0} has the certificate of a descendant, which replaces it")]
    AncestorHead(AccountId),
    #[error("head of payer {0}: {1}")]
    InvalidHead(AccountId, CertificateError),
}

impl CutEntry {
    /// Returns the payer.
    pub fn payer(&self) -> AccountId {
        self.head.header().payer
    }

    /// Checks the head, and the totals against it.
    pub fn verify(
        &self,
        membership: &Membership,
        verifier: &mut CertificateVerifier,
    ) -> Result<(), CutError> {
        let header = self.head.header();
        if !membership.registry.contains(header.payer) {
            return Err(CutError::UnknownPayer(header.payer));
        }
        if self.totals.iter().count() != membership.registry.account_count() + 1
            || self.totals.compute_digest() != header.totals_digest
            || self.totals.compute_outflow() != header.outflow
        {
            return Err(CutError::InvalidTotals(header.payer));
        }
        if self.head.is_from_ledger() && !header.is_seal() {
            return Err(CutError::SealedHead(header.payer));
        }
        if self.head.has_descendants() {
            return Err(CutError::AncestorHead(header.payer));
        }
        verifier.verify_head(&self.head).map_err(|error| CutError::InvalidHead(header.payer, error))
    }
}

#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
struct Chain {
    head: Option<Arc<Head>>,
    head_digest: Digest,
    totals: Arc<Totals>,
}

/// Everything that a member knows to be saved. Clones share their totals.
///
/// Along a chain, totals only grow. The merge of two cuts takes each payer's later head, so each
/// member's outflow equals its outflow in one of the two, and its inflow is at least its inflow in
/// that one. Hence the merge of two solvent cuts is solvent, and the order of merges is irrelevant.
///
/// Methods that take a [`AccountId`] panic if it is out of range.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Cut {
    chains: Vec<Chain>,
    /// By payee, the ledger last: the sum of every payer's total for it.
    inflows: Vec<u128>,
}

impl Cut {
    /// Returns the cut in which every chain is empty.
    pub fn new(membership: &Membership) -> Self {
        let totals = Arc::new(Totals::new(membership));
        let chain = Chain { head: None, head_digest: *membership.config.network_id(), totals };
        let member_count = membership.registry.account_count();
        Self { chains: vec![chain; member_count], inflows: vec![0; member_count + 1] }
    }

    /// Returns the head of `payer`, unless its chain is empty.
    pub fn get_head(&self, payer: AccountId) -> Option<&Arc<Head>> {
        self.chains[payer.index()].head.as_ref()
    }

    /// Returns the digest of the head of `payer`, or the network id for an empty chain.
    pub fn get_head_digest(&self, payer: AccountId) -> &Digest {
        &self.chains[payer.index()].head_digest
    }

    /// Returns the head of `payer` with its totals, unless its chain is empty.
    pub fn get_entry(&self, payer: AccountId) -> Option<CutEntry> {
        let chain = &self.chains[payer.index()];
        Some(CutEntry { head: chain.head.clone()?, totals: chain.totals.clone() })
    }

    /// Returns the index of the head of `payer`, or 0 for an empty chain.
    pub fn get_index(&self, payer: AccountId) -> u64 {
        self.get_head(payer).map_or(0, |head| head.header().index)
    }

    /// Returns the first sequence number of `payer` that is not in this cut.
    pub fn get_next_sequence(&self, payer: AccountId) -> u64 {
        self.get_head(payer).map_or(1, |head| head.header().next_sequence())
    }

    /// Returns the totals of `payer`.
    pub fn get_totals(&self, payer: AccountId) -> &Totals {
        &self.chains[payer.index()].totals
    }

    /// Returns the sum of all payments and withdrawals by `member`.
    pub fn get_outflow(&self, member: AccountId) -> u128 {
        self.get_head(member).map_or(0, |head| head.header().outflow)
    }

    /// Returns the sum of all payments to `member`.
    pub fn get_inflow(&self, member: AccountId) -> u128 {
        self.inflows[member.index()]
    }

    /// Returns the height of the block that the head of `payer` names, or 0.
    pub fn get_block_height(&self, payer: AccountId) -> u64 {
        self.get_head(payer).map_or(0, |head| head.header().block_height)
    }

    /// Returns the certified end of the chain of `payer`.
    pub fn get_tip(&self, payer: AccountId) -> ChainTip<'_> {
        let Chain { head, head_digest, totals } = &self.chains[payer.index()];
        let header = head.as_deref().map(Head::header);
        ChainTip { payer, header, digest: head_digest, totals: Cow::Borrowed(totals) }
    }

    /// Returns the next header of `payer`, or `None` if a payee is unknown or a total overflows.
    pub fn create_payment_header(
        &self,
        payer: AccountId,
        payments: &PaymentList,
        remittance_root: Digest,
    ) -> Option<Header> {
        self.get_tip(payer).create_payment_header(payments, remittance_root)
    }

    /// Returns the next header of `payer` as a skip that uses up `sequence_count` numbers.
    pub fn create_skip_header(
        &self,
        payer: AccountId,
        sequence_count: u32,
        nonce: [u8; 16],
    ) -> Header {
        self.get_tip(payer).create_skip_header(sequence_count, nonce)
    }

    /// Checks that `batch` is a valid next batch of its payer, apart from signature and funds.
    pub fn check_extension(&self, batch: &Batch) -> Result<(), BatchError> {
        let payer = batch.header().payer;
        self.chains.get(payer.index()).ok_or(BatchError::UnknownPayer)?;
        self.get_tip(payer).check_extension(batch).map(drop)
    }

    /// Advances a chain by one `batch`, which `head` certifies.
    ///
    /// # Panics
    ///
    /// May panic if `batch` did not pass [`Cut::check_extension`].
    pub fn apply_batch(&mut self, batch: &Batch, head: Arc<Head>) {
        let chain = &mut self.chains[batch.header().payer.index()];
        chain.head = Some(head);
        chain.head_digest = *batch.digest();
        let totals = Arc::make_mut(&mut chain.totals);
        for payment in batch.payments().iter() {
            totals.add(payment.payee, payment.amount).expect("check_extension added these totals");
            self.inflows[payment.payee.index()] += u128::from(payment.amount);
        }
    }

    /// Takes a verified `entry` if its head is later than this cut's. Returns whether it did.
    /// The result may be insolvent until all entries of the other cut are merged.
    pub fn merge_entry(&mut self, entry: &CutEntry) -> bool {
        let header = entry.head.header();
        if header.index <= self.get_index(header.payer) {
            return false;
        }
        let chain = &mut self.chains[header.payer.index()];
        chain.head = Some(entry.head.clone());
        chain.head_digest = header.compute_digest();
        let old_totals = std::mem::replace(&mut chain.totals, entry.totals.clone());
        for (inflow, (payee, total)) in self.inflows.iter_mut().zip(entry.totals.iter()) {
            *inflow = *inflow - u128::from(old_totals.get(payee)) + u128::from(total);
        }
        true
    }

    /// Returns whether every total of `entry` is at least this cut's. For a later certified head
    /// this fails only if more than f members cheated.
    pub fn is_monotonic(&self, entry: &CutEntry) -> bool {
        entry.totals.is_at_least(self.get_totals(entry.payer()))
    }
}
