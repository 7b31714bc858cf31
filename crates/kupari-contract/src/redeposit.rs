//! Funds the locks of a seal with the pending deposits of a discarded fork.

use crate::Contract;

impl Contract {
    /// Executes each pending deposit of a payer whose seal is under way, if its accepted head has the
    /// withdrawals that fund it and a discarded fork had matured those.
    ///
    /// A certified batch may spend that deposit, and its endorsers may hold it only as a lock. They
    /// report only on a view that has their head, so that view has the deposit too.
    pub(crate) fn execute_sealed_redeposits(&mut self) {
        let funds = self.collect_discarded_funds();
        let Self { committee, state, transfers, .. } = self;
        for mut deposit in funds.pending_deposits {
            deposit.height = state.height;
            let payer = deposit.member;
            let account = &mut state.accounts[payer.index()];
            let withdrawals = (state.accepted.get_totals(payer).get(committee.ledger_payee()))
                .min(funds.withdrawals.get(&payer).map_or(0, |&total| total as u64));
            if account.seal.is_some()
                && transfers.validate_transfer(&deposit) == Ok(true)
                && account.redeposit_withdrawals(deposit.amount, withdrawals)
            {
                transfers.insert(deposit);
                // The window of the accepted cut replaces those of cuts that lack matured withdrawals.
                (state.settlements.pending).retain(|cut| {
                    cut.flows[payer.index()].withdrawals >= account.matured.withdrawals
                });
            }
        }
    }
}
