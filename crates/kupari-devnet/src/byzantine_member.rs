//! Members that double-spend with their real keys, over the real peer transport.

use std::collections::BTreeMap;
use std::net::Ipv4Addr;
use std::sync::{Arc, Mutex, PoisonError};
use std::time::Duration;

use anyhow::Context;
use kupari_node::Setup;
use kupari_node::transport::bind_listener;
use kupari_protocol::message::{AggregationMessage, Bundle, FeedMessage, Objection, PeerMessage};
use kupari_types::crypto::SecretKeys;
use kupari_types::ledger::api::{AccountList, Status};
use kupari_types::{
    AccountId, Batch, Certificate, Cut, Digest, Head, Header, Membership, PaymentList, Remittance,
    RemittanceSet,
};
use tokio::sync::{broadcast, mpsc};
use tokio::task::JoinSet;

use crate::{ByzantineLinks, Devnet, NodeId};

const QUEUE_CAPACITY: usize = 4_096;
const POLL_INTERVAL: Duration = Duration::from_millis(250);

/// By index and digest. Never pruned, because a coalition lasts for one test.
type SeenBatches = Arc<Mutex<BTreeMap<(u64, Digest), Arc<Batch>>>>;

/// The external members of a devnet, acting together. The first is the payer. All of them endorse
/// every bundle without checking it. Dropping the coalition disconnects them.
pub struct Coalition {
    membership: Arc<Membership>,
    payer: AccountId,
    payer_keys: Arc<SecretKeys>,
    links: ByzantineLinks,
    /// Holds only the payer's chain.
    cut: Cut,
    answers: mpsc::Receiver<(AccountId, PeerMessage)>,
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
        let membership = devnet.membership().clone();
        let members =
            Vec::from_iter(devnet.options().external_members.iter().copied().map(AccountId::from));
        let (mut links, mut payer) =
            (ByzantineLinks::new(membership.clone(), members.clone()), None);
        let audience: Vec<u16> = (0..devnet.member_count() as u16)
            .filter(|&member| !devnet.is_external(member))
            .collect();
        // Only the payer listens at its address. The others dial, and share a listener that no
        // address book names: 99 members with 201 links each then fit in 20,000 open files.
        let unused_listener = Arc::new(bind_listener((Ipv4Addr::LOCALHOST, 0).into())?);
        for AccountId(member) in members {
            let setup =
                Setup::load(&devnet.get_process(NodeId::new(member as u16, 0)).get_config_file())?;
            let listener = if payer.is_none() {
                Arc::new(bind_listener(setup.config.peer_listen_address)?)
            } else {
                unused_listener.clone()
            };
            // One at a time, because a member briefly has a socket for every honest node.
            links
                .connect_member(
                    &setup,
                    listener,
                    audience.iter().copied().map(AccountId::from).collect(),
                )
                .await?;
            payer.get_or_insert((setup.member, setup.keys));
        }
        let (payer, payer_keys) = payer.context("the devnet has no external member")?;
        let (seen_batches, mut tasks) = (SeenBatches::default(), JoinSet::new());
        let (answer_sender, answers) = mpsc::channel(QUEUE_CAPACITY);
        tasks.spawn(record_messages(links.subscribe(), answer_sender, seen_batches.clone()));
        let cut = Cut::new(&membership);
        let mut coalition = Self {
            membership,
            payer,
            payer_keys,
            links,
            cut,
            answers,
            seen_batches,
            _tasks: tasks,
        };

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
        let payer = self.payer.index();
        let amount = self.membership.config.genesis().members[payer].deposit_minor;
        let branches = sides.map(|audience| Branch { payee: audience[0], amount, audience });
        let signer_counts = self.double_spend(&branches).await?;
        tracing::info!(?signer_counts, "signed both payments; waiting for the fraud proof");
        let is_slashed = |accounts: AccountList| accounts.data[payer].status == Status::Slashed;
        while !devnet.ledger().get_accounts().await.is_ok_and(is_slashed) {
            tokio::time::sleep(POLL_INTERVAL).await;
        }
        Ok(signer_counts)
    }

    /// Signs a payment at index 2 of the payer's chain, and sends its remittance to `payee`.
    pub async fn sign_payment(&self, payee: u16, amount: u64) -> anyhow::Result<Arc<Batch>> {
        let payee = AccountId::from(payee);
        let remittance = Remittance::new(format!("to-{payee}"), "double spend".into());
        let remittances = RemittanceSet::new(&rand::random(), [(payee, amount, &remittance)]);
        let payments = PaymentList::new([(payee, amount)]);
        let header = self.cut.create_payment_header(self.payer, &payments, remittances.root());
        let header = header.with_context(|| format!("there is no member {payee}"))?;
        for (payee, proof) in remittances.into_proofs() {
            self.send_message(
                payee.0 as u16,
                PeerMessage::Feed(FeedMessage::Remittances { index: header.index, proof }),
            )
            .await?;
        }
        Ok(self.sign_batch(header, payments))
    }

    /// Signs a skip of `sequence_count` numbers at the index of [`Coalition::sign_payment`].
    pub fn sign_skip(&self, sequence_count: u32) -> Arc<Batch> {
        let header = self.cut.create_skip_header(self.payer, sequence_count, rand::random());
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
        let parse_answer = |message| match message {
            PeerMessage::Aggregation(AggregationMessage::Endorse {
                epoch: 0,
                root: answered,
                endorsement,
            }) => (answered == root).then_some(Ok(endorsement)),
            PeerMessage::Aggregation(AggregationMessage::Refuse { root: answered, objections }) => {
                (answered == root).then_some(Err(objections))
            }
            _ => None,
        };
        let audience = Vec::from_iter(audience.iter().copied().map(AccountId::from));
        let request = AggregationMessage::Bundle(bundle.clone());
        let answers =
            self.links.collect_answers(self.payer, &audience, request, parse_answer).await?;
        let (mut shares, mut objections) = (BTreeMap::new(), BTreeMap::new());
        for (member, answer) in answers {
            match answer {
                Ok(share) => shares.extend([(member, share)]),
                Err(refusal) => objections.extend([(member.0 as u16, refusal)]),
            }
        }
        Ok(Answers {
            bundle,
            certificate: self.links.create_certificate(root, shares)?,
            objections,
        })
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
        self.links.send_message(self.payer, &[AccountId::from(member)], message);
        Ok(())
    }

    /// Removes the endorsements, refusals and probe replies that the payer has received.
    pub fn take_answers(&mut self) -> Vec<(AccountId, PeerMessage)> {
        std::iter::from_fn(|| self.answers.try_recv().ok()).collect()
    }

    /// Returns the batches of `payer` that were submitted or bundled to the coalition, by index.
    pub fn list_batches(&self, payer: u16) -> Vec<Arc<Batch>> {
        let batches = self.seen_batches.lock().unwrap_or_else(PoisonError::into_inner);
        batches
            .values()
            .filter(|batch| batch.header().payer == AccountId::from(payer))
            .cloned()
            .collect()
    }

    fn sign_batch(&self, header: Header, payments: PaymentList) -> Arc<Batch> {
        Arc::new(Batch::new(header.sign(&self.membership, self.payer_keys.as_ref()), payments))
    }
}

fn keep_batches(seen_batches: &SeenBatches, batches: &[Arc<Batch>]) {
    let entries =
        batches.iter().map(|batch| ((batch.header().index, *batch.digest()), batch.clone()));
    seen_batches.lock().unwrap_or_else(PoisonError::into_inner).extend(entries);
}

/// Keeps the batches in `inbox`, and forwards its endorsements, refusals and probe replies.
async fn record_messages(
    mut inbox: broadcast::Receiver<(AccountId, PeerMessage)>,
    answers: mpsc::Sender<(AccountId, PeerMessage)>,
    seen_batches: SeenBatches,
) {
    use AggregationMessage::{Bundle, Endorse, LinkReportAck, Refuse, Submit};
    while !inbox.is_closed() {
        let Ok((sender, PeerMessage::Aggregation(message))) = inbox.recv().await else { continue };
        match message {
            Submit(batch) => keep_batches(&seen_batches, &[batch]),
            Bundle(bundle) => keep_batches(&seen_batches, &bundle.batches),
            Endorse { .. } | Refuse { .. } | LinkReportAck(_) => {
                // The queue is full only if nobody reads it.
                let _ = answers.try_send((sender, message.into()));
            }
            _ => {}
        }
    }
}
