//! Nodes that change between releases with different format versions.

use kupari_types::AccountId;
use kupari_types::ledger::{ACTIVATION_BLOCK_COUNT, FormatVersion};

use super::{create_config, start_network};
use crate::host::HostId;
use crate::report::Outcome;
use crate::simulation::Simulation;

const TRIO: AccountId = AccountId(1);

impl Simulation {
    fn restart_with_version(&mut self, host: HostId, version: FormatVersion) -> Outcome {
        self.crash_process(host);
        self.config.tuning.newest_format_version = version;
        self.start_process(host)?;
        self.pay_and_wait(self.hosts[host].member, AccountId(0))?;
        self.wait_for("a voter", |simulation| {
            let process = simulation.hosts[host].process.as_ref();
            process.is_some_and(|process| process.node.get_status().replication.is_voter)
        })
    }

    fn wait_for_announcement(&mut self, member: AccountId, version: FormatVersion) -> Outcome {
        self.wait_for("an announcement", |simulation| {
            simulation.ledger.view().governance.upgrade.get_member_version(member) == version
        })
    }

    fn run_blocks(&mut self, block_count: u64) -> Outcome {
        self.run_for(block_count * self.config.parameters.block_interval_ms)
    }

    fn get_active_version(&self) -> FormatVersion {
        self.ledger.view().governance.upgrade.active_version
    }
}

/// Returns a network in which only the last node of [`TRIO`] lacks version 9, and that node.
fn upgrade_all_but_one_node(closing_window_blocks: u64) -> Outcome<(Simulation, HostId)> {
    let mut config = create_config(4, 0);
    config.members[TRIO.index()].node_count = 3;
    config.parameters.closing_window_blocks = closing_window_blocks;
    config.first_active_version = 8;
    let mut simulation = start_network(config)?;
    simulation.ledger.server.set_supported_version(8);
    simulation.wait_for_announcement(TRIO, 9)?;
    let host = simulation.get_hosts(TRIO)[2];
    simulation.restart_with_version(host, 8)?;
    simulation.wait_for_announcement(TRIO, 8)?;
    simulation.ledger.server.set_supported_version(9);
    Ok((simulation, host))
}

#[test]
fn version_waits_for_the_last_node_even_across_a_failover() -> Outcome {
    let (mut simulation, old_host) = upgrade_all_but_one_node(1_000)?;
    for host in simulation.get_hosts(TRIO).into_iter().filter(|&host| host != old_host) {
        simulation.restart_with_version(host, 9)?;
    }
    simulation.crash_process(old_host);
    simulation.run_blocks(2 * ACTIVATION_BLOCK_COUNT)?;
    assert_eq!(simulation.get_active_version(), 8);
    simulation.restart_with_version(old_host, 9)?;
    simulation.wait_for("the activation on every node", |simulation| {
        let mut processes = simulation.hosts.iter().filter_map(|host| host.process.as_ref());
        processes.all(|process| process.node.get_active_version() == 9)
    })?;
    simulation.pay_and_wait(TRIO, AccountId(0))?;
    simulation.finish()
}

#[test]
fn node_without_the_active_version_stops_even_if_only_its_siblings_tell_it() -> Outcome {
    let (mut simulation, old_host) = upgrade_all_but_one_node(60)?;
    simulation.ledger.disconnected_hosts = [old_host].into_iter().collect();
    let error = simulation.run_blocks(70).unwrap_err().to_string();
    assert!(
        error.contains("uses format version 9, but this program supports at most 8"),
        "{error}"
    );
    Ok(())
}
