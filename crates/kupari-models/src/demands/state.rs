//! The state of one payer's chain during a handover.

use super::rules::{MAX_INDEX, Violation};

#[derive(Clone, Copy, Default, Hash, PartialEq, Eq, PartialOrd, Ord)]
pub struct Member {
    pub head: u8,
    /// The highest locked index, or `head`.
    pub tip: u8,
    /// `None` until the member has stopped the old epoch. It reports once this is 0.
    pub mark: Option<u8>,
}

#[derive(Clone, Copy, Default, Hash, PartialEq)]
pub struct Seal {
    pub age: u8,
    pub blocks_until_deadline: Option<u8>,
    pub last_candidate: u8,
}

#[derive(Clone, Copy, Default, Hash, PartialEq)]
pub struct Upload {
    pub head: u8,
    pub age: u8,
}

#[derive(Clone, Copy, Default, Hash, PartialEq)]
pub struct State {
    /// The highest index that the payer has signed in any session.
    pub signed: u8,
    /// The highest index that the payer's current session has signed.
    pub session_tip: u8,
    /// The payer has opened a session since the latest block.
    pub has_new_session: bool,
    pub certified: u8,
    pub members: [Member; 2],
    pub upload: Option<Upload>,
    /// By index, the age of its pending demand.
    pub demand_ages: [Option<u8>; MAX_INDEX as usize + 1],
    pub seal: Option<Seal>,
    pub has_seal_ended: bool,
    /// The marks of all other payers are reached.
    pub are_other_marks_reached: bool,
    /// Specification only: the blocks since the payer's first request.
    pub request_age: Option<u8>,
    pub has_had_outage: bool,
    pub violation: Option<Violation>,
}

impl State {
    pub fn is_in_handover(&self) -> bool {
        !self.are_other_marks_reached || self.has_unreached_mark()
    }

    pub fn has_unreached_mark(&self) -> bool {
        self.members.iter().any(|member| member.mark != Some(0))
    }

    pub fn get_demanded_index(&self) -> u8 {
        self.demand_ages.iter().rposition(Option::is_some).unwrap_or(0) as u8
    }

    /// Accepts the head at `index`, which becomes index 0, and deletes the demands that it reaches.
    pub fn accept_head(&mut self, index: u8) {
        let member_indexes = self.members.iter_mut().flat_map(|member| {
            [&mut member.head, &mut member.tip].into_iter().chain(&mut member.mark)
        });
        let candidate = self.seal.as_mut().map(|seal| &mut seal.last_candidate);
        let payer_indexes = [&mut self.signed, &mut self.session_tip, &mut self.certified];
        for value in member_indexes.chain(candidate).chain(payer_indexes) {
            *value = value.saturating_sub(index);
        }
        self.demand_ages[..=index.into()].fill(None);
        self.demand_ages.rotate_left(index.into());
    }
}
