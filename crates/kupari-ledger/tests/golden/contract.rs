//! The contract state that release 0.1.0 stored must open in every later version.

use kupari_contract::v1::ContractState;
use kupari_types::encoding::decode;
use kupari_types::ledger::{AccountView, LedgerSigned, LedgerView, v1};
use kupari_types::testing::TestNetwork;
use kupari_types::{AccountId, Digest};

use crate::signed::{read_golden, read_membership};

/// Has a slashed and closed account with a reserve, a reward, a sole writer, a deposit, a closing
/// account, and a pending checkpoint in which member 1 pays 300 to member 2.
const STATE: &[u8] = include_bytes!("../../../../fixtures/0.1.0/ledger/ContractState.bin");

#[test]
fn released_state_keeps_its_funds_and_matures_its_checkpoint() {
    let membership = read_membership();
    let (_, signed) = read_golden::<(Digest, LedgerSigned<v1::LedgerView>)>("LedgerView");
    let expected = signed.verify(&membership).unwrap().migrate();
    let state: ContractState = decode(STATE).unwrap();
    let mut contract = state.migrate(membership.into(), TestNetwork::new(4, 0).ledger_keys);
    assert_eq!(contract.transfers().len(), 1);

    let view = contract.create_view();
    let get_chain = |view: &LedgerView| (view.height, view.block_digest, view.forfeited);
    assert_eq!(get_chain(&view), get_chain(&expected));
    let get_funds = |account: &AccountView| {
        let &AccountView { deposited, released, withdrawn, settled, rewarded, .. } = account;
        let amounts = [deposited, released, withdrawn, settled, rewarded, account.accepted_outflow];
        (amounts, account.bond, account.is_slashed)
    };
    for (account, expected) in view.accounts.iter().zip(&expected.accounts) {
        assert_eq!(get_funds(account), get_funds(expected));
    }

    for height in 47..=50 {
        contract.execute_block(height * 1_000, Vec::new());
    }
    assert_eq!(contract.create_view().get_account(AccountId(2)).settled, 1_004_370);
}
