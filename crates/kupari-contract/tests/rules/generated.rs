//! Generated transactions of a dishonest member and of a client without a key.

use kupari_types::ledger::{SignedTransaction, Transaction};
use kupari_types::testing::{TestNetwork, iter_generated_values};

use crate::fixture::{DEPOSIT, Fixture, PAYEE, PAYER};

/// Each block checks that funds are conserved.
#[test]
fn fuzz_generated_transactions_cause_no_panic_and_conserve_funds() {
    let create_network = || TestNetwork::new(4, DEPOSIT);
    for network in [create_network(), create_network().with_current_genesis()] {
        let (mut fixture, mut admitted_count) = (Fixture::from_network(network), 0);
        fixture.settle_cut(&fixture.create_cut(&[(PAYER, PAYEE, 5)]));
        for tag in 0..64 {
            for (transaction, _) in iter_generated_values::<Transaction>(&[tag], 50) {
                let signed = fixture.sign_transaction(PAYER, transaction);
                let unsigned = SignedTransaction { authorization: None, ..signed.clone() };
                for transaction in [signed, unsigned] {
                    admitted_count +=
                        u32::from(fixture.ledger.submit_transaction(transaction).is_ok());
                }
                fixture.produce_block();
            }
        }
        assert!(admitted_count > 100, "only {admitted_count} transactions were admitted");
    }
}
