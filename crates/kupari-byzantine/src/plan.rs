//! Which members are Byzantine, and what each of them does.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use kupari_devnet::Devnet;
use kupari_protocol::{Tuning, rank_aggregators};
use kupari_sim::Behavior::{self, *};
use kupari_sim::{Scenario, iter_turns};
use kupari_types::{AccountId, MemberSet};
use rand::SeedableRng;
use rand::rngs::Xoshiro256PlusPlus;
use rand::seq::SliceRandom;
use serde::{Deserialize, Serialize};

/// The file in the devnet's directory from which each Byzantine process reads the plan.
pub const PLAN_FILE: &str = "byzantine.json";

pub const DEFAULT_BUNDLE_RATE: u32 = 2;
pub const DEFAULT_REQUEST_RATE: u32 = 1_000;

/// The behaviors by the role that they corrupt. A member gets one of each role.
const BEHAVIORS_BY_ROLE: [&[Behavior]; 5] = [
    &[Withhold, Censor, Stall, ForgeCertificates],
    &[InvalidShares, CancellingShares, FalseRefusals],
    &[Twins, Equivocate, Overdraw, LieInCatchUp, Flood, FloodRequests, MutateMessages, Silence],
    &[SabotageRelaying],
    &[LieAboutLinks],
];

/// Returns every behavior that a process can have.
pub fn list_behaviors() -> Vec<Behavior> {
    BEHAVIORS_BY_ROLE.concat()
}

#[derive(Serialize, Deserialize)]
pub struct Plan {
    /// By member index.
    pub behaviors: BTreeMap<u16, Vec<Behavior>>,
    /// Bundles per second from each member with [`Flood`].
    pub bundle_rate: u32,
    /// Requests per second from each member with [`FloodRequests`].
    pub request_rate: u32,
    pub seed: u64,
    /// The Unix time at which the turn of the first aggregator begins, and with it the load.
    pub load_start_ms: u64,
    pub load_duration: Duration,
}

impl Plan {
    pub fn new(
        behaviors: BTreeMap<u16, Vec<Behavior>>,
        seed: u64,
        load_start_ms: u64,
        load_duration: Duration,
    ) -> Self {
        let (bundle_rate, request_rate) = (DEFAULT_BUNDLE_RATE, DEFAULT_REQUEST_RATE);
        Self { behaviors, bundle_rate, request_rate, seed, load_start_ms, load_duration }
    }

    pub fn get_load_end_ms(&self) -> u64 {
        self.load_start_ms + self.load_duration.as_millis() as u64
    }

    pub fn get_coalition(&self) -> MemberSet {
        self.behaviors.keys().copied().map(AccountId::from).collect()
    }

    pub fn list_assigned_behaviors(&self) -> BTreeSet<Behavior> {
        self.behaviors.values().flatten().copied().collect()
    }
}

/// Returns the start of the first turn as aggregator at or after `unix_ms`.
pub fn find_turn_start_ms(unix_ms: u64) -> u64 {
    unix_ms.next_multiple_of(Tuning::default().rotation_ms)
}

/// Returns the members in the order of their turns, from the one at `unix_ms`.
pub fn list_turns(devnet: &Devnet, unix_ms: u64) -> Vec<AccountId> {
    iter_turns(&rank_aggregators(devnet.membership()), unix_ms).collect()
}

/// Gives `first_aggregators` to the first members of `ranking`, and deals `attacks` to random
/// others until `byzantine_count` members have a behavior. `first_relays` are among them, because
/// a small committee has so few relays that all of them could be honest.
pub fn assign_behaviors(
    mut ranking: Vec<AccountId>,
    first_relays: &[AccountId],
    byzantine_count: usize,
    first_aggregators: &[Behavior],
    attacks: &[Behavior],
    seed: u64,
) -> BTreeMap<u16, Vec<Behavior>> {
    ranking[first_aggregators.len()..].shuffle(&mut Xoshiro256PlusPlus::seed_from_u64(seed));
    ranking[first_aggregators.len()..].sort_by_key(|member| !first_relays.contains(member));
    let roles = BEHAVIORS_BY_ROLE
        .map(|role| Vec::from_iter(role.iter().copied().filter(|attack| attacks.contains(attack))));
    let deal_behaviors = |index: usize| -> Vec<Behavior> {
        // Each round of the longest list meets other behaviors of the shorter ones.
        let offsets = [index + index / roles[2].len().max(1), index, index, index, index];
        let dealt = roles.iter().zip(offsets).filter(|(role, _)| !role.is_empty());
        let dealt: Vec<_> = dealt.map(|(role, offset)| role[offset % role.len()]).collect();
        if dealt.contains(&Silence) { vec![Silence] } else { dealt }
    };
    let behaviors =
        first_aggregators.iter().map(|&behavior| vec![behavior]).chain((0..).map(deal_behaviors));
    ranking.iter().map(|member| member.0 as u16).zip(behaviors).take(byzantine_count).collect()
}

/// Gives the behaviors of `scenario` to the members of `ranking` that have its hostile turns, and to random later ones.
pub fn assign_scenario(
    devnet: &Devnet,
    ranking: Vec<AccountId>,
    byzantine_count: usize,
    scenario: Scenario,
    seed: u64,
) -> BTreeMap<u16, Vec<Behavior>> {
    let site_count = devnet.options().layout.as_ref().map_or(1, |layout| layout.sites.len());
    let get_site = |member: AccountId| member.index() % site_count;
    let members =
        scenario.select_members(ranking, get_site, &mut Xoshiro256PlusPlus::seed_from_u64(seed));
    let members =
        members.into_iter().take(scenario.get_byzantine_count(byzantine_count)).enumerate();
    members.map(|(index, member)| (member.0 as u16, scenario.list_behaviors(index))).collect()
}
