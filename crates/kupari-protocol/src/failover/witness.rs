//! Keeps the registers of the other members.
//!
//! A *complete* reply says that a majority of this member's nodes have a request on disk, and a
//! *partial* one that one node of two has. Any later reply of either kind must reflect what a complete
//! one confirmed, and a later complete one what a partial one confirmed. The sets of nodes intersect,
//! but a node may have come back with an old disk. So it first merges every sibling's copy.
//!
//! Two nodes of three that have excluded the third complete no request with it, and merge each other's
//! copies once they agree on that. A node that has done so has all that the other confirmed, and can
//! refill it alone. If the other restarts before that exchange, it needs the excluded node's copy too.
//!
//! A pair's sole writer merges nothing first, because a network of such nodes could otherwise never
//! restart. If its disk was old, or all of a member's disks were, that member counts toward f for a
//! pair until the pair's leader has sent its record again, which it does as soon as it connects.
//! Each reply also has the pair's latest header, which shows a stale node that its sibling wrote alone.
//!
//! Once a node has seen the committee start to change, every reply that it takes part in is partial. The
//! member's report on the handover has the registers of at least half its nodes from after that, and so
//! every request that got a complete reply.
//!
//! Each node key has a register of its own, which replaces the earlier key's. A thief may have filled that
//! with the highest ballot. No later key's request is stored unverified, so the thief cannot do so again.

use std::collections::{BTreeMap, VecDeque};
use std::sync::Arc;

use borsh::{BorshDeserialize, BorshSerialize};
use kupari_replication::{Exclusion, WitnessRequest};
use kupari_types::ledger::{ReplicaId, WriterRecord};
use kupari_types::{AccountId, KeyVersion, Membership, RateLimit, SignedHeader};

use super::create_send;
use crate::message::{FailoverMessage, Register, SignedRequest, WitnessMessage};
use crate::{Effect, SiblingMessage};

const FETCH_INTERVAL_MS: u64 = 500;
/// The requests of one member. A failover takes three, and a few repeats.
const REQUEST_LIMIT: RateLimit = RateLimit::new(10, 32);
/// The messages that wait for a slow disk. Callers repeat their requests, so older ones are dropped.
const MAX_WAITING_COUNT: usize = 4_096;

/// What a node stores as a witness, apart from its log.
#[derive(Clone, Debug, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct WitnessTable {
    registers: BTreeMap<AccountId, Register>,
    /// This node wrote its own member's log alone.
    pub(crate) is_sole_writer: bool,
    /// This node's index when it last had a leader, if its member used the register.
    pub(crate) replica: Option<ReplicaId>,
    /// The highest committee version whose handover this node or a sibling has seen start.
    next_version: u32,
    /// The key version of each register, unless that is 0.
    key_versions: BTreeMap<AccountId, KeyVersion>,
}

impl WitnessTable {
    fn get_key_version(&self, member: AccountId) -> KeyVersion {
        self.key_versions.get(&member).copied().unwrap_or(0)
    }

    /// Returns the highest record of `member` in the table, if there is one.
    pub fn get_record(&self, member: AccountId) -> Option<WriterRecord> {
        self.registers.get(&member)?.iter_requests().filter_map(|signed| signed.get_record()).max()
    }
}

pub(crate) struct Witness {
    table: WitnessTable,
    /// Has the members' current keys.
    membership: Option<Arc<Membership>>,
    boot_id: u64,
    siblings: Vec<ReplicaId>,
    /// The siblings whose copies this process has not merged.
    unmerged_siblings: Vec<ReplicaId>,
    /// The table has every request that an earlier run of this node confirmed.
    is_merged: bool,
    /// A record has named this node as the sole writer since it last had a leader.
    is_registered_writer: bool,
    exclusion: Option<Exclusion>,
    /// The table has every request that the partner in the agreed exclusion has confirmed.
    has_partner_table: bool,
    /// Identifies the fetches since the start or the latest change of the agreed exclusion.
    fetch_nonce: u64,
    /// The committee of this node's latest view.
    committee_version: u32,
    /// The highest `next_version` in the registers of a merged sibling.
    sibling_version: u32,
    next_fetch_ms: u64,
    /// The number of changes to `table`, and how many of them are durable or being written.
    version: u64,
    durable_version: u64,
    written_version: u64,
    /// The latest change of `next_version` or `is_sole_writer`. A report waits for no later one, because
    /// a dishonest member's requests never end.
    report_version: u64,
    /// Each message leaves once the version beside it is durable.
    waiting: VecDeque<(u64, Effect)>,
    request_limits: BTreeMap<AccountId, RateLimit>,
}

fn create_sibling_send(to: ReplicaId, message: WitnessMessage) -> Effect {
    Effect::SendSibling { to, message: SiblingMessage::Witness(Box::new(message)) }
}

impl Witness {
    pub fn new(boot_id: u64, siblings: Vec<ReplicaId>) -> Self {
        Self {
            table: WitnessTable::default(),
            membership: None,
            boot_id,
            unmerged_siblings: siblings.clone(),
            is_merged: siblings.is_empty(),
            is_registered_writer: false,
            exclusion: None,
            has_partner_table: false,
            fetch_nonce: boot_id,
            siblings,
            committee_version: 0,
            sibling_version: 0,
            next_fetch_ms: 0,
            version: 0,
            durable_version: 0,
            written_version: 0,
            report_version: 0,
            waiting: VecDeque::new(),
            request_limits: BTreeMap::new(),
        }
    }

    pub fn load_table(&mut self, table: WitnessTable) {
        let next_version = std::mem::replace(&mut self.table, table).next_version;
        self.stop_committees(next_version);
    }

    /// Records whether this node writes its member's log alone.
    pub fn set_sole_writer(&mut self, is_sole_writer: bool) {
        self.is_registered_writer = false;
        if self.table.is_sole_writer != is_sole_writer {
            self.table.is_sole_writer = is_sole_writer;
            self.version += 1;
            self.report_version = self.version;
        }
    }

    /// Lets this process reply like a sole writer, because a record names it. That record may be
    /// obsolete, so the table does not store it.
    pub fn note_registered_writer(&mut self) {
        self.is_registered_writer = true;
    }

    /// Records the index under which its member's register may name this node.
    pub fn set_replica(&mut self, replica: Option<ReplicaId>) {
        self.version += u64::from(std::mem::replace(&mut self.table.replica, replica) != replica);
    }

    /// Takes the present exclusion of this node's replica.
    pub fn set_exclusion(&mut self, exclusion: Option<Exclusion>) {
        let previous = self.get_agreed_exclusion();
        self.exclusion = exclusion;
        if previous != self.get_agreed_exclusion() {
            (self.has_partner_table, self.next_fetch_ms) = (false, 0);
            self.fetch_nonce = self.fetch_nonce.wrapping_add(1);
        }
    }

    /// Iterates over the siblings whose copies this node still needs.
    fn iter_awaited_siblings(&self) -> impl Iterator<Item = ReplicaId> {
        let excluded = self.get_agreed_exclusion().filter(|_| !self.has_partner_table);
        self.siblings.iter().copied().filter(move |sibling| {
            !self.is_merged && self.unmerged_siblings.contains(sibling)
                || excluded.is_some_and(|excluded| excluded != *sibling)
                || self.awaits_sibling_stop()
        })
    }

    fn get_agreed_exclusion(&self) -> Option<ReplicaId> {
        self.exclusion.filter(|exclusion| exclusion.is_agreed).map(|exclusion| exclusion.replica)
    }

    /// Takes the committees of this node's latest view.
    pub fn set_membership(&mut self, membership: &Membership) {
        self.committee_version = membership.get_committee_version();
        self.stop_committees(membership.get_next_committee_version());
    }

    /// Takes the latest keys that this node knows.
    pub fn set_keys(&mut self, membership: &Arc<Membership>) {
        self.membership = Some(membership.clone());
    }

    /// Returns the version of the current key of `member`, unless `signed` cannot be stored under it.
    fn find_key_version(&self, member: AccountId, signed: &SignedRequest) -> Option<KeyVersion> {
        let Some(membership) = &self.membership else { return Some(0) };
        let version = membership.roster().find_key_version(member)?;
        let is_valid = version == 0 || signed.verify(membership, member);
        (is_valid && version >= self.table.get_key_version(member)).then_some(version)
    }

    fn stop_committees(&mut self, next_version: u32) {
        if next_version > self.table.next_version {
            (self.table.next_version, self.next_fetch_ms) = (next_version, 0);
            self.version += 1;
            self.report_version = self.version;
        }
    }

    /// Returns whether the committee is changing, and one of two siblings has yet to confirm that.
    fn awaits_sibling_stop(&self) -> bool {
        self.siblings.len() > 1
            && self.committee_version < self.table.next_version
            && self.sibling_version < self.table.next_version
    }

    /// Returns every request in the registers, if the committee is changing and that includes all with a
    /// complete reply.
    pub fn list_final_requests(&self) -> Option<Vec<(AccountId, SignedRequest)>> {
        let is_final = self.committee_version < self.table.next_version
            && (self.is_merged || self.table.is_sole_writer)
            && self.durable_version >= self.report_version
            && !self.awaits_sibling_stop();
        let registers = is_final.then_some(&self.table.registers)?.iter();
        Some(
            registers
                .flat_map(|(&pair, it)| it.iter_requests().map(move |it| (pair, it)))
                .collect(),
        )
    }

    fn create_reply(
        &self,
        request: WitnessRequest,
        has_majority: bool,
        register: Register,
        latest_header: Option<SignedHeader>,
    ) -> FailoverMessage {
        let (committee_version, latest_header) =
            (self.committee_version, latest_header.map(Box::new));
        let is_complete = has_majority && self.table.next_version <= committee_version;
        FailoverMessage::Reply { request, committee_version, is_complete, register, latest_header }
    }

    pub fn handle_sibling_link(&mut self) {
        self.next_fetch_ms = 0;
    }

    /// The link authenticates `member`, and a wrong signature harms only that member.
    pub fn handle_request(
        &mut self,
        now_ms: u64,
        member: AccountId,
        signed: SignedRequest,
        latest_header: Option<SignedHeader>,
        effects: &mut VecDeque<Effect>,
    ) {
        if !self.request_limits.entry(member).or_insert(REQUEST_LIMIT).try_acquire(now_ms) {
            return;
        }
        let Some(key_version) = self.find_key_version(member, &signed) else { return };
        let (request, register) =
            (signed.request, self.merge_requests(member, key_version, [signed]));
        let is_sole_writer = self.table.is_sole_writer || self.is_registered_writer;
        if self.siblings.len() <= 1 && (self.is_merged || is_sole_writer) {
            let reply =
                self.create_reply(request, self.siblings.is_empty(), register.1, latest_header);
            self.send_when_durable(create_send(member, reply));
        }
        let store = WitnessMessage::Store { boot_id: self.boot_id, member, request, register };
        let siblings = self.siblings.iter().filter(|_| self.is_merged);
        effects.extend(siblings.map(|&sibling| create_sibling_send(sibling, store.clone())));
    }

    /// `latest_header` is for the reply that a [`WitnessMessage::Stored`] completes.
    pub fn handle_sibling_message(
        &mut self,
        from: ReplicaId,
        message: WitnessMessage,
        latest_header: Option<SignedHeader>,
        effects: &mut VecDeque<Effect>,
    ) {
        match message {
            WitnessMessage::Fetch { nonce, next_version } => {
                self.stop_committees(next_version);
                let answer = WitnessMessage::Registers {
                    nonce,
                    next_version: self.table.next_version,
                    registers: (self.table.registers.iter())
                        .map(|(&member, &it)| (member, (self.table.get_key_version(member), it)))
                        .collect(),
                    is_merged: self.is_merged,
                    has_partner_table: self.has_partner_table,
                };
                match self.committee_version < self.table.next_version {
                    true => self.send_when_durable(create_sibling_send(from, answer)),
                    false => effects.push_back(create_sibling_send(from, answer)),
                }
            }
            WitnessMessage::Registers {
                nonce,
                next_version,
                registers,
                is_merged,
                has_partner_table,
            } if nonce == self.fetch_nonce => {
                self.stop_committees(next_version);
                if is_merged {
                    self.sibling_version = self.sibling_version.max(next_version);
                }
                for (member, register) in registers {
                    self.merge_requests(member, register.0, register.1.iter_requests());
                }
                self.unmerged_siblings.retain(|&sibling| sibling != from);
                let is_from_partner =
                    self.get_agreed_exclusion().is_some_and(|excluded| excluded != from);
                self.is_merged |=
                    self.unmerged_siblings.is_empty() || is_from_partner && has_partner_table;
                self.has_partner_table |= is_from_partner && is_merged && self.is_merged;
            }
            _ if self.exclusion.is_some_and(|exclusion| exclusion.replica == from) => {}
            WitnessMessage::Store { boot_id, member, request, register } if self.is_merged => {
                let register = self.merge_requests(member, register.0, register.1.iter_requests());
                let next_version = self.table.next_version;
                let answer =
                    WitnessMessage::Stored { boot_id, next_version, member, request, register };
                self.send_when_durable(create_sibling_send(from, answer));
            }
            WitnessMessage::Stored { boot_id, next_version, member, request, register }
                if boot_id == self.boot_id =>
            {
                let register = self.merge_requests(member, register.0, register.1.iter_requests());
                self.stop_committees(next_version);
                let reply = self.create_reply(request, true, register.1, latest_header);
                self.send_when_durable(create_send(member, reply));
            }
            _ => {}
        }
    }

    pub fn handle_table_stored(&mut self) {
        self.durable_version = self.written_version;
    }

    pub fn advance(&mut self, now_ms: u64, effects: &mut VecDeque<Effect>) {
        while let Some((_, effect)) =
            self.waiting.pop_front_if(|(version, _)| *version <= self.durable_version)
        {
            effects.push_back(effect);
        }
        if self.durable_version == self.written_version && self.written_version < self.version {
            self.written_version = self.version;
            effects.push_back(Effect::StoreWitnessTable(self.table.clone()));
        }
        if now_ms >= self.get_deadline_ms() {
            self.next_fetch_ms = now_ms + FETCH_INTERVAL_MS;
            let fetch = WitnessMessage::Fetch {
                nonce: self.fetch_nonce,
                next_version: self.table.next_version,
            };
            let siblings = self.iter_awaited_siblings();
            effects.extend(siblings.map(|sibling| create_sibling_send(sibling, fetch.clone())));
        }
    }

    pub fn get_deadline_ms(&self) -> u64 {
        self.iter_awaited_siblings().next().map_or(u64::MAX, |_| self.next_fetch_ms)
    }

    /// Adds `requests`, unless the register is of a later key than `key_version`.
    fn merge_requests(
        &mut self,
        member: AccountId,
        key_version: KeyVersion,
        requests: impl IntoIterator<Item = SignedRequest>,
    ) -> (KeyVersion, Register) {
        let stored_version = self.table.get_key_version(member);
        let register = self.table.registers.entry(member).or_default();
        if key_version < stored_version {
            return (stored_version, *register);
        }
        if key_version > stored_version {
            *register = Register::default();
            self.table.key_versions.insert(member, key_version);
        }
        for signed in requests {
            self.version += u64::from(register.add_request(signed));
        }
        (key_version, *register)
    }

    fn send_when_durable(&mut self, effect: Effect) {
        if self.waiting.len() == MAX_WAITING_COUNT {
            self.waiting.pop_front();
        }
        self.waiting.push_back((self.version, effect));
    }
}
