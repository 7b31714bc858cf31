//! A pair's witnesses, reduced to the one honest two-node member that any two quorums share.

use kupari_replication::{WitnessQuorum, WitnessRequest};
use kupari_types::ledger::WriterRecord;

use crate::cluster::Cluster;

const RESEND_MS: u64 = 250;

/// The quorum that the witnesses can give.
#[derive(Clone, Copy, Default, PartialEq)]
pub enum Availability {
    #[default]
    Complete,
    /// Only this node of the shared witness answers.
    Partial(usize),
    Unavailable,
}

enum Exchange {
    Request(WitnessRequest),
    Reply(WitnessQuorum),
}

#[derive(Default)]
pub struct Witnesses {
    pub availability: Availability,
    /// The promised ballot and the record on each node of the shared witness.
    copies: [(u64, WriterRecord); 2],
    /// Each has its arrival time and the calling node.
    in_flight: Vec<(u64, usize, Exchange)>,
}

impl Witnesses {
    pub fn get_highest_record(&self) -> WriterRecord {
        self.copies[0].1.max(self.copies[1].1)
    }

    pub fn answer_request(&mut self, request: WitnessRequest) -> Option<WitnessQuorum> {
        let copies = match self.availability {
            Availability::Complete => &mut self.copies[..],
            Availability::Partial(index) => &mut self.copies[index..=index],
            Availability::Unavailable => return None,
        };
        let (mut promised, mut record) = match request {
            WitnessRequest::Prepare(ballot) => (ballot, WriterRecord::default()),
            WitnessRequest::Store(record) => (record.ballot, record),
        };
        for copy in &*copies {
            (promised, record) = (promised.max(copy.0), record.max(copy.1));
        }
        copies.fill((promised, record));
        Some(WitnessQuorum {
            request,
            committee_version: 0,
            is_complete: copies.len() == 2,
            promised,
            record,
        })
    }
}

impl Cluster {
    pub fn has_uplink(&self, node: usize) -> bool {
        let replica = self.get_replica(node);
        (replica.is_standby() || replica.get_leading_term().is_some())
            && !self.nodes[node].is_uplink_cut
            && self.witnesses.availability != Availability::Unavailable
    }

    /// Sends the running `node`'s request if it is new or due again.
    pub fn call_witnesses(&mut self, node: usize) {
        let Some(request) = self.get_replica(node).get_witness_request() else { return };
        let (now_ms, has_uplink) = (self.now_ms, self.has_uplink(node));
        let sent = &mut self.get_process(node).sent_request;
        if has_uplink && sent.is_none_or(|(last, due_ms)| last != request || due_ms <= now_ms) {
            *sent = Some((request, now_ms + RESEND_MS));
            for arrival_ms in self.draw_arrival_times() {
                self.witnesses.in_flight.push((arrival_ms, node, Exchange::Request(request)));
            }
        }
    }

    pub fn deliver_witness_exchanges(&mut self) {
        let in_flight = &mut self.witnesses.in_flight;
        let arrivals: Vec<_> =
            in_flight.extract_if(.., |(arrival_ms, ..)| *arrival_ms <= self.now_ms).collect();
        for (_, node, exchange) in arrivals {
            match exchange {
                Exchange::Request(request) => {
                    let Some(quorum) = self.witnesses.answer_request(request) else { continue };
                    for arrival_ms in self.draw_arrival_times() {
                        self.witnesses.in_flight.push((arrival_ms, node, Exchange::Reply(quorum)));
                    }
                }
                Exchange::Reply(quorum) if self.iter_running().any(|running| running == node) => {
                    let now = self.get_time(node);
                    self.get_process(node).replica.handle_witness_quorum(now, quorum);
                    self.get_process(node).has_input = true;
                }
                Exchange::Reply(_) => {}
            }
        }
    }
}
