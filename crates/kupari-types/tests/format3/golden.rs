//! Compares the encodings with those of the independent `scripts/create-format-3-vectors.py`.

use kupari_types::AccountId;
use kupari_types::encoding::encode;
use kupari_types::format3::*;

use crate::fixture::*;

#[test]
fn encodings_match_the_golden_vectors() {
    let skip = open_session();
    let batch = create_sample_batch(&skip);
    let empty = extend_tip(&batch.tip, Content::Empty);
    let no_rows = create_batch(&empty, &[], &[]).tip;
    let rows: Vec<_> = (0..300).map(|index| create_row(2 * index, 1, (index + 1).into())).collect();
    let many_rows = extend_tip(&no_rows, Content::Rows { rows: &rows, details_root: NETWORK_ID });
    let seal = extend_tip(&many_rows, Content::Seal { generation: 1 });
    let second_seal = extend_tip(&seal, Content::Seal { generation: 2 });
    let mut ancestors = AncestorTree::default();
    for tip in [&skip, &batch.tip, &empty, &no_rows, &many_rows] {
        ancestors.append_leaf(tip.header().unwrap().compute_digest());
    }
    let (_, cut) = create_old_format_cut();
    let old_tip = Tip::from_old_format(&cut.get_tip(AccountId(1)));
    let encode_header = |tip: &Tip| encode(tip.header().unwrap());
    let encode_totals_root = |pair_count: u32| {
        let pairs: Vec<_> = (0..pair_count).map(|payee| (AccountId(payee << 25), 1)).collect();
        encode(&TotalsTrie::default().with_pairs(&pairs).unwrap().root())
    };
    let vectors = [
        ("skip", encode_header(&skip)),
        ("rows", encode_header(&batch.tip)),
        ("empty", encode_header(&empty)),
        ("no_rows", encode_header(&no_rows)),
        ("many_rows", encode_header(&many_rows)),
        ("seal", encode_header(&seal)),
        ("second_seal", encode_header(&second_seal)),
        ("skip_after_seal", encode_header(&extend_tip(&second_seal, SKIP))),
        ("payment_proof", encode(&batch.proofs[2])),
        ("ancestor_proof", encode(&ancestors.create_proof(1, 5).unwrap())),
        ("failed_ids", encode(&create_failed_ids())),
        ("totals_root_64", encode_totals_root(64)),
        ("totals_root_65", encode_totals_root(65)),
        ("old_parent_digest", encode(cut.get_head_digest(AccountId(1)))),
        ("skip_after_old_parent", encode_header(&extend_tip(&old_tip, SKIP))),
    ];
    let expected: Vec<_> =
        include_str!("../../../../fixtures/format-3/vectors.txt").lines().collect();
    assert_eq!(vectors.len(), expected.len());
    for ((name, bytes), expected) in vectors.iter().zip(expected) {
        assert_eq!(format!("{name} {}", hex::encode(bytes)), expected);
    }
}
