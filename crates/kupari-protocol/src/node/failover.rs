//! Connects replication to the witnesses and to the measurement of the uplink.

use std::sync::Arc;

use kupari_replication::{CpuSample, Status, WitnessQuorum};
use kupari_types::encoding::encode;
use kupari_types::ledger::{INITIAL_FORMAT_VERSION, ReplicaId, WriterRecord};
use kupari_types::{AccountId, Membership, SignedHeader};

use super::{Node, Result};
use crate::chain::record::ChainRecord;
use crate::failover::SessionTag;
use crate::history::HistoryStore;
use crate::leader::FROZEN_KEY_REASON;
use crate::message::{FailoverMessage, NodeMessage, WitnessMessage};
use crate::state::{HistorySink, MemberState, Record};
use crate::watcher::SettlementStall;
use crate::{Effect, PeerMessage, SiblingMessage, WitnessTable};

/// A pair stops waiting for the ledger once it has missed this many blocks.
const LEDGER_STALL_BLOCK_COUNT: u64 = 3;

impl<H: HistoryStore> Node<H> {
    /// Takes, before the first input, the table of the last completed [`Effect::StoreWitnessTable`].
    pub fn load_witness_table(&mut self, table: WitnessTable) {
        if table.is_sole_writer {
            self.replica.note_former_sole_writer();
        }
        self.replica.note_former_replica(table.replica);
        self.witness.load_table(table);
    }

    pub(super) fn handle_peer_link(&mut self, member: AccountId, is_connected: bool) {
        if is_connected {
            self.uplink.add_connected(member);
            self.send_roster(member);
            let record = self.replica.get_writer_record();
            self.effects.extend(self.witness_caller.handle_connected(member, record));
        } else {
            self.uplink.connected.remove(&member);
        }
        if let Some(leader) = &mut self.leader {
            leader.handle_peer_link(member, is_connected);
        }
    }

    pub(super) fn handle_cpu_sample(&mut self, sample: CpuSample) {
        let report = self.replica.handle_cpu_sample(self.now, sample);
        if self.get_active_version() > INITIAL_FORMAT_VERSION {
            for to in self.list_siblings() {
                let message = SiblingMessage::CpuReport(report);
                self.effects.push_back(Effect::SendSibling { to, message });
            }
        }
    }

    pub(super) fn handle_failover_message(
        &mut self,
        from: AccountId,
        message: FailoverMessage,
    ) -> Result {
        match message {
            FailoverMessage::Request(signed) => {
                let header = self.get_watched_state().find_latest_header(from);
                let now_ms = self.now.monotonic_ms;
                self.witness.handle_request(now_ms, from, signed, header, &mut self.effects);
            }
            FailoverMessage::Reply {
                request,
                committee_version,
                is_complete,
                register,
                latest_header,
            } => {
                let may_be_unbonded = self.may_be_unbonded(from);
                let caller = &mut self.witness_caller;
                if caller.is_witness(from, committee_version)
                    && !may_be_unbonded
                    && let Some(quorum) = caller.handle_reply(from, request, is_complete, register)
                {
                    self.replica.handle_witness_quorum(self.now, quorum);
                }
                if let Some(record) = caller.find_new_record(from, register) {
                    self.replica.learn_record(record);
                }
                latest_header.map_or(Ok(()), |signed| self.check_own_header(from, &signed))?;
            }
            FailoverMessage::Ping(replica) => {
                let message = PeerMessage::Node(NodeMessage::Failover(Box::new(
                    FailoverMessage::Pong(replica),
                )));
                self.effects.push_back(Effect::SendPeer { to: from, message });
            }
            FailoverMessage::Pong(replica) if replica == self.options.replica => {
                self.uplink.handle_pong(from);
            }
            FailoverMessage::Pong(_) => {}
        }
        Ok(())
    }

    /// Returns whether the latest view is so old that the key of `witness` may be unbonded. It could then
    /// deny a sibling's record. Such a node applies no certificate either, so it loses nothing by not taking over.
    ///
    /// After the loss of both copies of the ledger, the node cannot replace a discarded view by itself. It must
    /// lead, or else the pairs that need it as a witness never start. So a recent block of the restored chain counts too.
    /// A running restore has no block yet. The witnesses then count if both nodes take part, so that neither is passed over.
    fn may_be_unbonded(&self, witness: AccountId) -> bool {
        let parameters = self.membership.config.genesis().parameters;
        let window_ms =
            parameters.closing_window_blocks.saturating_mul(parameters.block_interval_ms);
        let is_restored_endorser = |(restored, arrival_ms): &(Arc<Membership>, u64)| {
            self.now.monotonic_ms.saturating_sub(*arrival_ms) < window_ms
                && restored.committee.contains(witness)
                && restored.registry.find_signing_key(witness)
                    == self.membership.registry.find_signing_key(witness)
        };
        // A node without any block has no log with which it could take over.
        self.get_latest_ledger_view().height > 0
            && self.get_block_age_ms() >= window_ms
            && !self.ledger_health.restored_membership.as_ref().is_some_and(is_restored_endorser)
            && !(self.ledger_health.is_restore_pending && self.has_all_sibling_links())
    }

    fn has_all_sibling_links(&self) -> bool {
        self.list_siblings().iter().all(|it| self.linked_siblings.contains(it))
    }

    pub(super) fn handle_witness_message(&mut self, from: ReplicaId, message: WitnessMessage) {
        let header = match message {
            WitnessMessage::Stored { member, .. } => {
                self.get_watched_state().find_latest_header(member)
            }
            _ => None,
        };
        self.witness.set_exclusion(self.replica.get_exclusion());
        self.witness.handle_sibling_message(from, message, header, &mut self.effects);
    }

    /// Tells the replica if its log lacks the header that `witness` has of this member.
    fn check_own_header(&mut self, witness: AccountId, signed: &SignedHeader) -> Result {
        let index = signed.header.index;
        if !self.committed.lacks_own_header(&signed.header)
            || !self.witness_caller.check_new_header(witness, signed)
        {
            return Ok(());
        }
        // A stale leader may have fetched the header from a peer, in an entry that cannot commit.
        let mut has_built_header = false;
        let state = self.inspect_unapplied_entries(HistorySink::Discard, |state| {
            let pending = state.outbox().pending();
            has_built_header |= pending.iter().any(|pending| pending.header == signed.header);
        })?;
        // A recovery expects forgotten headers. But once the sibling could have taken over, it may have signed this one.
        let is_expected = state.recovery().is_some() && self.replica.is_sole_writer();
        let is_own_entry = SessionTag::new(&self.options).matches_header(&signed.header);
        if !is_expected && !has_built_header && self.replica.note_incomplete_log(is_own_entry) {
            tracing::warn!(%witness, index, "waiting for the sibling: the log lacks a signed header");
        }
        Ok(())
    }

    /// Leaves it to the recovery to find a rollback that this new term only suspects. `state` follows the whole log.
    ///
    /// A sole writer shows a change to the queue only after a later header is certified, which reveals its loss.
    /// It may have endorsed in secret, so the member abstains all the same.
    pub(super) fn defer_unproven_rollback(&mut self, state: &mut MemberState) -> Result {
        if !self.replica.is_rollback_unproven()
            || !state.ledger().governance.upgrade.is_version_9_active()
        {
            return Ok(());
        }
        // An earlier term may have a rollback that is not reported yet.
        let mut due_count = usize::from(self.committed.is_rollback_due());
        self.inspect_unapplied_entries(HistorySink::Discard, |state| {
            due_count += usize::from(state.is_rollback_due())
        })?;
        if due_count == 1 {
            let record = Record::from(ChainRecord::AbstainWithoutRollback);
            state.apply(&record, &mut HistorySink::Discard);
            self.replica.append(encode(&vec![record]).into());
        }
        Ok(())
    }

    pub(super) fn advance_failover(&mut self) {
        self.confirm_final_request();
        let request = self.replica.get_witness_request();
        if request.is_some() && self.is_ledger_stalled() {
            self.query_peer_view();
        }
        let (now_ms, effects) = (self.now.monotonic_ms, &mut self.effects);
        if let Some(quorum) =
            self.witness_caller.advance(now_ms, request, &self.uplink.connected, effects)
        {
            self.replica.handle_witness_quorum(self.now, quorum);
        }
        if self.replica.get_leader().is_some() {
            self.witness.set_sole_writer(self.replica.is_sole_writer());
            self.witness.set_replica(self.replica.get_log_replica());
        } else if self.replica.is_registered_writer() {
            // A sole writer of release 0.1.0 has no table that says so.
            self.witness.note_registered_writer();
        }
        self.witness.set_exclusion(self.replica.get_exclusion());
        self.witness.advance(now_ms, effects);

        let (node, mut has_uplink) = ((self.options.member, self.options.replica), false);
        if self.options.replicas.len() > 1 && (self.is_standby || self.leader.is_some()) {
            let pending =
                self.committed.outbox().pending().first().filter(|_| self.leader.is_some());
            self.uplink.set_pending_index(pending.map(|batch| batch.header.index));
            if self.replica.get_leader().is_some_and(|leader| leader != self.options.replica) {
                self.uplink.confirm_passive_links(self.options.replica, effects);
            }
            has_uplink =
                self.uplink.advance(now_ms, &self.membership, node, &mut self.rng, effects);
        } else {
            self.uplink.stop();
        }
        self.replica.set_uplink(has_uplink);
        self.replica.set_ledger_stalled(self.is_ledger_stalled());
        self.replica.set_connecting(self.uplink.is_connecting());
    }

    /// Stands in for the witnesses of a dissolved network or a former member, which will not return. Its chain cannot advance, and both
    /// nodes take part, so the better log wins as in any recovery of both.
    fn confirm_final_request(&mut self) {
        let is_final = || {
            [self.get_latest_ledger_view(), self.get_watched_state().ledger()].into_iter().any(
                |view| {
                    view.is_final()
                        || view.list_former_members(&self.membership).contains(self.options.member)
                },
            )
        };
        if let Some(request) = self.replica.get_witness_request()
            && self.has_all_sibling_links()
            && is_final()
        {
            let quorum = WitnessQuorum {
                committee_version: self.replica.get_committee_version(),
                request,
                is_complete: true,
                promised: request.get_ballot(),
                record: WriterRecord::default(),
            };
            self.replica.handle_witness_quorum(self.now, quorum);
        }
    }

    fn is_ledger_stalled(&self) -> bool {
        let block_interval_ms = self.membership.config.genesis().parameters.block_interval_ms;
        self.get_block_age_ms() / block_interval_ms >= LEDGER_STALL_BLOCK_COUNT
            || matches!(
                self.find_settlement_stall(),
                Some(SettlementStall::FetchFailed(_) | SettlementStall::AnswerUndecodable(_))
            )
    }

    /// Returns the replica's status, with the number of connected members if those are too few.
    pub(super) fn get_replication_status(&self) -> Status {
        let mut status = self.replica.get_status();
        let (connected, needed) =
            (self.uplink.count_reached_members(), self.membership.committee.quorum_size());
        if status.lacks_witnesses && connected < needed {
            status.waiting_on = Some(format!(
                "a quorum: {connected} members are connected, and {needed} are needed"
            ));
        }
        if status.waiting_on.is_some() && !self.has_current_key(self.membership.roster()) {
            status.waiting_on = Some(FROZEN_KEY_REASON.to_owned());
        }
        status.waiting_on = self.describe_transfer().or(status.waiting_on);
        status
    }

    pub(super) fn set_standby(&mut self, is_standby: bool) {
        if std::mem::replace(&mut self.is_standby, is_standby) != is_standby {
            self.effects.push_back(Effect::SetStandby(is_standby));
        }
    }
}
