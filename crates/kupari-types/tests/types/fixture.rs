//! Values that several test modules share.

use kupari_types::legacy::RemittanceLayout;
use kupari_types::testing::TestNetwork;
use kupari_types::{
    AccountId, Batch, CertificateVerifier, Cut, Head, HeaderBody, Receipt, Remittance,
    RemittanceSet,
};

pub const PAYER: AccountId = AccountId(0);
pub const PAYEE: AccountId = AccountId(2);
pub const QUORUM: [AccountId; 3] = [AccountId(0), AccountId(1), AccountId(2)];

pub fn create_network() -> TestNetwork {
    TestNetwork::new(4, 1_000_000)
}

pub fn create_legacy_network() -> TestNetwork {
    create_network().with_legacy_headers()
}

/// Returns a network with headers of format 3, and one with headers of format 2.
pub fn create_both_networks() -> [TestNetwork; 2] {
    [create_network(), create_legacy_network()]
}

pub fn create_verifier(network: &TestNetwork) -> CertificateVerifier {
    CertificateVerifier::new(network.membership.clone(), 16)
}

/// Returns a cut in which the chain of `PAYER` has only its opening skip.
pub fn create_opened_cut(network: &TestNetwork) -> Cut {
    let mut cut = Cut::new(&network.membership);
    network.pay(&mut cut, PAYER, &[]);
    cut
}

/// Returns a batch of 210 payments and the receipt of `PAYEE`, which spans three chunks in
/// format 2. Payment `i` has the amount `i + 1` and the id `id-i`.
pub fn create_receipt(network: &TestNetwork) -> (Batch, Receipt) {
    create_receipt_after(network, &create_opened_cut(network), RemittanceLayout::Indexed)
}

/// Like [`create_receipt`], for the batch that follows `cut`.
pub fn create_receipt_after(
    network: &TestNetwork,
    cut: &Cut,
    layout: RemittanceLayout,
) -> (Batch, Receipt) {
    let payees = || (0..210).map(|offset| AccountId(1 + offset % 3));
    let payments = network.create_list(payees().zip(1..));
    let remittances: Vec<_> =
        (0..210).map(|offset| Remittance::new(format!("id-{offset}"), "leg".to_owned())).collect();
    let details =
        payees().zip(1..).zip(&remittances).map(|((payee, amount), it)| (payee, amount, it));
    let set = match network.has_legacy_headers {
        true => RemittanceSet::from_legacy_layout(layout, &[7; 16], payees().zip(&remittances)),
        false => RemittanceSet::new(&[7; 16], details),
    };
    let tip = network.get_tip(cut, PAYER);
    let mut header = tip.create_payment_header(&payments, set.root()).unwrap();
    if let HeaderBody::Payments { layout: named_layout, .. } = &mut header.body {
        *named_layout = layout;
    }
    let batch = Batch::new(header.sign(&network.membership, network.keys[0].as_ref()), payments);
    tip.check_extension(&batch).unwrap();
    let head = Head::clone(&network.certify(&batch, &QUORUM));
    let remittances = set.into_proofs().find(|(payee, _)| *payee == PAYEE).map(|(_, proof)| proof);
    let receipt = Receipt { remittances, ..Receipt::new(head, &batch, PAYEE).unwrap() };
    (batch, receipt)
}
