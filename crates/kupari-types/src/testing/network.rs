//! Networks with predictable keys.

use std::sync::Arc;

use crate::crypto::{SecretKeys, Signer};
use crate::ledger::{LightApplication, LightRecord, get_min_light_bond};
use crate::legacy::SortedPayments;
use crate::{
    AccountId, Batch, Certificate, ChainTip, Currency, Cut, CutEntry, Digest, Domain, Generation,
    Genesis, Head, Header, Membership, MerkleTree, Parameters, PaymentList, Receipt, Remittance,
    RemittanceSet,
};

/// A committee together with every secret key. The keys are predictable.
pub struct TestNetwork {
    /// The committee.
    pub membership: Arc<Membership>,
    /// The members' keys, in member order.
    pub keys: Vec<Arc<SecretKeys>>,
    /// The ledger's keys.
    pub ledger_keys: Arc<SecretKeys>,
    /// Whether batches and seals have the format of earlier releases.
    pub has_legacy_headers: bool,
}

impl TestNetwork {
    /// The bond of every member.
    pub const BOND: u64 = 1_000;

    /// Creates `member_count` members named `member-0` and up, each with `deposit`. The genesis has
    /// the legacy version, because golden files depend on its network id.
    pub fn new(member_count: usize, deposit: u64) -> Self {
        let create_keys = |index: usize| {
            Arc::new(SecretKeys::from_seed(&Digest::compute(Domain::KeyDerivation, &index).0))
        };
        let keys: Vec<_> = (0..member_count).map(create_keys).collect();
        let ledger_keys = create_keys(member_count);
        let members = keys.iter().enumerate().map(|(index, keys)| {
            keys.create_member_record(format!("member-{index}"), deposit, Self::BOND)
        });
        let genesis = Genesis {
            format_version: Genesis::LEGACY_FORMAT_VERSION,
            name: "test".to_owned(),
            currency: Currency::DEFAULT,
            ledger_key: ledger_keys.get_public_key(),
            issuer_key: None,
            issuer_signature: None,
            min_bond_minor: None,
            parameters: Parameters {
                block_interval_ms: 1_000,
                settlement_interval_ms: 10_000,
                challenge_window_blocks: 4,
                closing_window_blocks: 40,
            },
            members: members.collect(),
        };
        let membership = Membership::from_verified_keys(genesis).expect("the genesis is valid");
        Self { membership: Arc::new(membership), keys, ledger_keys, has_legacy_headers: false }
    }

    /// Returns a network with the same keys, whose genesis has [`Genesis::FORMAT_VERSION`].
    pub fn with_current_genesis(self) -> Self {
        let mut genesis = Genesis {
            format_version: Genesis::FORMAT_VERSION,
            min_bond_minor: Some(Self::BOND),
            ..self.membership.config.genesis().clone()
        };
        genesis.confirm(self.ledger_keys.as_ref());
        let membership = Membership::from_verified_keys(genesis).expect("the genesis is valid");
        Self { membership: Arc::new(membership), ..self }
    }

    /// Returns the node key of a light account.
    pub fn create_light_keys(account: AccountId) -> Arc<SecretKeys> {
        Arc::new(SecretKeys::from_seed(
            &Digest::compute(Domain::KeyDerivation, &("node", account)).0,
        ))
    }

    /// Returns the owner key of a light account.
    pub fn create_light_owner_keys(account: AccountId) -> SecretKeys {
        SecretKeys::from_seed(&Digest::compute(Domain::KeyDerivation, &("owner", account)).0)
    }

    /// Returns the application of `firm-N` for the light `account`, with `deposit` and the minimum bond.
    pub fn create_application(&self, account: AccountId, deposit: u64) -> LightApplication {
        let (node, owner) =
            (Self::create_light_keys(account), Self::create_light_owner_keys(account));
        let record = LightRecord {
            name: format!("firm-{}", account.light_index().expect("a light id")),
            signing_key: node.get_public_key(),
            owner_key: owner.get_public_key(),
            deposit_minor: deposit,
            bond_minor: get_min_light_bond(self.membership.config.genesis()),
        };
        record.sign(&self.membership, &*node, &owner)
    }

    /// Returns the node key of a member or a light account.
    pub fn get_keys(&self, account: AccountId) -> Arc<SecretKeys> {
        self.keys.get(account.index()).cloned().unwrap_or_else(|| Self::create_light_keys(account))
    }

    /// Returns this network with headers in format 2.
    pub fn with_legacy_headers(self) -> Self {
        Self { has_legacy_headers: true, ..self }
    }

    /// Returns the tip of `payer` in `cut`, whose child has this network's format.
    pub fn get_tip<'a>(&self, cut: &'a Cut, payer: AccountId) -> ChainTip<'a> {
        let tip = cut.get_tip(payer);
        if self.has_legacy_headers { tip.with_legacy_child() } else { tip }
    }

    /// Returns the ledger's entry that seals `tip`, and starts `generation` at `block_height`.
    pub fn create_seal(
        &self,
        tip: &ChainTip<'_>,
        generation: Generation,
        block_height: u64,
    ) -> CutEntry {
        let sign_header = |header| Head::sign_seal(&self.membership, &*self.ledger_keys, header);
        tip.create_seal_entry(generation, block_height, sign_header)
    }

    /// Returns the list of `(payee, amount)` pairs in this network's format.
    pub fn create_list(&self, payments: impl IntoIterator<Item = (AccountId, u64)>) -> PaymentList {
        match self.has_legacy_headers {
            true => SortedPayments::new(payments).into(),
            false => PaymentList::new(payments),
        }
    }

    /// Signs the batch of `payer` that follows `cut`: a skip if `payments` is empty.
    pub fn create_batch(
        &self,
        cut: &Cut,
        payer: AccountId,
        payments: &[(AccountId, u64)],
    ) -> Batch {
        let list = self.create_list(payments.iter().copied());
        let tip = self.get_tip(cut, payer);
        let header = match payments {
            [] => tip.create_skip_header(0, [0; 16]),
            _ => tip.create_payment_header(&list, Digest::default()).expect("valid totals"),
        };
        Batch::new(header.sign(&self.membership, self.get_keys(payer).as_ref()), list)
    }

    /// Extends the opened chain of `payer` in `cut` by a certified batch with ids and texts, and returns
    /// the receipt of each payee.
    pub fn pay_with_receipts(
        &self,
        cut: &mut Cut,
        payer: AccountId,
        payments: &[(AccountId, u64, Remittance)],
    ) -> Vec<Receipt> {
        let list = PaymentList::new(payments.iter().map(|&(payee, amount, _)| (payee, amount)));
        let details = payments.iter().map(|(payee, amount, texts)| (*payee, *amount, texts));
        let remittances = RemittanceSet::new(&[0; 16], details);
        let header = cut.create_payment_header(payer, &list, remittances.root());
        let batch =
            Batch::new(self.sign_batch(header.expect("valid totals")).signed().clone(), list);
        let head = self.certify(&batch, &self.list_quorum());
        cut.apply_batch(&batch, head.clone());
        let create_receipt = |(payee, proof)| {
            let receipt = Receipt::new(Head::clone(&head), &batch, payee).expect("a valid batch");
            Receipt { remittances: Some(proof), ..receipt }
        };
        remittances.into_proofs().map(create_receipt).collect()
    }

    fn list_quorum(&self) -> Vec<AccountId> {
        self.membership.registry.accounts().take(self.membership.committee.quorum_size()).collect()
    }

    /// Signs a `header` without payments.
    pub fn sign_batch(&self, header: Header) -> Batch {
        let keys = &*self.get_keys(header.payer);
        Batch::new(header.sign(&self.membership, keys), PaymentList::default())
    }

    /// Certifies `batch` in a bundle of one, with the endorsements of `signers`.
    pub fn certify(&self, batch: &Batch, signers: &[AccountId]) -> Arc<Head> {
        let tree = MerkleTree::new(vec![*batch.digest()]);
        Arc::new(Head::new(batch, &self.certify_root(&tree, signers), &tree, 0))
    }

    /// Opens the chains of `payers` in `cut`, with one certificate for all their skips.
    pub fn open_chains(&self, cut: &mut Cut, payers: &[AccountId]) {
        let skips = Vec::from_iter(payers.iter().map(|&payer| self.create_batch(cut, payer, &[])));
        let tree = MerkleTree::new(skips.iter().map(|skip| *skip.digest()).collect());
        let certificate = self.certify_root(&tree, &self.list_quorum());
        for (index, skip) in skips.iter().enumerate() {
            cut.apply_batch(skip, Head::new(skip, &certificate, &tree, index).into());
        }
    }

    fn certify_root(&self, tree: &MerkleTree, signers: &[AccountId]) -> Arc<Certificate> {
        let message = Certificate::get_endorsed_message(&self.membership, &tree.root());
        let shares: Vec<_> =
            signers.iter().map(|signer| self.keys[signer.index()].endorse(&message)).collect();
        let certificate = Certificate::new(
            tree.root(),
            signers.iter().copied().collect(),
            self.membership.registry.verifier().aggregate_endorsements(&shares).expect("valid"),
        );
        Arc::new(Certificate { epoch: self.membership.epoch(), ..certificate })
    }

    /// Extends the chain of `payer` in `cut` by a certified batch, without checking funds.
    /// Opens an empty chain with a skip first.
    pub fn pay(&self, cut: &mut Cut, payer: AccountId, payments: &[(AccountId, u64)]) -> Batch {
        if cut.get_index(payer) == 0 && !payments.is_empty() {
            self.pay(cut, payer, &[]);
        }
        let batch = self.create_batch(cut, payer, payments);
        cut.apply_batch(&batch, self.certify(&batch, &self.list_quorum()));
        batch
    }
}
