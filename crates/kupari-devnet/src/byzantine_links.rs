//! Connects members that no node runs to the honest ones, with their real keys and the real transport.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use kupari_node::Setup;
use kupari_node::transport::{Endpoint, Event, NodeId, Transport};
use kupari_protocol::message::{AggregationMessage, PeerMessage};
use kupari_protocol::scheduler::Traffic;
use kupari_types::crypto::{Endorsement, SecretKeys, Signer};
use kupari_types::encoding::{decode, encode};
use kupari_types::{AccountId, Certificate, Digest, Membership};
use tokio::net::TcpListener;
use tokio::sync::{broadcast, mpsc};
use tokio::task::JoinSet;
use tokio::time::{Instant, timeout_at};

/// A subscriber that falls further behind than this misses messages.
const INBOX_CAPACITY: usize = 16_384;
const RESEND_INTERVAL: Duration = Duration::from_millis(250);
const CONNECT_TIMEOUT: Duration = Duration::from_secs(60);
const ANSWER_TIMEOUT: Duration = Duration::from_secs(30);

struct LinkedMember {
    keys: Arc<SecretKeys>,
    outbox: mpsc::UnboundedSender<(AccountId, Traffic, Vec<u8>)>,
}

/// The links of a coalition. By default its members endorse every bundle without checking it, and
/// answer nothing else. Dropping it disconnects them.
pub struct ByzantineLinks {
    membership: Arc<Membership>,
    coalition: Vec<AccountId>,
    members: BTreeMap<AccountId, LinkedMember>,
    inbox: broadcast::Sender<(AccountId, PeerMessage)>,
    is_endorsing: Arc<AtomicBool>,
    tasks: JoinSet<()>,
}

impl ByzantineLinks {
    /// Returns links without a connected member. The members of `coalition` never dial each other.
    pub fn new(membership: Arc<Membership>, coalition: Vec<AccountId>) -> Self {
        Self {
            membership,
            coalition,
            members: BTreeMap::new(),
            inbox: broadcast::Sender::new(INBOX_CAPACITY),
            is_endorsing: Arc::new(true.into()),
            tasks: JoinSet::new(),
        }
    }

    /// Starts the member of `setup`, and waits for its links to `awaited_peers`.
    pub async fn connect_member(
        &mut self,
        setup: &Setup,
        listener: Arc<TcpListener>,
        mut awaited_peers: BTreeSet<AccountId>,
    ) -> Result<()> {
        let mut routes = setup.load_routes()?;
        routes.deny_list.0.extend(self.coalition.iter().map(|&member| (member, None)));
        let node = NodeId { member: setup.member, replica: setup.config.replica };
        let (membership, keys) = (self.membership.clone(), setup.keys.clone());
        let mut transport = Transport::start(membership.clone(), node, &keys, listener, routes)?;
        transport.set_leading(true);
        let deadline = Instant::now() + CONNECT_TIMEOUT;
        while !awaited_peers.is_empty() {
            let event = timeout_at(deadline, transport.receive_event()).await.with_context(|| {
                format!(
                    "Byzantine member {} has no link to {awaited_peers:?} after {CONNECT_TIMEOUT:?}; \
                     each link needs an open file",
                    setup.member
                )
            })?;
            if let Event::Link { endpoint: Endpoint::Peer(peer), is_connected: true } = event {
                awaited_peers.remove(&peer);
            }
        }
        let (outbox, mut outgoing) = mpsc::unbounded_channel();
        self.members.insert(setup.member, LinkedMember { keys: keys.clone(), outbox });
        let (inbox, is_endorsing) = (self.inbox.clone(), self.is_endorsing.clone());
        self.tasks.spawn(async move {
            loop {
                let (recipient, traffic, bytes) = tokio::select! {
                    Some(frame) = outgoing.recv() => frame,
                    event = transport.receive_event() => {
                        let Some((sender, message)) = decode_event(event) else { continue };
                        let root = find_proposed_root(&message);
                        // This fails only while nobody subscribes.
                        let _ = inbox.send((sender, message));
                        let Some(root) = root.filter(|_| is_endorsing.load(Relaxed)) else { continue };
                        let endorsement = endorse_root(&membership, &keys, &root);
                        let answer = PeerMessage::from(AggregationMessage::Endorse { root, epoch: 0, endorsement });
                        (sender, answer.get_traffic(), encode(&answer))
                    }
                };
                transport.send_message(Endpoint::Peer(recipient), traffic, bytes.into());
            }
        });
        Ok(())
    }

    /// Sets whether the members endorse the bundles that they receive.
    pub fn set_endorsing(&self, is_endorsing: bool) {
        self.is_endorsing.store(is_endorsing, Relaxed);
    }

    /// Returns the messages that any member receives from now on, each with its sender.
    pub fn subscribe(&self) -> broadcast::Receiver<(AccountId, PeerMessage)> {
        self.inbox.subscribe()
    }

    /// Sends an encoded message from `sender`, which must be connected.
    pub fn send_bytes(
        &self,
        sender: AccountId,
        recipient: AccountId,
        traffic: Traffic,
        bytes: Vec<u8>,
    ) {
        // This fails only while the runtime shuts down.
        let _ = self.members[&sender].outbox.send((recipient, traffic, bytes));
    }

    /// Sends `message` from `sender`, which must be connected.
    pub fn send_message(
        &self,
        sender: AccountId,
        recipients: &[AccountId],
        message: impl Into<PeerMessage>,
    ) {
        let message = message.into();
        for &recipient in recipients {
            self.send_bytes(sender, recipient, message.get_traffic(), encode(&message));
        }
    }

    /// Repeats `request` until `parse_answer` has accepted a message from each of `recipients`.
    pub async fn collect_answers<T>(
        &self,
        sender: AccountId,
        recipients: &[AccountId],
        request: impl Into<PeerMessage> + Clone,
        parse_answer: impl Fn(PeerMessage) -> Option<T>,
    ) -> Result<BTreeMap<AccountId, T>> {
        let (mut inbox, start) = (self.subscribe(), Instant::now());
        let (mut answers, mut silent_members) = (BTreeMap::new(), recipients.to_vec());
        while !silent_members.is_empty() {
            ensure!(
                start.elapsed() < ANSWER_TIMEOUT,
                "members {silent_members:?} did not answer within {ANSWER_TIMEOUT:?}"
            );
            self.send_message(sender, &silent_members, request.clone());
            let deadline = Instant::now() + RESEND_INTERVAL;
            while !silent_members.is_empty()
                && let Ok(Ok((peer, message))) = timeout_at(deadline, inbox.recv()).await
            {
                if let Some(answer) = parse_answer(message) {
                    answers.insert(peer, answer);
                    silent_members.retain(|&member| member != peer);
                }
            }
        }
        Ok(answers)
    }

    /// Aggregates `honest_shares` and those of the connected members, even if they are too few.
    pub fn create_certificate(
        &self,
        root: Digest,
        honest_shares: BTreeMap<AccountId, Endorsement>,
    ) -> Result<Arc<Certificate>> {
        let mut shares = honest_shares;
        for (&member, LinkedMember { keys, .. }) in &self.members {
            shares.insert(member, endorse_root(&self.membership, keys, &root));
        }
        let endorsements = Vec::from_iter(shares.values().copied());
        let aggregate = self.membership.registry.verifier().aggregate_endorsements(&endorsements);
        let aggregate = aggregate.context("an endorsement is malformed")?;
        Ok(Arc::new(Certificate::new(root, shares.into_keys().collect(), aggregate)))
    }
}

fn decode_event(event: Event) -> Option<(AccountId, PeerMessage)> {
    let Event::Message { from: Endpoint::Peer(sender), bytes } = event else { return None };
    Some((sender, decode(&bytes).ok()?))
}

fn find_proposed_root(message: &PeerMessage) -> Option<Digest> {
    match message {
        PeerMessage::Aggregation(AggregationMessage::Bundle(bundle)) => {
            Some(bundle.build_tree().root())
        }
        PeerMessage::Aggregation(AggregationMessage::BundleNotice(notice, _)) => Some(notice.root),
        _ => None,
    }
}

fn endorse_root(membership: &Membership, keys: &SecretKeys, root: &Digest) -> Endorsement {
    keys.endorse(&Certificate::get_endorsed_message(membership, root))
}
