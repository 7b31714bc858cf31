//! The attacks on finality, as the behaviors of f members. `docs/byzantine.md` has their results.

use kupari_protocol::Tuning;
use kupari_types::AccountId;
use rand::Rng;
use rand::seq::SliceRandom;

use super::Behavior::{self, *};

/// A primary, and the members that follow it in the ranking.
const BAD_RUN_LENGTH: usize = 9;

/// Iterates over the members of `ranking` in the order of their turns, from the one at `unix_ms`.
pub fn iter_turns(ranking: &[AccountId], unix_ms: u64) -> impl Iterator<Item = AccountId> {
    let turn = (unix_ms / Tuning::default().rotation_ms) as usize;
    let (earlier, later) = ranking.split_at(turn % ranking.len());
    later.iter().chain(earlier).copied()
}

/// An attack on the payments' finality.
#[derive(Clone, Copy, Debug, PartialEq, Eq, clap::ValueEnum)]
pub enum Scenario {
    /// The next two primaries are dead, but connected. All other members are honest.
    Crash,
    /// The next nine primaries and a third of the slot owners do nothing.
    Stall,
    /// Primaries release their certificates just before the timeout.
    Delay,
    /// Primaries ignore half of the payers.
    Censor,
    /// Primaries serve only the fewest honest members that complete a quorum.
    Minority,
    /// Primaries have batches locked by half of the members, and certify none.
    HalfLocks,
    /// Each payer in turn submits a header that conflicts with a lock of two endorsers.
    Equivocators,
    /// Payers submit batches whose certified parents half of the honest members lack, or all but the primary.
    HiddenParents,
    /// Members object to honest payers without proof, while others equivocate.
    FalseObjections,
    /// Every collector receives invalid shares.
    InvalidShares,
    /// Payers submit to any member, and aggregators repeat batches in bundles of their own.
    Flood,
    /// As `stall`, while clocks err by up to 100 ms. Only the simulator shifts clocks.
    ClockErrors,
    /// All of these together.
    Combined,
}

impl Scenario {
    /// Returns the number of Byzantine members, if the committee tolerates `fault_tolerance`.
    pub fn get_byzantine_count(self, fault_tolerance: usize) -> usize {
        if self == Self::Crash { fault_tolerance.min(2) } else { fault_tolerance }
    }

    /// Returns the members that become Byzantine, first those with the hostile turns and then random ones.
    /// In `Combined`, those are in the first two sites. `ranking` starts with the current turn.
    pub fn select_members(
        self,
        mut ranking: Vec<AccountId>,
        get_site: impl Fn(AccountId) -> usize,
        rng: &mut impl Rng,
    ) -> Vec<AccountId> {
        let hostile_turns = self.list_hostile_turns();
        let mut others = ranking.split_off(hostile_turns.len().min(ranking.len() * 2 / 3));
        others.shuffle(rng);
        others.sort_by_key(|&member| self == Self::Combined && get_site(member) >= 2);
        let first_turns =
            ranking.into_iter().zip(hostile_turns).filter(|&(_, is_hostile)| is_hostile);
        first_turns.map(|(member, _)| member).chain(others).collect()
    }

    /// Returns for each of the first turns whether a Byzantine member has it.
    fn list_hostile_turns(self) -> Vec<bool> {
        match self {
            Self::Crash => vec![true, true, false],
            Self::Stall
            | Self::Delay
            | Self::Censor
            | Self::Minority
            | Self::HalfLocks
            | Self::ClockErrors => {
                vec![true; BAD_RUN_LENGTH]
            }
            Self::Combined => [true, true, false].repeat(3),
            _ => vec![false; BAD_RUN_LENGTH],
        }
    }

    /// Returns what the Byzantine member at `index` does. Those with the first turns come first.
    pub fn list_behaviors(self, index: usize) -> Vec<Behavior> {
        let select = |options: &[Behavior]| options[index % options.len()];
        let mut behaviors = match self {
            Self::Crash | Self::Stall | Self::ClockErrors => return vec![Silence],
            Self::Delay => vec![DelayCertificates],
            Self::Censor => vec![Censor],
            Self::Minority => vec![ServeMinority],
            Self::HalfLocks => vec![LockAtHalf],
            Self::Equivocators => vec![SpoilBundles],
            Self::HiddenParents => vec![HideParents],
            Self::FalseObjections => vec![ObjectWithoutProof, SpoilBundles],
            Self::InvalidShares => vec![InvalidShares],
            Self::Flood => vec![FillSlots, Flood],
            Self::Combined => vec![
                select(&[ServeMinority, DelayCertificates, Censor, LockAtHalf, Stall]),
                select(&[SpoilBundles, FillSlots, HideParents, Flood]),
                select(&[ObjectWithoutProof, InvalidShares, WithholdService]),
            ],
        };
        // That would drop the invalid shares too.
        if behaviors.contains(&InvalidShares) {
            behaviors.push(SabotageRelaying);
        } else if !behaviors.contains(&WithholdService) {
            behaviors.push(WithholdService);
        }
        behaviors
    }
}
