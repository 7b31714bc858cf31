//! The payments that a benchmark offers, and the seeded generators of them.

use std::borrow::Cow;
use std::time::Duration;

use anyhow::ensure;
use borsh::{BorshDeserialize, BorshSerialize};
use rand::rngs::Xoshiro256PlusPlus;
use rand::seq::{SliceRandom, index};
use rand::{RngExt, SeedableRng};
use rand_distr::{Distribution, LogNormal, Zipf};

/// The longest reference of a workload.
pub(crate) const MAX_REFERENCE_BYTES: usize = 140;
/// The largest number of payments in a workload. Each takes about 130 bytes of memory in a run.
pub const MAX_PAYMENT_COUNT: usize = 400_000_000;

const MEDIAN_AMOUNT: f64 = 2_000.0;
const GENERATED_REFERENCE_BYTES: usize = 16;
const BURST_FACTOR: u64 = 10;
const BURST_DURATION_US: u64 = 2_000_000;
const BURST_PERIOD_US: u64 = 20_000_000;
const PARTNER_COUNT: usize = 8;
const MEMBER_PARTNER_COUNT: usize = 2;
const MAX_CHAIN_LEG_COUNT: usize = 6;
const CHAIN_LEG_INTERVAL_US: u64 = 10_000;

/// One payment of a workload. Members are indexes.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct ScheduledPayment {
    /// When to submit the payment, in microseconds from the start of the run.
    pub offset_us: u64,
    /// The paying member.
    pub payer: u16,
    /// The receiving member.
    pub payee: u16,
    /// Minor units.
    pub amount: u64,
}

/// Payments sorted by offset. A payment is identified by its index.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Workload {
    pub(crate) payments: Vec<ScheduledPayment>,
    pub(crate) references: References,
}

/// The references of all payments, without an allocation for each.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub(crate) enum References {
    /// Derived from the payment's index, and padded to `byte_count`.
    Generated { byte_count: usize },
    /// Reference `i` is `text[boundaries[i]..boundaries[i + 1]]`.
    Listed { text: String, boundaries: Vec<usize> },
}

/// The shape of a generated workload. Arrivals are Poisson and amounts are lognormal in all.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, clap::ValueEnum)]
pub enum WorkloadKind {
    /// Payers and payees follow Zipf's law. Member 0 is the busiest payer.
    #[default]
    Uneven,
    /// Every pair of members is equally likely.
    Uniform,
    /// Uneven, and member 0 sends half of the payments.
    DominantPayer,
    /// Uneven, and member 0 receives half of the payments.
    DominantPayee,
    /// Uneven, with 10 times the rate for 2 s of every 20 s.
    Bursts,
    /// Each amount goes around a cycle of up to 6 members. Meant for thin deposits.
    Chains,
    /// Uneven, with 140-byte references.
    LongReferences,
    /// Light accounts send half of the payments, each to its 8 repeat partners, of which 2 are members. Members
    /// send the others, and half of those to their partners.
    Partners,
}

/// The parameters of a generated workload.
#[derive(Clone, Copy, Debug)]
pub struct WorkloadOptions {
    /// The shape.
    pub kind: WorkloadKind,
    /// Payments per second, not counting bursts.
    pub rate: u32,
    /// The time over which payments are submitted.
    pub duration: Duration,
    /// Equal seeds give equal workloads.
    pub seed: u64,
}

impl WorkloadOptions {
    /// Returns the options of an uneven workload with seed 0.
    pub fn new(rate: u32, duration: Duration) -> Self {
        Self { kind: WorkloadKind::default(), rate, duration, seed: 0 }
    }
}

impl Workload {
    /// Generates payments of at most `max_amount` among `member_count` members.
    pub fn generate(
        options: &WorkloadOptions,
        member_count: usize,
        max_amount: u64,
    ) -> anyhow::Result<Self> {
        ensure!(member_count >= 2, "a workload needs 2 members, but there is {member_count}");
        let count = f64::from(options.rate) * options.duration.as_secs_f64();
        // Bursts add less than as many payments again.
        let max_count = MAX_PAYMENT_COUNT / 2;
        ensure!(
            (1.0..=max_count as f64).contains(&count),
            "rate times duration is {count} payments, but must be 1 to {max_count}"
        );
        let mut generator = Generator::new(options, member_count, max_amount.max(1));
        let duration_us = options.duration.as_micros() as u64;
        if options.kind == WorkloadKind::Chains {
            generator.add_chains(count as usize, duration_us);
        } else {
            generator.add_payments(count as usize, 0, duration_us);
        }
        if options.kind == WorkloadKind::Bursts {
            let first_us = (duration_us / 4).min(BURST_PERIOD_US / 2);
            for start_us in (first_us..duration_us).step_by(BURST_PERIOD_US as usize) {
                let end_us = (start_us + BURST_DURATION_US).min(duration_us);
                let extra_rate = (BURST_FACTOR - 1) * u64::from(options.rate);
                let extra_count = extra_rate * (end_us - start_us) / 1_000_000;
                generator.add_payments(extra_count as usize, start_us, end_us);
            }
        }
        let mut payments = generator.payments;
        payments.sort_unstable_by_key(|payment| {
            (payment.offset_us, payment.payer, payment.payee, payment.amount)
        });
        let is_long = options.kind == WorkloadKind::LongReferences;
        let byte_count = if is_long { MAX_REFERENCE_BYTES } else { GENERATED_REFERENCE_BYTES };
        Ok(Self { payments, references: References::Generated { byte_count } })
    }

    /// Gives an uneven workload of `member_count` members the shape of [`WorkloadKind::Partners`]. The indexes of
    /// the light accounts follow.
    pub(crate) fn add_partners(&mut self, member_count: usize, light_count: usize, seed: u64) {
        let mut random = Xoshiro256PlusPlus::seed_from_u64(!seed);
        let mut draw_partners = |firm: usize| -> [usize; PARTNER_COUNT] {
            std::array::from_fn(|index| match index < MEMBER_PARTNER_COUNT || light_count == 1 {
                true => random.random_range(0..member_count),
                false => member_count + (firm + random.random_range(1..light_count)) % light_count,
            })
        };
        let partners = Vec::from_iter((0..light_count).map(&mut draw_partners));
        for payment in self.payments.iter_mut().filter(|_| light_count > 0) {
            let firm = random.random_range(0..light_count);
            let (payer, payee) = match random.random_range(0..4) {
                0 => continue,
                1 => (
                    partners[firm][random.random_range(0..MEMBER_PARTNER_COUNT)],
                    member_count + firm,
                ),
                _ => (member_count + firm, partners[firm][random.random_range(0..PARTNER_COUNT)]),
            };
            (payment.payer, payment.payee) = (payer as u16, payee as u16);
        }
    }

    /// Replaces each member index `i` with `members[i]`.
    pub(crate) fn map_members(&mut self, members: &[u16]) {
        for payment in &mut self.payments {
            payment.payer = members[usize::from(payment.payer)];
            payment.payee = members[usize::from(payment.payee)];
        }
    }

    /// Removes the payments whose offsets exceed `end_us`.
    pub(crate) fn truncate(&mut self, end_us: u64) {
        self.payments
            .truncate(self.payments.partition_point(|payment| payment.offset_us <= end_us));
    }

    /// Returns whether a decoded workload has only members below `member_count`, offsets within
    /// the limit of a trace, and a reference for each payment.
    pub(crate) fn is_valid(&self, member_count: usize) -> bool {
        let is_valid_payment = |payment: &ScheduledPayment| {
            usize::from(payment.payer.max(payment.payee)) < member_count
                && payment.offset_us / 1_000 <= crate::input::MAX_OFFSET_MS
        };
        self.payments.iter().all(is_valid_payment)
            && match &self.references {
                References::Generated { byte_count } => {
                    (GENERATED_REFERENCE_BYTES..=MAX_REFERENCE_BYTES).contains(byte_count)
                }
                References::Listed { text, boundaries } => {
                    boundaries.len() == self.payments.len() + 1
                        && boundaries
                            .windows(2)
                            .all(|bounds| text.get(bounds[0]..bounds[1]).is_some())
                }
            }
    }

    /// Returns the payments.
    pub fn payments(&self) -> &[ScheduledPayment] {
        &self.payments
    }

    /// Returns how many payments each of `member_count` members sends and receives.
    pub(crate) fn count_payments(&self, member_count: usize) -> Vec<[usize; 2]> {
        let mut counts = vec![[0; 2]; member_count];
        for payment in &self.payments {
            counts[usize::from(payment.payer)][0] += 1;
            counts[usize::from(payment.payee)][1] += 1;
        }
        counts
    }

    /// Returns the reference of the payment at `index`.
    pub fn get_reference(&self, index: usize) -> Cow<'_, str> {
        match &self.references {
            References::Generated { byte_count } => {
                format!("leg-{index:0width$}", width = byte_count - "leg-".len()).into()
            }
            References::Listed { text, boundaries } => {
                text[boundaries[index]..boundaries[index + 1]].into()
            }
        }
    }

    /// Returns the offset of the last payment.
    pub fn get_duration(&self) -> Duration {
        Duration::from_micros(self.payments.last().map_or(0, |payment| payment.offset_us))
    }
}

struct Generator {
    kind: WorkloadKind,
    random: Xoshiro256PlusPlus,
    ranks: Zipf<f64>,
    amounts: LogNormal<f64>,
    max_amount: u64,
    /// The members by popularity as payees, which is independent of their activity as payers.
    payees_by_rank: Vec<u16>,
    payments: Vec<ScheduledPayment>,
}

impl Generator {
    fn new(options: &WorkloadOptions, member_count: usize, max_amount: u64) -> Self {
        let mut random = Xoshiro256PlusPlus::seed_from_u64(options.seed);
        let mut payees_by_rank: Vec<u16> = (0..member_count as u16).collect();
        payees_by_rank.shuffle(&mut random);
        Self {
            kind: options.kind,
            random,
            ranks: Zipf::new(member_count as f64, 1.0).expect("member_count is positive"),
            amounts: LogNormal::new(MEDIAN_AMOUNT.ln(), 1.0).expect("sigma is finite"),
            max_amount,
            payees_by_rank,
            payments: Vec::new(),
        }
    }

    /// Adds payments at independent uniform offsets: a Poisson process with a given `count`.
    fn add_payments(&mut self, count: usize, start_us: u64, end_us: u64) {
        self.payments.reserve(count);
        for _ in 0..count {
            let offset_us = self.random.random_range(start_us..=end_us);
            let (payer, payee) = self.sample_pair();
            let amount = self.sample_amount();
            self.payments.push(ScheduledPayment { offset_us, payer, payee, amount });
        }
    }

    /// Adds whole cycles until there are `count` payments or up to 5 more.
    ///
    /// Cycles cannot gridlock while no amount exceeds a starting balance: the members with unpaid
    /// legs together hold at least their starting balances, so one of them can pay.
    fn add_chains(&mut self, count: usize, duration_us: u64) {
        let member_count = self.payees_by_rank.len();
        while self.payments.len() < count {
            let leg_count = self.random.random_range(3..=MAX_CHAIN_LEG_COUNT).min(member_count);
            let members = index::sample(&mut self.random, member_count, leg_count);
            let start_us = self.random.random_range(0..=duration_us);
            let amount = self.sample_amount();
            self.payments.extend((0..leg_count).map(|leg| ScheduledPayment {
                offset_us: start_us + leg as u64 * CHAIN_LEG_INTERVAL_US,
                payer: members.index(leg) as u16,
                payee: members.index((leg + 1) % leg_count) as u16,
                amount,
            }));
        }
    }

    fn sample_amount(&mut self) -> u64 {
        (self.amounts.sample(&mut self.random) as u64).clamp(1, self.max_amount)
    }

    fn sample_pair(&mut self) -> (u16, u16) {
        let is_dominant = self.random.random_bool(0.5);
        loop {
            let (payer, payee_rank) = (self.sample_rank(), self.sample_rank());
            let payee = self.payees_by_rank[usize::from(payee_rank)];
            let pair = match self.kind {
                WorkloadKind::DominantPayer if is_dominant => (0, payee),
                WorkloadKind::DominantPayee if is_dominant => (payer, 0),
                WorkloadKind::DominantPayer if payer == 0 => continue,
                WorkloadKind::DominantPayee if payee == 0 => continue,
                _ => (payer, payee),
            };
            if pair.0 != pair.1 {
                return pair;
            }
        }
    }

    fn sample_rank(&mut self) -> u16 {
        match self.kind {
            WorkloadKind::Uniform => self.random.random_range(0..self.payees_by_rank.len() as u16),
            _ => self.ranks.sample(&mut self.random) as u16 - 1,
        }
    }
}

#[cfg(test)]
mod tests {
    use clap::ValueEnum;

    use super::*;

    fn generate(kind: WorkloadKind, member_count: usize, seed: u64) -> Workload {
        let options = WorkloadOptions { kind, rate: 1_000, duration: Duration::from_secs(8), seed };
        Workload::generate(&options, member_count, 5_000).unwrap()
    }

    fn count_payments(kind: WorkloadKind, filter: fn(&&ScheduledPayment) -> bool) -> usize {
        generate(kind, 100, 1).payments.iter().filter(filter).count()
    }

    #[test]
    fn every_kind_is_valid_and_follows_its_seed() {
        for (&kind, count) in WorkloadKind::value_variants().iter().flat_map(|k| [(k, 2), (k, 9)]) {
            let workload = generate(kind, count, 1);
            assert_eq!(workload, generate(kind, count, 1));
            assert_ne!(workload, generate(kind, count, 2));
            assert!(workload.is_valid(count) && !workload.is_valid(count - 1));
            assert!(workload.payments.is_sorted_by_key(|payment| payment.offset_us));
            for payment in &workload.payments {
                assert_ne!(payment.payer, payment.payee);
                assert!(usize::from(payment.payer.max(payment.payee)) < count);
                assert!((1..=5_000).contains(&payment.amount));
            }
        }
    }

    #[test]
    fn kinds_have_their_documented_shapes() {
        use WorkloadKind::*;
        assert!((40..130).contains(&count_payments(Uniform, |payment| payment.payer == 0)));
        assert!((1_300..1_700).contains(&count_payments(Uneven, |payment| payment.payer == 0)));
        assert!(
            (3_800..4_200).contains(&count_payments(DominantPayer, |payment| payment.payer == 0))
        );
        assert!(
            (3_800..4_200).contains(&count_payments(DominantPayee, |payment| payment.payee == 0))
        );
        let burst_count =
            count_payments(Bursts, |payment| (2..4).contains(&(payment.offset_us / 1_000_000)));
        assert!((19_800..20_200).contains(&burst_count));
        assert_eq!(generate(LongReferences, 4, 1).get_reference(7).len(), MAX_REFERENCE_BYTES);
    }

    #[test]
    fn chains_leave_every_balance_unchanged() {
        let mut balances = [0_i64; 10];
        for payment in generate(WorkloadKind::Chains, 10, 1).payments {
            balances[usize::from(payment.payer)] -= payment.amount as i64;
            balances[usize::from(payment.payee)] += payment.amount as i64;
        }
        assert_eq!(balances, [0; 10]);
    }
}
