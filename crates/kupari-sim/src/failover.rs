//! The links and the file of a node as a witness, and the records that pairs propose.

use kupari_protocol::message::{FailoverMessage, NodeMessage, SignedRequest};
use kupari_protocol::{Effect, Input, PeerMessage, WitnessTable};
use kupari_replication::WitnessRequest;
use kupari_types::AccountId;
use kupari_types::ledger::{Transaction, WriterRecord};
use rand::RngExt;

use crate::crypto::KeyUse;
use crate::host::{HostId, ProcessId};
use crate::simulation::{Event, Simulation};

impl Simulation {
    /// Sends `message` to each node of `to` that leads or stands by, if `sender` does either.
    /// A Byzantine witness confirms every request, and hides what it holds.
    pub fn send_to_all_nodes(
        &mut self,
        sender: HostId,
        to: AccountId,
        mut message: PeerMessage,
        delay_ms: u64,
    ) {
        let from = self.hosts[sender].member;
        if let PeerMessage::Node(NodeMessage::Failover(message)) = &mut message
            && let FailoverMessage::Reply { is_complete, register, latest_header, .. } =
                &mut **message
            && !self.checker.is_honest(from)
        {
            (*is_complete, *register, *latest_header) = (true, Default::default(), None);
        }
        let find_linked = |host: HostId| {
            let process = self.hosts[host].process.as_ref()?;
            let has_links = process.is_standby || process.leading_since_ms.is_some();
            (has_links
                && self.network.can_connect(sender, host)
                && self.can_authenticate(sender, host))
            .then_some(process.id)
        };
        // The groups after the first of each member are those of Byzantine twins.
        let groups = [&self.groups[to.index()]]
            .into_iter()
            .chain(&self.groups[self.membership.registry.account_count()..]);
        let hosts =
            groups.flat_map(|group| &group.hosts).filter(|&&host| self.hosts[host].member == to);
        let receivers: Vec<_> =
            hosts.filter_map(|&host| find_linked(sender).and(find_linked(host))).collect();
        tracing::debug!(%from, %to, ?message);
        if self.network.filter.as_mut().is_none_or(|filter| filter(from, to, &message)) {
            for receiver in receivers {
                let create_input = || Input::PeerMessage { from, message: message.clone() };
                self.transmit(sender, receiver, delay_ms, create_input);
            }
        }
    }

    pub fn start_witness_sync(&mut self, id: ProcessId, table: WitnessTable) {
        let host = &mut self.hosts[id.host];
        host.get_process(id).expect("the process has just run").unsynced_table = Some(table);
        let stall_ms = host.disk_stalled_until_ms.saturating_sub(self.queue.now_ms());
        let delay_ms = stall_ms + self.rng.random_range(1..=self.config.max_sync_ms);
        self.queue.schedule(delay_ms, Event::SyncWitnessTable(id));
    }

    pub fn complete_witness_sync(&mut self, id: ProcessId) {
        let host = &mut self.hosts[id.host];
        if let Some(table) = host.get_process(id).and_then(|process| process.unsynced_table.take())
        {
            host.disk.durable.witness_table = table;
            self.deliver_input(id, Input::WitnessTableStored);
        }
    }

    /// Notes the records among the `effects` of `host`, and removes their signatures from `key_uses`.
    pub fn observe_claims(&mut self, host: HostId, effects: &[Effect], key_uses: &mut Vec<KeyUse>) {
        for effect in effects {
            if let Effect::SubmitTransaction(
                Transaction::SwapWriterRecord { record, .. }
                | Transaction::SwapWitnessedRecord { record, .. },
            ) = effect
            {
                self.report.increment("record submitted to the ledger");
                self.observe_record(host, *record);
            } else if let Effect::SendPeer {
                message: PeerMessage::Node(NodeMessage::Failover(message)),
                ..
            } = effect
                && let FailoverMessage::Request(SignedRequest { request, .. }) = **message
                && !key_uses.is_empty()
            {
                let digest = SignedRequest::get_signed_message(&self.membership, &request);
                key_uses.retain(
                    |key_use| !matches!(key_use, KeyUse::Sign(signed) if *signed == digest),
                );
                if let WitnessRequest::Store(record) = request {
                    self.observe_record(host, record);
                }
            }
        }
    }

    fn observe_record(&mut self, host: HostId, record: WriterRecord) {
        let owner = self.groups[self.hosts[host].group].hosts[usize::from(record.owner)];
        if record > self.hosts[owner].proposed_record {
            tracing::info!(?record, "proposed");
            self.report.increment(if record.is_shared { "pair joined" } else { "pair claimed" });
            self.hosts[owner].proposed_record = record;
            self.hosts[owner]
                .proposal_epochs
                .entry(record.ballot)
                .or_insert(self.membership.epoch());
        }
    }

    /// Returns whether the rest of a quorum may have stored a record of the ballot in which `host` writes, or a
    /// later one. Only intact members can show that they have not. A committee that was replaced before
    /// the claim does not count.
    pub fn has_witnessed_claim(&self, host: HostId) -> bool {
        let (member, log) = (self.hosts[host].member, &self.hosts[host].disk.durable.log);
        let snapshot_term = log.snapshot.as_ref().map(|snapshot| snapshot.position.term);
        let term = log.entries.last().map(|entry| entry.term).or(snapshot_term);
        let ballot = term.unwrap_or_default().ballot;
        let has_record = |&witness_host: &HostId| {
            let record = self.hosts[witness_host].disk.durable.witness_table.get_record(member);
            self.hosts[witness_host].has_lost_writes
                || record.is_some_and(|record| record.ballot >= ballot)
        };
        let witnesses = self.membership.registry.accounts().filter(|&witness| {
            witness == member
                || !self.checker.is_intact(witness)
                || self.groups[witness.index()].hosts.iter().any(has_record)
        });
        // The reports of a handover carry the claims that an earlier committee has witnessed.
        let proposal = self.hosts[host].proposal_epochs.range(ballot..).next();
        let first_epoch = proposal.map_or(self.membership.epoch(), |(_, &epoch)| epoch);
        let (witnesses, epochs) = (witnesses.collect(), first_epoch..=self.membership.epoch());
        let mut committees = epochs.filter_map(|epoch| self.membership.find_committees(epoch));
        self.hosts[host].proposed_record.ballot >= ballot
            && committees.any(|[committee, _]| committee.has_quorum(&witnesses))
    }

    /// Returns whether the sibling of `host` has been a voter since the latest claim of `host`.
    pub fn is_register_shared(&self, host: HostId) -> bool {
        let group = &self.groups[self.hosts[host].group].hosts;
        let &[first, second] = &group[..] else { return true };
        let (host, sibling) = (&self.hosts[host], &self.hosts[first + second - host]);
        sibling.voter_ballot >= host.proposed_record.ballot
            && host.awaited_key_version.or(sibling.awaited_key_version).is_none()
    }
}
