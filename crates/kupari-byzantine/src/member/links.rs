//! The member's connections, and the corruption of what its cores send on them.

use std::cmp::Reverse;
use std::collections::BinaryHeap;
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use kupari_node::Setup;
use kupari_node::clock::read_unix_time_ms;
use kupari_node::transport::{Endpoint, NodeId, Transport, bind_listener};
use kupari_protocol::scheduler::Traffic;
use kupari_protocol::{PeerMessage, rank_aggregators};
use kupari_sim::{Behavior, Corrupter, Observations, iter_turns};
use kupari_types::crypto::{Endorsement, SecretKeys, Signer};
use kupari_types::encoding::encode;
use kupari_types::{AccountId, Digest, MemberSet};
use rand::SeedableRng;
use rand::rngs::Xoshiro256PlusPlus;
use tokio::time::Instant;

use crate::evidence::AttackLog;
use crate::plan::Plan;

const MAX_OBSERVATION_COUNT: usize = 1_024;
/// The bit of a compressed BLS12-381 point that selects between it and its negation.
const SIGN_BIT: u8 = 0x20;

pub(super) struct Links {
    pub transport: Transport,
    pub observations: Observations,
    pub log: AttackLog,
    pub rng: Xoshiro256PlusPlus,
    setup: Arc<Setup>,
    pub behaviors: Vec<Behavior>,
    coalition: MemberSet,
    ranking: Vec<AccountId>,
    /// The point that the whole coalition adds to or subtracts from its shares.
    share_offset: Endorsement,
    delayed_frames: BinaryHeap<Reverse<(Instant, AccountId, Bytes)>>,
}

impl Links {
    pub fn start(
        setup: &Arc<Setup>,
        plan: &Plan,
        behaviors: Vec<Behavior>,
    ) -> anyhow::Result<Self> {
        let listener = Arc::new(bind_listener(setup.config.peer_listen_address)?);
        let (membership, routes) = (setup.membership.clone(), setup.load_routes()?);
        let local = NodeId { member: setup.member, replica: setup.config.replica };
        let mut transport = Transport::start(membership, local, &setup.keys, listener, routes)?;
        transport.set_leading(behaviors.contains(&Behavior::Silence));
        Ok(Self {
            transport,
            observations: Observations::default(),
            log: AttackLog::default(),
            rng: Xoshiro256PlusPlus::seed_from_u64(plan.seed ^ u64::from(setup.member.0) << 48),
            setup: setup.clone(),
            behaviors,
            ranking: rank_aggregators(&setup.membership),
            coalition: plan.get_coalition(),
            share_offset: SecretKeys::from_seed(&[0; 32]).endorse(&Digest::default()),
            delayed_frames: BinaryHeap::new(),
        })
    }

    pub fn has_behavior(&self, behavior: Behavior) -> bool {
        self.behaviors.contains(&behavior)
    }

    pub fn is_honest(&self, member: AccountId) -> bool {
        !self.coalition.contains(member)
    }

    /// Iterates over the honest members in the order of their turns, from the one at `unix_ms`.
    pub fn iter_honest_turns(&self, unix_ms: u64) -> impl Iterator<Item = AccountId> {
        iter_turns(&self.ranking, unix_ms).filter(|&member| self.is_honest(member))
    }

    /// Keeps the batches that an honest member sent.
    pub fn observe_message(&mut self, from: AccountId, message: &PeerMessage) {
        if self.is_honest(from) {
            self.observations.add_message(message);
            self.observations.truncate(MAX_OBSERVATION_COUNT);
        }
    }

    pub fn send_unchanged(
        &mut self,
        recipients: impl IntoIterator<Item = AccountId>,
        message: &PeerMessage,
    ) {
        let bytes = Bytes::from(encode(message));
        for recipient in recipients {
            self.transport.send_message(Endpoint::Peer(recipient), Traffic::ORDERED, bytes.clone());
        }
    }

    /// Sends `message` to `recipient`, or else to all. Only honest members get a corrupted one.
    pub fn send_corrupted(&mut self, recipient: Option<AccountId>, message: PeerMessage) {
        let (setup, original_bytes) = (self.setup.clone(), Bytes::from(encode(&message)));
        let is_recipient =
            |&peer: &AccountId| recipient.map_or(peer != setup.member, |to| peer == to);
        for to in setup.membership.registry.accounts().filter(is_recipient) {
            let corrupted = match self.is_honest(to) {
                true => self.corrupt_message(to, message.clone()),
                false => Some((message.clone(), 0)),
            };
            let Some((sent, delay_ms)) = corrupted else { continue };
            let bytes = if sent == message { original_bytes.clone() } else { encode(&sent).into() };
            let due = Instant::now() + Duration::from_millis(delay_ms);
            self.delayed_frames.push(Reverse((due, to, bytes)));
        }
    }

    /// Sends the frames that are due, and returns when the next one is.
    pub fn send_delayed_frames(&mut self) -> Option<Instant> {
        while self.delayed_frames.peek()?.0.0 <= Instant::now() {
            let Reverse((_, to, bytes)) = self.delayed_frames.pop()?;
            self.transport.send_message(Endpoint::Peer(to), Traffic::ORDERED, bytes);
        }
        self.delayed_frames.peek().map(|frame| frame.0.0)
    }

    fn corrupt_message(
        &mut self,
        recipient: AccountId,
        message: PeerMessage,
    ) -> Option<(PeerMessage, u64)> {
        let shift_endorsement = |endorsement: &Endorsement, sign: i64| {
            let mut offset = self.share_offset;
            offset.0[0] ^= if sign < 0 { SIGN_BIT } else { 0 };
            let verifier = self.setup.membership.registry.verifier();
            verifier.aggregate_endorsements(&[*endorsement, offset]).unwrap_or(offset)
        };
        let honest_primary = self.iter_honest_turns(read_unix_time_ms()).next();
        let mut corrupter = Corrupter {
            sender: self.setup.member,
            recipient,
            honest_primary,
            behaviors: &self.behaviors,
            coalition: &self.coalition,
            observations: &self.observations,
            // A ban is local to one victim, so every aggregator must find each Byzantine member again.
            detectable_probability: 1.0,
            max_cancelling_root_byte: u8::MAX,
            shift_endorsement: &shift_endorsement,
            record_attack: &mut |behavior| self.log.record_attack(behavior),
            rng: &mut self.rng,
        };
        corrupter.corrupt_message(message)
    }
}
