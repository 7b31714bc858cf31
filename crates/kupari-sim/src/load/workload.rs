//! The payments of a load simulation, and their finality.

use std::collections::BTreeMap;
use std::fmt;

use kupari_protocol::api::PaymentRequest;
use kupari_types::{AccountId, Remittance};
use rand::distr::weighted::WeightedIndex;
use rand::seq::SliceRandom;
use rand::{RngExt, SeedableRng};

use crate::SimulationRng;

pub(crate) struct Payment {
    pub payer: usize,
    pub payee: usize,
    pub scheduled_ms: u64,
    /// When the payee's client got the event.
    received_ms: Option<u64>,
}

/// Percentiles of the time from a payment's submission to its event at the payee. An unfinished
/// payment counts with its age.
#[derive(Clone, Copy, Debug)]
pub(crate) struct Finality {
    pub p50_ms: u64,
    pub p99_ms: u64,
    pub max_ms: u64,
    pub payment_count: usize,
    pub unfinished_count: usize,
}

/// Payers and payees follow Zipf's law, as in the `uneven` workload of `kupari bench`.
pub(super) struct Workload {
    /// A payment's id is its index.
    payments: Vec<Payment>,
    ranks: WeightedIndex<f64>,
    payers_by_rank: Vec<usize>,
    pub payees_by_rank: Vec<usize>,
    /// In thousandths of a payment.
    due_count: u64,
    rng: SimulationRng,
}

fn create_ranks(member_count: usize) -> WeightedIndex<f64> {
    WeightedIndex::new((1..=member_count).map(|rank| 1.0 / rank as f64))
        .expect("member_count is positive")
}

impl Workload {
    pub fn new(member_count: usize, seed: u64) -> Self {
        let mut rng = SimulationRng::seed_from_u64(seed);
        let mut payees_by_rank: Vec<usize> = (0..member_count).collect();
        payees_by_rank.shuffle(&mut rng);
        let (ranks, payers_by_rank) = (create_ranks(member_count), (0..member_count).collect());
        Self { payments: Vec::new(), ranks, payers_by_rank, payees_by_rank, due_count: 0, rng }
    }

    /// Creates no further payment from or to `members`.
    pub fn exclude_members(&mut self, members: impl Iterator<Item = usize>) {
        for member in members {
            self.payers_by_rank.retain(|&payer| payer != member);
            self.payees_by_rank.retain(|&payee| payee != member);
        }
        self.ranks = create_ranks(self.payers_by_rank.len());
    }

    /// Returns the highest p99 of any payer in any window of `window_ms` from `start_ms`, and that payer.
    pub fn find_worst_payer_window(
        &self,
        now_ms: u64,
        start_ms: u64,
        window_ms: u64,
    ) -> (u64, usize) {
        let mut times_ms = BTreeMap::<_, Vec<_>>::new();
        for payment in &self.payments {
            let window = payment.scheduled_ms.saturating_sub(start_ms) / window_ms;
            let time_ms = payment.received_ms.unwrap_or(now_ms) - payment.scheduled_ms;
            times_ms.entry((payment.payer, window)).or_default().push(time_ms);
        }
        let compute_p99 = |((payer, _), mut times_ms): ((usize, u64), Vec<u64>)| {
            times_ms.sort_unstable();
            (times_ms[(times_ms.len() * 99).div_ceil(100) - 1], payer)
        };
        times_ms.into_iter().map(compute_p99).max().unwrap_or_default()
    }

    /// Returns, by payer, the payments of `duration_ms` at `rate` per second.
    pub fn create_payments(
        &mut self,
        now_ms: u64,
        duration_ms: u64,
        rate: u64,
    ) -> BTreeMap<usize, Vec<PaymentRequest>> {
        let mut requests = BTreeMap::<_, Vec<_>>::new();
        self.due_count += rate * duration_ms;
        while self.due_count >= 1_000 {
            let payer = self.payers_by_rank[self.rng.sample(&self.ranks)];
            let payee = self.payees_by_rank[self.rng.sample(&self.ranks)];
            if payer == payee {
                continue;
            }
            self.due_count -= 1_000;
            let id = format!("{:016}", self.payments.len());
            requests.entry(payer).or_default().push(PaymentRequest {
                remittance: Remittance::new(id.clone(), id),
                payee: AccountId(payee as u32),
                amount: self.rng.random_range(100..8_000),
                options: Default::default(),
            });
            self.payments.push(Payment { payer, payee, scheduled_ms: now_ms, received_ms: None });
        }
        requests
    }

    pub fn record_event(&mut self, now_ms: u64, remittance: &Remittance) {
        let index: usize = remittance.id.parse().expect("every id is an index");
        let Payment { payer, payee, scheduled_ms, received_ms } = &mut self.payments[index];
        let finality_ms = *received_ms.get_or_insert(now_ms) - *scheduled_ms;
        if finality_ms >= 1_000 {
            tracing::debug!(payer, payee, scheduled_ms, finality_ms, "received a slow payment");
        }
    }

    pub fn compute_finality(
        &self,
        now_ms: u64,
        is_selected: impl Fn(&Payment) -> bool,
    ) -> Finality {
        let selected = || self.payments.iter().filter(|payment| is_selected(payment));
        let mut times_ms: Vec<u64> = selected()
            .map(|payment| payment.received_ms.unwrap_or(now_ms) - payment.scheduled_ms)
            .collect();
        times_ms.sort_unstable();
        let [p50_ms, p99_ms, max_ms] = [50, 99, 100].map(|percent| {
            let rank = (times_ms.len() * percent).div_ceil(100);
            rank.checked_sub(1).map_or(0, |index| times_ms[index])
        });
        let unfinished_count = selected().filter(|payment| payment.received_ms.is_none()).count();
        Finality { p50_ms, p99_ms, max_ms, payment_count: times_ms.len(), unfinished_count }
    }
}

impl fmt::Display for Finality {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        let Self { p50_ms, p99_ms, max_ms, payment_count, unfinished_count } = self;
        write!(
            formatter,
            "p50 {p50_ms} ms, p99 {p99_ms} ms, max {max_ms} ms, {unfinished_count} of {payment_count} unfinished"
        )
    }
}
