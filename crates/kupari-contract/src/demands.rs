//! Seals that old members demand, so that a payer's uncertified header cannot stall a handover.
//!
//! An honest payer gets the demanded index onto the ledger in time, and is not sealed. A demanded seal
//! has no deadline until its payer asks for one, so a Byzantine member cannot make a seal omit a payment.

use kupari_types::ledger::{DEMAND_BLOCK_COUNT, Demand};
use kupari_types::{AccountId, MAX_GENERATION, SignedHeader};

use crate::Contract;
use crate::contract::compute_closing_height;

impl Contract {
    /// Records the demands of `sender` that are valid and new. Returns whether there was one.
    pub(crate) fn add_demands(&mut self, sender: AccountId, headers: &[SignedHeader]) -> bool {
        let (membership, state) = (&self.membership, &mut self.state);
        if !state.governance.roster.is_joint() || !membership.committee.contains(sender) {
            return false;
        }
        let (deadline_height, mut has_changed) = (state.height + DEMAND_BLOCK_COUNT, false);
        for signed in headers {
            let (payer, index) = (signed.header.payer, signed.header.index);
            let account = &state.accounts[payer];
            if account.is_active()
                && account.seal.is_none()
                && signed.header.generation() == account.generation
                && index > state.accepted.get_index(payer)
                && index > state.governance.get_demanded_index(payer)
                && signed.verify(membership)
            {
                // An earlier demand keeps its index and deadline, or a busy payer would be sealed.
                let demands = state.governance.demands.entry(payer).or_default();
                demands.pop_if(|demand| demand.deadline_height == deadline_height);
                demands.push(Demand { index, deadline_height });
                has_changed = true;
            }
        }
        has_changed
    }

    /// Deletes the demands that are met, and starts the seals of those that are due.
    pub(crate) fn advance_demands(&mut self) {
        let state = &mut self.state;
        let governance = &mut state.governance;
        governance.demands.retain(|&payer, demands| {
            demands.retain(|demand| demand.index > state.accepted.get_index(payer));
            let Some(first) = demands.first() else { return false };
            let (is_due, account) =
                (first.deadline_height <= state.height, &mut state.accounts[payer]);
            // Closing needs one more generation.
            if is_due && account.is_active() && account.seal.is_none() {
                if account.generation < MAX_GENERATION - 1 {
                    account.start_seal(state.height);
                } else {
                    let closing_height = compute_closing_height(&self.membership, state.height);
                    account.start_closing(state.height, closing_height);
                }
                governance.demanded_seals.insert(payer);
            }
            !is_due
        });
        let closing_payers = governance.demanded_seals.iter().copied();
        let closing_payers = closing_payers.filter(|&it| !state.accounts[it].is_active());
        for payer in Vec::from_iter(closing_payers) {
            self.start_seal_window(payer);
        }
    }

    /// Starts the closing window of the seal of `payer` in this block, if it has none. Returns whether it did.
    pub(crate) fn start_seal_window(&mut self, payer: AccountId) -> bool {
        let was_demanded = self.state.governance.demanded_seals.remove(&payer);
        if let Some(seal) = self.state.accounts[payer].seal.as_mut().filter(|_| was_demanded) {
            seal.start_height = self.state.height;
        }
        was_demanded
    }
}
