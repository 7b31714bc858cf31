//! Signs the dishonest member's batches: valid ones of each format and kind, and malformed ones.

use std::sync::Arc;

use kupari_types::legacy::{Payment, RemittanceLayout, SortedPayments};
use kupari_types::{
    AccountId, Batch, ChainTip, Digest, Header, HeaderBody, MAX_LOCKED_HEADERS, PaymentList,
    Remittance, RemittanceProof, RemittanceSet, Row, SignedHeader,
};
use rand::RngExt;

use super::{Attacker, DISHONEST, EXTREME_VALUES};

pub(super) struct SignedBatch {
    pub batch: Arc<Batch>,
    pub remittances: Vec<(AccountId, RemittanceProof)>,
}

impl Attacker {
    /// Signs a child of the certified head or of an uncertified batch, and distorts it with `probability`.
    pub(super) fn sign_next_batch(&mut self, probability: f64) -> Arc<Batch> {
        let cut = self.simulation.checker.chains.cut().clone();
        let earlier = Vec::from_iter(self.batches.iter().map(|signed| signed.batch.clone()));
        let (mut tip, mut depth) =
            (cut.get_tip(DISHONEST), self.choose(&[0, 0, 1, MAX_LOCKED_HEADERS]));
        for batch in &earlier {
            if let (1.., Ok(next)) = (depth, tip.check_extension(batch)) {
                (tip, depth) = (next, depth - 1);
            }
        }
        if self.prefers_legacy != self.rng.random_ratio(1, 20) {
            tip = tip.with_legacy_child();
        }
        let (header, payments, remittances) = self.create_child(&tip);
        let batch = self.sign_distorted(header, payments, probability);
        self.batches.push(SignedBatch { batch: batch.clone(), remittances });
        batch
    }

    /// Signs a batch, and first distorts its `header` or its `payments` with `probability`.
    pub(super) fn sign_distorted(
        &mut self,
        mut header: Header,
        mut payments: PaymentList,
        probability: f64,
    ) -> Arc<Batch> {
        if self.rng.random_bool(probability) {
            match self.rng.random_range(0..3) {
                0 => payments = self.create_malformed_list(),
                _ => self.distort_header(&mut header),
            }
        }
        let signature = self.sign_header(&header, probability / 4.0);
        Arc::new(Batch::new(SignedHeader { header, signature }, payments))
    }

    fn create_child(
        &mut self,
        tip: &ChainTip<'_>,
    ) -> (Header, PaymentList, Vec<(AccountId, RemittanceProof)>) {
        let empty = tip.create_empty_header();
        let height = self.simulation.ledger.view().height;
        let block_height = empty.block_height.max(self.choose(&[0, 0, 0, 1, height]));
        let without_payments =
            |header| (Header { block_height, ..header }, PaymentList::default(), Vec::new());
        if empty.session.is_none() || self.rng.random_ratio(1, 8) {
            let sequence_count = self.choose(&[0, 0, 5, 524_288]);
            return without_payments(tip.create_skip_header(sequence_count, self.rng.random()));
        }
        if self.rng.random_ratio(1, 4) {
            return without_payments(empty);
        }
        let create_payment = |attacker: &mut Self| {
            let is_extreme = attacker.rng.random_ratio(1, 30);
            let amount = attacker.choose(if is_extreme { &EXTREME_VALUES } else { &[1, 2, 1_000] });
            let id = format!("{:x}", attacker.rng.random_range(0..64));
            (attacker.choose_account(), amount, Remittance::new(id, "leg".to_owned()))
        };
        let mut details =
            Vec::from_iter((0..self.choose(&[1, 1, 2, 5])).map(|_| create_payment(self)));
        details.sort_by_key(|&(payee, _, _)| payee);
        let amounts = || details.iter().map(|&(payee, amount, _)| (payee, amount));
        let (payments, set) = match empty.is_legacy() {
            // A list of format 2 has 16 bits for a payee.
            true if amounts().any(|(payee, _)| payee.is_light()) => return without_payments(empty),
            true => {
                let remittances = details.iter().map(|(payee, _, texts)| (*payee, texts));
                let set = RemittanceSet::from_legacy_layout(
                    RemittanceLayout::Indexed,
                    &[0; 16],
                    remittances,
                );
                (SortedPayments::new(amounts()).into(), set)
            }
            false => {
                let remittances =
                    details.iter().map(|(payee, amount, texts)| (*payee, *amount, texts));
                (PaymentList::new(amounts()), RemittanceSet::new(&[0; 16], remittances))
            }
        };
        let Some(header) = tip.create_payment_header(&payments, set.root()) else {
            return without_payments(empty);
        };
        let header = Header { block_height, ..header };
        self.simulation.checker.chains.observe_details(&header, amounts());
        (header, payments, set.into_proofs().collect())
    }

    /// Returns a list of either format. One of format 2 may be unsorted, and have any offsets.
    fn create_malformed_list(&mut self) -> PaymentList {
        let count = self.choose(&[0, 1, 3, 600]);
        if self.rng.random_ratio(1, 3) {
            let create_row = |_| Row {
                payee: self.choose_account(),
                payment_count: self.choose(&EXTREME_VALUES) as u32,
                amount: self.choose(&EXTREME_VALUES),
            };
            return PaymentList::from_rows((0..count).map(create_row).collect());
        }
        let (offset_mask, amount) =
            (self.choose(&[0, 0, 1, u16::MAX]), self.choose(&EXTREME_VALUES));
        let create_payment = |offset: u16| Payment {
            payee: self.choose_honest_member(),
            offset: offset | offset_mask,
            amount,
        };
        SortedPayments::from_rows(&Vec::from_iter((0..count).map(create_payment))).into()
    }

    fn distort_header(&mut self, header: &mut Header) {
        let (value, root) = (self.choose(&EXTREME_VALUES), Digest::default());
        let layout = self.choose(&[RemittanceLayout::Sorted, RemittanceLayout::Indexed]);
        let bodies = [
            HeaderBody::Rows { row_count: value as u32, rows_root: root, details_root: root },
            HeaderBody::Payments { payments_root: root, remittance_root: root, layout },
            HeaderBody::Skip { nonce: [0; 16] },
            HeaderBody::Empty,
            HeaderBody::Seal { previous_index: value },
        ];
        match self.rng.random_range(0..16) {
            0 => header.index = value,
            1 => header.first_sequence = value,
            2 => header.sequence_count = value as u32,
            3 => header.block_height = value,
            4 => header.outflow = self.choose(&[value.into(), u128::MAX]),
            5 => header.session = None,
            6 => header.commitments = None,
            7 => {
                let mutated = self.transmit_value(header, 1.0).filter(|it| it.payer == DISHONEST);
                *header = mutated.unwrap_or(header.clone());
            }
            _ => header.body = self.choose(&bodies),
        }
    }
}
