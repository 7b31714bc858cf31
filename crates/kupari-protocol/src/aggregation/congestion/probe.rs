//! Measures whether packets wait in a queue near this member.
//!
//! A late bundle does not say where it was delayed, and a stall of one machine delays several. So it only
//! starts a probe: echo requests to different near peers, spread over several ticks of the aggregator. They
//! cross no long link. Most replies are late only if the member's own link, or most links of its site, have
//! a standing queue. The first few timely replies end the probe, so a false suspicion costs little.

use kupari_types::AccountId;
use rand::RngExt;
use rand::seq::SliceRandom;

use crate::aggregation::topology::Topology;
use crate::message::AggregationMessage;
use crate::step::Step;
use crate::tuning::get_switch;

const ECHO_COUNT: usize = 18;
const ECHO_INTERVAL_MS: u64 = 17;

struct Echo {
    peer: AccountId,
    /// Until then the reply is timely.
    due_ms: u64,
    is_timely: bool,
}

pub(super) struct QueueProbe {
    nonce: u64,
    /// The peers of the remaining echoes.
    peers: Vec<AccountId>,
    echoes: Vec<Echo>,
    next_echo_ms: u64,
    trace: Vec<i64>,
}

impl QueueProbe {
    pub fn new(step: &mut Step, topology: &Topology) -> Self {
        let mut near = topology.list_neighbors(step.list_reachable_peers());
        near.shuffle(&mut step.rng);
        let peers = near.into_iter().cycle().take(ECHO_COUNT).collect();
        Self { nonce: step.rng.random(), peers, echoes: Vec::new(), next_echo_ms: 0, trace: Vec::new() }
    }

    pub fn handle_reply(&mut self, now_ms: u64, peer: AccountId, nonce: u64) {
        let index = usize::try_from(nonce.wrapping_sub(self.nonce)).ok();
        if let Some(echo) = index.and_then(|index| self.echoes.get_mut(index)) {
            self.trace.push(now_ms as i64 - echo.due_ms as i64 + get_switch!("F_DELAY", 20) as i64);
            echo.is_timely |= echo.peer == peer && now_ms < echo.due_ms;
        }
    }

    /// Sends the next echo if it is due. Returns whether there is a queue, once that is decided.
    pub fn advance(&mut self, step: &mut Step, topology: &Topology) -> Option<bool> {
        let min_late_count = get_switch!("F_LATE", 12) as usize;
        let timely_count = self.echoes.iter().filter(|echo| echo.is_timely).count();
        let is_late = |echo: &&Echo| !echo.is_timely && step.poll_deadline(echo.due_ms);
        let late_count = self.echoes.iter().filter(is_late).count();
        let possible_count = self.echoes.len() + self.peers.len() - timely_count;
        if late_count >= min_late_count || possible_count < min_late_count {
            tracing::debug!(late_count, timely_count, delays = ?self.trace, "probed the queues");
            return Some(late_count >= min_late_count);
        }
        if step.poll_deadline(self.next_echo_ms)
            && let Some(peer) = self.peers.pop()
        {
            let nonce = self.nonce.wrapping_add(self.echoes.len() as u64);
            step.send(peer, AggregationMessage::Echo(nonce));
            let round_trip_ms = u64::from(topology.get_base_round_trip_ms(peer));
            let due_ms = step.schedule(round_trip_ms * 9 / 8 + get_switch!("F_DELAY", 20));
            self.echoes.push(Echo { peer, due_ms, is_timely: false });
            self.next_echo_ms = step.schedule(ECHO_INTERVAL_MS);
        }
        None
    }
}
