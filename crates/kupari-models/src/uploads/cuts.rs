//! The payers' chains, and the solvency of their cuts.

use std::array::from_fn;

pub const PAYER_COUNT: usize = 3;
/// The payee of a withdrawal.
pub const LEDGER_PAYEE: usize = PAYER_COUNT;

/// By payer, the index of its head. Each header pays 1, so that is also its outflow.
pub type Cut = [u8; PAYER_COUNT];

pub fn merge_cuts(first: Cut, second: Cut) -> Cut {
    from_fn(|payer| first[payer].max(second[payer]))
}

#[derive(Clone, Copy, Debug)]
pub struct Workload {
    pub deposits: [u8; PAYER_COUNT],
    /// By payer, the payee of each header.
    pub chains: [&'static [usize]; PAYER_COUNT],
}

impl Workload {
    pub fn get_last_index(&self, payer: usize) -> u8 {
        self.chains[payer].len() as u8
    }

    pub fn compute_total(&self, payer: usize, index: u8, payee: usize) -> u8 {
        self.chains[payer][..index.into()].iter().filter(|&&other| other == payee).count() as u8
    }

    pub fn compute_inflow(&self, cut: Cut, payee: usize) -> u8 {
        (0..PAYER_COUNT).map(|payer| self.compute_total(payer, cut[payer], payee)).sum()
    }

    pub fn compute_funds(&self, cut: Cut, payer: usize) -> u8 {
        self.deposits[payer] + self.compute_inflow(cut, payer)
    }

    /// Returns the highest index of `payer` that `cut` funds.
    pub fn compute_funded_index(&self, cut: Cut, payer: usize) -> u8 {
        self.compute_funds(cut, payer).min(self.get_last_index(payer))
    }

    pub fn is_solvent(&self, cut: Cut) -> bool {
        (0..PAYER_COUNT).all(|payer| cut[payer] <= self.compute_funds(cut, payer))
    }

    /// Resets each payer that is insolvent in `cut` to its head in `base`.
    pub fn omit_insolvent_payers(&self, base: Cut, cut: Cut) -> Cut {
        from_fn(|payer| match cut[payer] <= self.compute_funds(cut, payer) {
            true => cut[payer],
            false => base[payer],
        })
    }

    /// Returns the fixed point of [`Self::omit_insolvent_payers`].
    pub fn select_solvent_part(&self, base: Cut, cut: Cut) -> Cut {
        (0..PAYER_COUNT).fold(cut, |cut, _| self.omit_insolvent_payers(base, cut))
    }

    pub fn iter_cuts(&self) -> impl Iterator<Item = Cut> {
        let [first, second, third] = from_fn(|payer| self.get_last_index(payer) + 1);
        (0..first * second * third)
            .map(move |number| [number % first, number / first % second, number / first / second])
    }
}
