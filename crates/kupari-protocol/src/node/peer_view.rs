//! Lets a pair that gets no block learn its present witnesses and their keys from a peer.
//!
//! Only a leader adds a peer's view to the log, and a pair has no leader without witnesses. The view has the ledger's
//! signature, so it is as good as the block for that purpose. It is not recent, so it dates nothing and orders no swap.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Bound::{Excluded, Unbounded};

use kupari_types::ledger::{ObservedView, SignedMemberView};
use kupari_types::{AccountId, Epoch};

use super::Node;
use crate::Effect;
use crate::history::HistoryStore;
use crate::message::{NodeMessage, PeerMessage};

const QUERY_INTERVAL_MS: u64 = 500;
/// The least time between two answers to one member.
const ANSWER_INTERVAL_MS: u64 = 5_000;

#[derive(Default)]
pub(super) struct ViewExchange {
    last_peer: Option<AccountId>,
    next_query_ms: u64,
    /// The peers that have yet to answer a query.
    queried: BTreeSet<AccountId>,
    next_answer_ms: BTreeMap<AccountId, u64>,
}

impl<H: HistoryStore> Node<H> {
    /// Asks the connected peers for their views, one at a time.
    pub(super) fn query_peer_view(&mut self) {
        let (now_ms, connected) = (self.now.monotonic_ms, &self.uplink.connected);
        if now_ms < self.view_exchange.next_query_ms || self.get_active_version() < 9 {
            return;
        }
        let exchange = &mut self.view_exchange;
        let start = exchange.last_peer.map_or(Unbounded, Excluded);
        let Some(&to) = connected.range((start, Unbounded)).chain(connected).next() else { return };
        (exchange.last_peer, exchange.next_query_ms) = (Some(to), now_ms + QUERY_INTERVAL_MS);
        exchange.queried.insert(to);
        let key_change_count = self.membership.roster().key_changes().len() as u32;
        let query = NodeMessage::ViewQuery { epoch: self.witness_caller.epoch(), key_change_count };
        self.effects.push_back(Effect::SendPeer { to, message: PeerMessage::Node(query) });
    }

    pub(super) fn answer_view_query(&mut self, to: AccountId, epoch: Epoch, key_change_count: u32) {
        let now_ms = self.now.monotonic_ms;
        let fetched = (self.ledger_update.as_ref())
            .map(|it| ObservedView { view: it.view.clone(), signature: Some(it.signature) });
        let views = fetched.into_iter().chain([self.committed.get_observed_view()]);
        let latest = views.filter(|it| it.signature.is_some()).max_by_key(|it| it.view.height);
        let Some(latest) = latest.filter(|_| self.get_active_version() >= 9) else { return };
        let roster = &latest.view.governance.roster;
        let next_answer_ms = self.view_exchange.next_answer_ms.entry(to).or_default();
        if *next_answer_ms <= now_ms
            && (roster.epoch() > epoch || roster.key_changes().len() > key_change_count as usize)
            && let Some(view) = SignedMemberView::new(&latest)
        {
            *next_answer_ms = now_ms + ANSWER_INTERVAL_MS;
            let message = PeerMessage::Node(NodeMessage::View(view.into()));
            self.effects.push_back(Effect::SendPeer { to, message });
        }
    }

    pub(super) fn handle_peer_view(&mut self, from: AccountId, signed: &SignedMemberView) {
        if self.view_exchange.queried.remove(&from)
            && let Some(view) = signed.verify(&self.membership)
            && view.contains_block(self.get_latest_ledger_view().get_block_id())
        {
            self.follow_view(view);
        }
    }
}
