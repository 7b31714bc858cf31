//! The inputs about light accounts. A light node keeps its own for a leader that is built later.

use std::sync::Arc;

use kupari_types::AccountId;
use kupari_types::ledger::LightView;

use super::Node;
use crate::history::HistoryStore;
use crate::message::QueryReply;
use crate::{Effect, SiblingMessage};

impl<H: HistoryStore> Node<H> {
    pub(super) fn handle_light_view(&mut self, view: Arc<LightView>) {
        let is_new_block = self.light_view.as_ref().is_none_or(|it| it.height < view.height);
        self.ledger_health.note_fetched_view(is_new_block.then_some(self.now.monotonic_ms));
        self.follow_roster(&view.roster);
        self.leader.iter_mut().for_each(|leader| leader.handle_light_view(&view));
        self.light_view = Some(view);
    }

    pub(super) fn handle_archive_reply(&mut self, to: AccountId, reply: QueryReply) {
        if let Some(leader) = &mut self.leader {
            leader.send_archive_reply(None, to, reply);
        } else if let Some(leader) =
            self.replica.get_leader().filter(|&leader| leader != self.options.replica)
        {
            let message = SiblingMessage::ArchiveReply { to, reply };
            self.effects.push_back(Effect::SendSibling { to: leader, message });
        }
    }

    pub(super) fn handle_gateway_link(&mut self, gateway: AccountId, is_connected: bool) {
        self.uplink.connected.clear();
        self.uplink.connected.extend(is_connected.then_some(gateway));
        self.leader.iter_mut().for_each(|leader| leader.handle_peer_link(gateway, is_connected));
    }
}
