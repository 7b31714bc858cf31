//! Keeps the member's latest failed ids at other members, so that they stay failed after a rollback.
//!
//! The chain reveals every forgotten payment, but not a forgotten cancellation. Without this backup, a
//! delayed retry of a payment that was both accepted and cancelled after the restored copy looks new.
//!
//! A few custodians hold keyed fingerprints in memory, and return them whenever a link opens. They
//! cannot read an id, make one fail or change its failure, because they lack the key. They can only
//! omit entries, and one that keeps running is enough.

use std::collections::{BTreeMap, HashSet, VecDeque};
use std::sync::LazyLock;

use kupari_types::encoding::{decode, encode};
use kupari_types::text::normalize_text;
use kupari_types::{Digest, Domain, MemberId};

use super::invalid::InvalidData;
use crate::Effect;
use crate::api::Failure;
use crate::history::{HistoryBody, HistoryEntry};
use crate::message::{FailedId, PeerMessage};

/// The custodians of a member are this many members after it.
const CUSTODIAN_COUNT: usize = 8;
/// The number of failed ids that each keeps.
const CAPACITY: usize = 4_096;

/// Every failure, in the order of their encodings.
static FAILURES: LazyLock<Vec<Failure>> =
    LazyLock::new(|| (0..).map_while(|code| decode(&[code]).ok()).collect());

/// The latest [`CAPACITY`] distinct entries.
#[derive(Default)]
struct RecentIds {
    order: VecDeque<FailedId>,
    entries: HashSet<FailedId>,
}

impl RecentIds {
    fn insert(&mut self, id: FailedId) {
        if self.entries.insert(id) {
            if self.order.len() == CAPACITY
                && let Some(oldest) = self.order.pop_front()
            {
                self.entries.remove(&oldest);
            }
            self.order.push_back(id);
        }
    }
}

pub(super) struct FailureBackup {
    member: MemberId,
    member_count: usize,
    key: Digest,
    /// By owner. For this member, the ids that failed under this leader.
    held: BTreeMap<MemberId, RecentIds>,
    /// How many of the latter are not sent yet.
    unsent_count: usize,
    /// What custodians returned.
    returned: HashSet<FailedId>,
    /// By custodian, how many of those came from it.
    returned_counts: BTreeMap<MemberId, usize>,
}

impl FailureBackup {
    pub fn new(member: MemberId, member_count: usize, key: Digest) -> Self {
        let (held, returned, returned_counts) = Default::default();
        Self { member, member_count, key, held, unsent_count: 0, returned, returned_counts }
    }

    fn is_custodian(&self, custodian: MemberId, owner: MemberId) -> bool {
        let distance = (custodian.index() + self.member_count - owner.index()) % self.member_count;
        (1..=CUSTODIAN_COUNT).contains(&distance)
    }

    /// Returns the function from an encoded failure to the entry for `id`. It is linear with secret
    /// coefficients, so it takes one hash, and one of its values reveals no other.
    fn hash_id(&self, id: &str) -> impl Fn(u8) -> FailedId + use<> {
        let Digest(bytes) =
            Digest::compute(Domain::MemberSecret, &(self.key, &*normalize_text(id)));
        let [offset, factor] = [0, 1].map(|index| u64::from_le_bytes(bytes.as_chunks().0[index]));
        move |code| FailedId { fingerprint: factor.wrapping_mul(code.into()).wrapping_add(offset) }
    }

    /// Returns how `id` failed, if a custodian remembers that.
    pub fn find_failure(&self, id: &str) -> Option<Failure> {
        let create_entry = (!self.returned.is_empty()).then(|| self.hash_id(id))?;
        let mut failures = (0..).zip(&*FAILURES);
        Some(*failures.find(|&(code, _)| self.returned.contains(&create_entry(code)))?.1)
    }

    /// Takes an entry that is committed, so that its failure is final.
    pub fn note_history_entry(&mut self, entry: &HistoryEntry) {
        let (id, failure) = match &entry.body {
            HistoryBody::Failed(payment, failure) => (payment.id(), *failure),
            HistoryBody::CancelledId(id) => (id.as_str(), Failure::Cancelled),
            _ => return,
        };
        let failed_id = self.hash_id(id)(encode(&failure)[0]);
        self.held.entry(self.member).or_default().insert(failed_id);
        self.unsent_count += 1;
    }

    /// Sends the new failures to the custodians.
    pub fn advance(&mut self, effects: &mut Vec<Effect>) {
        let count = std::mem::take(&mut self.unsent_count);
        if let Some(message) = self.create_message(self.member, count) {
            let members = (0..).map(MemberId).take(self.member_count);
            let custodians = members.filter(|&peer| self.is_custodian(peer, self.member));
            effects.extend(custodians.map(|to| Effect::SendPeer { to, message: message.clone() }));
        }
    }

    /// Returns the ids of `peer` to it, and gives it the member's if it is a custodian.
    pub fn handle_connected(&self, peer: MemberId, effects: &mut Vec<Effect>) {
        let owners =
            [peer].into_iter().chain(self.is_custodian(peer, self.member).then_some(self.member));
        let messages = owners.filter_map(|owner| self.create_message(owner, CAPACITY));
        effects.extend(messages.map(|message| Effect::SendPeer { to: peer, message }));
    }

    /// Returns a message with up to `count` of the latest ids of `owner`, unless there are none.
    fn create_message(&self, owner: MemberId, count: usize) -> Option<PeerMessage> {
        let order = &self.held.get(&owner)?.order;
        let ids = Vec::from_iter(order.range(order.len().saturating_sub(count)..).copied());
        (!ids.is_empty()).then_some(PeerMessage::FailedIds { owner, ids })
    }

    pub fn handle_ids(
        &mut self,
        peer: MemberId,
        owner: MemberId,
        ids: Vec<FailedId>,
    ) -> Result<(), InvalidData> {
        if ids.len() > CAPACITY {
            return Err(InvalidData("too many failed ids"));
        } else if owner == peer && self.is_custodian(self.member, owner) {
            let held = self.held.entry(owner).or_default();
            ids.into_iter().for_each(|id| held.insert(id));
        } else if owner == self.member && self.is_custodian(peer, owner) {
            let count = self.returned_counts.entry(peer).or_default();
            for id in ids {
                if *count < CAPACITY && self.returned.insert(id) {
                    *count += 1;
                }
            }
        } else {
            return Err(InvalidData("failed ids that are not between an owner and its custodian"));
        }
        Ok(())
    }
}

#[cfg(test)]
mod tests {
    use kupari_types::testing::iter_mutations;

    use super::*;

    const OWNER: MemberId = MemberId(0);

    fn create_backup(member: u16) -> FailureBackup {
        FailureBackup::new(MemberId(member), 300, Digest([member as u8; 32]))
    }

    /// Delivers what `sender` sends when its link to `receiver` opens.
    fn connect_link(sender: &FailureBackup, receiver: &mut FailureBackup) {
        let mut effects = Vec::new();
        sender.handle_connected(receiver.member, &mut effects);
        for effect in effects {
            let Effect::SendPeer { message: PeerMessage::FailedIds { owner, ids }, .. } = effect
            else {
                panic!("unexpected {effect:?}");
            };
            receiver.handle_ids(sender.member, owner, ids).unwrap();
        }
    }

    #[test]
    fn custodian_cannot_change_a_failure() {
        let (mut owner, mut custodian) = (create_backup(0), create_backup(1));
        let body = HistoryBody::CancelledId("id".to_owned());
        owner.note_history_entry(&HistoryEntry { time_ms: 0, body });
        connect_link(&owner, &mut custodian);
        for bytes in iter_mutations(&encode(&custodian.held[&OWNER].order[0])) {
            let mut restored = create_backup(0);
            restored.handle_ids(MemberId(2), OWNER, Vec::from_iter(decode(&bytes))).unwrap();
            connect_link(&custodian, &mut restored);
            assert_eq!(restored.find_failure("id"), Some(Failure::Cancelled));
        }
    }

    #[test]
    fn latest_failures_return_although_another_custodian_floods() {
        let (mut owner, mut custodian) = (create_backup(0), create_backup(1));
        for index in 0..=CAPACITY {
            let body = HistoryBody::CancelledId(index.to_string());
            owner.note_history_entry(&HistoryEntry { time_ms: 0, body });
        }
        connect_link(&owner, &mut custodian);
        let mut restored = create_backup(0);
        for fingerprint in 0..2 * CAPACITY as u64 {
            let ids = vec![FailedId { fingerprint }];
            restored.handle_ids(MemberId(2), OWNER, ids.clone()).unwrap();
            restored.handle_ids(MemberId(9), OWNER, ids).unwrap_err();
        }
        connect_link(&custodian, &mut restored);
        assert_eq!(restored.returned.len(), 2 * CAPACITY);
        let failures =
            ["0", "1", &CAPACITY.to_string(), "other"].map(|id| restored.find_failure(id));
        assert_eq!(failures, [None, Some(Failure::Cancelled), Some(Failure::Cancelled), None]);
    }
}
