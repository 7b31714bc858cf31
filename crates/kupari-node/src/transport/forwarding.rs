//! Carries messages between two members that have no link, such as two that can only dial out.
//!
//! The sender [encrypts](encryption) a message and gives it to a few random peers, each of which
//! passes it on if it has a link to the receiver. A retry picks other peers, so members that drop
//! messages can only delay them. An envelope is a tag byte, a member and the ciphertext.

mod encryption;

use std::collections::hash_map::Entry;
use std::collections::{HashMap, VecDeque};

use bytes::Bytes;
use kupari_protocol::scheduler::{Class, Traffic};
use kupari_types::crypto::SecretKeys;
use kupari_types::{AccountId, FairShare, ShareLimits};
use rand::seq::IteratorRandom;
use tokio::time::Instant;

use self::encryption::{PairCipher, SALT_BYTES};
use super::{Endpoint, Event, Transport};

/// The envelope names the receiver, and goes to a carrier. No message between members starts with this.
const FORWARD_TAG: u8 = 0xfe;
/// The envelope names the sender, and goes to the receiver.
const DELIVER_TAG: u8 = 0xfd;
const TRAFFIC: Traffic = Traffic { name: "forwarded", class: Class::Repair, lifetime_ms: 3_000 };
/// Enough for the remittances of one batch.
const MAX_CIPHERTEXT_BYTES: usize = 7 << 20;
/// The bytes that a node forwards, its own messages included. They never fill a link's send queue.
const BYTE_LIMITS: ShareLimits = ShareLimits {
    reserved_per_second: 1 << 20,
    reserved_burst: 32 << 10,
    spare_per_second: 1 << 20,
};
/// An envelope counts as this many bytes more, for its frames and their acknowledgement.
const ENVELOPE_OVERHEAD_BYTES: usize = 256;
/// How many messages of each sender are remembered, to drop their other copies.
const RECENT_MESSAGE_COUNT: usize = 32;
/// If a third of the members drop messages, all of this many do so for 4% of them.
const CARRIER_COUNT: usize = 3;

pub(super) struct Forwarding {
    keys: SecretKeys,
    pairs: HashMap<AccountId, Pair>,
    pub allowances: FairShare,
    /// The origin of the allowances' times.
    origin: Instant,
}

struct Pair {
    cipher: PairCipher,
    /// The salts of the latest messages from the remote member, newest first.
    recent_salts: VecDeque<[u8; SALT_BYTES]>,
}

impl Forwarding {
    pub fn new(keys: &SecretKeys, member_count: usize) -> Self {
        Self {
            keys: keys.clone(),
            pairs: HashMap::new(),
            allowances: FairShare::new(BYTE_LIMITS, member_count),
            origin: Instant::now(),
        }
    }

    fn admit_message(&mut self, sender: AccountId, byte_count: usize) -> bool {
        let (now_ms, cost) =
            (self.origin.elapsed().as_millis(), byte_count + ENVELOPE_OVERHEAD_BYTES);
        byte_count <= MAX_CIPHERTEXT_BYTES
            && self.allowances.try_acquire(now_ms as u64, sender, cost as u64)
    }
}

/// Returns whether a peer's `message` is for [`Transport::handle_envelope`].
pub(super) fn is_envelope(message: &[u8]) -> bool {
    matches!(message.first(), Some(&(FORWARD_TAG | DELIVER_TAG)))
}

fn encode_envelope(tag: u8, member: AccountId, ciphertext: &[u8]) -> Bytes {
    [&[tag], member.0.to_be_bytes().as_slice(), ciphertext].concat().into()
}

impl Forwarding {
    /// Forgets the secret that this member shares with the frozen key of `remote`.
    pub fn remove_pair(&mut self, remote: AccountId) {
        self.pairs.remove(&remote);
    }
}

impl Transport {
    /// Queues a message for the leader of `to`. Without a link to it, other members carry the message.
    pub fn send_or_forward_message(&mut self, to: AccountId, traffic: Traffic, bytes: Bytes) {
        let handshaker = self.connector.handshaker.clone();
        if self.needs_carrier(to)
            && self.forwarding.admit_message(handshaker.local.member, bytes.len())
            && let Some(pair) = self.find_pair(to)
        {
            let ciphertext = pair.cipher.encrypt_message(bytes.to_vec());
            let envelope = encode_envelope(FORWARD_TAG, to, &ciphertext);
            let peers = (handshaker.membership.get().registry.accounts())
                .filter(|&peer| self.has_link(peer) && !self.is_former_member(peer));
            for carrier in peers.sample(&mut rand::rng(), CARRIER_COUNT) {
                self.send_message(Endpoint::Peer(carrier), TRAFFIC, envelope.clone());
            }
        }
        self.send_message(Endpoint::Peer(to), traffic, bytes);
    }

    /// Passes on an envelope of `peer` that is for another member, or returns the message in it.
    pub(super) fn handle_envelope(&mut self, peer: AccountId, envelope: &[u8]) -> Option<Event> {
        let (&[tag, id_bytes @ ..], ciphertext) = envelope.split_first_chunk::<5>()?;
        let member = AccountId(u32::from_be_bytes(id_bytes));
        if tag == DELIVER_TAG {
            let bytes = self.decrypt_new_message(member, ciphertext)?.into();
            return Some(Event::Message { from: Endpoint::Peer(member), bytes });
        }
        if self.has_link(member) && self.forwarding.admit_message(peer, ciphertext.len()) {
            let envelope = encode_envelope(DELIVER_TAG, peer, ciphertext);
            self.send_message(Endpoint::Peer(member), TRAFFIC, envelope);
        }
        None
    }

    /// A sender with a link is not heard through carriers, so replays cannot use up its allowances.
    fn decrypt_new_message(&mut self, sender: AccountId, ciphertext: &[u8]) -> Option<Vec<u8>> {
        if !self.needs_carrier(sender) {
            return None;
        }
        let pair = self.find_pair(sender)?;
        let salt = ciphertext.last_chunk().filter(|salt| !pair.recent_salts.contains(salt))?;
        let message = pair.cipher.decrypt_message(ciphertext)?;
        pair.recent_salts.truncate(RECENT_MESSAGE_COUNT - 1);
        pair.recent_salts.push_front(*salt);
        Some(message)
    }

    /// Returns whether `member` is another member that has no link. A frozen key gets no message, and sends none.
    fn needs_carrier(&self, member: AccountId) -> bool {
        let handshaker = &self.connector.handshaker;
        !self.has_link(member)
            && handshaker.membership.get().registry.find_record(member).is_some()
            && !handshaker.membership.get().registry.is_key_frozen(member)
            && member != handshaker.local.member
    }

    fn has_link(&self, member: AccountId) -> bool {
        self.endpoints
            .get(&Endpoint::Peer(member))
            .is_some_and(|state| state.get_sending_link().is_some())
    }

    fn find_pair(&mut self, remote: AccountId) -> Option<&mut Pair> {
        let (handshaker, keys) = (&self.connector.handshaker, &self.forwarding.keys);
        Some(match self.forwarding.pairs.entry(remote) {
            Entry::Occupied(entry) => entry.into_mut(),
            Entry::Vacant(entry) => {
                let (membership, local) = (handshaker.membership.get(), handshaker.local.member);
                let cipher = PairCipher::new(&membership, keys, local, remote)?;
                entry.insert(Pair { cipher, recent_salts: VecDeque::new() })
            }
        })
    }
}
