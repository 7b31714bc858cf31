//! Values that release 0.1.0 signed must decode, hash and verify in every later version.

use std::fs;
use std::path::Path;

use borsh::{BorshDeserialize, BorshSerialize};
use kupari_files::read_json;
use kupari_types::encoding::{decode, encode};
use kupari_types::ledger::{
    Block, FraudProof, HeightAnswer, LedgerSigned, LedgerStatement, SettlementList,
    SignedTransaction, StatusAnswer, v1,
};
use kupari_types::{
    Batch, CertificateVerifier, CutEntry, Digest, Genesis, Membership, Receipt, ReceiptGroup,
};

const DIRECTORY: &str = concat!(env!("CARGO_MANIFEST_DIR"), "/../../fixtures/0.1.0/signed");
const NETWORK_ID: &str = "2b73f6ceaa12efbb3ea55315324f06f9fd77bf29cde88e088ad6c215870db3ad";

/// Decodes the golden file `name`, and checks that its value still has that encoding.
pub fn read_golden<T: BorshSerialize + BorshDeserialize>(name: &str) -> T {
    let bytes = fs::read(format!("{DIRECTORY}/{name}.bin")).unwrap();
    let value = decode(&bytes).unwrap_or_else(|error| panic!("{name}: {error}"));
    assert!(encode(&value) == bytes, "the encoding of {name} changed");
    value
}

pub fn read_membership() -> Membership {
    let genesis: Genesis = read_json(&Path::new(DIRECTORY).join("genesis.json")).unwrap();
    let membership = Membership::new(genesis).unwrap();
    assert_eq!(membership.config.network_id().to_string(), NETWORK_ID);
    membership
}

fn create_verifier() -> CertificateVerifier {
    CertificateVerifier::new(read_membership().into(), 16)
}

#[test]
fn released_batches_and_heads_verify() {
    let membership = read_membership();
    for variant in ["Payments", "Skip"] {
        let (digest, batch): (Digest, Batch) = read_golden(&format!("Batch.{variant}"));
        assert_eq!(*batch.digest(), digest);
        assert!(batch.signed().verify(&membership));
        let entry: CutEntry = read_golden(&format!("CutEntry.{variant}"));
        entry.verify(&membership, &mut create_verifier()).unwrap();
    }
}

#[test]
fn released_receipt_verifies() {
    let receipt: Receipt = read_golden("Receipt");
    receipt.verify(&mut create_verifier()).unwrap();
    assert_eq!((receipt.iter_transfers().count(), receipt.compute_amount()), (70, 7_385));
    assert_eq!(read_golden::<ReceiptGroup>("ReceiptGroup").as_slice(), [receipt]);
}

#[test]
fn released_fraud_proofs_verify() {
    for variant in ["DoubleSpend", "ShrunkTotals", "ConflictingCertificates"] {
        let proof: FraudProof = read_golden(&format!("FraudProof.{variant}"));
        assert_eq!(proof.verify(&read_membership(), &mut create_verifier()), Ok(()), "{variant}");
    }
}

#[test]
fn released_transactions_keep_their_ids() {
    let membership = read_membership();
    for variant in
        ["SubmitCheckpoint", "SubmitFraudProof", "Deposit", "CloseAccount", "Reconfigure"]
    {
        let (id, signed): (Digest, SignedTransaction) =
            read_golden(&format!("SignedTransaction.{variant}"));
        assert_eq!(signed.compute_id(&membership), id, "{variant}");
        let (sender, signature) = signed.authorization.unwrap();
        assert!(
            membership.registry.verifier().verify_signatures(&[(sender, id, signature)]),
            "{variant}"
        );
    }
}

#[test]
fn released_ledger_signatures_verify() {
    fn verify_golden<T: LedgerStatement + BorshDeserialize>(name: &str) {
        let membership = read_membership();
        let (digest, signed): (Digest, LedgerSigned<T>) = read_golden(name);
        let found = signed.verify(&membership).map(|value| value.compute_digest(&membership));
        assert_eq!(found, Some(digest), "{name}");
    }
    verify_golden::<Block>("Block");
    verify_golden::<v1::LedgerView>("LedgerView");
    verify_golden::<HeightAnswer>("HeightAnswer");
    verify_golden::<SettlementList>("SettlementList");
    for variant in ["Queued", "Applied", "Redundant", "Rejected"] {
        verify_golden::<StatusAnswer>(&format!("StatusAnswer.{variant}"));
    }
}
