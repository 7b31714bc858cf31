//! Builds chains, batches and proofs.

use std::sync::{Arc, LazyLock};

use kupari_types::encoding::{decode, encode};
use kupari_types::testing::TestNetwork;
use kupari_types::*;

pub const PAYER: AccountId = AccountId(1);
pub const NETWORK_ID: Digest = Digest([7; 32]);
pub const NONCE: [u8; 16] = *b"0123456789abcdef";
const BLOCK_HEIGHT: u64 = 20;
/// The payees from 65,536 on are light accounts.
const MAX_PAYEE: usize = 65_534;

pub static NETWORK: LazyLock<TestNetwork> = LazyLock::new(|| TestNetwork::new(4, 1_000));

/// The chain of `PAYER`.
#[derive(Clone)]
pub struct TestChain(pub Cut);

impl TestChain {
    /// Returns an empty chain in a network with `MAX_PAYEE` accounts.
    pub fn new() -> Self {
        let chains = vec![(None::<Head>, NETWORK_ID, Totals::default()); 2];
        Self(decode(&encode(&(chains, vec![0_u128; MAX_PAYEE + 1]))).unwrap())
    }

    pub fn open_session() -> Self {
        let mut chain = Self::new();
        chain.append_skip();
        chain
    }

    /// Returns a chain of two headers in format 2.
    pub fn from_old_format() -> Self {
        let network = TestNetwork::new(4, 1_000).with_legacy_headers();
        let mut cut = Cut::new(&network.membership);
        network.pay(&mut cut, PAYER, &[(AccountId(2), 30), (AccountId(4), 5)]);
        Self(cut)
    }

    pub fn get_tip(&self) -> ChainTip<'_> {
        self.0.get_tip(PAYER)
    }

    pub fn get_entry(&self) -> CutEntry {
        self.0.get_entry(PAYER).unwrap()
    }

    pub fn get_header(&self) -> Header {
        self.get_entry().head.header().clone()
    }

    pub fn create_rows_batch(&self, rows: &[Row], details_root: Digest) -> Option<Batch> {
        let payments = PaymentList::from_rows(rows.to_vec());
        Some(create_batch(self.get_tip().create_payment_header(&payments, details_root)?, payments))
    }

    pub fn append_batch(&mut self, batch: &Batch) -> Header {
        assert_eq!(self.0.check_extension(batch), Ok(()));
        let head = NETWORK.certify(batch, &[0, 1, 2].map(AccountId));
        self.0.apply_batch(batch, head);
        self.get_header()
    }

    pub fn append_rows(&mut self, rows: &[Row]) -> Header {
        self.append_batch(&self.create_rows_batch(rows, NETWORK_ID).unwrap())
    }

    pub fn append_skip(&mut self) -> Header {
        let header = self.get_tip().create_skip_header(9, NONCE);
        self.append_batch(&create_batch(header, PaymentList::default()))
    }

    pub fn append_empty(&mut self) -> Header {
        self.append_batch(&create_batch(
            self.get_tip().create_empty_header(),
            PaymentList::default(),
        ))
    }

    pub fn append_seal(&mut self, generation: Generation) -> Header {
        let entry = NETWORK.create_seal(&self.get_tip(), generation, BLOCK_HEIGHT);
        assert!(self.0.merge_entry(&entry));
        self.get_header()
    }

    /// Appends a batch without checking that `details` match `rows`, as a Byzantine payer can.
    pub fn append_details(&mut self, rows: &[Row], details: &[Vec<Detail>]) -> TestBatch {
        let seeded = details.iter().map(|payments| ([3; 16], payments.clone())).collect();
        let (tree, proofs) = DetailsProof::create_all(seeded, &create_failed_ids());
        let batch = self.create_rows_batch(rows, tree.root()).unwrap();
        let (header, head) = (self.append_batch(&batch), self.get_entry().head);
        let receipts = rows.iter().zip(proofs).map(|(row, proof)| {
            let receipt = Receipt::new(Head::clone(&head), &batch, row.payee).unwrap();
            Receipt { remittances: Some(RemittanceProof::Row(proof)), ..receipt }
        });
        TestBatch {
            header,
            failed_ids_path: tree.create_proof(details.len()),
            receipts: receipts.collect(),
        }
    }

    pub fn append_sample(&mut self) -> TestBatch {
        let rows = [create_row(2, 5, 15), create_row(4, 1, 8), create_row(70_000, 2, 30)];
        self.append_details(&rows, &[&[1, 2, 3, 4, 5][..], &[8], &[10, 20]].map(create_details))
    }
}

pub struct TestBatch {
    pub header: Header,
    pub failed_ids_path: MerkleProof,
    /// One for each row.
    pub receipts: Vec<Receipt>,
}

pub fn create_batch(header: Header, payments: PaymentList) -> Batch {
    let header = Header { block_height: BLOCK_HEIGHT, ..header };
    Batch::new(NETWORK.sign_batch(header).signed().clone(), payments)
}

pub fn verify_receipt(receipt: &Receipt) -> Result<(), ReceiptError> {
    receipt.verify(&mut CertificateVerifier::new(Arc::clone(&NETWORK.membership), 1))
}

pub fn get_details(receipt: &mut Receipt) -> &mut DetailsProof {
    let Some(RemittanceProof::Row(details)) = &mut receipt.remittances else {
        panic!("no details")
    };
    details
}

pub fn create_row(payee: u32, payment_count: u32, amount: u64) -> Row {
    Row { payee: AccountId(payee), payment_count, amount }
}

pub fn create_details(amounts: &[u64]) -> Vec<Detail> {
    let create_detail = |&amount: &u64| {
        let texts = ["réf", "", "invoice", "", ""].map(String::from);
        Detail { amount, remittance: Remittance::from_texts(format!("id-{amount}"), texts) }
    };
    amounts.iter().map(create_detail).collect()
}

pub fn create_failed_ids() -> FailedIds {
    use FailureReason::*;
    let entries = vec![("a".into(), Cancelled), ("b".into(), Expired), ("c".into(), Refused)];
    FailedIds { salt: [5; 16], entries }
}
