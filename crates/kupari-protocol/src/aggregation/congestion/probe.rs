//! Measures whether packets wait in a queue near this member.
//!
//! A late bundle does not say where it was delayed, and one stall of a machine delays several. So it only
//! starts a probe: echo requests to different peers of the same site, spread over several bundles. Two
//! thirds of the replies are late only if the member's own link, or most links of its site, have a standing queue.
//! A third of the peers seldom achieve that by answering late. The first few timely replies end the probe, so a
//! false suspicion costs little.

use kupari_types::AccountId;
use rand::RngExt;
use rand::seq::SliceRandom;

use crate::aggregation::topology::Topology;
use crate::message::AggregationMessage;
use crate::step::Step;

const ECHO_COUNT: usize = 18;
const MIN_LATE_COUNT: usize = 12;
/// Not a divisor of the usual intervals between bundles, so the echoes meet every phase of one.
const ECHO_INTERVAL_MS: u64 = 17;
/// The least delay of a late reply. The queue of a full link is two to four times as long.
const MIN_DELAY_MS: u64 = 20;
/// If the node sends its echoes this much too late on average, it lacks a core and not bandwidth.
const MAX_MEAN_STALL_MS: u64 = MIN_DELAY_MS / 2;

struct Echo {
    peer: AccountId,
    /// Until then the reply is timely.
    due_ms: u64,
    is_timely: bool,
}

pub(super) struct QueueProbe {
    /// The nonce of the first echo. Each further one has the next number.
    nonce: u64,
    /// The peers of the remaining echoes.
    peers: Vec<AccountId>,
    echoes: Vec<Echo>,
    next_echo_ms: u64,
    /// The sum of the times by which the echoes left too late.
    stall_ms: u64,
}

impl QueueProbe {
    pub fn new(step: &mut Step, topology: &Topology) -> Self {
        let mut neighbors = topology.list_current_neighbors(step.list_reachable_peers());
        neighbors.shuffle(&mut step.rng);
        let peers = neighbors.into_iter().cycle().take(ECHO_COUNT).collect();
        let (nonce, next_echo_ms) = (step.rng.random(), step.now_ms());
        Self { nonce, peers, echoes: Vec::new(), next_echo_ms, stall_ms: 0 }
    }

    pub fn handle_reply(&mut self, now_ms: u64, peer: AccountId, nonce: u64) {
        let index = usize::try_from(nonce.wrapping_sub(self.nonce)).ok();
        if let Some(echo) = index.and_then(|index| self.echoes.get_mut(index)) {
            echo.is_timely |= echo.peer == peer && now_ms < echo.due_ms;
        }
    }

    /// Sends the next echo if it is due. Returns whether there is a queue, once that is decided.
    pub fn advance(&mut self, step: &mut Step, topology: &Topology) -> Option<bool> {
        let timely_count = self.echoes.iter().filter(|echo| echo.is_timely).count();
        let is_late = |echo: &&Echo| !echo.is_timely && step.poll_deadline(echo.due_ms);
        let late_count = self.echoes.iter().filter(is_late).count();
        if late_count >= MIN_LATE_COUNT {
            tracing::debug!(timely_count, self.stall_ms, "most echoes are late");
            return Some(self.stall_ms <= MAX_MEAN_STALL_MS * self.echoes.len() as u64);
        } else if self.echoes.len() + self.peers.len() - timely_count < MIN_LATE_COUNT {
            return Some(false);
        }
        if !self.peers.is_empty()
            && step.poll_deadline(self.next_echo_ms)
            && let Some(peer) = self.peers.pop()
        {
            let nonce = self.nonce.wrapping_add(self.echoes.len() as u64);
            step.send(peer, AggregationMessage::Echo(nonce));
            // A long path has more jitter.
            let round_trip_ms = u64::from(topology.get_base_round_trip_ms(peer)) * 9 / 8;
            let due_ms = step.schedule(round_trip_ms + MIN_DELAY_MS);
            self.echoes.push(Echo { peer, due_ms, is_timely: false });
            self.stall_ms += step.now_ms() - self.next_echo_ms;
            self.next_echo_ms = step.schedule(ECHO_INTERVAL_MS);
        }
        None
    }
}

#[cfg(test)]
mod tests {
    use kupari_types::testing::TestNetwork;

    use super::*;
    use crate::{Effect, PeerMessage};

    /// Returns the verdict and the number of echoes, if the node runs every `step_ms`.
    fn run_probe(step_ms: u64, get_delay_ms: fn(AccountId) -> u64) -> (bool, usize) {
        let mut step = Step::from_test_network(&TestNetwork::new(ECHO_COUNT + 4, 0));
        let mut topology = Topology::new(ECHO_COUNT + 4);
        for peer in (1..ECHO_COUNT + 4).map(|index| AccountId(index as u32)) {
            step.peers.set_connected(peer, true);
            topology.set_round_trip(peer, if peer.index() <= ECHO_COUNT { 2 } else { 80 });
        }
        let (mut probe, mut replies) =
            (QueueProbe::new(&mut step, &topology), Vec::<(u64, _, _)>::new());
        loop {
            let now_ms = step.now_ms();
            for &(_, peer, nonce) in replies.iter().filter(|(arrival_ms, ..)| *arrival_ms <= now_ms)
            {
                probe.handle_reply(now_ms, peer, nonce);
            }
            if let Some(has_queue) = probe.advance(&mut step, &topology) {
                return (has_queue, replies.len());
            }
            for effect in step.effects.drain(..) {
                if let Effect::SendPeer { to, message: PeerMessage::Aggregation(message) } = effect
                    && let AggregationMessage::Echo(nonce) = message
                {
                    assert!(to.index() <= ECHO_COUNT, "{to:?} is in another site");
                    replies.push((now_ms + get_delay_ms(to), to, nonce));
                }
            }
            step.now.monotonic_ms += step_ms;
        }
    }

    #[test]
    fn only_a_standing_queue_counts_and_a_clear_link_needs_few_echoes() {
        assert_eq!(run_probe(1, |_| 10), (false, 7));
        assert!(run_probe(1, |_| 50).0);
        assert!(!run_probe(1, |peer| if peer.0 % 2 == 0 { 5_000 } else { 2 }).0, "silent peers");
        assert!(!run_probe(50, |_| 2).0, "a node that lacks a core");
    }
}
