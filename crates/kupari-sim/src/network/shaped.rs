//! Puts links with distance, bandwidth and loss under the peer messages of a run with faults.

use kupari_protocol::{Input, PeerMessage};
use kupari_types::encoding::get_encoded_size;
use rand::RngExt;

use crate::host::{HostId, ProcessId};
use crate::links::{LinkOutput, Links};
use crate::report::{Outcome, require};
use crate::simulation::{Event, Simulation};

const DRAIN_TIMEOUT_MS: u64 = 5_000;
/// Not a divisor of a second, so that periodic messages are not in the queues at every sample.
const DRAIN_SAMPLE_INTERVAL_MS: u64 = 70;

#[derive(Clone, PartialEq)]
pub(crate) struct Envelope {
    pub(super) receiver: ProcessId,
    pub(super) message: PeerMessage,
    /// What a Byzantine sender adds.
    pub(super) delay_ms: u64,
}

impl Simulation {
    pub fn create_shaped_links(&mut self) {
        let host_members: Vec<_> = self.hosts.iter().map(|host| host.member.index()).collect();
        self.network.shaped_links = self
            .config
            .shape
            .clone()
            .map(|shape| Links::new(shape, &host_members, self.rng.random()));
    }

    /// Returns the next event up to `end_ms`, and brings the links to its time.
    pub fn pop_event(&mut self, end_ms: u64) -> Option<Event> {
        while let Some(links) = &mut self.network.shaped_links
            && let Some(output) = links.poll_output(self.queue.get_next_ms().min(end_ms))
        {
            self.queue
                .schedule(links.now_ms() - self.queue.now_ms(), Event::LinkOutput(output.into()));
        }
        self.queue.pop_until(end_ms)
    }

    pub(super) fn send_envelope(&mut self, sender: HostId, envelope: Envelope) {
        let Some(links) = &mut self.network.shaped_links else {
            return self.transmit_envelope(sender, envelope);
        };
        let (receiver, message) = (envelope.receiver.host, &envelope.message);
        if !links.is_connected(sender, receiver) {
            links.connect_hosts(sender, receiver);
        }
        links.send_message(
            [sender, receiver],
            message.get_traffic(),
            get_encoded_size(message),
            envelope,
        );
    }

    fn transmit_envelope(&mut self, sender: HostId, envelope: Envelope) {
        let (from, Envelope { receiver, message, delay_ms }) =
            (self.hosts[sender].member, envelope);
        self.transmit(sender, receiver, delay_ms, || Input::PeerMessage {
            from,
            message: message.clone(),
        });
    }

    pub fn handle_link_output(&mut self, output: LinkOutput<Envelope>) {
        match output {
            LinkOutput::Message { from, payload, .. } => self.transmit_envelope(from, payload),
            LinkOutput::RoundTrips { host, round_trips_ms } => {
                let Some(process) = &self.hosts[host].process else { return };
                let by_peer = round_trips_ms.into_iter().filter_map(|(remote, round_trip_ms)| {
                    let peer = self.hosts[remote].member;
                    (process.links.peers.get(&peer)?.0.host == remote)
                        .then_some((peer, round_trip_ms))
                });
                self.deliver_input(process.id, Input::RoundTrips(by_peer.collect()));
            }
            LinkOutput::Reconnected([first, second]) => {
                for (local, remote) in [(first, second), (second, first)] {
                    let member = self.hosts[remote].member;
                    if let Some(process) = &self.hosts[local].process
                        && process.links.peers.get(&member).is_some_and(|(id, _)| id.host == remote)
                    {
                        self.deliver_input(
                            process.id,
                            Input::PeerLink { member, is_connected: true },
                        );
                    }
                }
            }
        }
    }

    /// Stops the Byzantine members, whose floods can exceed a thin link for as long as they last. Then
    /// checks that the send queues of each honest host are empty at some time in the next 5 s.
    pub fn check_backlogs_drain(&mut self) -> Outcome {
        if self.network.shaped_links.is_none() {
            return Ok(());
        }
        self.report.increment("uneven network");
        let (mut hosts, byzantine_hosts): (Vec<HostId>, Vec<HostId>) = (0..self.hosts.len())
            .partition(|&host| self.checker.is_honest(self.hosts[host].member));
        for byzantine_host in byzantine_hosts {
            self.crash_process(byzantine_host);
            // This discards the replies that it has requested.
            let links = self.network.shaped_links.as_mut().expect("checked above");
            hosts.iter().for_each(|&host| links.disconnect_hosts(host, byzantine_host));
        }
        for _ in 0..DRAIN_TIMEOUT_MS / DRAIN_SAMPLE_INTERVAL_MS {
            self.run_for(DRAIN_SAMPLE_INTERVAL_MS)?;
            let links = self.network.shaped_links.as_ref().expect("checked above");
            hosts.retain(|&host| links.count_backlog_bytes(host) > 0);
            if hosts.is_empty() {
                break;
            }
        }
        require!(hosts.is_empty(), Backlog, "the send queues of hosts {hosts:?} do not drain");
        Ok(())
    }
}
