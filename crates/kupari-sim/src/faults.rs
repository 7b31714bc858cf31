//! Crash, network, clock, disk and ledger faults, kept within the fault model.

use kupari_types::ledger::{DAY_MS, Transaction};
use kupari_types::{AccountId, Digest};
use rand::RngExt;
use rand::seq::IndexedRandom;

use crate::client::AMOUNT_UNIT;
use crate::config::{Config, MAX_CLOCK_SKEW_MS};
use crate::disk::DiskImage;
use crate::host::HostId;
use crate::network::Partition;
use crate::report::Outcome;
use crate::simulation::{Event, Simulation};

const MAX_BACKUP_COUNT: usize = 4;
/// The offsets of a broken or falsified clock.
pub(crate) const CLOCK_ERRORS_MS: [i64; 4] =
    [-30 * DAY_MS as i64, -60_000, 60_000, 30 * DAY_MS as i64];

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum FaultKind {
    CrashNode,
    CrashMember,
    CrashNetwork,
    /// A node crashes in the step in which it signed, and may lose its member's disks with that.
    CrashAfterSignature,
    PauseNode,
    IsolateNode,
    /// A node reaches its siblings, but no other member.
    CutUplink,
    /// A node reaches the other members, but no sibling.
    CutSiblingLinks,
    PartitionMembers,
    PartitionNodes,
    SkewClock,
    /// One clock, a node's or the ledger's, is off by up to a month. It is the same one throughout a run.
    BreakClock,
    StallDisk,
    /// One node returns with an old or empty disk.
    LoseDisk,
    /// All nodes of a member return with old or empty disks.
    LoseAllDisks,
    /// The ledger stops, and it or its mirror returns old or empty.
    StopLedger,
    DisconnectLedger,
    Deposit,
    CloseAccount,
}

impl FaultKind {
    /// Kinds that appear twice are chosen twice as often.
    pub const ALL: &[Self] = &[
        Self::CrashNode,
        Self::CrashNode,
        Self::CrashMember,
        Self::CrashNetwork,
        Self::CrashAfterSignature,
        Self::PauseNode,
        Self::IsolateNode,
        Self::CutUplink,
        Self::CutSiblingLinks,
        Self::PartitionMembers,
        Self::PartitionNodes,
        Self::SkewClock,
        Self::BreakClock,
        Self::StallDisk,
        Self::LoseDisk,
        Self::LoseDisk,
        Self::LoseAllDisks,
        Self::StopLedger,
        Self::DisconnectLedger,
        Self::Deposit,
        Self::CloseAccount,
    ];
}

/// The end of a fault.
pub(crate) enum Repair {
    Restart(HostId),
    Resume(HostId),
    RemovePartition(u64),
    StartLedger,
    ReconnectLedger(HostId),
}

impl Simulation {
    pub fn inject_random_fault(&mut self) -> Outcome {
        if self.is_healed {
            return Ok(());
        }
        self.schedule_with_jitter(self.config.mean_fault_interval_ms, Event::InjectFault);
        let backed_up_host = self.rng.random_range(0..self.hosts.len());
        self.back_up_member(self.hosts[backed_up_host].member);
        if let Some(&kind) = self.config.fault_kinds.choose(&mut self.rng) {
            let host = self.choose_target();
            self.inject_fault(kind, host);
        }
        Ok(())
    }

    /// Returns a random host, biased toward leaders.
    fn choose_target(&mut self) -> HostId {
        let host = self.rng.random_range(0..self.hosts.len());
        let leader = self.find_leader(self.hosts[host].member);
        leader.filter(|_| self.rng.random_bool(0.4)).unwrap_or(host)
    }

    pub fn find_leader(&self, member: AccountId) -> Option<HostId> {
        let hosts = self.groups[member.index()].hosts.iter();
        let get_leadership =
            |&host: &HostId| Some((self.hosts[host].process.as_ref()?.leading_since_ms?, host));
        hosts.filter_map(get_leadership).max().map(|(_, host)| host)
    }

    fn choose_duration_ms(&mut self) -> u64 {
        let max_duration_ms = [30, 500, 2_000, 2_000, 6_000, 25_000].choose(&mut self.rng);
        self.rng.random_range(1..=*max_duration_ms.expect("the list is not empty"))
    }

    fn schedule_repair(&mut self, repair: Repair) {
        let delay_ms = self.choose_duration_ms();
        self.queue.schedule(delay_ms, Event::Repair(repair));
    }

    fn break_clock(&mut self) -> &'static str {
        let offset_ms = *CLOCK_ERRORS_MS.choose(&mut self.rng).expect("the list is not empty");
        if self.config.seed.is_multiple_of(5) {
            self.ledger.clock_offset_ms = offset_ms;
            "fault: wrong ledger clock"
        } else {
            // A member's first node usually leads.
            let hosts = Vec::from_iter(self.groups.iter().filter_map(|group| group.hosts.first()));
            let host = *hosts[self.config.seed as usize % hosts.len()];
            self.hosts[host].clock_offset_ms = offset_ms;
            "fault: wrong node clock"
        }
    }

    pub fn inject_fault(&mut self, kind: FaultKind, host: HostId) {
        let member = self.hosts[host].member;
        let siblings = self.groups[self.hosts[host].group].hosts.clone();
        // Faults that affect everybody are made rare, or the network would never run.
        let is_global_fault_due = self.rng.random_bool(0.6 / self.groups.len() as f64);
        tracing::info!(?kind, node = self.hosts[host].get_name(), "choosing a fault");
        let name = match kind {
            FaultKind::CrashNode => self.crash_and_restart(&[host], "fault: node crash"),
            FaultKind::CrashMember => self.crash_and_restart(&siblings, "fault: member crash"),
            FaultKind::CrashNetwork if is_global_fault_due => {
                for host in 0..self.hosts.len() {
                    self.crash_process(host);
                    self.schedule_with_jitter(500, Event::Repair(Repair::Restart(host)));
                }
                "fault: network crash"
            }
            FaultKind::PauseNode => {
                self.set_paused(host, true);
                self.schedule_repair(Repair::Resume(host));
                "fault: pause"
            }
            FaultKind::IsolateNode => self.add_random_partition(|_, other| other == host),
            FaultKind::CutUplink | FaultKind::CutSiblingLinks => {
                let is_exempt = |other| siblings.contains(&other) == (kind == FaultKind::CutUplink);
                let exempt_hosts =
                    (0..self.hosts.len()).filter(|&other| other != host && is_exempt(other));
                self.add_partition_except(exempt_hosts.collect(), |_, other| other == host)
            }
            FaultKind::PartitionMembers if is_global_fault_due => {
                let sides: Vec<bool> = self.groups.iter().map(|_| self.rng.random()).collect();
                self.add_random_partition(|simulation, host| sides[simulation.hosts[host].group])
            }
            FaultKind::PartitionNodes if is_global_fault_due => {
                self.add_random_partition(|simulation, _| simulation.rng.random())
            }
            FaultKind::SkewClock => {
                let limit_ms = MAX_CLOCK_SKEW_MS as i64;
                self.hosts[host].clock_offset_ms = self.rng.random_range(-limit_ms..=limit_ms);
                "fault: clock skew"
            }
            FaultKind::BreakClock => self.break_clock(),
            FaultKind::StallDisk => {
                let end_ms = self.queue.now_ms() + self.choose_duration_ms();
                self.hosts[host].disk_stalled_until_ms = end_ms.min(self.config.fault_phase_ms);
                "fault: disk stall"
            }
            FaultKind::LoseDisk if self.permit_disk_loss(host) => {
                self.lose_random_disks(&[host], "fault: disk loss")
            }
            FaultKind::LoseAllDisks if self.checker.permit_rollback(member) => {
                // A subset tests the pair whose sole writer alone is rolled back.
                let hosts = if self.rng.random_bool(0.7) { &siblings[..] } else { &[host] };
                self.lose_random_disks(hosts, "fault: member rollback")
            }
            FaultKind::StopLedger if is_global_fault_due => {
                self.ledger.is_down = true;
                self.restart_ledger();
                self.schedule_repair(Repair::StartLedger);
                "fault: ledger outage"
            }
            FaultKind::DisconnectLedger => {
                self.ledger.disconnected_hosts.insert(host);
                self.schedule_repair(Repair::ReconnectLedger(host));
                "fault: ledger link"
            }
            // An admitted member's wallet is empty until the issuer's credit executes.
            FaultKind::Deposit if self.ledger.view().get_account(member).wallet > 0 => {
                let amount = self.rng.random_range(1..50) * AMOUNT_UNIT;
                let id = Digest(self.rng.random());
                self.submit_as_member(member, Transaction::Deposit { id, amount });
                "deposit"
            }
            FaultKind::CloseAccount if is_global_fault_due => {
                self.submit_as_member(member, Transaction::CloseAccount);
                "account closing"
            }
            _ => return,
        };
        tracing::info!(name, "injected");
        self.report.increment(name);
    }

    /// A signature whose message is in flight while its signer forgets is the hardest case.
    pub fn inject_fault_after_signature(&mut self, host: HostId) {
        let kinds = &self.config.fault_kinds;
        let probability = 0.1 / self.groups.len() as f64;
        if !self.is_healed
            && kinds.contains(&FaultKind::CrashAfterSignature)
            && self.rng.random_bool(probability)
        {
            let candidates = [FaultKind::CrashMember, FaultKind::LoseDisk, FaultKind::LoseAllDisks];
            let kind = candidates.choose(&mut self.rng).filter(|kind| kinds.contains(kind));
            self.inject_fault(kind.copied().unwrap_or(FaultKind::CrashNode), host);
        }
    }

    fn crash_and_restart(&mut self, hosts: &[HostId], name: &'static str) -> &'static str {
        for &host in hosts {
            self.crash_process(host);
            self.schedule_repair(Repair::Restart(host));
        }
        name
    }

    fn add_random_partition(
        &mut self,
        is_inside: impl FnMut(&mut Self, HostId) -> bool,
    ) -> &'static str {
        self.add_partition_except(Vec::new(), is_inside)
    }

    fn add_partition_except(
        &mut self,
        exempt_hosts: Vec<HostId>,
        mut is_inside: impl FnMut(&mut Self, HostId) -> bool,
    ) -> &'static str {
        let direction = self.rng.random_range(0..4);
        let partition = Partition {
            is_inside: (0..self.hosts.len()).map(|host| is_inside(self, host)).collect(),
            exempt_hosts,
            blocks_inbound: direction != 0,
            blocks_outbound: direction != 1,
            is_detected: direction == 2,
        };
        let id = self.rng.random();
        self.network.partitions.insert(id, partition);
        self.schedule_link_refresh();
        self.schedule_repair(Repair::RemovePartition(id));
        if direction < 2 { "fault: one-way partition" } else { "fault: partition" }
    }

    /// Copies each disk of `member` as it is, without stopping its node.
    pub fn back_up_member(&mut self, member: AccountId) {
        for &host in &self.groups[member.index()].hosts {
            let host = &mut self.hosts[host];
            if host.backups.len() == MAX_BACKUP_COUNT {
                host.backups.remove(self.rng.random_range(0..MAX_BACKUP_COUNT));
            }
            host.backups.push(host.disk.durable.clone());
        }
    }

    /// Returns whether every write that `host` acknowledged is also on an intact disk.
    fn is_disk_redundant(&self, host_id: HostId) -> bool {
        let host = &self.hosts[host_id];
        let mut siblings = self.groups[host.group].hosts.iter().filter(|&&other| other != host_id);
        siblings.clone().count() > 0
            && siblings
                .all(|&it| !self.hosts[it].has_lost_writes && !self.hosts[it].is_history_partial)
            && self.is_register_shared(host_id)
    }

    /// Returns whether the disk of `host` may be lost. The member must then stay intact, unless its
    /// third node is unfilled and not excluded: that empty disk looks like a lost one.
    pub fn permit_disk_loss(&mut self, host: HostId) -> bool {
        let has_exclusion = |(survivor, unfilled): (HostId, HostId)| {
            let process = self.hosts[survivor].process.as_ref();
            process.and_then(|process| process.node.get_exclusion()).is_some_and(|exclusion| {
                exclusion.is_agreed && exclusion.replica == self.hosts[unfilled].replica
            })
        };
        self.is_disk_redundant(host)
            && (self.find_unfilled_sibling(host).is_none_or(has_exclusion)
                || self.checker.permit_rollback(self.hosts[host].member))
    }

    /// Returns whether `host` may crash. That is a rollback if one sibling is unfilled and the other
    /// has lost its disk, because only the exclusion in its memory shows that its log is complete.
    pub fn permit_crash(&mut self, host: HostId) -> bool {
        let member = self.hosts[host].member;
        let is_only_copy = (self.find_unfilled_sibling(host))
            .is_some_and(|(partner, _)| self.hosts[partner].has_lost_writes);
        !is_only_copy || !self.checker.is_intact(member) || self.checker.permit_rollback(member)
    }

    /// If `host_id` and one sibling of a trio have been voters, returns that sibling and the third node.
    fn find_unfilled_sibling(&self, host_id: HostId) -> Option<(HostId, HostId)> {
        let hosts = &self.groups[self.hosts[host_id].group].hosts;
        let was_voter = |&host: &HostId| self.hosts[host].voter_ballot > 0;
        let mut siblings = hosts.iter().copied().filter(|&host| host != host_id);
        let partner = siblings.clone().find(was_voter).filter(|_| was_voter(&host_id))?;
        Some((partner, siblings.find(|host| !was_voter(host))?))
    }

    fn lose_random_disks(&mut self, hosts: &[HostId], name: &'static str) -> &'static str {
        let uses_backups = self.rng.random_bool(0.7);
        for &host in hosts {
            let backup = self.hosts[host].backups.choose(&mut self.rng).filter(|_| uses_backups);
            self.replace_disk(host, backup.cloned().unwrap_or_default());
        }
        self.crash_and_restart(hosts, name)
    }

    /// Crashes `host` and gives it `image` as its disk.
    pub fn replace_disk(&mut self, host: HostId, image: DiskImage) {
        self.crash_process(host);
        let (entry_count, node) = (image.log.entries.len(), self.hosts[host].get_name());
        tracing::info!(
            node,
            snapshot_index = image.log.get_snapshot_index(),
            entry_count,
            "new disk"
        );
        self.hosts[host].disk.durable = image;
        self.hosts[host].has_lost_writes = true;
    }

    pub fn apply_repair(&mut self, repair: Repair) -> Outcome {
        match repair {
            Repair::Restart(host) => self.start_process(host)?,
            Repair::Resume(host) => self.set_paused(host, false),
            Repair::RemovePartition(id) => {
                self.network.partitions.remove(&id);
                self.schedule_link_refresh();
            }
            Repair::StartLedger => self.ledger.is_down = false,
            Repair::ReconnectLedger(host) => drop(self.ledger.disconnected_hosts.remove(&host)),
        }
        Ok(())
    }

    /// Ends every fault. Byzantine members stay Byzantine.
    pub fn heal(&mut self) -> Outcome {
        tracing::info!("healing");
        self.is_healed = true;
        self.ledger.clock_offset_ms = 0;
        let max_delay_ms = self.network.config.max_delay_ms;
        self.network.config = Config::create_fault_free(0, 1).network;
        self.network.config.max_delay_ms = max_delay_ms;
        self.network.partitions.clear();
        self.network.filter = None;
        self.ledger.is_down = false;
        self.ledger.disconnected_hosts.clear();
        self.schedule_link_refresh();
        for host in 0..self.hosts.len() {
            self.hosts[host].clock_offset_ms = 0;
            self.set_paused(host, false);
            self.start_process(host)?;
        }
        Ok(())
    }
}
