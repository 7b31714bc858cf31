//! Progress while as many members and nodes stay down as the design tolerates.

use kupari_protocol::api::PaymentStatus;
use kupari_types::AccountId;
use rand::seq::{IndexedRandom, SliceRandom};

use super::PROGRESS_TIMEOUT_MS;
use crate::host::HostId;
use crate::report::{Outcome, require};
use crate::simulation::Simulation;

impl Simulation {
    /// Heals only a quorum of members and requires each of them to pay. Then it stops one node of
    /// each, and requires them to pay again.
    pub fn check_degraded_progress(&mut self) -> Outcome {
        let mut members: Vec<_> =
            self.iter_honest_members().filter(|&member| self.checker.is_voting(member)).collect();
        members.shuffle(&mut self.rng);
        let live_count = self.config.members.len() - self.config.get_fault_tolerance();
        for member in members.split_off(live_count) {
            self.groups[member.index()]
                .hosts
                .clone()
                .into_iter()
                .for_each(|host| self.stop_host(host));
        }
        self.heal()?;
        self.fund_honest_members()?;
        self.pay_from_each(&members)?;

        self.wait_until(PROGRESS_TIMEOUT_MS, |simulation| {
            members.iter().try_for_each(|&member| simulation.check_nodes_agree(member))
        })?;
        for &member in &members {
            let hosts = &self.groups[member.index()].hosts;
            if let Some(&host) = hosts.choose(&mut self.rng).filter(|_| hosts.len() > 1) {
                self.stop_host(host);
            }
        }
        self.pay_from_each(&members)?;
        self.hosts.iter_mut().for_each(|host| host.is_stopped = false);
        Ok(())
    }

    fn stop_host(&mut self, host: HostId) {
        self.crash_process(host);
        self.hosts[host].is_stopped = true;
    }

    fn pay_from_each(&mut self, payers: &[AccountId]) -> Outcome {
        let payee = self.membership.config.ledger_payee();
        // A member that was rolled back may still need its ids from a stopped payee.
        let payers: Vec<_> =
            payers.iter().filter(|&&payer| self.checker.is_intact(payer)).collect();
        for payer in &payers {
            self.groups[payer.index()].client.add_payment(payee, 1);
        }
        self.wait_until(PROGRESS_TIMEOUT_MS, |simulation| {
            payers.iter().try_for_each(|payer| {
                let payment =
                    simulation.groups[payer.index()].client.payments.last().expect("added above");
                require!(
                    payment.get_saved_sequence().is_some()
                        || matches!(payment.status, Some(PaymentStatus::Failed(_))),
                    Progress,
                    "with only a quorum up, member {payer} has {payment:?}"
                );
                Ok(())
            })
        })
    }
}
