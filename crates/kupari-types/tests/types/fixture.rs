//! Values that several test modules share.

use kupari_types::testing::TestNetwork;
use kupari_types::{
    AccountId, Batch, CertificateVerifier, Cut, HeaderBody, PaymentList, Receipt, Remittance,
    RemittanceLayout, RemittanceSet,
};

pub const PAYER: AccountId = AccountId(0);
pub const PAYEE: AccountId = AccountId(2);
pub const QUORUM: [AccountId; 3] = [AccountId(0), AccountId(1), AccountId(2)];

pub fn create_network() -> TestNetwork {
    TestNetwork::new(4, 1_000_000)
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

/// Returns a batch of 210 payments and the receipt of `PAYEE`, which spans three chunks. The
/// payment at offset `i` has the amount `i + 1` and the id `id-i`.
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
    let payments = PaymentList::new(payees().zip(1..));
    let remittances: Vec<_> =
        (0..210).map(|offset| Remittance::new(format!("id-{offset}"), "leg".to_owned())).collect();
    let set = RemittanceSet::with_layout(layout, &[7; 16], payees().zip(&remittances));
    let mut header = cut.create_payment_header(PAYER, &payments, set.root()).unwrap();
    if let HeaderBody::Payments { layout: named_layout, .. } = &mut header.body {
        *named_layout = layout;
    }
    let batch = Batch::new(header.sign(&network.membership, network.keys[0].as_ref()), payments);
    let receipt = Receipt {
        certified: network.certify(&batch, &QUORUM).certified.clone(),
        signature: batch.signed().signature,
        payee: PAYEE,
        chunks: batch.payments().select_chunks(PAYEE),
        remittances: set.into_proofs().find(|(payee, _)| *payee == PAYEE).map(|(_, proof)| proof),
    };
    (batch, receipt)
}
