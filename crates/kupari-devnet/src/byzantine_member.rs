//! Members that double-spend with their real keys, over the real peer transport.

use std::collections::{BTreeMap, BTreeSet};
use std::net::Ipv4Addr;
use std::sync::{Arc, Mutex, PoisonError};
use std::time::Duration;

use anyhow::{Context, ensure};
use kupari_node::Setup;
use kupari_node::transport::{self, Endpoint, Event, Transport, bind_listener};
use kupari_protocol::message::{
    AggregationMessage, Bundle, Objection, PaymentsMessage, PeerMessage,
};
use kupari_types::crypto::{Endorsement, SecretKeys, Signer};
use kupari_types::encoding::{decode, encode};
use kupari_types::ledger::api::{AccountList, Status};
use kupari_types::{
    Batch, Certificate, Committee, Cut, Digest, Head, Header, MemberId, PaymentList, Remittance,
    RemittanceSet,
};
use tokio::net::TcpListener;
use tokio::sync::mpsc;
use tokio::task::JoinSet;
use tokio::time::{Instant, timeout_at};

use crate::{Devnet, NodeId};

const QUEUE_CAPACITY: usize = 4_096;
const RESEND_INTERVAL: Duration = Duration::from_millis(250);
const CONNECT_TIMEOUT: Duration = Duration::from_secs(60);
const ENDORSEMENT_TIMEOUT: Duration = Duration::from_secs(30);

/// By index and digest. Never pruned, because a coalition lasts for one test.
type SeenBatches = Arc<Mutex<BTreeMap<(u64, Digest), Arc<Batch>>>>;

/// The external members of a devnet, acting together. The first is the payer. All of them endorse
/// every bundle without checking it. Dropping the coalition disconnects them.
pub struct Coalition {
    committee: Arc<Committee>,
    members: Vec<(MemberId, Arc<SecretKeys>)>,
    /// Holds only the payer's chain.
    cut: Cut,
    /// What the payer sends, and the answers to its bundles.
    outbox: mpsc::Sender<(MemberId, PeerMessage)>,
    inbox: mpsc::Receiver<(MemberId, PeerMessage)>,
    seen_batches: SeenBatches,
    _tasks: JoinSet<()>,
}

/// What the honest members answered to one bundle.
#[derive(Clone, Debug)]
pub struct Answers {
    /// The bundle.
    pub bundle: Arc<Bundle>,
    /// Their endorsements and the coalition's, even if these are too few.
    pub certificate: Arc<Certificate>,
    /// By the member that refused.
    pub objections: BTreeMap<u16, Vec<Objection>>,
}

/// One of the conflicting payments of a double spend.
#[derive(Clone, Debug)]
pub struct Branch {
    /// The receiving member.
    pub payee: u16,
    /// Minor units.
    pub amount: u64,
    /// The honest members that are asked to endorse this payment.
    pub audience: Vec<u16>,
}

impl Coalition {
    /// Connects the external members of the running `devnet`, and opens the payer's chain.
    pub async fn start(devnet: &Devnet) -> anyhow::Result<Self> {
        let (mut members, mut tasks, mut queues) = (Vec::new(), JoinSet::new(), Vec::new());
        let seen_batches = SeenBatches::default();
        let audience: Vec<u16> = (0..devnet.member_count() as u16)
            .filter(|&member| !devnet.is_external(member))
            .collect();
        // Only the payer listens at its address. The others dial, and share a listener that no
        // address book names: 99 members with 201 links each then fit in 20,000 open files.
        let unused_listener = Arc::new(bind_listener((Ipv4Addr::LOCALHOST, 0).into())?);
        for &member in &devnet.options().external_members {
            let setup = Setup::load(&devnet.get_process(NodeId::new(member, 0)).get_config_file())?;
            let listener = if members.is_empty() {
                Arc::new(bind_listener(setup.config.peer_listen_address)?)
            } else {
                unused_listener.clone()
            };
            // One at a time, because a member briefly has a socket for every honest node.
            let transport = connect_member(&setup, listener, &audience).await?;
            members.push((setup.member, setup.keys.clone()));
            let (outbox, outgoing) = mpsc::channel(QUEUE_CAPACITY);
            let (incoming, inbox) = mpsc::channel(QUEUE_CAPACITY);
            tasks.spawn(run_member(setup, transport, outgoing, incoming, seen_batches.clone()));
            queues.push((outbox, inbox));
        }
        let (outbox, inbox) =
            queues.into_iter().next().context("the devnet has no external member")?;
        let committee = devnet.committee().clone();
        let cut = Cut::new(&committee);
        let mut coalition =
            Self { committee, members, cut, outbox, inbox, seen_batches, _tasks: tasks };

        let skip = coalition.sign_skip(0);
        let answers = coalition.collect_answers(vec![skip.clone()], &audience).await?;
        coalition.send_certificate(&answers, &audience).await?;
        let head = Head::new(&skip, &answers.certificate, &answers.bundle.build_tree(), 0);
        coalition.cut.apply_batch(&skip, Arc::new(head));
        Ok(coalition)
    }

    /// Signs both `branches` with one sequence number, and shows each only to its audience.
    ///
    /// The whole coalition endorses both. Each audience then gets a certificate with all
    /// endorsements of its branch, even if they are too few. Returns their numbers.
    pub async fn double_spend(&mut self, branches: &[Branch; 2]) -> anyhow::Result<[usize; 2]> {
        let mut signer_counts = [0; 2];
        for (Branch { payee, amount, audience }, signer_count) in
            branches.iter().zip(&mut signer_counts)
        {
            let batch = self.sign_payment(*payee, *amount).await?;
            let answers = self.collect_answers(vec![batch], audience).await?;
            self.send_certificate(&answers, audience).await?;
            *signer_count = answers.certificate.signers.len();
        }
        Ok(signer_counts)
    }

    /// Has the payer send its whole deposit to the first member of each of `sides`, and waits for
    /// the ledger to slash it. Returns the numbers of endorsements.
    pub async fn attack_partition(
        &mut self,
        devnet: &Devnet,
        sides: [Vec<u16>; 2],
    ) -> anyhow::Result<[usize; 2]> {
        let payer = self.get_payer().index();
        let amount = self.committee.genesis().members[payer].deposit_minor;
        let branches = sides.map(|audience| Branch { payee: audience[0], amount, audience });
        let signer_counts = self.double_spend(&branches).await?;
        tracing::info!(?signer_counts, "signed both payments; waiting for the fraud proof");
        let is_slashed = |accounts: AccountList| accounts.data[payer].status == Status::Slashed;
        while !devnet.ledger().get_accounts().await.is_ok_and(is_slashed) {
            tokio::time::sleep(RESEND_INTERVAL).await;
        }
        Ok(signer_counts)
    }

    /// Signs a payment at index 2 of the payer's chain, and sends its remittance to `payee`.
    pub async fn sign_payment(&self, payee: u16, amount: u64) -> anyhow::Result<Arc<Batch>> {
        let payee = MemberId(payee);
        let remittance = Remittance::new(format!("to-{payee}"), "double spend".into());
        let remittances = RemittanceSet::new(&rand::random(), [(payee, &remittance)]);
        let payments = PaymentList::new([(payee, amount)]);
        let header =
            self.cut.create_payment_header(self.get_payer(), &payments, remittances.root());
        let header = header.with_context(|| format!("there is no member {payee}"))?;
        for (payee, proof) in remittances.into_proofs() {
            self.send_message(
                payee.0,
                PeerMessage::Payments(PaymentsMessage::Remittances { index: header.index, proof }),
            )
            .await?;
        }
        Ok(self.sign_batch(header, payments))
    }

    /// Signs a skip of `sequence_count` numbers at the index of [`Coalition::sign_payment`].
    pub fn sign_skip(&self, sequence_count: u32) -> Arc<Batch> {
        let header = self.cut.create_skip_header(self.get_payer(), sequence_count, rand::random());
        self.sign_batch(header, PaymentList::default())
    }

    /// Sends a bundle of `batches`, which are in payer order, until all of `audience` answer.
    pub async fn collect_answers(
        &mut self,
        batches: Vec<Arc<Batch>>,
        audience: &[u16],
    ) -> anyhow::Result<Answers> {
        let bundle = Arc::new(Bundle { batches });
        let root = bundle.build_tree().root();
        let endorse = |(member, keys): &(_, Arc<SecretKeys>)| {
            (*member, endorse_root(&self.committee, keys, &root))
        };
        let mut endorsements: BTreeMap<MemberId, Endorsement> =
            self.members.iter().map(endorse).collect();
        let (mut silent_members, mut refusals) = (audience.to_vec(), BTreeMap::new());
        // They may answer an earlier bundle with the same root.
        self.take_answers();
        let start = Instant::now();
        while !silent_members.is_empty() {
            ensure!(
                start.elapsed() < ENDORSEMENT_TIMEOUT,
                "members {silent_members:?} do not answer a bundle"
            );
            for &member in &silent_members {
                self.send_message(
                    member,
                    PeerMessage::Aggregation(AggregationMessage::Bundle(bundle.clone())),
                )
                .await?;
            }
            let deadline = Instant::now() + RESEND_INTERVAL;
            while !silent_members.is_empty()
                && let Ok(Some((sender, answer))) = timeout_at(deadline, self.inbox.recv()).await
            {
                match answer {
                    PeerMessage::Aggregation(AggregationMessage::Endorse {
                        root: answered,
                        endorsement,
                    }) if answered == root => {
                        endorsements.insert(sender, endorsement);
                    }
                    PeerMessage::Aggregation(AggregationMessage::Refuse {
                        root: answered,
                        objections,
                    }) if answered == root => {
                        refusals.insert(sender.0, objections);
                    }
                    _ => continue,
                }
                silent_members.retain(|&member| member != sender.0);
            }
        }
        let shares: Vec<Endorsement> = endorsements.values().copied().collect();
        let aggregate = self.committee.verifier().aggregate_endorsements(&shares);
        let certificate = Arc::new(Certificate::new(
            root,
            endorsements.into_keys().collect(),
            aggregate.context("an endorsement is malformed")?,
        ));
        Ok(Answers { bundle, certificate, objections: refusals })
    }

    /// Sends the bundle of `answers` and then its certificate to `audience`.
    pub async fn send_certificate(
        &self,
        answers: &Answers,
        audience: &[u16],
    ) -> anyhow::Result<()> {
        for &member in audience {
            self.send_message(
                member,
                PeerMessage::Aggregation(AggregationMessage::Bundle(answers.bundle.clone())),
            )
            .await?;
            self.send_message(
                member,
                PeerMessage::Aggregation(AggregationMessage::Certificate {
                    certificate: answers.certificate.clone(),
                    time_ms: 0,
                }),
            )
            .await?;
        }
        Ok(())
    }

    /// Sends `message` from the payer to `member`.
    pub async fn send_message(&self, member: u16, message: PeerMessage) -> anyhow::Result<()> {
        Ok(self.outbox.send((MemberId(member), message)).await?)
    }

    /// Removes the endorsements, refusals and probe replies that the payer has received.
    pub fn take_answers(&mut self) -> Vec<(MemberId, PeerMessage)> {
        std::iter::from_fn(|| self.inbox.try_recv().ok()).collect()
    }

    /// Returns the batches of `payer` that were submitted or bundled to the coalition, by index.
    pub fn list_batches(&self, payer: u16) -> Vec<Arc<Batch>> {
        let batches = self.seen_batches.lock().unwrap_or_else(PoisonError::into_inner);
        batches.values().filter(|batch| batch.header().payer.0 == payer).cloned().collect()
    }

    fn get_payer(&self) -> MemberId {
        self.members[0].0
    }

    fn sign_batch(&self, header: Header, payments: PaymentList) -> Arc<Batch> {
        Arc::new(Batch::new(header.sign(&self.committee, self.members[0].1.as_ref()), payments))
    }
}

fn keep_batches(seen_batches: &SeenBatches, batches: &[Arc<Batch>]) {
    let entries =
        batches.iter().map(|batch| ((batch.header().index, *batch.digest()), batch.clone()));
    seen_batches.lock().unwrap_or_else(PoisonError::into_inner).extend(entries);
}

fn endorse_root(committee: &Committee, keys: &SecretKeys, root: &Digest) -> Endorsement {
    keys.endorse(&Certificate::get_endorsed_message(committee, root))
}

/// Links the member of `setup` to each of `honest_members`, and to no other member.
async fn connect_member(
    setup: &Setup,
    listener: Arc<TcpListener>,
    honest_members: &[u16],
) -> anyhow::Result<Transport> {
    let mut unlinked_members = BTreeSet::from_iter(honest_members.iter().copied());
    let mut routes = setup.load_routes()?;
    let byzantine_members =
        setup.committee.members().filter(|member| !unlinked_members.contains(&member.0));
    routes.deny_list.0.extend(byzantine_members.map(|member| (member, None)));
    let local = transport::NodeId { member: setup.member, replica: 0 };
    let mut transport =
        Transport::start(setup.committee.clone(), local, &setup.keys, listener, routes)?;
    transport.set_leading(true);
    let deadline = Instant::now() + CONNECT_TIMEOUT;
    while !unlinked_members.is_empty() {
        let event = timeout_at(deadline, transport.receive_event()).await.with_context(|| {
            format!(
                "cheater {} has no link to members {unlinked_members:?} after {CONNECT_TIMEOUT:?}; \
                 each pair of a cheater and an honest member needs an open file",
                setup.member
            )
        })?;
        if let Event::Link { endpoint: Endpoint::Peer(member), is_connected: true } = event {
            unlinked_members.remove(&member.0);
        }
    }
    Ok(transport)
}

/// Drives one member's links, and endorses every bundle, but relays none.
async fn run_member(
    setup: Setup,
    mut transport: Transport,
    mut outgoing: mpsc::Receiver<(MemberId, PeerMessage)>,
    incoming: mpsc::Sender<(MemberId, PeerMessage)>,
    seen_batches: SeenBatches,
) {
    loop {
        let (receiver, message) = tokio::select! {
            Some(item) = outgoing.recv() => item,
            event = transport.receive_event() => {
                let Event::Message { from: Endpoint::Peer(sender), bytes } = event else { continue };
                match decode(&bytes) {
                    Ok(PeerMessage::Aggregation(AggregationMessage::Submit(batch))) => {
                        keep_batches(&seen_batches, &[batch]);
                        continue;
                    }
                    Ok(PeerMessage::Aggregation(AggregationMessage::Bundle(bundle))) => {
                        keep_batches(&seen_batches, &bundle.batches);
                        let root = bundle.build_tree().root();
                        let endorsement = endorse_root(&setup.committee, &setup.keys, &root);
                        (sender, PeerMessage::Aggregation(AggregationMessage::Endorse { root, endorsement }))
                    }
                    Ok(PeerMessage::Aggregation(AggregationMessage::BundleNotice(notice, _))) => {
                        let root = notice.root;
                        let endorsement = endorse_root(&setup.committee, &setup.keys, &root);
                        (sender, PeerMessage::Aggregation(AggregationMessage::Endorse { root, endorsement }))
                    }
                    Ok(
                        answer @ (PeerMessage::Aggregation(AggregationMessage::Endorse { .. })
                        | PeerMessage::Aggregation(AggregationMessage::Refuse { .. })
                        | PeerMessage::Aggregation(AggregationMessage::ProbeReply { .. })),
                    ) => {
                        // A dropped answer is requested again.
                        let _ = incoming.try_send((sender, answer));
                        continue;
                    }
                    _ => continue,
                }
            }
        };
        transport.send_message(
            Endpoint::Peer(receiver),
            message.get_traffic(),
            encode(&message).into(),
        );
    }
}
