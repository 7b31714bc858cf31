//! The answers of a ledger of format version 8 must keep their encodings and their signatures.

use std::fs;
use std::path::Path;

use borsh::{BorshDeserialize, BorshSerialize};
use kupari_files::read_json;
use kupari_types::Membership;
use kupari_types::encoding::{decode, encode};
use kupari_types::ledger::{
    Block, HeightAnswer, LedgerSigned, LedgerStatement, LedgerView, OwnerStatus, SettledHead,
    SettlementList, TimeAnswer, UpdateAnswer,
};

const DIRECTORY: &str = concat!(env!("CARGO_MANIFEST_DIR"), "/../../fixtures/version-8/ledger");

fn read_membership() -> Membership {
    Membership::new(read_json(&Path::new(DIRECTORY).join("genesis.json")).unwrap()).unwrap()
}

/// Decodes the golden file `name`, and checks that its value still has that encoding.
fn read_golden<T: BorshSerialize + BorshDeserialize>(name: &str) -> T {
    let bytes = fs::read(format!("{DIRECTORY}/{name}.bin")).unwrap();
    let value = decode(&bytes).unwrap_or_else(|error| panic!("{name}: {error}"));
    assert!(encode(&value) == bytes, "the encoding of {name} changed");
    value
}

fn verify_golden<T: LedgerStatement + BorshDeserialize>(name: &str) -> T {
    let signed: LedgerSigned<T> = read_golden(name);
    signed.verify(&read_membership()).unwrap_or_else(|| panic!("{name} has an invalid signature"))
}

#[test]
fn released_answers_keep_their_encodings_and_signatures() {
    assert_eq!(verify_golden::<HeightAnswer>("HeightAnswer").nonce, 7);
    assert_eq!(verify_golden::<TimeAnswer>("TimeAnswer").nonce, 7);
    verify_golden::<OwnerStatus>("OwnerStatus");
    verify_golden::<SettledHead>("SettledHead");
    verify_golden::<SettlementList>("SettlementList");
    assert!(!verify_golden::<Block>("Block").transactions.is_empty());
    let roster = verify_golden::<LedgerView>("LedgerView").governance.roster.clone();
    assert!(roster.is_joint() && roster.admitted().len() == 1 && !roster.key_changes().is_empty());
}

#[test]
fn released_update_answer_keeps_its_encoding_and_signatures() {
    let (answer, membership) = (read_golden::<UpdateAnswer>("UpdateAnswer"), read_membership());
    let view = answer.view.expand(None).unwrap().verify(&membership).unwrap();
    assert!(!answer.heads.unwrap().verify_entries(&membership, &view).unwrap().is_empty());
    assert!(read_golden::<UpdateAnswer>("UpdateAnswer.without-heads").heads.is_none());
}
