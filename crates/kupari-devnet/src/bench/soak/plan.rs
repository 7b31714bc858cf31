//! The roles of the members in a soak test, and its workload.

use std::fmt;
use std::time::Duration;

use anyhow::{Context, ensure};
use serde::Serialize;

use crate::{NodeId, Workload, WorkloadOptions};

/// An absent member's client stops this long before the kill, so that the outcome of every payment
/// is known and each expected balance is one number. It resumes this long before the restart.
pub(super) const QUIET_PERIOD: Duration = Duration::from_secs(5);

/// The parameters of a soak test.
#[derive(Clone, Copy, Debug)]
pub struct SoakOptions {
    /// Payments per second, which the members that are online submit between them.
    pub rate: u32,
    /// The seed of the workload.
    pub seed: u64,
    /// The number of members that are killed and never return.
    pub offline_count: usize,
    /// The duration of the load before the kill.
    pub warmup: Duration,
    /// The time between the kill and the restart of the returning members.
    pub absence: Duration,
    /// The duration of the load after the restart.
    pub return_duration: Duration,
    /// A member whose feed is incomplete this long after the restart is killed again.
    pub catch_up_timeout: Duration,
}

impl SoakOptions {
    pub(super) fn get_load_duration(&self) -> Duration {
        self.warmup + self.absence + self.return_duration
    }
}

/// No member has two roles.
#[derive(Clone, Debug, Serialize)]
pub struct Plan {
    /// Spread evenly over the payers' ranks.
    pub offline_members: Vec<u16>,
    /// The busiest payee, the busiest payer, and a payer of median rank with the fewest nodes.
    pub returning_members: Vec<u16>,
    /// The node whose cut the Byzantine member uses. Its member is the busiest payer that stays online.
    pub byzantine: NodeId,
    /// The last node of a member with the most nodes, which waits longest for its turn to settle.
    pub survivor: NodeId,
}

impl Plan {
    /// Assigns the roles among members with `replica_counts` nodes, and generates the workload.
    pub(super) fn create(
        options: &SoakOptions,
        replica_counts: &[u8],
    ) -> anyhow::Result<(Self, Workload)> {
        let (member_count, offline_count) = (replica_counts.len(), options.offline_count);
        let workload_options = WorkloadOptions {
            seed: options.seed,
            ..WorkloadOptions::new(options.rate, options.get_load_duration())
        };
        let mut workload = Workload::generate(&workload_options, member_count, u64::MAX)?;
        let counts = workload.count_payments(member_count);
        let get_replica_count = |member: &u16| replica_counts[usize::from(*member)];

        let mut members: Vec<u16> = (0..member_count as u16).collect();
        let busiest_payee =
            members.iter().copied().max_by_key(|&member| counts[usize::from(member)][1]);
        let mut returning_members: Vec<u16> = busiest_payee.into_iter().chain([0]).collect();
        returning_members.dedup();
        members.retain(|member| !returning_members.contains(member));
        let lower_half = members[members.len() / 2..].iter().copied();
        returning_members.extend(lower_half.min_by_key(get_replica_count));
        members.retain(|member| !returning_members.contains(member));
        let (absent_count, max_count) =
            (offline_count + returning_members.len(), (member_count - 1) / 3);
        ensure!(
            absent_count <= max_count,
            "{offline_count} offline and {} returning members exceed the {max_count} faults that \
             {member_count} members tolerate",
            returning_members.len()
        );

        let byzantine = NodeId::new(members.remove(0), 0);
        let offline_members: Vec<u16> = (1..=offline_count)
            .map(|number| members[number * members.len() / offline_count - 1])
            .collect();
        members.retain(|member| !offline_members.contains(member));
        let survivor = members.into_iter().max_by_key(get_replica_count).context("no survivor")?;
        let survivor = NodeId::new(survivor, get_replica_count(&survivor) - 1);
        let plan = Self { offline_members, returning_members, byzantine, survivor };
        plan.reassign_payers(options, member_count, &mut workload);
        Ok((plan, workload))
    }

    /// Returns the offline and the returning members.
    pub(super) fn list_absent_members(&self) -> Vec<u16> {
        [&self.offline_members[..], &self.returning_members].concat()
    }

    /// Gives each payment of an absent payer to the payer of an earlier payment. The network thus
    /// gets the full rate, the other payers keep their proportions, and no client retries for long.
    fn reassign_payers(&self, options: &SoakOptions, member_count: usize, workload: &mut Workload) {
        let convert_to_us = |time: Duration| time.saturating_sub(QUIET_PERIOD).as_micros() as u64;
        let start_us = convert_to_us(options.warmup);
        let mut outages = vec![0..0; member_count];
        for &member in &self.offline_members {
            outages[usize::from(member)] = start_us..u64::MAX;
        }
        for &member in &self.returning_members {
            outages[usize::from(member)] =
                start_us..convert_to_us(options.warmup + options.absence);
        }
        // The last two distinct payers that are never absent. One of them is not the payee.
        let mut substitutes = [self.byzantine.member, self.survivor.member];
        for payment in &mut workload.payments {
            let outage = &outages[usize::from(payment.payer)];
            if outage.contains(&payment.offset_us) {
                payment.payer = substitutes[usize::from(substitutes[0] == payment.payee)];
            } else if outage.is_empty() && substitutes[0] != payment.payer {
                substitutes = [payment.payer, substitutes[0]];
            }
        }
    }
}

impl fmt::Display for Plan {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        let Self { offline_members, returning_members, byzantine, survivor } = self;
        write!(
            formatter,
            "offline {offline_members:?}, returning {returning_members:?} (the busiest payee \
             first), cheater {}, survivor {survivor}",
            byzantine.member
        )
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const OPTIONS: SoakOptions = SoakOptions {
        rate: 1_000,
        seed: 0,
        offline_count: 20,
        warmup: Duration::from_secs(10),
        absence: Duration::from_secs(60),
        return_duration: Duration::from_secs(10),
        catch_up_timeout: Duration::ZERO,
    };

    #[test]
    fn absent_members_are_paid_but_do_not_pay() {
        let (plan, workload) = Plan::create(&OPTIONS, &[3, 2].repeat(150)).unwrap();
        let mut members = plan.list_absent_members();
        members.extend([plan.byzantine.member, plan.survivor.member]);
        members.sort_unstable();
        members.dedup();
        assert_eq!((members.len(), plan.survivor.replica), (25, 2));
        assert_eq!(workload.payments().len(), 80_000);
        for payment in workload.payments() {
            let time_s = payment.offset_us / 1_000_000;
            assert_ne!(payment.payer, payment.payee);
            assert!(time_s < 5 || !plan.offline_members.contains(&payment.payer));
            assert!(!(5..65).contains(&time_s) || !plan.returning_members.contains(&payment.payer));
        }
        let [sent_count, received_count] =
            workload.count_payments(300)[usize::from(plan.returning_members[0])];
        assert!(sent_count > 0 && received_count > 12_000);
    }

    #[test]
    fn more_absent_members_than_the_fault_tolerance_are_refused() {
        let error = Plan::create(&OPTIONS, &[3; 60]).unwrap_err();
        assert!(error.to_string().contains("exceed the 19 faults"), "{error}");
    }
}
