//! The reference model: every batch for which a certificate can be formed.

use std::collections::{BTreeMap, HashMap};
use std::sync::Arc;

use kupari_types::crypto::Endorsement;
use kupari_types::ledger::LedgerView;
use kupari_types::{Batch, Certificate, Committee, Cut, Head, Header, MemberId, MerkleTree};

use crate::report::{Outcome, require, violation};

pub(crate) struct Chains {
    committee: Arc<Committee>,
    /// Its certificates are placeholders.
    cut: Cut,
    /// By payer, in index order.
    headers: Vec<Vec<Header>>,
    /// By payer and sequence number: the payee and the amount.
    payments: Vec<BTreeMap<u64, (MemberId, u64)>>,
    /// By honest payer and amount: the sequence numbers. A client never uses an amount twice.
    sequences: HashMap<(MemberId, u64), Vec<u64>>,
}

impl Chains {
    pub fn new(committee: &Arc<Committee>) -> Self {
        Self {
            committee: committee.clone(),
            cut: Cut::new(committee),
            headers: vec![Vec::new(); committee.member_count()],
            payments: vec![BTreeMap::new(); committee.member_count()],
            sequences: HashMap::new(),
        }
    }

    pub fn cut(&self) -> &Cut {
        &self.cut
    }

    pub fn get_payments(&self, payer: MemberId) -> &BTreeMap<u64, (MemberId, u64)> {
        &self.payments[payer.index()]
    }

    /// Returns where the honest `payer` has paid `amount`.
    pub fn get_sequences(&self, payer: MemberId, amount: u64) -> &[u64] {
        self.sequences.get(&(payer, amount)).map_or(&[], Vec::as_slice)
    }

    pub fn is_certified(&self, header: &Header) -> bool {
        let chain = self.headers.get(header.payer.index());
        chain.and_then(|chain| chain.get(header.index.wrapping_sub(1) as usize)) == Some(header)
    }

    /// Adds `header`, which a quorum has endorsed. Its payments are in one of `variants`.
    pub(super) fn certify_header(
        &mut self,
        header: &Header,
        variants: &[Arc<Batch>],
        is_honest: bool,
    ) -> Outcome {
        let Header { payer, index, .. } = *header;
        if self.is_certified(header) {
            return Ok(());
        }
        require!(
            index > self.cut.get_index(payer),
            ConflictingCertificates,
            "quorums endorsed two headers of payer {payer} at index {index}"
        );
        let is_valid = |batch: &&Arc<Batch>| {
            self.cut.check_extension(batch).is_ok() && batch.signed().verify(&self.committee)
        };
        let batch = variants.iter().find(is_valid).ok_or_else(|| {
            violation!(UncertifiedPayment, "a quorum endorsed an invalid batch: {header:?}")
        })?;
        tracing::info!(?header, "certified");
        let tree = MerkleTree::new(vec![*batch.digest()]);
        let (signers, aggregate) = (Default::default(), Endorsement([0; 48]));
        let certificate = Arc::new(Certificate::new(tree.root(), signers, aggregate));
        self.cut.apply_batch(batch, Arc::new(Head::new(batch, &certificate, &tree, 0)));
        self.headers[payer.index()].push(header.clone());
        for payment in batch.payments().iter() {
            let (sequence, amount) =
                (header.first_sequence + u64::from(payment.offset), payment.amount);
            self.payments[payer.index()].insert(sequence, (payment.payee, amount));
            let earlier = self.sequences.entry((payer, amount)).or_default();
            require!(
                !is_honest || earlier.is_empty(),
                DuplicatePayment,
                "payer {payer} paid {amount} to {} at sequence {earlier:?} and again at {sequence}",
                payment.payee
            );
            earlier.push(sequence);
        }
        Ok(())
    }

    /// Checks that the ledger can still pay everything that `member` has had certified.
    pub(super) fn check_solvency(&self, member: MemberId, ledger: &LedgerView) -> Outcome {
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
        for payer in self.committee.members() {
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
    pub(super) fn compute_settled_flows(&self, ledger: &LedgerView) -> Vec<(u128, u128)> {
        let mut flows = vec![(0, 0); self.committee.member_count() + 1];
        for (payer_index, account) in ledger.accounts.iter().enumerate() {
            let settled = self.payments[payer_index].range(..account.settled_next_sequence);
            for (_, &(payee, amount)) in settled {
                flows[payee.index()].0 += u128::from(amount);
                flows[payer_index].1 += u128::from(amount);
            }
        }
        flows
    }
}
