//! Builds chains, batches and proofs.

use kupari_types::format3::*;
use kupari_types::testing::TestNetwork;
use kupari_types::{AccountId, Cut, Digest, Remittance};

pub const PAYER: AccountId = AccountId(1);
pub const NETWORK_ID: Digest = Digest([7; 32]);
pub const SKIP: Content = Content::Skip { sequence_count: 9, nonce: *b"0123456789abcdef" };
pub const LIMITS: Limits = Limits {
    withdrawal_payee: AccountId(4),
    max_account_id: AccountId(100_000),
    max_row_count: u32::MAX,
    max_payee_count: u32::MAX,
};

pub fn extend_tip(tip: &Tip, content: Content) -> Tip {
    tip.derive_child(content, 20, &LIMITS).unwrap()
}

pub fn open_session() -> Tip {
    extend_tip(&Tip::new(PAYER, NETWORK_ID), SKIP)
}

pub fn create_old_format_cut() -> (TestNetwork, Cut) {
    let network = TestNetwork::new(4, 1_000);
    let mut cut = Cut::new(&network.membership);
    network.pay(&mut cut, AccountId(1), &[(AccountId(2), 30), (AccountId(4), 5)]);
    (network, cut)
}

pub fn create_row(payee: u32, payment_count: u32, amount: u64) -> Row {
    Row { payee: AccountId(payee), payment_count, amount }
}

pub fn create_details(amounts: &[u64]) -> RowDetails {
    let create_detail = |&amount: &u64| {
        let texts = ["réf", "", "invoice", "", ""].map(String::from);
        Detail { amount, remittance: Remittance::from_texts(format!("id-{amount}"), texts) }
    };
    RowDetails { seed: [3; 16], payments: amounts.iter().map(create_detail).collect() }
}

pub fn create_failed_ids() -> FailedIds {
    use FailureReason::*;
    let entries = vec![("a".into(), Cancelled), ("b".into(), Expired), ("c".into(), Refused)];
    FailedIds { salt: [5; 16], entries }
}

pub struct TestBatch {
    pub tip: Tip,
    pub header: Header,
    pub failed_ids_path: kupari_types::MerkleProof,
    /// One proof per payment, in row order.
    pub proofs: Vec<PaymentProof>,
}

/// Builds a batch without checking that `details` match `rows`, as a Byzantine payer can.
pub fn create_batch(parent: &Tip, rows: &[Row], details: &[RowDetails]) -> TestBatch {
    let trees: Vec<_> = details.iter().map(|row| row.build_tree().unwrap()).collect();
    let digests: Vec<_> = trees.iter().map(|tree| tree.root().digest).collect();
    let details_tree = build_details_tree(&digests, &create_failed_ids()).unwrap();
    let tip = extend_tip(parent, Content::Rows { rows, details_root: details_tree.root() });
    let header = tip.header().unwrap().clone();
    let leaves = parent.derive_row_leaves(rows, &LIMITS).unwrap();
    let rows_tree = build_rows_tree(&leaves).unwrap();
    let mut proofs = Vec::new();
    for (row_index, &leaf) in leaves.iter().enumerate() {
        let row_path = rows_tree.create_proof(row_index);
        let row = RowProof { leaf, row_path, details_path: details_tree.create_proof(row_index) };
        for (detail, index) in details[row_index].payments.iter().zip(0..) {
            proofs.push(PaymentProof {
                row: row.clone(),
                salt: details[row_index].derive_salt(index),
                sequence: header.first_sequence + u64::from(leaf.first_offset + index),
                detail: detail.clone(),
                siblings: trees[row_index].list_siblings(index),
            });
        }
    }
    TestBatch { tip, header, failed_ids_path: details_tree.create_proof(details.len()), proofs }
}

pub fn create_sample_batch(parent: &Tip) -> TestBatch {
    let rows = [create_row(2, 5, 15), create_row(4, 1, 8), create_row(70_000, 2, 30)];
    create_batch(parent, &rows, &[&[1, 2, 3, 4, 5][..], &[8], &[10, 20]].map(create_details))
}
