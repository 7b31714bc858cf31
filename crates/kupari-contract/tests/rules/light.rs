//! Light accounts: opening, paying, seals, closing, views, and checkpoints in several parts.

use kupari_contract::{
    AdmissionError, Contract, HeadPool, IncomingIndex, LIGHT_SEALS_PER_BLOCK, MemoryLedger,
    split_checkpoint,
};
use kupari_types::encoding::{decode, encode, get_encoded_size};
use kupari_types::ledger::api::Outcome;
use kupari_types::ledger::{
    AccountStatus, CheckpointPart, LedgerSigned, LightLocks, MAX_LIGHT_ROW_COUNT, OwnerAction,
    OwnerRequest, PAYEES_PER_MIN_BOND, SignedTransaction, SignedView, Transaction,
};
use kupari_types::testing::TestNetwork;
use kupari_types::{AccountId, Batch, Cut, CutEntry, Digest};

use crate::fixture::*;

const LIGHT_DEPOSIT: u64 = 2_000;
const FIRM: AccountId = AccountId::from_light_index(0);
const OTHER_FIRM: AccountId = AccountId::from_light_index(1);

pub fn iter_firms(count: usize) -> impl Iterator<Item = AccountId> + Clone {
    (0..count).map(AccountId::from_light_index)
}

fn list_entries(cut: &Cut) -> Vec<CutEntry> {
    cut.iter_payers().filter_map(|payer| cut.get_entry(payer)).collect()
}

/// Returns an upload of `cut` with one head per part.
pub fn create_parts(cut: &Cut, upload_id: Digest) -> Vec<Transaction> {
    let entries = list_entries(cut);
    let count = entries.len() as u16;
    let create_part =
        |(index, entry)| CheckpointPart { upload_id, index, count, entries: vec![entry] };
    (0..).zip(entries).map(create_part).map(Transaction::UploadCheckpoint).collect()
}

fn create_light_locks(batch: &Batch) -> Transaction {
    let locks =
        LightLocks { payer: batch.header().payer, head: None, batches: vec![batch.clone().into()] };
    Transaction::SubmitLightLocks(vec![locks])
}

impl Fixture {
    fn with_firms(count: usize) -> Self {
        let mut fixture = Self::new(4);
        let applications =
            iter_firms(count).map(|id| fixture.network.create_application(id, LIGHT_DEPOSIT));
        fixture.assert_applied(
            AccountId::ISSUER,
            Transaction::OpenLightAccounts(applications.collect()),
        );
        fixture
    }

    fn submit_cut(&mut self, cut: &Cut) {
        for transaction in split_checkpoint(&self.network.membership, list_entries(cut)) {
            self.submit_transaction(PAYEE, transaction).unwrap();
        }
        self.produce_block();
    }

    pub fn submit_closing(
        &mut self,
        account: AccountId,
        signer: AccountId,
    ) -> Result<(), AdmissionError> {
        let (membership, keys) =
            (&self.network.membership, TestNetwork::create_light_owner_keys(signer));
        let request =
            OwnerRequest::new(membership, self.ledger.view(), account, OwnerAction::Leave);
        let transaction = Transaction::Owner(request.sign(membership, &keys));
        let signed = SignedTransaction {
            authorization: None,
            reference_height: self.get_height(),
            transaction,
        };
        self.ledger.submit_transaction(signed).map(drop)
    }
}

#[test]
fn opening_needs_the_issuer_both_keys_a_bond_and_an_unused_name_and_key() {
    let mut fixture = Fixture::with_firms(1);
    let valid = fixture.network.create_application(OTHER_FIRM, 5);
    let open = |applications: &[&_]| {
        Transaction::OpenLightAccounts(applications.iter().copied().cloned().collect())
    };
    assert_eq!(fixture.submit_transaction(PAYER, open(&[&valid])), Err(AdmissionError::NotIssuer));

    let third = AccountId::from_light_index(2);
    let record = fixture.network.create_application(third, 5).record;
    let sign = |edit: &dyn Fn(&mut kupari_types::ledger::LightRecord),
                node: AccountId,
                owner: AccountId| {
        let mut record = record.clone();
        edit(&mut record);
        let (node, owner) =
            (fixture.network.get_keys(node), TestNetwork::create_light_owner_keys(owner));
        record.sign(&fixture.network.membership, &*node, &owner)
    };
    let get_key = |account| fixture.network.get_keys(account).get_public_key();
    let cases = [
        (sign(&|_| {}, FIRM, third), "signature"),
        (sign(&|_| {}, third, FIRM), "signature"),
        (sign(&|it| it.bond_minor -= 1, third, third), "bond_minor"),
        (sign(&|it| it.name = "Ledger".into(), third, third), "name must"),
        (sign(&|it| it.name = "FIRM-0".into(), third, third), "another account"),
        (sign(&|it| it.name = "Firm-1".into(), third, third), "another account"),
        (sign(&|it| it.name = "Member-3".into(), third, third), "another account"),
        (sign(&|it| it.signing_key = get_key(FIRM), FIRM, third), "another account"),
        (sign(&|it| it.signing_key = get_key(PAYER), PAYER, third), "another account"),
        (sign(&|it| it.owner_key = it.signing_key, third, third), "two different"),
    ];
    for (invalid, cause) in &cases {
        fixture.assert_rejected(AccountId::ISSUER, open(&[&valid, invalid]), cause);
    }
    assert_eq!(fixture.ledger.view().light.count(), 1);

    // Two transactions of one block must not open one name twice either.
    fixture.submit_transaction(AccountId::ISSUER, open(&[&valid])).unwrap();
    fixture.assert_rejected(AccountId::ISSUER, open(&[&cases[5].0]), "another account");
    fixture.assert_redundant(AccountId::ISSUER, open(&[&valid]));
    assert_eq!(fixture.network.membership.registry.find_account("firm-1"), Some(OTHER_FIRM));
    assert_eq!(
        fixture.submit_transaction(FIRM, Transaction::Ready),
        Err(AdmissionError::NeedsMember)
    );
}

#[test]
fn firm_withdraws_closes_and_collects_later_payments_and_its_bond_with_the_ledger_alone() {
    let mut fixture = Fixture::with_firms(2);
    let ledger = fixture.network.membership.config.ledger_payee();
    fixture.assert_applied(AccountId::ISSUER, create_credit(1, FIRM, 30));
    fixture.assert_applied(FIRM, create_deposit(1, 30));
    let cut =
        fixture.create_cut(&[(PAYER, FIRM, 500), (FIRM, OTHER_FIRM, 2_400), (FIRM, ledger, 100)]);
    fixture.submit_cut(&cut);
    fixture.produce_blocks(CHALLENGE_WINDOW);
    assert_eq!((fixture.get_account(FIRM).settled, fixture.get_account(FIRM).wallet), (30, 100));

    assert_eq!(fixture.submit_closing(FIRM, OTHER_FIRM), Err(AdmissionError::NotOwner(FIRM)));
    assert_eq!(
        fixture.submit_transaction(FIRM, Transaction::CloseAccount),
        Err(AdmissionError::NeedsMember)
    );
    fixture.submit_closing(FIRM, FIRM).unwrap();
    fixture.produce_blocks(CLOSING_WINDOW + 1);
    assert_eq!(
        (fixture.get_account(FIRM).status, fixture.get_account(FIRM).wallet),
        (AccountStatus::Closed, 130)
    );

    fixture.submit_cut(&fixture.extend_cut(&cut, &[(OTHER_FIRM, FIRM, 7)]));
    fixture.produce_blocks(CLOSING_WINDOW - 2);
    let bond = fixture.get_account(FIRM).bond;
    assert_eq!((fixture.get_account(FIRM).wallet, bond > 0), (137, true));
    fixture.produce_blocks(2);
    assert_eq!(fixture.get_account(FIRM).wallet, 137 + u128::from(bond));
}

#[test]
fn seals_start_at_a_bounded_rate_in_order_whatever_causes_them() {
    let count = 3 * LIGHT_SEALS_PER_BLOCK;
    let mut fixture = Fixture::with_firms(count);
    for firm in iter_firms(count) {
        match firm.0 % 3 {
            0 => drop(
                fixture
                    .submit_transaction(firm, Transaction::RequestSeal { generation: 0 })
                    .unwrap(),
            ),
            1 => fixture.submit_closing(firm, firm).unwrap(),
            _ => drop(
                fixture.submit_transaction(PAYEE, fixture.create_double_spend(firm, 0)).unwrap(),
            ),
        }
    }
    for block_count in 1..=3 {
        let view = fixture.produce_block().view;
        assert_eq!(view.light.iter_sealing().count(), block_count * LIGHT_SEALS_PER_BLOCK);
        assert_eq!(view.light.slashed_count(), count / 3);
    }
    let is_active = |firm| fixture.get_account(firm).status == AccountStatus::Active;
    assert!(iter_firms(count).all(|firm| is_active(firm) == (firm.0 % 3 == 0)));
}

#[test]
fn seal_executes_a_hidden_batch_at_the_limits_even_after_slashing_but_none_beyond_them() {
    let limit = PAYEES_PER_MIN_BOND as usize;
    let mut fixture = Fixture::with_firms(limit + 2);
    let ledger = fixture.network.membership.config.ledger_payee();
    let rows = Vec::from_iter(iter_firms(limit + 3).skip(1).map(|payee| (payee, 1)));
    let mut cut = fixture.create_cut(&[(FIRM, ledger, 1)]);
    rows[..limit - 1]
        .chunks(MAX_LIGHT_ROW_COUNT)
        .for_each(|rows| drop(fixture.network.pay(&mut cut, FIRM, rows)));
    fixture.submit_cut(&cut);
    fixture.assert_applied(PAYEE, fixture.create_double_spend(FIRM, 0));

    // One payee too many, one row too many, and a payee without an account.
    for rows in [&rows[limit - 1..=limit], &rows[..=MAX_LIGHT_ROW_COUNT], &rows[limit + 1..]] {
        fixture.assert_redundant(
            ENDORSER,
            create_light_locks(&fixture.network.create_batch(&cut, FIRM, rows)),
        );
    }
    let hidden = fixture.network.create_batch(&cut, FIRM, &rows[limit - 1..limit]);
    fixture.assert_applied(ENDORSER, create_light_locks(&hidden));
    fixture.produce_blocks(CLOSING_WINDOW + CHALLENGE_WINDOW);
    assert_eq!(fixture.get_account(rows[limit - 1].0).settled, u128::from(LIGHT_DEPOSIT) + 1);
}

#[test]
fn payers_that_fund_each_other_settle_from_separate_parts_and_an_incomplete_upload_delays_nobody() {
    let mut fixture = Fixture::with_firms(2);
    let cut = fixture.create_cut(&[(FIRM, OTHER_FIRM, 9_000), (OTHER_FIRM, FIRM, 8_000)]);
    let parts = create_parts(&cut, create_id(1));
    assert_eq!(
        fixture.submit_transaction(PAYER, parts[1].clone()),
        Err(AdmissionError::QuotaExceeded)
    );
    assert_eq!(fixture.execute_transaction(PAYER, parts[0].clone()), Outcome::Queued);
    let lone_head = Transaction::SubmitCheckpoint {
        entries: list_entries(&cut)[..1].to_vec(),
        locks: Vec::new(),
    };
    fixture.assert_rejected(PAYEE, lone_head, "insolvent");
    fixture.submit_transaction(PAYEE, parts[0].clone()).unwrap();
    fixture.assert_applied(PAYEE, parts[1].clone());
    fixture.produce_blocks(CHALLENGE_WINDOW);
    assert_eq!([FIRM, OTHER_FIRM].map(|firm| fixture.get_account(firm).settled), [1_000, 3_000]);
}

#[test]
fn staged_parts_have_no_effect_survive_a_restart_and_lapse_after_one_block() {
    for idle_block_count in [0, 1] {
        let fixture = Fixture::with_firms(2);
        let cut = fixture.create_cut(&[(FIRM, OTHER_FIRM, 9_000), (OTHER_FIRM, FIRM, 8_000)]);
        let (membership, keys) = (&fixture.network.membership, &fixture.network.ledger_keys);
        let mut state = fixture.ledger.contract().state().clone();
        for (index, part) in create_parts(&cut, create_id(1)).into_iter().enumerate() {
            let mut contract = Contract::from_state(
                membership.clone(),
                keys.clone(),
                decode(&encode(&state)).unwrap(),
                Vec::new(),
            );
            (0..index * idle_block_count).for_each(|_| drop(contract.execute_block(0, Vec::new())));
            let signed = fixture.sign_transaction(PAYEE, part);
            let transaction =
                kupari_contract::AuthenticatedTransaction::new(membership, signed).unwrap();
            let view = contract.execute_block(0, vec![transaction]).view;
            assert_eq!(
                view.get_account(FIRM).accepted_outflow > 0,
                index == 1 && idle_block_count == 0
            );
            state = contract.state().clone();
        }
    }
}

#[test]
fn view_changes_have_only_the_changed_accounts_and_give_the_signed_view() {
    let mut fixture = Fixture::with_firms(300);
    let (earlier, mut index) = (fixture.ledger.view().clone(), IncomingIndex::default());
    index.update(fixture.ledger.contract().accepted_cut());
    fixture.submit_cut(&fixture.create_cut(&[(FIRM, OTHER_FIRM, 9), (PAYER, OTHER_FIRM, 4)]));
    let (membership, view) = (&fixture.network.membership, fixture.ledger.view());
    let signed = LedgerSigned::sign(membership, &*fixture.network.ledger_keys, (**view).clone());
    let changes = SignedView::create_changed(&signed, earlier.get_block_id());
    assert!(get_encoded_size(&changes) < 2_000 && get_encoded_size(&signed) > 60_000);
    let changes: SignedView = decode(&encode(&changes)).unwrap();
    let copy = decode(&encode(&*earlier)).unwrap();
    assert_eq!(changes.expand(Some(&copy)).unwrap().verify(membership).as_ref(), Some(&**view));
    let omission = SignedView::create_changed(&signed, view.get_block_id());
    assert_eq!(omission.expand(Some(&copy)).unwrap().verify(membership), None);

    index.update(fixture.ledger.contract().accepted_cut());
    assert_eq!(
        index.create_light_view(view, OTHER_FIRM, 0).unwrap().incoming,
        [(PAYER, 4, 2), (FIRM, 9, 2)]
    );
}

#[test]
fn restore_needs_the_settled_heads_of_light_accounts_and_continues_their_closing() {
    let mut fixture = Fixture::with_firms(2);
    let cut = fixture.create_cut(&[(FIRM, OTHER_FIRM, 9)]);
    fixture.submit_cut(&cut);
    fixture.submit_closing(FIRM, FIRM).unwrap();
    fixture.produce_blocks(CHALLENGE_WINDOW);
    let (membership, view) = (fixture.network.membership.clone(), fixture.ledger.view().clone());
    let mut heads = HeadPool::new(membership.clone());
    let rebuild = |heads: &HeadPool| {
        Contract::rebuild(fixture.network.ledger_keys.clone(), &view, heads, Vec::new())
    };
    assert!(rebuild(&heads).is_err());
    heads.insert_entry(&cut.get_entry(FIRM).unwrap()).unwrap();
    let mut contract = rebuild(&heads).unwrap();
    contract.start_restore(1);
    fixture.ledger = MemoryLedger::from_contract(membership, contract);
    fixture.produce_blocks(CLOSING_WINDOW);
    assert!(fixture.ledger.view().may_follow(&view));
    assert_eq!(fixture.get_account(FIRM).wallet, u128::from(LIGHT_DEPOSIT) - 9);
}

/// A known issue: the ledger writes and mirrors this encoding with every block.
#[test]
#[should_panic(expected = "an empty block writes every light account")]
fn idle_light_accounts_add_nothing_to_the_writes_of_a_block() {
    let [small_bytes, large_bytes] = [1, 100].map(|count| {
        let mut fixture = Fixture::with_firms(count);
        fixture.produce_block();
        get_encoded_size(fixture.ledger.contract().state())
    });
    assert!(large_bytes < 2 * small_bytes, "an empty block writes every light account");
}
