//! Who has paid each light account, so that its view costs only its own payers.

use std::collections::BTreeSet;
use std::sync::Arc;

use kupari_types::ledger::{LedgerView, LightView};
use kupari_types::{AccountId, AccountMap, Cut, Totals};

/// An accepted cut, with the payers of each light account. A clone shares both.
#[derive(Clone, Default)]
pub struct IncomingIndex {
    accepted: Option<Cut>,
    payers: AccountMap<Arc<BTreeSet<AccountId>>>,
}

impl IncomingIndex {
    /// Takes a later `accepted` cut of the same contract.
    pub fn update(&mut self, accepted: &Cut) {
        let (earlier, no_totals) = (self.accepted.replace(accepted.clone()), Totals::default());
        let members = accepted.iter_payers().take(accepted.account_count());
        let payers: Vec<_> = match &earlier {
            Some(earlier) => members.chain(accepted.iter_changed_light_payers(earlier)).collect(),
            None => accepted.iter_payers().collect(),
        };
        for payer in payers {
            let earlier = earlier
                .as_ref()
                .filter(|it| payer.is_light() || payer.index() < it.account_count());
            if earlier.map_or(0, |it| it.get_outflow(payer)) == accepted.get_outflow(payer) {
                continue;
            }
            let earlier_totals = earlier.map_or(&no_totals, |it| it.get_totals(payer));
            for (payee, [total, _]) in earlier_totals.list_differences(accepted.get_totals(payer)) {
                if payee.is_light() && total == 0 {
                    Arc::make_mut(&mut self.payers[payee]).insert(payer);
                }
            }
        }
    }

    /// Returns the part of `view` that concerns `id`, if that is a light account. The index has the cut of `view`.
    pub fn create_light_view(
        &self,
        view: &LedgerView,
        id: AccountId,
        nonce: u64,
    ) -> Option<LightView> {
        let (entry, accepted) = (view.light.get(id)?, self.accepted.as_ref()?);
        let get_total = |&payer: &AccountId| {
            (payer, accepted.get_totals(payer).get(id), accepted.get_next_sequence(payer))
        };
        Some(LightView {
            nonce,
            height: view.height,
            time_ms: view.time_ms,
            is_halted: view.is_halted,
            settlement_count: view.settlement_count,
            active_version: view.governance.upgrade.active_version,
            closed_members: view.iter_closed_accounts().collect(),
            closed_light_accounts: view.light.iter_closed().collect(),
            roster: view.governance.roster.clone(),
            first_bonded_epoch: view.governance.first_bonded_epoch,
            addresses: view.governance.addresses.clone(),
            light_count: view.light.count() as u32,
            id,
            record: entry.record.clone(),
            account: entry.account.clone(),
            head: accepted.get_entry(id),
            incoming: self.payers[id].iter().map(get_total).collect(),
            settled_sequences: (self.payers[id].iter())
                .map(|&payer| view.get_account(payer).settled_next_sequence)
                .collect(),
        })
    }
}
