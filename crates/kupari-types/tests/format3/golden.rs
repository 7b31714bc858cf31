//! Compares the encodings with those of the independent `scripts/create-format-3-vectors.py`.

use kupari_types::encoding::encode;
use kupari_types::{AccountId, AncestorTree, PaymentList, Totals};

use crate::fixture::*;

#[test]
fn encodings_match_the_golden_vectors() {
    let mut chain = TestChain::new();
    let skip = chain.append_skip();
    let batch = chain.append_sample();
    let empty = chain.append_empty();
    let no_rows = chain.append_details(&[], &[]).header;
    let rows: Vec<_> = (0..300).map(|index| create_row(2 * index, 1, (index + 1).into())).collect();
    let many_rows = chain.append_rows(&rows);
    let mut ancestors = AncestorTree::default();
    for header in [&skip, &batch.header, &empty, &no_rows, &many_rows] {
        ancestors.append_leaf(header.compute_digest());
    }
    let mut old_chain = TestChain::from_old_format();
    let encode_totals_root = |pair_count: u32| {
        let payments = PaymentList::new((0..pair_count).map(|payee| (AccountId(payee << 25), 1)));
        encode(&Totals::default().with_payments(&payments).unwrap().compute_digest())
    };
    let receipt = batch.receipts[0].select_payments(|_| true).remove(2);
    let vectors = [
        ("skip", encode(&skip)),
        ("rows", encode(&batch.header)),
        ("empty", encode(&empty)),
        ("no_rows", encode(&no_rows)),
        ("many_rows", encode(&many_rows)),
        ("seal", encode(&chain.append_seal(1))),
        ("second_seal", encode(&chain.append_seal(2))),
        ("skip_after_seal", encode(&chain.append_skip())),
        ("payment_proof", encode(&(receipt.payments, receipt.remittances))),
        ("ancestor_proof", encode(&ancestors.create_proof(1, 5).unwrap())),
        ("failed_ids", encode(&create_failed_ids())),
        ("totals_root_64", encode_totals_root(64)),
        ("totals_root_65", encode_totals_root(65)),
        ("old_parent_digest", encode(old_chain.0.get_head_digest(PAYER))),
        ("skip_after_old_parent", encode(&old_chain.append_skip())),
    ];
    let expected: Vec<_> =
        include_str!("../../../../fixtures/format-3/vectors.txt").lines().collect();
    assert_eq!(vectors.len(), expected.len());
    for ((name, bytes), expected) in vectors.iter().zip(expected) {
        assert_eq!(format!("{name} {}", hex::encode(bytes)), expected);
    }
}
