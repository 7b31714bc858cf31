//! Finality by group of members, which shows whether bad links delay only their own members.

use std::fmt;

use serde::Serialize;

use super::{Percentiles, format_ms};

/// Members whose finality is reported together. A member is in at most one group.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct MemberGroup {
    /// The label in the report.
    pub name: String,
    /// The members' indexes.
    pub members: Vec<u16>,
}

/// The finality of one [`MemberGroup`].
#[derive(Clone, Debug, Serialize)]
pub struct GroupReport {
    /// The group's name.
    pub name: String,
    /// The number of its members.
    pub member_count: usize,
    /// Over the payments whose payer is in the group.
    pub sent_finality_ms: Percentiles,
    /// Over the payments whose payee is in the group.
    pub received_finality_ms: Percentiles,
    /// Over the payments whose payer and payee are both in the group.
    pub internal_finality_ms: Percentiles,
}

pub(super) struct GroupSamples<'a> {
    groups: &'a [MemberGroup],
    /// By member.
    group_indexes: Vec<Option<usize>>,
    /// By group: the finality of its sent, received and internal payments.
    samples_us: Vec<[Vec<u64>; 3]>,
}

impl<'a> GroupSamples<'a> {
    pub fn new(groups: &'a [MemberGroup], member_count: usize) -> Self {
        let mut group_indexes = vec![None; member_count];
        for (index, group) in groups.iter().enumerate() {
            group
                .members
                .iter()
                .for_each(|&member| group_indexes[usize::from(member)] = Some(index));
        }
        Self { groups, group_indexes, samples_us: vec![Default::default(); groups.len()] }
    }

    pub fn add_payment(&mut self, payer: u16, payee: u16, finality_us: u64) {
        let [sender, receiver] =
            [payer, payee].map(|member| self.group_indexes[usize::from(member)]);
        let common = sender.filter(|_| sender == receiver);
        for (kind, group) in [sender, receiver, common].into_iter().enumerate() {
            if let Some(group) = group {
                self.samples_us[group][kind].push(finality_us);
            }
        }
    }

    pub fn into_reports(self) -> Vec<GroupReport> {
        let create_report = |(group, samples_us): (&MemberGroup, [Vec<u64>; 3])| {
            let [sent_finality_ms, received_finality_ms, internal_finality_ms] =
                samples_us.map(|mut samples_us| Percentiles::new(&mut samples_us));
            let (name, member_count) = (group.name.clone(), group.members.len());
            GroupReport {
                name,
                member_count,
                sent_finality_ms,
                received_finality_ms,
                internal_finality_ms,
            }
        };
        self.groups.iter().zip(self.samples_us).map(create_report).collect()
    }
}

impl fmt::Display for GroupReport {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        let Self { name, member_count, .. } = self;
        let [sent, received, internal] =
            [self.sent_finality_ms, self.received_finality_ms, self.internal_finality_ms]
                .map(|percentiles| format_ms(percentiles.p99));
        write!(
            formatter,
            "{name}, {member_count} members: p99 {sent} sent, {received} received, {internal} internal"
        )
    }
}
