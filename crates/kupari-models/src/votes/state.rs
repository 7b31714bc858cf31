//! The state of the ledger and of the members' nodes. A `u8` is a set of accounts.

pub const ACCOUNT_COUNT: u8 = 5;
pub const FOUNDERS: u8 = 0b0_1111;
pub const CANDIDATE: u8 = 0b1_0000;
/// The closing windows after which a stalled network may be dissolved. Ages do not grow beyond it.
pub const STALL_WINDOW_COUNT: u8 = 2;

#[derive(Clone, Copy, Debug)]
pub enum Motion {
    AdmitCandidate,
    /// Of this set with one account.
    Evict(u8),
    LowerFaultTolerance,
}

#[derive(Clone, Copy, Default, Hash, PartialEq)]
pub struct Committee {
    pub members: u8,
    pub fault_tolerance: u32,
}

impl Committee {
    pub fn new(members: u8, fault_tolerance: u32) -> Option<Self> {
        let max_tolerance = members.count_ones().checked_sub(1)?;
        Some(Self {
            members,
            fault_tolerance: fault_tolerance.clamp(max_tolerance / 3, max_tolerance),
        })
    }

    pub fn has_quorum(self, accounts: u8) -> bool {
        let quorum_size = (self.members.count_ones() + self.fault_tolerance + 1).div_ceil(2);
        (self.members & accounts).count_ones() >= quorum_size
    }
}

#[derive(Clone, Copy, Default, Hash)]
pub struct State {
    pub committee: Committee,
    /// The new committee, during a joint epoch.
    pub next_committee: Option<Committee>,
    pub opened: u8,
    pub closed: u8,
    pub arrivals: u8,
    pub departures: u8,
    pub voters: u8,
    pub has_passed_motion: bool,
    pub is_lowering_due: bool,
    pub ready: u8,
    /// The closing windows since a waiting handover has lacked a ready quorum, or since the joint epoch started.
    pub stall_age: Option<u8>,
    /// The closing windows since the latest certified header.
    pub head_age: u8,
    pub is_dissolved: bool,
    /// The members whose nodes run, and those whose nodes ever have.
    pub running: u8,
    pub started: u8,
    /// Specification only, like the next fields: the members that ran within the last 20 blocks.
    pub recently_running: u8,
    /// The votes that the present committee has cast within one closing window.
    pub valid_voters: u8,
    /// The closing windows since the ledger last saw a ready quorum.
    pub quorum_age: u8,
    pub violation: Option<super::rules::Violation>,
}

impl State {
    pub fn has_quorums(&self, accounts: u8) -> bool {
        self.committee.has_quorum(accounts)
            && self.next_committee.is_none_or(|next| next.has_quorum(accounts))
    }
}
