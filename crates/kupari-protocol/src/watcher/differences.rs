//! Finds the payers on which a cut and a view disagree, at a cost that depends only on their changes.

use std::collections::BTreeSet;

use kupari_types::ledger::{BlockId, LedgerView};
use kupari_types::{AccountId, AccountMap, Cut};

/// Each payer's outflow at one moment. Unlike an index it ignores skips, which need no settling.
pub(super) type Outflows = AccountMap<u128>;

#[derive(Default)]
pub(super) struct Differences {
    /// The arguments of the latest update.
    latest: Option<(Cut, BlockId)>,
    /// Those of that cut.
    pub outflows: Outflows,
    /// The light accounts whose heads in that cut and view have different indexes or outflows.
    light_payers: BTreeSet<AccountId>,
}

impl Differences {
    pub fn new(cut: &Cut, view: &LedgerView) -> Self {
        let mut differences = Self::default();
        differences.update(cut, view);
        differences
    }

    pub fn update(&mut self, cut: &Cut, view: &LedgerView) {
        let earlier = self.latest.replace((cut.clone(), view.get_block_id()));
        let mut payers: Vec<_> = match &earlier {
            Some((earlier_cut, _)) => cut.iter_changed_light_payers(earlier_cut).collect(),
            None => cut.iter_light_payers(AccountId::FIRST_LIGHT).collect(),
        };
        payers.iter().for_each(|&payer| self.outflows[payer] = cut.get_outflow(payer));
        let members = (0..).map(AccountId).take(cut.account_count());
        *self.outflows.members_mut() = members.map(|payer| cut.get_outflow(payer)).collect();
        let changed =
            view.iter_changed_accounts(earlier.map(|(_, block)| block).unwrap_or_default());
        payers.extend(changed.map(|(payer, _)| payer).filter(|payer| payer.is_light()));
        for payer in payers {
            let account = view.get_account(payer);
            let accepted = (account.accepted_index, account.accepted_outflow);
            match (cut.get_index(payer), cut.get_outflow(payer)) == accepted {
                true => self.light_payers.remove(&payer),
                false => self.light_payers.insert(payer),
            };
        }
    }

    /// Iterates over the members, and the light accounts on which the cut and the view disagree, in increasing order.
    pub fn iter_payers(&self) -> impl Iterator<Item = AccountId> + Clone {
        let members = (0..).map(AccountId).take(self.outflows.members().len());
        members.chain(self.light_payers.iter().copied())
    }

    /// Iterates over the payers with a larger outflow in `outflows`, which are of an earlier cut, than in the view.
    pub fn iter_uncovered_payers(
        &self,
        outflows: &Outflows,
        view: &LedgerView,
    ) -> impl Iterator<Item = AccountId> {
        self.iter_payers().filter(|&payer| {
            outflows.get(payer).is_some_and(|&it| it > view.get_account(payer).accepted_outflow)
        })
    }
}
