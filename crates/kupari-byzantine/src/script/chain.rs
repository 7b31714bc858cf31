//! The batches of a scripted payer, which may form any tree.

use std::sync::Arc;

use anyhow::{Context, Result};
use kupari_node::Setup;
use kupari_protocol::message::Bundle;
use kupari_types::crypto::Endorsement;
use kupari_types::legacy::{GroupProof, RemittanceGroup, RemittanceLayout, SortedPayments};
use kupari_types::{
    AccountId, Batch, Certificate, Cut, Detail, DetailsProof, Digest, FailedIds, Head, HeaderBody,
    MerkleTree, PaymentList, Receipt, Remittance, RemittanceProof, RemittanceSet,
};
use serde_json::Value;

use super::command::Command;

/// A signed batch, and its payer's chain after it. The head is valid only after `set_certificate`.
#[derive(Clone)]
pub struct SignedBatch {
    pub batch: Arc<Batch>,
    pub parent_cut: Cut,
    pub cut: Cut,
    /// One proof for each leaf of the remittance tree, with its payee.
    pub remittances: Vec<(AccountId, RemittanceProof)>,
}

impl SignedBatch {
    /// Signs the batch that `command` describes, as the member of `setup`.
    pub fn new(setup: &Setup, parent_cut: Cut, command: &Command) -> Result<Self> {
        let rows = command.payments.iter().map(|&(payee, amount)| (AccountId(payee), amount));
        let layout = match command.has_sorted_layout {
            true => RemittanceLayout::Sorted,
            false => RemittanceLayout::Indexed,
        };
        let has_legacy_parent =
            parent_cut.get_head(setup.member).is_some_and(|it| it.header().is_legacy());
        let is_legacy = command.is_legacy
            || command.is_version_1
            || has_legacy_parent && !command.payments.is_empty();
        let tip = parent_cut.get_tip(setup.member);
        let (tip, payments, (root, remittances)) = if is_legacy {
            let payments = SortedPayments::new(rows).into();
            (tip.with_legacy_child(), payments, create_legacy_remittances(command, layout)?)
        } else {
            (tip, PaymentList::new(rows), create_details(command))
        };
        let mut header = if command.payments.is_empty() {
            tip.create_skip_header(command.sequence_count, rand::random())
        } else {
            let header = tip.create_payment_header(&payments, root);
            header.context("payments has an unknown payee, or overflows a total")?
        };
        if let HeaderBody::Payments { layout: named_layout, .. } = &mut header.body
            && command.has_sorted_layout
        {
            *named_layout = layout;
        }
        header.block_height = command.block_height.unwrap_or(header.block_height);
        header.session.take_if(|_| command.is_version_1);
        let batch =
            Batch::new(header.sign(&setup.membership, setup.keys.as_ref()), payments).into();
        let mut signed = Self { batch, cut: parent_cut.clone(), parent_cut, remittances };
        let unsigned = Certificate::new(Digest::default(), <_>::default(), Endorsement([0; 48]));
        signed.set_certificate(&unsigned.into());
        Ok(signed)
    }

    pub fn get_payer(&self) -> AccountId {
        self.batch.header().payer
    }

    pub fn get_head(&self) -> &Head {
        self.cut.get_head(self.get_payer()).expect("set_certificate applied the batch")
    }

    pub fn create_bundle(&self) -> Arc<Bundle> {
        Arc::new(Bundle { batches: vec![self.batch.clone()] })
    }

    pub fn set_certificate(&mut self, certificate: &Arc<Certificate>) {
        let head = Head::new(&self.batch, certificate, &self.create_bundle().build_tree(), 0);
        self.cut = self.parent_cut.clone();
        self.cut.apply_batch(&self.batch, head.into());
    }

    pub fn find_remittances(
        &self,
        payee: AccountId,
        group_index: usize,
    ) -> Option<RemittanceProof> {
        let mut groups = self.remittances.iter().filter(|(member, _)| *member == payee);
        groups.nth(group_index).map(|(_, proof)| proof.clone())
    }

    /// Returns the receipt of `payee`, or else of the first payee, without remittances.
    pub fn create_receipt(&self, payee: Option<AccountId>) -> Result<Receipt> {
        let first_payee = self.remittances.first().context("the batch has no payment")?.0;
        let head = self.get_head().clone();
        Receipt::new(head, &self.batch, payee.unwrap_or(first_payee)).context("payee is not paid")
    }
}

fn parse_remittance(value: &Value) -> Remittance {
    let get_text = |name: &str| value[name].as_str().unwrap_or_default().to_owned();
    let texts = ["reference", "memo", "invoice", "shipment", "leg"].map(get_text);
    Remittance::from_texts(get_text("id"), texts)
}

fn create_random_remittances(command: &Command) -> Vec<Remittance> {
    let ids = command.payments.iter().map(|_| format!("{:032x}", rand::random::<u128>()));
    ids.map(|id| Remittance::new(id, String::new())).collect()
}

/// Returns the `details_root`, and the proofs of its leaves.
fn create_details(command: &Command) -> (Digest, Vec<(AccountId, RemittanceProof)>) {
    let payments = || command.payments.iter().map(|&(payee, amount)| (AccountId(payee), amount));
    let Some((payee, _)) = payments().next().filter(|_| !command.remittance_groups.is_empty())
    else {
        let texts = create_random_remittances(command);
        let details = payments().zip(&texts).map(|((payee, amount), it)| (payee, amount, it));
        let set = RemittanceSet::new(&rand::random(), details);
        return (set.root(), set.into_proofs().collect());
    };
    let rows = command.remittance_groups.iter().map(|texts| {
        let amounts = payments().filter(|payment| payment.0 == payee).map(|payment| payment.1);
        let create_detail =
            |(amount, texts)| Detail { amount, remittance: parse_remittance(texts) };
        (rand::random(), amounts.zip(texts).map(create_detail).collect())
    });
    let failed_ids = FailedIds { salt: rand::random(), entries: Vec::new() };
    let (tree, proofs) = DetailsProof::create_all(rows.collect(), &failed_ids);
    (tree.root(), proofs.into_iter().map(|proof| (payee, RemittanceProof::Row(proof))).collect())
}

/// Returns the `remittance_root` of a header in format 1 or 2, and the proofs of its leaves.
fn create_legacy_remittances(
    command: &Command,
    layout: RemittanceLayout,
) -> Result<(Digest, Vec<(AccountId, RemittanceProof)>)> {
    let mut payees = command.payments.iter().map(|&(payee, _)| AccountId(payee));
    if command.remittance_groups.is_empty() {
        let texts = create_random_remittances(command);
        let set = RemittanceSet::from_legacy_layout(layout, &rand::random(), payees.zip(&texts));
        return Ok((set.root(), set.into_proofs().collect()));
    }
    let payee = payees.next().context("remittance_groups needs a payment")?;
    let groups = Vec::from_iter(command.remittance_groups.iter().map(|texts| RemittanceGroup {
        salt: rand::random(),
        remittances: texts.iter().map(parse_remittance).collect(),
    }));
    let hash_group = |group| layout.hash_group(payee, 0, group);
    let tree = MerkleTree::new(groups.iter().map(hash_group).collect());
    let create_proof = |(index, group)| {
        (payee, RemittanceProof::Legacy(GroupProof { group, proof: tree.create_proof(index) }))
    };
    Ok((tree.root(), groups.into_iter().enumerate().map(create_proof).collect()))
}
