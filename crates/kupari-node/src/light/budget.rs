//! Limits the time that all light nodes of a gateway cost it, and the members to which it forwards.
//!
//! Each connection has at most one message waiting, and they pass in order of arrival. So a light node gets the whole
//! budget while the others are idle, and an equal number of turns when they flood.

use std::time::Duration;

use kupari_protocol::message::LightMessage;
use tokio::sync::Mutex;
use tokio::time::{Instant, sleep_until};

/// The budget is this fraction of one thread.
const TIME_DIVISOR: u32 = 4;
/// How far the charged time may run ahead of the clock.
const BURST_TIME: Duration = Duration::from_millis(40);
pub(super) const HANDSHAKE_COST: Duration = Duration::from_micros(200);
/// Sending one message to a member, and passing on its answer.
const FORWARDING_COST: Duration = Duration::from_micros(20);
const SIGNATURE_COST: Duration = Duration::from_micros(60);
/// The gateway visits every payer, unless it has answered the account lately.
const STATUS_COST: Duration = Duration::from_micros(400);
const PAIRING_COST: Duration = Duration::from_millis(2);
/// For each recipient. It limits the forwarded bytes to 10 MB/s.
const BYTE_COST: Duration = Duration::from_nanos(25);

/// Returns the time that `message`, of `byte_count` bytes, takes.
pub(super) fn estimate_cost(message: &LightMessage, byte_count: usize) -> Duration {
    let (own_cost, recipient_count) = match message {
        LightMessage::StatusQuery { .. } => (STATUS_COST, 1),
        LightMessage::ShowCertificate(_) => (PAIRING_COST, 1),
        LightMessage::Submit { archives, .. } => (SIGNATURE_COST, archives.len() + 1),
        LightMessage::Store { archives, .. } => (Duration::ZERO, archives.len().max(1)),
        _ => (FORWARDING_COST, 1),
    };
    own_cost + (FORWARDING_COST + BYTE_COST * byte_count as u32) * recipient_count as u32
}

/// Holds the time until which the budget is used up. The lock is fair.
pub(super) struct GatewayBudget(Mutex<Instant>);

impl GatewayBudget {
    pub fn new() -> Self {
        Self(Mutex::new(Instant::now()))
    }

    /// Waits until the earlier callers' work is paid for, and then charges `cost`.
    pub async fn wait_for_turn(&self, cost: Duration) {
        let mut used_until = self.0.lock().await;
        if *used_until > Instant::now() + BURST_TIME {
            // Half of the burst then passes without a timer.
            sleep_until(*used_until - BURST_TIME / 2).await;
        }
        *used_until = (*used_until).max(Instant::now()) + cost * TIME_DIVISOR;
    }
}

#[cfg(test)]
mod tests {
    use std::sync::Arc;
    use std::sync::atomic::{AtomicU32, Ordering};

    use tokio::task::JoinSet;

    use super::*;

    #[tokio::test]
    async fn flooders_share_the_budget_and_delay_another_caller_by_one_turn_each() {
        const FLOODER_COUNT: u32 = 4;
        let (budget, turn_count) = (Arc::new(GatewayBudget::new()), Arc::new(AtomicU32::new(0)));
        let (start, mut flooders) = (Instant::now(), JoinSet::new());
        for _ in 0..FLOODER_COUNT {
            let (budget, turn_count) = (budget.clone(), turn_count.clone());
            flooders.spawn(async move {
                loop {
                    budget.wait_for_turn(PAIRING_COST).await;
                    turn_count.fetch_add(1, Ordering::Relaxed);
                }
            });
        }
        tokio::time::sleep(2 * BURST_TIME).await;
        let earlier_count = turn_count.load(Ordering::Relaxed);
        budget.wait_for_turn(Duration::ZERO).await;
        let count = turn_count.load(Ordering::Relaxed);
        assert!(count <= earlier_count + FLOODER_COUNT);
        assert!(
            PAIRING_COST * TIME_DIVISOR * count.saturating_sub(1) <= start.elapsed() + BURST_TIME
        );
    }
}
