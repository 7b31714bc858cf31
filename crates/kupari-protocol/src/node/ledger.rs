//! Passes ledger blocks to replication, the leader and the watcher.

use std::sync::Arc;

use kupari_types::ledger::LedgerView;

use super::{Effect, Node, Result};
use crate::history::HistoryStore;
use crate::leader::Leader;
use crate::state::HistorySink;

impl<H: HistoryStore> Node<H> {
    pub(super) fn get_latest_ledger_view(&self) -> &Arc<LedgerView> {
        let replicated = self.committed.ledger();
        self.ledger_view
            .as_ref()
            .filter(|view| view.height > replicated.height)
            .unwrap_or(replicated)
    }

    pub(super) fn handle_ledger_view(&mut self, view: Arc<LedgerView>) {
        // A forked ledger counts as an outage, for replication and the watcher too.
        let observed = self.committed.ledger();
        if view.height > observed.height && view.reverts(observed) {
            return tracing::error!(
                height = view.height,
                observed_height = observed.height,
                "ignoring a ledger block that reverts an earlier one; the ledger has lost data"
            );
        }
        self.replica.handle_node_set(self.now, view.get_account(self.options.member).node_set);
        self.ledger_clock.handle_block(self.now.monotonic_ms, view.time_ms);
        if let Some(leader) = &mut self.leader {
            leader.handle_ledger_view(&view, &self.ledger_clock);
        }
        self.ledger_view = Some(view);
    }

    /// A node without siblings never learns which entries of its log are committed, but must still
    /// settle and defend them. Their heads, locks and evidence are harmless to submit either way.
    pub(super) fn watch_ledger(&mut self) -> Result {
        if self.leader.as_mut().is_some_and(Leader::take_settlement_request) {
            self.watcher.request_settlement();
        }
        let last_index = self.replica.get_last_index();
        if self.replica.get_leader().is_some() {
            self.leaderless_state = None;
        } else if self.leaderless_state.as_ref().is_none_or(|(index, _)| *index != last_index) {
            self.leaderless_state =
                Some((last_index, self.replay_unapplied_entries(HistorySink::Discard)?));
        }
        if let Some(view) = &self.ledger_view {
            let state = self.leaderless_state.as_ref().map_or(&self.committed, |(_, state)| state);
            let transactions = self.watcher.advance(self.now, state, view);
            self.effects.extend(transactions.into_iter().map(Effect::SubmitTransaction));
        }
        Ok(())
    }
}
