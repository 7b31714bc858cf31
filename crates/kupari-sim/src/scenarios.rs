//! Scripted attacks and failures, each of which breaks a plausible variant of the design. Every
//! check of the random runs applies to them too.

mod aggregators;
mod byzantine_members;
mod clients;
mod clocks;
mod decoders;
mod epochs;
mod failover;
mod feeds;
mod ledger_cut;
mod pacing;
mod partial_history;
mod queue_copies;
mod receipt_copies;
mod reductions;
mod relays;
mod restores;
mod seals;
mod status;
mod upgrades;

use std::sync::Arc;

use kupari_protocol::PeerMessage;
use kupari_protocol::message::{Bundle, ChainMessage};
use kupari_types::{AccountId, Batch, CertifiedHeader, Head};

use crate::Config;
use crate::byzantine::Behavior;
use crate::client::AMOUNT_UNIT;
use crate::host::HostId;
use crate::report::{Outcome, require};
use crate::simulation::Simulation;

const BYZANTINE: AccountId = AccountId(0);
const DEPOSIT: u64 = 1_000 * AMOUNT_UNIT;
const TIMEOUT_MS: u64 = 120_000;

/// Returns a configuration whose first `byzantine_count` members do only what the script says.
fn create_config(member_count: usize, byzantine_count: usize) -> Config {
    let mut config = Config::create_fault_free(1, member_count);
    for member in &mut config.members[..byzantine_count] {
        (member.node_count, member.behaviors) = (1, vec![Behavior::Silence]);
    }
    config
}

/// Starts a network and waits until every honest member has opened its chain.
fn start_network(config: Config) -> Outcome<Simulation> {
    let mut simulation = Simulation::new(config)?;
    simulation.wait_for("the opening skips", |simulation| {
        simulation.iter_honest_members().all(|member| simulation.get_certified_index(member) > 0)
    })?;
    simulation.run_for(2_000)?;
    Ok(simulation)
}

impl Simulation {
    fn wait_for(&mut self, description: &str, condition: impl Fn(&Self) -> bool) -> Outcome {
        self.wait_until(TIMEOUT_MS, |simulation| {
            require!(condition(simulation), Progress, "timeout while waiting for {description}");
            Ok(())
        })
    }

    fn get_certified_index(&self, payer: AccountId) -> u64 {
        self.checker.chains.cut().get_index(payer)
    }

    fn get_hosts(&self, member: AccountId) -> Vec<HostId> {
        self.groups[member.index()].hosts.clone()
    }

    fn get_lock(&self, holder: AccountId, payer: AccountId) -> Option<Arc<Batch>> {
        let process = self.hosts[self.find_leader(holder)?].process.as_ref()?;
        process.node.get_committed_state().get_lock(payer).cloned()
    }

    fn crash_member(&mut self, member: AccountId) {
        self.get_hosts(member).into_iter().for_each(|host| self.crash_process(host));
    }

    fn start_member(&mut self, member: AccountId) -> Outcome {
        self.get_hosts(member).into_iter().try_for_each(|host| self.start_process(host))
    }

    fn set_filter(
        &mut self,
        filter: impl FnMut(AccountId, AccountId, &PeerMessage) -> bool + 'static,
    ) {
        self.network.filter = Some(Box::new(filter));
    }

    /// Has the client of `payer` pay, waits until the payment is saved, and returns its amount.
    fn pay_and_wait(&mut self, payer: AccountId, payee: AccountId) -> Outcome<u64> {
        let index = self.groups[payer.index()].client.add_payment(payee, 1);
        self.wait_for("a payment to be saved", |simulation| {
            simulation.groups[payer.index()].client.payments[index].get_saved_sequence().is_some()
        })?;
        Ok(self.groups[payer.index()].client.payments[index].request.amount)
    }

    /// Has each of `payers` pay the next one now.
    fn submit_payment_from_each(&mut self, payers: &[AccountId]) {
        for (payer, &payee) in payers.iter().zip(payers.iter().cycle().skip(1)) {
            let index = self.groups[payer.index()].client.add_payment(payee, 1);
            self.submit_payments(payer.index(), &[index]);
        }
    }

    /// Has `endorsers` endorse the next batch of [`BYZANTINE`], and shows nobody the result.
    fn propose_next_batch(
        &mut self,
        payments: &[(AccountId, u64)],
        endorsers: &[AccountId],
    ) -> Outcome<Arc<Bundle>> {
        let batch = self.create_batch(&self.checker.chains.cut().clone(), BYZANTINE, payments);
        let bundle = self.propose_bundle(BYZANTINE, vec![batch], endorsers);
        self.run_for(300)?;
        Ok(bundle)
    }

    fn get_certified_header(&self, bundle: &Bundle) -> CertifiedHeader {
        let certificate = self.create_certificate(bundle).expect("a quorum has endorsed");
        Head::new(&bundle.batches[0], &certificate, &bundle.build_tree(), 0).certified
    }

    fn reveal_certificate(&mut self, bundle: &Bundle, recipients: &[AccountId]) -> Outcome {
        let message = PeerMessage::Chain(ChainMessage::Certified(Box::new(
            self.get_certified_header(bundle),
        )));
        self.send_as_member(BYZANTINE, recipients, message);
        self.run_for(300)
    }

    /// Has every honest member endorse and apply the next batch of [`BYZANTINE`].
    fn certify_publicly(&mut self, payments: &[(AccountId, u64)]) -> Outcome {
        let honest_members: Vec<_> = self.iter_honest_members().collect();
        let bundle = self.propose_next_batch(payments, &honest_members)?;
        self.reveal_certificate(&bundle, &honest_members)
    }

    fn wait_for_settled_balance(&mut self, member: AccountId, expected: u64) -> Outcome {
        self.wait_for("a settled balance", |simulation| {
            simulation.ledger.view().get_account(member).settled == u128::from(expected)
        })
    }
}

#[test]
fn fault_free_network_delivers_every_detail_and_settles() -> Outcome {
    let mut simulation = start_network(create_config(4, 0))?;
    for (payer, payee) in [(0, 1), (1, 2), (1, 4), (3, 0)] {
        simulation.pay_and_wait(AccountId(payer), AccountId(payee))?;
    }
    simulation.finish()?;
    assert!(simulation.groups.iter().all(|group| group.client.feed.has_all_details()));
    assert_eq!(simulation.report.counts["payment received"], 3 + 4);
    Ok(())
}
