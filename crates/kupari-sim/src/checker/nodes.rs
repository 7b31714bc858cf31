//! The checks of one honest node: its signatures, its committed state and its disk.

use std::collections::BTreeSet;

use kupari_contract::{AuthenticatedTransaction, Contract, split_checkpoint};
use kupari_protocol::MemberState;
use kupari_protocol::history::HistoryStore;
use kupari_replication::Impairment;
use kupari_types::encoding::encode;
use kupari_types::ledger::api::Outcome as TransactionOutcome;
use kupari_types::{Digest, Header, MAX_LOCKED_HEADERS};
use rand::seq::IndexedRandom;

use crate::crypto::{KeyUse, RecordingSigner, get_ledger_keys};
use crate::host::{Host, HostId};
use crate::report::{Outcome, require, violation};
use crate::simulation::Simulation;

/// The number of headers of an endorsed bundle that are looked up on the disks.
const DURABILITY_SAMPLE_SIZE: usize = 3;

impl Simulation {
    pub fn check_key_use(&mut self, host: HostId, key_use: KeyUse) -> Outcome {
        let member = self.hosts[host].member;
        if !self.checker.is_honest(member) {
            return Ok(());
        }
        match key_use {
            KeyUse::Sign(message) => {
                let header = self.find_signed_header(host, &message);
                // After a loss of its disks, a payer signs a certified header again for its receipt.
                let is_repeated = |earlier: &Header| {
                    self.checker.chains.is_certified(earlier)
                        && Header::get_signed_message(&self.membership, &earlier.compute_digest())
                            == message
                };
                if header.is_none()
                    && !self.checker.is_intact(member)
                    && self.checker.signed_headers[member.index()].iter().any(is_repeated)
                {
                    return Ok(());
                }
                let header = header.ok_or_else(|| {
                    violation!(Durability, "member {member} signed a header that is on no disk")
                })?;
                tracing::info!(?header, "signed");
                self.check_durability(host, &header)?;
                self.checker.check_signed_header(header)
            }
            KeyUse::Endorse(message) => {
                let headers =
                    self.checker.check_endorsement(member, &message, self.ledger.view())?;
                let sample: Vec<_> =
                    headers.sample(&mut self.rng, DURABILITY_SAMPLE_SIZE).cloned().collect();
                sample.iter().try_for_each(|(header, _)| self.check_durability(host, header))
            }
        }
    }

    fn iter_group_hosts(&self, host: HostId) -> impl Iterator<Item = &Host> + Clone {
        self.groups[self.hosts[host].group].hosts.iter().map(|&host| &self.hosts[host])
    }

    fn find_signed_header(&self, host: HostId, message: &Digest) -> Option<Header> {
        let member = self.hosts[host].member;
        let heads = self.checker.chains.iter_indexes(member).rev().chain([0]);
        let mut searched_indexes = BTreeSet::new();
        let indexes = heads
            .flat_map(|index| index + 1..=index + MAX_LOCKED_HEADERS as u64)
            .filter(|&index| searched_indexes.insert(index));
        let mut headers = indexes.flat_map(|index| {
            self.iter_group_hosts(host)
                .flat_map(move |sibling| sibling.disk.iter_headers(member, index))
        });
        headers.find(|header| {
            Header::get_signed_message(&self.membership, &header.compute_digest()) == *message
        })
    }

    /// Checks that a write quorum has synced `header`, or a cut that has passed it.
    fn check_durability(&self, signer: HostId, header: &Header) -> Outcome {
        let Host { member, replica, .. } = self.hosts[signer];
        let hosts = self.iter_group_hosts(signer);
        let process = self.hosts[signer].process.as_ref().expect("it has just run");
        let is_sole_writer = process.node.get_status().replication.is_sole_writer
            && self.has_witnessed_claim(signer);
        let required_count = if is_sole_writer { 1 } else { hosts.clone().count() / 2 + 1 };
        // The log has a built header whole. A lock omits some fields, but has the payer's signature.
        let key_count = self.membership.registry.iter_signing_keys(header.payer).count();
        let sign_header = |key_version| {
            let signer = RecordingSigner::from_version(header.payer, key_version);
            header.clone().sign(&self.membership, signer.as_ref()).signature.0.to_vec()
        };
        let patterns =
            Vec::from_iter((0..key_count as u32).map(sign_header).chain([encode(header)]));
        let patterns = Vec::from_iter(patterns.iter().map(Vec::as_slice));
        // A lost disk may have acknowledged the record before.
        let has_header = |host: &&Host| host.has_lost_writes || host.disk.contains_any(&patterns);
        let has_passed_header = |host: &&Host| {
            let state =
                MemberState::from_stored_log(&self.membership, member, &host.disk.durable.log);
            state.is_ok_and(|state| state.cut().get_index(header.payer) >= header.index)
        };
        require!(
            hosts.clone().filter(has_header).count() >= required_count
                || hosts
                    .filter(|sibling| has_header(sibling) || has_passed_header(sibling))
                    .count()
                    >= required_count,
            Durability,
            "node {member}.{replica} signed before {required_count} disks had {header:?}"
        );
        Ok(())
    }

    /// Checks the committed cut and the history of `host_id` after a step.
    pub fn check_node_state(&mut self, host_id: HostId) -> Outcome {
        let host = &mut self.hosts[host_id];
        let (member, process) = (host.member, host.process.as_mut().expect("it has just run"));
        let status = process.node.get_status();
        let banned_members = Vec::from_iter(process.node.iter_banned_members());
        let is_partial =
            status.replication.impairments.contains(&(host.replica, Impairment::PartialHistory));
        host.has_lost_writes &= !status.replication.is_voter;
        host.is_history_partial = is_partial;
        if let Some(entry) =
            host.disk.durable.log.entries.last().filter(|_| status.replication.is_voter)
        {
            host.voter_ballot = entry.term.ballot;
            host.awaited_key_version.take_if(|version| *version <= process.key_version);
        }
        if !self.checker.is_honest(member) {
            return Ok(());
        }
        if let Some(peer) = banned_members.into_iter().find(|&peer| self.checker.is_honest(peer)) {
            return Err(violation!(NodeContract, "member {member} banned honest member {peer}"));
        }
        require!(
            !status.is_key_used_elsewhere || !self.checker.is_intact(member),
            NodeContract,
            "member {member} raised a false alarm about its key"
        );
        let checked_index = std::mem::replace(&mut process.checked_index, status.applied_index);
        if checked_index != status.applied_index {
            let state = process.node.get_committed_state();
            self.checker.check_recovery(member, state);
            let is_version_9 = self.config.first_active_version >= 9;
            for range in state.unrecovered() {
                self.checker.check_unrecovered_range(member, range)?;
                if self.config.tuning.receipt_backup_count > 0 && is_version_9 {
                    let payments = self.groups[member.index()].client.payments.iter();
                    let saved = payments.filter(|it| {
                        it.request.payee == range.counterparty && it.get_saved_sequence().is_some()
                    });
                    let saved_sum = saved.map(|payment| payment.request.amount).sum();
                    self.checker.check_reported_ids(
                        member,
                        range,
                        saved_sum,
                        self.config.tuning.receipt_backup_count,
                    )?;
                }
            }
            self.checker.chains.check_cut(
                state.cut(),
                self.ledger.view(),
                &format!("member {member}"),
            )?;
            let end = process.node.history_mut().get_end();
            let checksum = self.checker.history_checksums.entry((member, end.offset));
            require!(
                *checksum.or_insert(end.checksum) == end.checksum
                    || !self.checker.is_intact(member),
                Feed,
                "the histories of member {member} differ before offset {}",
                end.offset
            );
        }
        Ok(())
    }

    /// Checks that a copy of the ledger accepts the cut on the disk of `host`, however old it is.
    pub fn check_lone_settlement(&mut self, host: HostId) -> Outcome {
        let Host { member, disk, .. } = &self.hosts[host];
        // The owner of a frozen key must replace it before the member can settle.
        if !self.checker.is_honest(*member) || self.membership.registry.is_key_frozen(*member) {
            return Ok(());
        }
        let mut state = MemberState::from_stored_log(&self.membership, *member, &disk.durable.log)
            .map_err(|error| violation!(LoneSettlement, "unreadable log of {member}: {error}"))?;
        state
            .add_accounts(self.membership.roster().admitted(), self.membership.config.network_id());
        let entries =
            state.cut().iter_payers().filter_map(|it| state.cut().get_entry(it)).collect();
        let authenticate = |transaction| {
            AuthenticatedTransaction::new(
                &self.membership,
                self.sign_transaction(*member, transaction),
            )
            .map_err(|error| violation!(LoneSettlement, "checkpoint of {member}: {error}"))
        };
        let transactions =
            split_checkpoint(&self.membership, entries).into_iter().map(authenticate);
        let transactions = transactions.collect::<Outcome<_>>()?;
        let contract_state = self.ledger.server.contract().state().clone();
        let mut contract = Contract::from_state(
            self.membership.clone(),
            get_ledger_keys(),
            contract_state,
            Vec::new(),
        );
        for status in contract.execute_block(0, transactions).statuses {
            require!(
                !matches!(status.outcome, TransactionOutcome::Rejected { .. }),
                LoneSettlement,
                "checkpoint of member {member}: {status:?}"
            );
        }
        Ok(())
    }
}
