//! Golden values of the signed formats. Stored signatures cover them, so they never change.

use kupari_types::encoding::{decode, encode};
use kupari_types::legacy::RemittanceLayout::{self, Indexed, Sorted};
use kupari_types::{Batch, Cut, Header, ReceiptGroup};
use sha2::{Digest, Sha256};

use crate::fixture::{PAYER, QUORUM, create_legacy_network, create_receipt_after, create_verifier};

/// Describes a chain whose first skip has `session`.
fn describe_formats(session: Option<u64>, layout: RemittanceLayout) -> String {
    let network = create_legacy_network();
    let mut cut = Cut::new(&network.membership);
    let skip = network.sign_batch(Header {
        session,
        ..network.get_tip(&cut, PAYER).create_skip_header(0, [0; 16])
    });
    assert_eq!(cut.check_extension(&skip), Ok(()));
    cut.apply_batch(&skip, network.certify(&skip, &QUORUM));
    let (batch, receipt) = create_receipt_after(&network, &cut, layout);
    assert_eq!(cut.check_extension(&batch), Ok(()));
    assert_eq!(receipt.verify(&mut create_verifier(&network)), Ok(()));
    assert_eq!(decode::<Batch>(&encode(&batch)).unwrap(), batch);
    let group = ReceiptGroup::new(receipt.clone());
    assert_eq!(decode::<ReceiptGroup>(&encode(&group)).unwrap(), group);
    format!(
        "network_id {}\nsigned_header {}\ncertificate {}\nskip_cut_entry {}\n\
         batch_sha256 {}\nreceipt_sha256 {}\n",
        network.membership.config.network_id(),
        hex::encode(encode(batch.signed())),
        hex::encode(encode(&receipt.certified.certificate)),
        hex::encode(encode(&cut.get_entry(PAYER).unwrap())),
        hex::encode(Sha256::digest(encode(&batch))),
        hex::encode(Sha256::digest(encode(&receipt))),
    )
}

#[test]
fn formats_without_sessions_are_unchanged() {
    assert_eq!(describe_formats(None, Sorted), include_str!("format.golden"));
}

#[test]
fn formats_with_sessions_are_unchanged() {
    assert_eq!(describe_formats(Some(0), Sorted), include_str!("format_with_sessions.golden"));
}

#[test]
fn formats_with_indexed_remittances_are_unchanged() {
    assert_eq!(describe_formats(Some(0), Indexed), include_str!("format_indexed.golden"));
}
