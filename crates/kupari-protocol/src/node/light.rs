//! The inputs that only a light node gets. It keeps them for a leader that is built later.

use std::sync::Arc;

use kupari_types::AccountId;
use kupari_types::ledger::LightView;

use super::Node;
use crate::history::HistoryStore;

impl<H: HistoryStore> Node<H> {
    pub(super) fn handle_light_view(&mut self, view: Arc<LightView>) {
        let is_new_block = self.light_view.as_ref().is_none_or(|it| it.height < view.height);
        self.ledger_health.note_fetched_view(is_new_block.then_some(self.now.monotonic_ms));
        self.follow_roster(&view.roster);
        self.leader.iter_mut().for_each(|leader| leader.handle_light_view(&view));
        self.light_view = Some(view);
    }

    pub(super) fn handle_gateway_link(&mut self, gateway: AccountId, is_connected: bool) {
        self.uplink.connected.clear();
        self.uplink.connected.extend(is_connected.then_some(gateway));
        self.leader.iter_mut().for_each(|leader| leader.handle_peer_link(gateway, is_connected));
    }
}
