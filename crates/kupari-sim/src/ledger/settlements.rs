//! The ledger's record of its settlements, and the nodes' requests for it.

use std::collections::BTreeMap;

use kupari_contract::{ExecutedBlock, MaturedCut};
use kupari_protocol::Input;
use kupari_types::ledger::api::SettlementQuery;
use kupari_types::ledger::{SettledPair, Settlement, SettlementList};
use kupari_types::{AccountId, AccountMap, Cut, Totals};
use rand::RngExt;

use super::MAX_DELAY_MS;
use crate::host::ProcessId;
use crate::simulation::{Event, Simulation};

#[derive(Default)]
pub(crate) struct Settlements {
    /// By checkpoint height, each payer's next sequence number and totals.
    chains: BTreeMap<u64, AccountMap<(u64, Totals)>>,
    /// By number.
    matured_cuts: BTreeMap<u64, MaturedCut>,
}

impl Settlements {
    pub(super) fn record_block(&mut self, executed: &ExecutedBlock, accepted: &Cut) {
        if executed.has_started_window {
            let get_chain = |payer| {
                (payer, (accepted.get_next_sequence(payer), accepted.get_totals(payer).clone()))
            };
            self.chains.insert(
                executed.view.checkpoint_height,
                accepted.iter_payers().map(get_chain).collect(),
            );
        }
        self.matured_cuts.extend(executed.matured.clone().map(|cut| (cut.block.number, cut)));
    }

    /// Returns the number of settlements before `member` was admitted.
    pub fn count_earlier_settlements(&self, member: AccountId) -> u64 {
        self.matured_cuts.values().filter(|cut| cut.accounts.len() <= member.index()).count() as u64
    }

    pub fn get_settlement(&self, member: AccountId, number: u64) -> Option<Settlement> {
        let MaturedCut { block, accounts } = self.matured_cuts.get(&number)?;
        let pairs = SettledPair::list_from_chains(&self.chains[&block.checkpoint_height], member);
        Some(Settlement { block: *block, account: *accounts.get(member.index())?, pairs })
    }
}

impl Simulation {
    pub fn send_settlements(&mut self, process: ProcessId, query: SettlementQuery) {
        if self.ledger.is_reachable(process.host)
            && !self.rng.random_bool(self.network.config.loss_probability)
        {
            let numbers = (1..=query.last).rev().take(query.limit as usize);
            let get_settlement =
                |number| self.ledger.settlements.get_settlement(query.member, number);
            let list =
                SettlementList { query, settlements: numbers.filter_map(get_settlement).collect() };
            let event = Event::Deliver(process, Input::Settlements(list).into());
            self.queue.schedule(self.rng.random_range(1..=MAX_DELAY_MS), event);
        }
    }
}
