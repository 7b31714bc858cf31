//! The reference model: every batch for which a certificate can be formed, or that a seal executed.

use std::collections::{BTreeMap, HashMap};
use std::sync::Arc;

use kupari_types::crypto::Endorsement;
use kupari_types::ledger::LedgerView;
use kupari_types::{
    AccountId, AccountMap, Batch, Certificate, Cut, CutEntry, Digest, Head, Header, Membership,
    MerkleTree, PaymentList,
};

use crate::report::{Outcome, require, violation};

pub(crate) struct Chains {
    membership: Arc<Membership>,
    /// Its certificates are placeholders.
    cut: Cut,
    /// By payer and index. An index has two only if a seal has replaced a skip.
    headers: AccountMap<BTreeMap<u64, Vec<Header>>>,
    /// By header digest: every batch seen, including those with wrong payments or signatures.
    batches: HashMap<Digest, Vec<Arc<Batch>>>,
    /// By header digest: the payee and amount of each payment that a node has batched.
    details: HashMap<Digest, Vec<(AccountId, u64)>>,
    /// By header digest: the head and totals after each certified header.
    entries: HashMap<Digest, CutEntry>,
    /// By payer and sequence number: the payee and the amount.
    payments: AccountMap<BTreeMap<u64, (AccountId, u64)>>,
    /// By honest payer and amount: the sequence numbers. A client never uses an amount twice.
    sequences: HashMap<(AccountId, u64), Vec<u64>>,
}

impl Chains {
    pub fn new(membership: &Arc<Membership>) -> Self {
        Self {
            membership: membership.clone(),
            cut: Cut::new(membership),
            headers: vec![BTreeMap::new(); membership.registry.account_count()].into(),
            batches: HashMap::new(),
            details: HashMap::new(),
            entries: HashMap::new(),
            payments: vec![BTreeMap::new(); membership.registry.account_count()].into(),
            sequences: HashMap::new(),
        }
    }

    /// Adds the accounts that `membership` has admitted.
    pub fn set_membership(&mut self, membership: &Arc<Membership>) {
        let account_count = membership.registry.account_count();
        self.cut.add_accounts(account_count, membership.config.network_id());
        self.headers.members_mut().resize(account_count, BTreeMap::new());
        self.payments.members_mut().resize(account_count, BTreeMap::new());
        self.membership = membership.clone();
    }

    pub fn cut(&self) -> &Cut {
        &self.cut
    }

    pub fn get_payments(&self, payer: AccountId) -> &BTreeMap<u64, (AccountId, u64)> {
        &self.payments[payer]
    }

    /// Returns where the honest `payer` has paid `amount`.
    pub fn get_sequences(&self, payer: AccountId, amount: u64) -> &[u64] {
        self.sequences.get(&(payer, amount)).map_or(&[], Vec::as_slice)
    }

    pub fn is_certified(&self, header: &Header) -> bool {
        let chain = self.headers.get(header.payer);
        chain
            .and_then(|chain| chain.get(&header.index))
            .is_some_and(|headers| headers.contains(header))
    }

    /// Returns whether a seal that ended the generation of a frozen key of `payer` has skipped `sequence`.
    pub fn is_skipped_by_freeze(&self, payer: AccountId, sequence: u64) -> bool {
        let changes = self.membership.roster().key_changes().iter();
        let freezes = changes.filter(|change| change.account == payer && change.keys.is_none());
        let mut seals = self.headers[payer].values().flatten().filter(|header| {
            header.is_seal() && freezes.clone().any(|it| it.generation == header.generation())
        });
        seals.any(|seal| (seal.first_sequence..seal.next_sequence()).contains(&sequence))
    }

    /// Iterates over the certified indexes of `payer`.
    pub fn iter_indexes(&self, payer: AccountId) -> impl DoubleEndedIterator<Item = u64> {
        self.headers[payer].keys().copied()
    }

    pub fn observe_batches(&mut self, batches: &[Arc<Batch>]) {
        for batch in batches {
            let variants = self.batches.entry(*batch.digest()).or_default();
            if !variants.contains(batch) {
                variants.push(batch.clone());
            }
        }
    }

    /// Notes the `payments` of `header`, in sequence order. Its batch shows only their sums.
    pub fn observe_details(
        &mut self,
        header: &Header,
        payments: impl Iterator<Item = (AccountId, u64)>,
    ) {
        // The sum of a row saturates, so a dishonest payer's details can exceed what its row pays.
        let mut remaining_amounts = BTreeMap::new();
        let payments = payments.map(|(payee, amount)| {
            let remaining_amount = remaining_amounts.entry(payee).or_insert(u64::MAX);
            let amount = amount.min(*remaining_amount);
            *remaining_amount -= amount;
            (payee, amount)
        });
        self.details.entry(header.compute_digest()).or_insert_with(|| payments.collect());
    }

    /// Returns the offset, payee and amount of each payment. A scripted payer's row counts as one.
    fn list_payments(&self, batch: &Batch) -> Outcome<Vec<(u64, (AccountId, u64))>> {
        if let Some(payments) = batch.payments().as_legacy() {
            return Ok(payments
                .iter()
                .map(|it| (it.offset.into(), (it.payee, it.amount)))
                .collect());
        }
        let Some(details) = self.details.get(batch.digest()) else {
            let leaves = batch.payments().iter_leaves(std::iter::repeat(0));
            return Ok(leaves
                .map(|it| (it.first_offset.into(), (it.row.payee, it.row.amount)))
                .collect());
        };
        require!(
            details.is_sorted_by_key(|&(payee, _)| payee)
                && PaymentList::new(details.iter().copied()) == *batch.payments(),
            UncertifiedPayment,
            "the rows of {:?} differ from {details:?}",
            batch.header()
        );
        Ok((0..).zip(details.iter().copied()).collect())
    }

    /// Adds `header`, which a quorum has endorsed, and with it its ancestors.
    pub(super) fn certify_header(&mut self, header: &Header, is_honest: bool) -> Outcome {
        let Header { payer, index, .. } = *header;
        if self.is_certified(header) {
            return Ok(());
        }
        let head = self.cut.get_head(payer);
        if header.is_skip()
            && head.is_some_and(|head| head.header().generation() > header.generation())
        {
            self.add_header(header);
            return Ok(());
        }
        let (root, digests) = self.list_uncertified(header.compute_digest());
        require!(
            root == *self.cut.get_head_digest(payer),
            ConflictingCertificates,
            "quorums endorsed two chains of payer {payer} at index {index}"
        );
        for digest in digests {
            let batch = extend_cut(&self.membership, &mut self.cut, &self.batches[&digest])?;
            self.entries.extend(self.cut.get_entry(payer).map(|entry| (digest, entry)));
            self.add_batch(&batch, is_honest)?;
        }
        Ok(())
    }

    /// Adds the batches that the seal in `entry` has executed, and checks that it has dropped
    /// nothing but skips.
    pub(super) fn apply_seal(&mut self, entry: &CutEntry, is_honest: bool) -> Outcome {
        let (seal, payer) = (entry.head.header(), entry.payer());
        if self.is_certified(seal) {
            return Ok(());
        }
        let (root, digests) = self.list_uncertified(seal.previous);
        let mut cut = Cut::new(&self.membership);
        self.entries.get(&root).into_iter().for_each(|entry| _ = cut.merge_entry(entry));
        let mut dropped =
            self.headers[payer].range(cut.get_index(payer) + 1..).flat_map(|(_, headers)| headers);
        if let Some(header) = dropped.find(|header| !header.is_skip() && !header.is_seal()) {
            return Err(violation!(ConflictingCertificates, "a seal dropped {header:?}"));
        }
        for digest in digests {
            let batch = extend_cut(&self.membership, &mut cut, &self.batches[&digest])?;
            self.entries.extend(cut.get_entry(payer).map(|entry| (digest, entry)));
            self.add_batch(&batch, is_honest)?;
        }
        require!(
            cut.get_totals(payer).iter().eq(entry.totals.iter()),
            UncertifiedPayment,
            "wrong totals in {seal:?}"
        );
        self.cut.merge_entry(entry);
        self.entries.insert(seal.compute_digest(), entry.clone());
        self.add_header(seal);
        Ok(())
    }

    /// Returns whether the parent of the header with `digest` is not `parent`, and conflicts with a
    /// certificate. An honest member may then endorse the child of `parent` at the same index.
    pub(super) fn has_void_parent_other_than(&self, digest: &Digest, parent: &Digest) -> bool {
        let Header { payer, previous, .. } = *self.batches[digest][0].header();
        let (root, uncertified) = self.list_uncertified(previous);
        previous != *parent && !uncertified.is_empty() && root != *self.cut.get_head_digest(payer)
    }

    /// Returns the latest certified ancestor of `tip`, and the chain from its child up to `tip`.
    fn list_uncertified(&self, mut tip: Digest) -> (Digest, Vec<Digest>) {
        let mut digests = Vec::new();
        while let Some(variants) =
            self.batches.get(&tip).filter(|_| !self.entries.contains_key(&tip))
        {
            digests.insert(0, std::mem::replace(&mut tip, variants[0].header().previous));
        }
        (tip, digests)
    }

    fn add_header(&mut self, header: &Header) {
        tracing::info!(?header, "certified");
        self.headers[header.payer].entry(header.index).or_default().push(header.clone());
    }

    fn add_batch(&mut self, batch: &Batch, is_honest: bool) -> Outcome {
        let (header, payer) = (batch.header(), batch.header().payer);
        self.add_header(header);
        for (offset, (payee, amount)) in self.list_payments(batch)? {
            let sequence = header.first_sequence + offset;
            self.payments[payer].insert(sequence, (payee, amount));
            let earlier = self.sequences.entry((payer, amount)).or_default();
            require!(
                !is_honest || earlier.is_empty(),
                DuplicatePayment,
                "payer {payer} paid {amount} to {payee} at sequence {earlier:?} and again at {sequence}"
            );
            earlier.push(sequence);
        }
        Ok(())
    }

    /// Checks that the ledger can still pay everything that `member` has had certified.
    pub(super) fn check_solvency(&self, member: AccountId, ledger: &LedgerView) -> Outcome {
        let account = ledger.get_account(member);
        let (inflow, outflow) = (self.cut.get_inflow(member), self.cut.get_outflow(member));
        require!(
            outflow + account.released <= account.deposited + inflow,
            Solvency,
            "member {member} paid {outflow} and released {} from a deposit of {} and inflow {inflow}",
            account.released,
            account.deposited
        );
        Ok(())
    }

    /// Checks that the `cut` of `owner` has only certified heads and is solvent by itself.
    pub(super) fn check_cut(&self, cut: &Cut, ledger: &LedgerView, owner: &str) -> Outcome {
        for payer in cut.iter_payers() {
            let Some(head) = cut.get_head(payer) else { continue };
            require!(
                self.is_certified(head.header()),
                UncertifiedPayment,
                "{owner} applied a header without a quorum: {:?}",
                head.header()
            );
            require!(
                cut.get_outflow(payer)
                    <= ledger.get_account(payer).deposited + cut.get_inflow(payer),
                Solvency,
                "payer {payer} is insolvent in the cut of {owner}"
            );
        }
        Ok(())
    }

    /// Returns each payee's inflow and outflow over the payments that `ledger` calls settled.
    pub(super) fn compute_settled_flows(&self, ledger: &LedgerView) -> AccountMap<(u128, u128)> {
        let mut flows =
            AccountMap::from(vec![(0, 0); self.membership.registry.account_count() + 1]);
        for (payer, account) in ledger.iter_accounts() {
            let settled = self.payments[payer].range(..account.settled_next_sequence);
            for (_, &(payee, amount)) in settled {
                flows[payee].0 += u128::from(amount);
                flows[payer].1 += u128::from(amount);
            }
        }
        flows
    }
}

/// Applies the one of `variants` that is signed and extends `cut`, with a placeholder certificate.
fn extend_cut(
    membership: &Membership,
    cut: &mut Cut,
    variants: &[Arc<Batch>],
) -> Outcome<Arc<Batch>> {
    let is_valid = |batch: &&Arc<Batch>| {
        cut.check_extension(batch).is_ok() && batch.signed().verify(membership)
    };
    let batch = variants.iter().find(is_valid).ok_or_else(|| {
        violation!(UncertifiedPayment, "an invalid batch is certified: {:?}", variants[0].header())
    })?;
    let tree = MerkleTree::new(vec![*batch.digest()]);
    let certificate =
        Arc::new(Certificate::new(tree.root(), Default::default(), Endorsement([0; 48])));
    cut.apply_batch(batch, Arc::new(Head::new(batch, &certificate, &tree, 0)));
    Ok(batch.clone())
}
